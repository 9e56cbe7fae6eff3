//! Versions of the protocol, which let a cluster be upgraded one process at a time.
//!
//! A build reads all that its own version and the one before can send or store. It sends and stores something new only for a
//! session whose committed [`Crew::version`](crate::Crew::version) has it. See `docs/upgrading.md`.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProtocolVersion(pub u16);

impl ProtocolVersion {
    /// That of a cluster file or a record which names none.
    pub const FIRST: Self = Self(6);
    pub const SEVEN: Self = Self(7);
    /// The oldest that this build speaks.
    pub const OLDEST: Self = Self(6);

    /// The newest that this build speaks.
    #[cfg(not(feature = "next-version"))]
    pub fn newest() -> Self {
        Self::SEVEN
    }

    pub fn is_first(&self) -> bool {
        *self == Self::FIRST
    }
}

impl Default for ProtocolVersion {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for ProtocolVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
