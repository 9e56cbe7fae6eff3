//! Where one session's entries are. The map is coarse on purpose: a location per entry would take
//! a tenth of the log's size in memory, to speed up reads that are rare and sequential.

use std::collections::BTreeMap;
use std::ops::Range;

use statite_protocol::{Index, Position, StoredLog, Term};

use super::record::Run;
use super::segment::{SegmentNumber, Span};

/// An extent stops growing once it spans this much of its segment.
const LONGEST_SPAN: u64 = 512 << 10;

/// Consecutive entries of one term. Each is the *last* entry with its index that the session has
/// in `span`: a later one would have taken it out of the extent.
#[derive(Clone, Debug)]
pub(super) struct Extent {
    pub indexes: Range<Index>,
    pub term: Term,
    pub span: Span,
    /// Roughly what the entries would take if carried.
    pub bytes: u64,
    /// The entries are part of the log, but their bytes were lost to damage.
    pub unreadable: bool,
    /// How many [gaps](super::gaps) follow its records. It is zero once the log is open.
    pub gaps_since: u32,
}

impl Extent {
    /// Its span's part of a whole segment's `contents`, which may have been cut short.
    pub fn bytes_in<'a>(&self, contents: &'a [u8]) -> &'a [u8] {
        let end = contents.len().min(self.span.bytes.end as usize);
        contents.get(self.span.bytes.start as usize..end).unwrap_or_default()
    }

    pub fn last(&self) -> Position {
        Position { term: self.term, index: self.indexes.end - 1 }
    }

    fn part(&self, indexes: Range<Index>) -> Option<Self> {
        let count = |range: &Range<Index>| range.end.beyond(range.start);
        let bytes = self.bytes / count(&self.indexes) * count(&indexes);
        (!indexes.is_empty()).then(|| Self { indexes, bytes, ..self.clone() })
    }
}

/// Disjoint extents that are not empty, by first index. There can be holes between them.
#[derive(Debug, Default)]
pub(super) struct Extents(BTreeMap<Index, Extent>);

impl Extents {
    pub fn iter(&self) -> impl Iterator<Item = &Extent> {
        self.0.values()
    }

    pub fn find(&self, index: Index) -> Option<&Extent> {
        let (_, extent) = self.0.range(..=index).next_back()?;
        extent.indexes.contains(&index).then_some(extent)
    }

    pub fn readable_in(&self, segment: SegmentNumber) -> impl Iterator<Item = &Extent> {
        self.iter().filter(move |extent| extent.span.segment == segment && !extent.unreadable)
    }

    pub fn last_unreadable(&self) -> Option<Position> {
        self.0.values().rfind(|extent| extent.unreadable).map(Extent::last)
    }

    pub fn change_gaps_since(&mut self, change: impl Fn(u32) -> u32) {
        self.0.values_mut().for_each(|extent| extent.gaps_since = change(extent.gaps_since));
    }

    /// Marks those of `indexes` that still live in `segment`. Returns whether there were any.
    pub fn mark_unreadable(&mut self, indexes: Range<Index>, segment: SegmentNumber) -> bool {
        let overlap = |e: &Extent| e.part(e.indexes.start.max(indexes.start)..e.indexes.end.min(indexes.end));
        let parts: Vec<_> = self.readable_in(segment).filter_map(overlap).collect();
        for Extent { indexes, term, span, .. } in &parts {
            self.insert_unreadable(indexes.clone(), *term, span);
        }
        !parts.is_empty()
    }

    pub fn insert_unreadable(&mut self, indexes: Range<Index>, term: Term, span: &Span) {
        self.remove(indexes.clone());
        let extent = Extent { indexes, term, span: span.clone(), bytes: 0, unreadable: true, gaps_since: 0 };
        self.0.insert(extent.indexes.start, extent);
    }

    pub fn insert(&mut self, run: &Run, span: &Span) {
        let (indexes, term) = (run.first.index..run.end(), run.first.term);
        if indexes.is_empty() {
            return;
        }
        // Nearly every run goes at the end, where it needs no search.
        let before = if self.ends_before(indexes.start) {
            self.0.last_entry().map(|last| last.into_mut())
        } else {
            self.remove(indexes.clone());
            self.0.range_mut(..indexes.start).next_back().map(|(_, before)| before)
        };
        match before {
            Some(before)
                if (before.indexes.end, before.term) == (indexes.start, term)
                    && !before.unreadable
                    && before.gaps_since == 0
                    && before.span.segment == span.segment
                    && span.bytes.end - before.span.bytes.start <= LONGEST_SPAN =>
            {
                before.indexes.end = indexes.end;
                before.span.bytes.end = span.bytes.end;
                before.bytes += run.bytes();
            }
            _ => {
                let extent = Extent {
                    indexes,
                    term,
                    span: span.clone(),
                    bytes: run.bytes(),
                    unreadable: false,
                    gaps_since: 0,
                };
                self.0.insert(run.first.index, extent);
            }
        }
    }

    fn ends_before(&self, index: Index) -> bool {
        self.0.last_key_value().is_some_and(|(_, last)| last.indexes.end <= index)
    }

    pub fn remove(&mut self, indexes: Range<Index>) {
        if self.ends_before(indexes.start) {
            return;
        }
        while let Some((&first, extent)) = self.0.range(..indexes.end).next_back()
            && extent.indexes.end.min(indexes.end) > indexes.start
        {
            let before = extent.part(first..indexes.start);
            let after = extent.part(indexes.end..extent.indexes.end);
            self.0.remove(&first);
            let kept = before.into_iter().chain(after);
            self.0.extend(kept.map(|part| (part.indexes.start, part)));
        }
    }

    /// The log that follows `start`, up to the first hole or break.
    pub fn outline(&self, start: Position, first_break: Index) -> StoredLog {
        let mut log = StoredLog { start, term_starts: Vec::new(), last: start.index };
        while let Some(extent) = self.find(log.last.next()).filter(|_| log.last.next() < first_break) {
            if log.term_starts.last().is_none_or(|p| p.term != extent.term) {
                log.term_starts.push(Position { term: extent.term, index: log.last.next() });
            }
            log.last = extent.indexes.end.min(first_break) - 1;
        }
        log
    }
}
