//! Whether this build can run in a cluster, by the version of the protocol that its configuration has.

use statite_net::Versions;
use statite_protocol::ProtocolVersion;

use crate::ClusterFile;

const _: () = assert!(ProtocolVersion::OLDEST.0 == Versions::SPOKEN.oldest);

/// What this build speaks.
pub fn spoken_versions() -> Versions {
    Versions { oldest: ProtocolVersion::OLDEST.0, newest: ProtocolVersion::newest().0 }
}

#[derive(Debug, thiserror::Error)]
pub enum Unspoken {
    #[error(
        "the cluster has been raised to protocol version {cluster}, and this build speaks {spoken}; start a newer build \
         with the same data"
    )]
    TooNew { cluster: ProtocolVersion, spoken: Versions },
    #[error(
        "the cluster is at protocol version {cluster}, and this build speaks {spoken}; run the release before it until \
         `statite cluster raise` has succeeded, and then start this one with the new cluster file"
    )]
    TooOld { cluster: ProtocolVersion, spoken: Versions },
}

impl ClusterFile {
    /// A host or a station asks this before it touches its data.
    pub fn require_spoken(&self) -> Result<(), Unspoken> {
        let (cluster, spoken) = (self.protocol, spoken_versions());
        match cluster.0 {
            version if version > spoken.newest => Err(Unspoken::TooNew { cluster, spoken }),
            version if version < spoken.oldest => Err(Unspoken::TooOld { cluster, spoken }),
            _ => Ok(()),
        }
    }
}
