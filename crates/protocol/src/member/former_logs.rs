//! What a member's log held before it had to begin anew, at a point that it had not reached.
//!
//! The new log is of no use until a base has come, and the only disk with one may be lost first. So the old entries
//! and their base stay until then, if there is room. Only a save reads them.

use serde::{Deserialize, Serialize};

use super::outline::Verdict;
use crate::wire::FormerLog;
use crate::{Index, Position, StoredLog};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct FormerLogs(Vec<StoredLog>);

impl FormerLogs {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds `old`, and forgets what [`Write::Skip`](crate::Write::Skip) to `start` does not keep.
    pub fn add(&mut self, old: StoredLog, start: Index) {
        self.0.push(old);
        self.0.retain(|log| log.start.index < start && log.end() != Position::GENESIS);
        for log in &mut self.0 {
            log.last = log.last.min(start - 1);
            log.term_starts.retain(|first| first.index < start);
        }
    }

    pub fn continue_from(&self, base: Position) -> bool {
        self.0.iter().any(|log| log.judge(base) == Verdict::Holds)
    }

    /// `bases` are those on the disk, oldest first, and `start` is where the present log starts.
    ///
    /// A base that no log reached is given as a log without entries, so that a save finds it. Only one of the same term
    /// as `start` is sure to have been committed, but any holds all that was committed before it.
    pub fn describe(&self, bases: &[Position], start: Position) -> Vec<FormerLog> {
        let describe = |log: &StoredLog| {
            let mut newest_first = bases.iter().rev().copied().chain([Position::GENESIS]);
            let base = newest_first.find(|&base| log.judge(base) == Verdict::Holds);
            FormerLog { start: log.start, end: log.end(), base }
        };
        let is_alone = |&&base: &&Position| {
            base.term <= start.term && base.index < start.index && !self.continue_from(base)
        };
        let alone = bases.iter().rfind(is_alone).map(|&base| StoredLog::after(base));
        self.0.iter().chain(&alone).map(describe).collect()
    }
}

impl FormerLog {
    /// The newest of `bases` if it is ahead of the log, as after the log's disk alone has been put back. `served_end`
    /// is where that ends, without the entries of a recovery that is not confirmed.
    pub(crate) fn ahead_of(log: &StoredLog, served_end: Position, bases: &[Position]) -> Option<Self> {
        let base = log.lacking(bases).into_iter().max().filter(|&base| base > served_end)?;
        Some(Self { start: base, end: base, base: Some(base) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{at, outline};

    #[test]
    fn only_what_lies_before_the_new_log_is_kept() {
        let mut logs = FormerLogs::default();
        logs.add(StoredLog::default(), Index(8));
        logs.add(outline(at(1, 8), at(1, 9)), Index(8));
        assert!(logs.is_empty());
        logs.add(
            StoredLog { term_starts: vec![at(1, 4), at(2, 8)], ..outline(at(1, 3), at(2, 9)) },
            Index(8),
        );
        assert_eq!(logs.0, [outline(at(1, 3), at(1, 7))]);
        assert_eq!([2, 5, 8].map(|index| logs.continue_from(at(1, index))), [false, true, false]);
    }

    #[test]
    fn a_save_is_told_of_each_logs_base_and_of_an_earlier_base_that_no_log_reached() {
        let mut logs = FormerLogs::default();
        logs.add(outline(at(1, 3), at(1, 7)), Index(20));
        let old = FormerLog { start: at(1, 3), end: at(1, 7), base: Some(at(1, 5)) };
        let alone = FormerLog { start: at(2, 12), end: at(2, 12), base: Some(at(2, 12)) };
        let describe = |other| logs.describe(&[at(1, 5), other], at(2, 20));
        for other in [at(2, 20), at(2, 21), at(3, 12)] {
            assert_eq!(describe(other), std::slice::from_ref(&old), "{other}");
        }
        assert_eq!(describe(at(2, 12)), [old, alone]);
    }
}
