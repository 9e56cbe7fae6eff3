//! What is still known of a session when frames of the log are lost.
//!
//! A lost frame may have added to any session's log, replaced its end, or changed its metadata. Every record that
//! can be read is still applied. What the later ones do not settle makes the session *incomplete*, which is written
//! to the log like any other fact.
//!
//! - A gap that the next frame describes concerns only the sessions named there, and only their entries if it held nothing
//!   else. Any other gap concerns every session.
//! - Entries that are missing between two of one term are marked as `Unreadable`. Entries of different terms from either
//!   side of a gap get a `Break`. A session's log ends at its first hole or break, and what lies beyond is kept.
//! - A session is `Incomplete` if its log ends early in that way, or unless the records after the last gap restate both its
//!   metadata and its log's end. Its disk then does not count as a whole one in a recovery, until the host has joined again
//!   and caught up.
//! - After any damage, all of the log is written again, those marks first, and the old segments are reclaimed.

use statite_protocol::{Index, Position};

use super::catalog::SessionState;
use super::segment::{SegmentNumber, Span};

/// What a gap may have changed, and no record has stated since. Only reopening has doubts.
#[derive(Clone, Copy, Default)]
pub(super) struct Doubts {
    /// The metadata, or the tombstone.
    pub metadata: bool,
    pub end: bool,
    /// How many gaps follow the record of the log's start.
    pub gaps_since_start: u32,
}

impl SessionState {
    pub fn pass_gap(&mut self, may_have_held_facts: bool) {
        self.doubts.metadata |= may_have_held_facts;
        self.doubts.end = true;
        self.doubts.gaps_since_start += 1;
        self.extents.change_gaps_since(|gaps| gaps + 1);
    }

    /// Turns doubts into facts, once every frame has been applied. The facts pin the `oldest` segment, so they are
    /// written before any trace of a gap is reclaimed.
    pub fn settle(&mut self, oldest: SegmentNumber) {
        let doubts = std::mem::take(&mut self.doubts);
        self.join_extents(doubts.gaps_since_start, oldest);
        self.extents.change_gaps_since(|_| 0);

        let log = self.outline();
        let is_cut_off = |index: Index| (index <= log.start.index && !self.keeps_earlier) || index > log.last;
        let has_strays =
            self.extents.iter().any(|it| is_cut_off(it.indexes.start) || is_cut_off(it.indexes.end - 1));
        if (doubts.metadata || doubts.end || has_strays)
            && !self.is_incomplete
            && let Some((_, home)) = &mut self.metadata
        {
            (self.is_incomplete, *home) = (true, oldest);
        }
    }

    /// Two entries of one term belong to one log, and so do any between them. Entries of different terms are known
    /// to only if no gap lies between their records. Otherwise a lost frame may have replaced the earlier one.
    fn join_extents(&mut self, gaps_since_start: u32, oldest: SegmentNumber) {
        let (mut before, mut gaps_since) = (self.start(), gaps_since_start);
        for extent in self.extents.iter().cloned().collect::<Vec<_>>() {
            let next = before.index.next();
            if extent.indexes.end <= next {
                continue;
            }
            if extent.term == before.term && next < extent.indexes.start {
                let nowhere = Span { segment: oldest, bytes: 0..0 };
                self.extents.insert_unreadable(next..extent.indexes.start, extent.term, &nowhere);
            } else if extent.term != before.term
                && extent.gaps_since != gaps_since
                && before != Position::GENESIS
            {
                self.breaks.entry(next).or_insert(oldest);
            }
            (before, gaps_since) = (extent.last(), extent.gaps_since);
        }
    }
}
