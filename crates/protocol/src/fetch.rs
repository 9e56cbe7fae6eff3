//! The request for a base. Every part that moves one, from the protocol to the donor's socket, uses these same terms.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{HostId, Index, SessionId};

#[derive(Clone, Copy, Debug)]
pub struct Fetch {
    pub session: SessionId,
    pub donor: HostId,
    pub base: BaseKind,
    pub urgency: Urgency,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum BaseKind {
    /// From the donor's copy, between two turns.
    #[default]
    Cut,
    /// The same, and the donor keeps the cut for a while, to be asked for [lines](crate::Delta::Lines).
    KeptCut,
    /// From the donor's disk, if it has one from this index on. Otherwise a cut.
    StoredFrom(Index),
}

impl BaseKind {
    pub fn may_be_stored(self) -> bool {
        matches!(self, Self::StoredFrom(_))
    }
}

/// Why a base is needed. Earlier ones go first, for a donor's links, memory and cores, and for a host's disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Priority {
    /// The crew has a disk too few until it arrives.
    Repair,
    /// Its host is to be the source, so the session stops if it is late.
    Successor,
    #[default]
    Spare,
}

/// It may rise while a base is on its way, and never falls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Urgency {
    pub priority: Priority,
    pub within: Duration,
}
