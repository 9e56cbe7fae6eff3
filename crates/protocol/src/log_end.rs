//! Lets a source change its crew while its copy is in the middle of a turn.
//!
//! A base that is cut after a batch carries that batch's position, so the copy must know the position for certain
//! when the batch ends. It cannot be told in advance, since entries that change the crew may be logged first.
//! So the source and its copy take their indexes from one counter, and neither ever waits for the other.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use crate::Index;

/// The last index that has been taken. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct LogEnd(Arc<AtomicU64>);

impl LogEnd {
    /// For a batch that has just ended: the first index from `earliest` on that is free.
    pub(crate) fn take_from(&self, earliest: Index) -> Index {
        self.0.fetch_max((earliest - 1).0, SeqCst);
        Index(self.0.fetch_add(1, SeqCst)).next()
    }

    /// Whether no batch has taken `index`.
    pub(crate) fn is_free(&self, index: Index) -> bool {
        self.0.load(SeqCst) < index.0
    }

    /// Takes `index`, unless a batch has. That batch's report is then on its way.
    pub(crate) fn try_take(&self, index: Index) -> bool {
        self.0.fetch_max(index.0, SeqCst) < index.0
    }
}

impl PartialEq for LogEnd {
    fn eq(&self, other: &Self) -> bool {
        self.0.load(SeqCst) == other.0.load(SeqCst)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_index_is_taken_twice_and_none_is_left_out() {
        let end = LogEnd::default();
        assert!(end.try_take(Index(5)) && end.try_take(Index(6)));
        assert_eq!([5, 6].map(|earliest| end.clone().take_from(Index(earliest)).0), [7, 8]);
        assert!(!end.is_free(Index(7)) && !end.try_take(Index(7)));
        assert_eq!(end.take_from(Index(12)), Index(12));
    }

    #[test]
    fn the_last_index_that_a_batch_has_taken_is_not_free_either() {
        let end = LogEnd::default();
        let taken = end.take_from(Index(5));
        assert!(!end.is_free(taken) && !end.try_take(taken) && end.is_free(taken.next()));
    }
}
