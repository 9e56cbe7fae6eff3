//! Whose credentials an endpoint accepts.

use std::collections::BTreeSet;
use std::time::SystemTime;

use statite_sky::HostId;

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
    pub revoked_keys: BTreeSet<Fingerprint>,
}

/// Why a credential is refused. It reads as the end of a sentence about that credential.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    #[error("was not issued by an authority that this cluster trusts")]
    UnknownAuthority,
    #[error("has been revoked")]
    Revoked,
    #[error("expired at {}", humantime::format_rfc3339_seconds(*.0))]
    Expired(SystemTime),
}

impl From<Authority> for Trust {
    fn from(authority: Authority) -> Self {
        Self { authorities: vec![authority], revoked_hosts: BTreeSet::new(), revoked_keys: BTreeSet::new() }
    }
}

impl Trust {
    /// Whether a host would accept `credential`, apart from its expiry, which no one clock can judge.
    pub fn check(&self, credential: &Credential) -> Result<(), Invalid> {
        if !tls::key_matches(credential) || !self.has_issued(credential.certificate()) {
            return Err(Invalid::UnknownAuthority);
        }
        if self.has_revoked(credential.certificate()) { Err(Invalid::Revoked) } else { Ok(()) }
    }

    pub fn has_issued(&self, certificate: &Certificate) -> bool {
        tls::verify(&self.authorities, certificate).is_ok()
    }

    pub fn has_revoked(&self, certificate: &Certificate) -> bool {
        self.revoked_keys.contains(&certificate.fingerprint)
            || matches!(certificate.identity, Identity::Host(it) if self.revoked_hosts.contains(&it.host))
    }
}
