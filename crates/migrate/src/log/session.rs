//! What an old log's records leave of one session, and what lost frames may have cost it.
//!
//! A lost frame may have added to the session's log, replaced its end, or changed its metadata. What later records do
//! not settle makes the session incomplete.

use std::collections::BTreeSet;
use std::ops::Range;

use rangemap::RangeMap;
use statite_protocol::Index;
use statite_store::SessionFacts;

use super::record::{Place, Record, position};

#[derive(Default)]
pub struct Session {
    pub metadata: Option<Vec<u8>>,
    pub tombstone: Option<Vec<u8>>,
    is_incomplete: bool,
    start: Option<Place>,
    keeps_earlier: bool,
    entries: RangeMap<u64, Stretch>,
    breaks: BTreeSet<u64>,
    /// How many gaps have been passed, and how many of them before the record of the start.
    gaps: u32,
    gaps_before_start: u32,
    /// A gap may have changed these, and no record has stated them since.
    doubts_metadata: bool,
    doubts_end: bool,
}

/// What consecutive entries have in common.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Stretch {
    term: u64,
    is_readable: bool,
    gaps_before: u32,
}

impl Session {
    pub fn new(doubts_end: bool) -> Self {
        Self { doubts_end, ..Self::default() }
    }

    pub fn pass_gap(&mut self, may_have_held_metadata: bool) {
        self.doubts_metadata |= may_have_held_metadata;
        self.doubts_end = true;
        self.gaps += 1;
    }

    pub fn apply(&mut self, record: Record) {
        if self.doubts_metadata && matches!(record, Record::Append(_) | Record::Carried(_)) {
            // Only a member has entries, so the metadata that replaced any tombstone was lost.
            self.tombstone = None;
        }
        let (_, start) = self.start.unwrap_or_default();
        match record {
            Record::Metadata(metadata) | Record::Incomplete(metadata) => {
                (self.metadata, self.tombstone) = (Some(metadata.to_vec()), None);
                (self.is_incomplete, self.doubts_metadata) = (matches!(record, Record::Incomplete(_)), false);
            }
            Record::Retire(tombstone) => {
                *self = Self { tombstone: Some(tombstone.to_vec()), ..Self::default() }
            }
            Record::Erase => *self = Self::default(),
            _ if self.tombstone.is_some() => {}
            Record::Append(run) => {
                self.keeps_earlier &= run.first > start;
                self.remove(run.first..u64::MAX);
                self.insert(run.indexes(), run.term, true);
                self.doubts_end = false;
            }
            Record::Carried(run) => self.insert(run.indexes(), run.term, true),
            Record::Unreadable((term, first), count) => {
                self.insert(first..first.saturating_add(count), term, false)
            }
            Record::Break(index) => _ = self.breaks.insert(index),
            Record::Restart(place) => {
                self.remove(0..u64::MAX);
                self.doubts_end = false;
                self.start_after(place, false);
            }
            Record::Trim(place) if place.1 >= start => {
                self.remove(0..place.1.saturating_add(1));
                self.start_after(place, false);
            }
            Record::Start(place) => {
                self.breaks.retain(|&index| index > place.1);
                self.start_after(place, true);
            }
            Record::Trim(_) | Record::Nothing | Record::Previous { .. } => {}
        }
    }

    /// Turns doubts into marks of damage, once every frame has been applied.
    ///
    /// Two entries of one term belong to one log, and so do any between them. Entries of different terms are known to
    /// only if no gap lies between their records.
    pub fn settle(&mut self) {
        let start = self.start.unwrap_or_default();
        let (mut before, mut gaps_before, mut has_strays) = (start, self.gaps_before_start, false);
        for (indexes, stretch) in self.entries.clone() {
            let next = before.1.saturating_add(1);
            has_strays |= indexes.start <= start.1 && !self.keeps_earlier;
            if indexes.end <= next {
                continue;
            }
            if stretch.term == before.0 {
                self.insert(next..indexes.start, stretch.term, false);
            } else {
                has_strays |= next < indexes.start;
                self.breaks.extend((stretch.gaps_before != gaps_before && before != (0, 0)).then_some(next));
            }
            (before, gaps_before) = ((stretch.term, indexes.end - 1), stretch.gaps_before);
        }
        has_strays |= before != start && self.breaks.first().is_some_and(|&first| first <= before.1);
        self.is_incomplete |= self.doubts_metadata || self.doubts_end || has_strays;
    }

    pub fn facts<'a>(&self, metadata: Option<&'a [u8]>, tombstone: Option<&'a [u8]>) -> SessionFacts<'a> {
        let unreadable = self.entries.iter().filter(|(_, stretch)| !stretch.is_readable);
        SessionFacts {
            metadata,
            is_incomplete: self.is_incomplete,
            tombstone,
            start: self.start.map(position),
            keeps_earlier: self.keeps_earlier,
            unreadable: unreadable
                .map(|(at, it)| (position((it.term, at.start)), at.end - at.start))
                .collect(),
            breaks: self.breaks.iter().copied().map(Index).collect(),
        }
    }

    /// The term of each entry whose bytes are in the log.
    pub fn readable_terms(&self) -> RangeMap<u64, u64> {
        self.entries
            .iter()
            .filter(|(_, it)| it.is_readable)
            .map(|(indexes, it)| (indexes.clone(), it.term))
            .collect()
    }

    fn insert(&mut self, indexes: Range<u64>, term: u64, is_readable: bool) {
        if !indexes.is_empty() {
            self.entries.insert(indexes, Stretch { term, is_readable, gaps_before: self.gaps });
        }
    }

    fn remove(&mut self, indexes: Range<u64>) {
        self.breaks.retain(|index| !indexes.contains(index));
        if !indexes.is_empty() {
            self.entries.remove(indexes);
        }
    }

    fn start_after(&mut self, place: Place, keeps_earlier: bool) {
        (self.start, self.gaps_before_start, self.keeps_earlier) = (Some(place), self.gaps, keeps_earlier);
    }
}
