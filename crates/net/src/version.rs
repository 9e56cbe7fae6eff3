//! Which version of the protocol a connection speaks. It is the newest that both ends offer as an ALPN name.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::config::Config;
use crate::identity::Identity;
use crate::rejection::Rejection;

/// Every endpoint offers this name last. A failed handshake cannot report the other end's versions. So two ends
/// with no version in common complete the handshake under this name, and the host then reports its versions as
/// it closes.
pub(crate) const NONE_IN_COMMON: &[u8] = b"statite/none";

/// Ends the name of a connection that a station's clients share.
pub(crate) const SHARED: &str = "/shared";

/// An inclusive range of protocol versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    pub oldest: u16,
    pub newest: u16,
}

impl Versions {
    /// What this release speaks. One that changes any message raises `newest`, and goes on speaking the version before.
    pub const SPOKEN: Self = Self { oldest: 6, newest: 7 };

    pub(crate) const NONE: Self = Self { oldest: 1, newest: 0 };

    pub fn includes(self, version: u16) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    /// In order of preference. Each version is offered with each of the `endings`.
    pub(crate) fn alpn(self, endings: &[&str]) -> Vec<Vec<u8>> {
        let names_of =
            |version| endings.iter().map(move |end| format!("statite/{version}{end}").into_bytes());
        let names = (self.oldest..=self.newest).rev().flat_map(names_of);
        names.chain([NONE_IN_COMMON.to_vec()]).collect()
    }
}

pub(crate) fn named_by(alpn: &[u8]) -> Option<u16> {
    str::from_utf8(alpn.strip_prefix(b"statite/")?).ok()?.trim_end_matches(SHARED).parse().ok()
}

/// Refuses a connection on which the cluster's version cannot be spoken. A client's is kept for as long as hosts speak its
/// version, since an operator cannot upgrade every client.
pub(crate) fn require_current(config: &Config, peer: Identity, spoken: u16) -> Result<(), Rejection> {
    let cluster = config.trust.protocol;
    let is_of_cluster =
        |it| matches!(it, Identity::Host(_) | Identity::Station(_) | Identity::Operator | Identity::Api);
    match () {
        () if spoken >= cluster || !is_of_cluster(peer) || !is_of_cluster(config.credential.identity()) => {
            Ok(())
        }
        () if config.versions.newest < cluster => Err(Rejection::OwnBuildOutdated(cluster.to_string())),
        () => Err(Rejection::PeerOutdated { theirs: spoken, cluster }),
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self { oldest, newest } if oldest == newest => write!(f, "{newest}"),
            Self { oldest, newest } => write!(f, "{oldest} to {newest}"),
        }
    }
}
