//! Whether a source can still commit, as far as it may emit. Followers whose disks fail, or that lack a base, go on
//! answering it, so its lease does not tell.

use std::time::Duration;

use crate::member::Consensus;
use crate::{Index, Time};

/// Longer than an election or a change of crew holds commits up, and shorter than clients wait before they refuse.
const STALLED_AFTER: Duration = Duration::from_millis(1500);

pub(super) struct CommitWatch {
    committed: Index,
    /// When the source last held its lease, and committed something or had nothing to commit.
    well_at: Time,
}

impl CommitWatch {
    pub fn new(now: Time) -> Self {
        Self { committed: Index(0), well_at: now }
    }

    pub fn observe(&mut self, now: Time, consensus: &Consensus) {
        let before = std::mem::replace(&mut self.committed, consensus.rebuildable());
        if consensus.has_lease(now) && (self.committed > before || self.committed >= consensus.end().index) {
            self.well_at = now;
        }
    }

    pub fn is_stalled(&self, now: Time) -> bool {
        now.since(self.well_at) > STALLED_AFTER
    }
}
