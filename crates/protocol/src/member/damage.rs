//! Entries that are in a log, and that its disk can no longer read.
//!
//! The log keeps its length, so that an election or a recovery never takes an older log for the newest. But it
//! continues no base from before the damage. The member therefore reports that it has no base, does not count as
//! holding the session, and gets a new base from its own copy or from another member's. Only then does it trim the
//! damage away. Until then it deletes nothing that it can still read.

use super::outline::Verdict;
use crate::{Index, Position, StoredLog};

/// The last entry that is known to be unreadable. It stops mattering once it is trimmed or replaced.
#[derive(Clone, Copy, Default)]
pub(crate) struct Damage(Option<Position>);

impl Damage {
    pub fn note(&mut self, log: &StoredLog, through: Position) {
        if through.index > self.readable_after(log) && log.judge(through) == Verdict::Holds {
            self.0 = Some(through);
        }
    }

    /// Every entry after this index can be read, as far as is known.
    pub fn readable_after(self, log: &StoredLog) -> Index {
        self.0.filter(|&last| log.judge(last) == Verdict::Holds).unwrap_or(log.start).index
    }

    /// Whether the log can take a copy from `base` to its end.
    pub fn allows(self, log: &StoredLog, base: Position) -> bool {
        log.judge(base) == Verdict::Holds && base.index >= self.readable_after(log)
    }
}
