//! A summary of a configuration, small enough to send on every connection.

use serde::{Deserialize, Serialize};
use statite_net::Fingerprint;

/// Enough to tell whether two processes have the same configuration, and which has more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    pub version: u64,
    pub is_unsigned: bool,
    pub(crate) text: Hash,
    /// Of the revocations, the authorities that have been added, and the layout and protocol if they are from another version.
    pub(crate) trust: Hash,
    pub(crate) authority: Fingerprint,
}

pub(crate) type Hash = [u8; 16];

impl Stamp {
    /// Whether a process with the stamp `other` may have a version, a revocation or an authority that this one lacks.
    /// A process with an earlier version and different revocations is asked only after it has caught up.
    ///
    /// Versions under different authorities cannot be compared, since a retired key can sign any number.
    pub fn may_lack(&self, other: &Self) -> bool {
        let is_rival = !self.is_unsigned && !other.is_unsigned && other.text > self.text;
        other.authority != self.authority
            || other.version > self.version
            || (other.version == self.version && (is_rival || other.trust != self.trust))
    }

    /// Whether this came from `statite keys new` or `statite cluster`, or is an edit of a file that did.
    pub fn is_versioned(&self) -> bool {
        self.version > 0
    }
}

pub(crate) fn hash(bytes: &impl AsRef<[u8]>) -> Hash {
    *blake3::hash(bytes.as_ref()).as_bytes().first_chunk().expect("a hash has 32 bytes")
}
