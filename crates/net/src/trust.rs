//! Whose credentials an endpoint accepts.

use std::collections::BTreeSet;
use std::time::SystemTime;

use statite_sky::{HostId, StationId};

use crate::certificate::{Certificate, Fingerprint};
use crate::identity::Identity;
use crate::keys::{Authority, Credential};
use crate::tls;

#[derive(Clone, Debug, PartialEq)]
pub struct Trust {
    /// There are two while one replaces the other.
    pub authorities: Vec<Authority>,
    /// Every credential of these hosts is refused, in every cell.
    pub revoked_hosts: BTreeSet<HostId>,
    pub revoked_stations: BTreeSet<StationId>,
    pub revoked_keys: BTreeSet<Fingerprint>,
    /// These grant nothing. They tell a credential that is dead for good from one of a key that is not known yet.
    pub retired: BTreeSet<Fingerprint>,
    /// The endpoint dials only hosts whose certificates claim a retired authority. A fingerprint cannot check that claim,
    /// so such an endpoint must send nothing secret, and believe nothing.
    pub dials_only_retired: bool,
    /// The cluster's version of the protocol. Hosts, stations and operators that do not speak it are refused.
    pub protocol: u16,
}

/// Why a credential is refused. It reads as the end of a sentence about that credential.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    #[error("was not issued by an authority that this cluster trusts")]
    UnknownAuthority,
    #[error("was not issued by an authority that this cluster trusts, but by one that it has retired")]
    Retired,
    #[error("has been revoked")]
    Revoked,
    #[error("expired at {}", humantime::format_rfc3339_seconds(*.0))]
    Expired(SystemTime),
}

impl Invalid {
    /// Whether no later configuration or other clock can make the credential good again.
    pub(crate) fn is_final(self) -> bool {
        matches!(self, Self::Revoked | Self::Retired)
    }
}

impl From<Authority> for Trust {
    fn from(authority: Authority) -> Self {
        let (revoked_hosts, revoked_stations, revoked_keys, retired) = <_>::default();
        let authorities = vec![authority];
        Self {
            authorities,
            revoked_hosts,
            revoked_stations,
            revoked_keys,
            retired,
            dials_only_retired: false,
            protocol: 0,
        }
    }
}

impl Trust {
    /// Whether a host would accept `credential`, apart from its expiry, which no one clock can judge.
    pub fn check(&self, credential: &Credential) -> Result<(), Invalid> {
        if !tls::key_matches(credential) {
            return Err(Invalid::UnknownAuthority);
        }
        self.check_issuer(credential.certificate())?;
        if self.has_revoked(credential.certificate()) { Err(Invalid::Revoked) } else { Ok(()) }
    }

    pub fn check_issuer(&self, certificate: &Certificate) -> Result<(), Invalid> {
        if self.has_issued(certificate) {
            return Ok(());
        }
        // A certificate that names no issuer is older than any that does.
        let is_retired = certificate.issuer.map_or(!self.retired.is_empty(), |it| self.retired.contains(&it));
        Err(if is_retired { Invalid::Retired } else { Invalid::UnknownAuthority })
    }

    pub fn has_issued(&self, certificate: &Certificate) -> bool {
        tls::verify(&self.authorities, certificate).is_ok()
    }

    pub fn has_revoked(&self, certificate: &Certificate) -> bool {
        self.revoked_keys.contains(&certificate.fingerprint)
            || certificate.delegated_by.is_some_and(|it| self.revoked_keys.contains(&it))
            || match certificate.identity {
                Identity::Host(it) => self.revoked_hosts.contains(&it.host),
                Identity::Station(it) => self.revoked_stations.contains(&it),
                Identity::Client(it) => certificate.fingerprint.predates_revocation(it, &self.revoked_keys),
                _ => false,
            }
    }
}
