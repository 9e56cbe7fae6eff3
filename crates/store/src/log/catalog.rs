//! The in-memory index of the durable records. The writer and recovery build it in the same way.
//!
//! Segments are reclaimed strictly oldest first. A record that cancels something therefore always
//! outlives what it cancels, and only facts that still hold need carrying to a newer segment.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use statite_protocol::{Index, Position, SessionId, Stored, StoredLog};

use super::compaction::Pins;
use super::extents::Extents;
use super::gaps::Doubts;
use super::recent::{LastWrites, Recent};
use super::record::{self, OVERHEAD, Record};
use super::segment::{Header, Segment, SegmentNumber, Span};

#[derive(Default)]
pub(super) struct Catalog {
    pub sessions: BTreeMap<SessionId, SessionState>,
    /// Oldest first. Only the last can still grow.
    pub segments: VecDeque<Segment>,
    /// The next segment's number is at least this.
    pub least_number: SegmentNumber,
    /// The doubts of a session that reopening has not met yet.
    doubts: Doubts,
    recent: Recent,
}

/// What the log holds for one session. Each fact is stored with the segment that its record is in, and so pins.
#[derive(Default)]
pub(super) struct SessionState {
    pub metadata: Option<(Bytes, SegmentNumber)>,
    /// It may have lost records to damage. This is stored with the metadata.
    pub is_incomplete: bool,
    tombstone: Option<(Bytes, SegmentNumber)>,
    start: Option<(Position, SegmentNumber)>,
    /// Whether entries before the start are kept on purpose. This is stored with the start.
    pub keeps_earlier: bool,
    pub extents: Extents,
    /// About how many bytes of entries it has just before a trim.
    pub peak_bytes: u64,
    /// See [`Record::Break`].
    pub breaks: BTreeMap<Index, SegmentNumber>,
    pub doubts: Doubts,
}

impl Catalog {
    pub fn apply(&mut self, span: &Span, records: Vec<(SessionId, Record)>) {
        for (session, record) in records {
            if !matches!(record, Record::Nothing | Record::Previous { .. }) {
                let new = || SessionState { doubts: self.doubts, ..SessionState::default() };
                self.sessions.entry(session).or_insert_with(new).apply(record, span);
            }
        }
        let segment = self.segments.back_mut();
        segment.expect("frames belong to a segment").end = span.bytes.end;
    }

    /// Applies a frame that this process has just written, and returns the record by which the next describes it.
    pub fn enter(&mut self, span: &Span, body: &[u8]) -> Record<'static> {
        let records = record::decode(body).expect("the frame was encoded here");
        let previous = self.recent.add(span, &records);
        self.apply(span, records);
        previous
    }

    pub fn segment(&self, number: SegmentNumber) -> Option<&Segment> {
        self.segments.get(self.segments.binary_search_by_key(&number, |it| it.header.number).ok()?)
    }

    pub fn next_header(&self, sector: usize, allocated: u64) -> Header {
        let last = self.segments.back();
        Header {
            number: last.map_or(1, |it| it.header.number.wrapping_add(1)).max(self.least_number),
            salt: rand::random(),
            sector: sector as u64,
            previous: last.map_or((0, 0), |it| (it.header.salt, it.end)),
            allocated,
        }
    }

    /// Notes that frames are missing at this point.
    pub fn pass_gap(&mut self) {
        self.doubts.end = true;
        self.sessions.values_mut().for_each(|state| state.pass_gap(true));
    }

    /// The same for the frames from an offset on, which are known to have held records of only these sessions.
    pub fn pass_gap_of(&mut self, sessions: &[(SessionId, LastWrites)], from: u64) {
        for (session, last) in sessions.iter().filter(|(_, last)| last.any >= from) {
            self.sessions.entry(*session).or_default().pass_gap(last.fact >= from);
        }
    }

    /// Ends reopening.
    pub fn settle(&mut self) {
        self.doubts = Doubts::default();
        let oldest = self.segments.front().map_or(0, |oldest| oldest.header.number);
        self.sessions.values_mut().for_each(|state| state.settle(oldest));
    }
}

impl SessionState {
    fn apply(&mut self, record: Record, span: &Span) {
        let fact = |bytes| Some((Bytes::copy_from_slice(bytes), span.segment));
        if self.doubts.metadata && matches!(record, Record::Append(_) | Record::Carried(_)) {
            // Only a member has entries, so the metadata that replaced any tombstone was lost.
            self.tombstone = None;
        }
        match record {
            Record::Metadata(metadata) | Record::Incomplete(metadata) => {
                (self.metadata, self.tombstone) = (fact(metadata), None);
                (self.is_incomplete, self.doubts.metadata) = (matches!(record, Record::Incomplete(_)), false);
            }
            Record::Retire(tombstone) => {
                *self = Self { tombstone: fact(tombstone), ..Self::default() };
            }
            _ if self.tombstone.is_some() => {}
            Record::Append(run) => {
                // These are of no former log, so the record of an earlier start has been lost.
                self.keeps_earlier &= run.first.index > self.start().index;
                self.extents.remove(run.first.index..Index(u64::MAX));
                self.extents.insert(&run, span);
                self.breaks.retain(|&index, _| index < run.first.index);
                self.doubts.end = false;
            }
            Record::Carried(run) => self.extents.insert(&run, span),
            Record::Unreadable { first, count } if count > 0 => {
                self.extents.insert_unreadable(first.index..first.index + count, first.term, span);
            }
            Record::Break(index) => _ = self.breaks.insert(index, span.segment),
            Record::Restart(position) => {
                (self.extents, self.breaks) = Default::default();
                self.doubts.end = false;
                self.start_after(position, span);
            }
            Record::Trim(position) if position.index >= self.start().index => {
                self.peak_bytes =
                    self.extents.iter().map(|it| it.bytes).sum::<u64>().max(self.peak_bytes / 2);
                self.extents.remove(Index(0)..position.index.next());
                self.breaks.retain(|&index, _| index > position.index);
                self.start_after(position, span);
            }
            Record::Start(position) => {
                self.breaks.retain(|&index, _| index > position.index);
                self.start_after(position, span);
                self.keeps_earlier = true;
            }
            Record::Trim(_) | Record::Unreadable { .. } | Record::Nothing | Record::Previous { .. } => {}
        }
    }

    fn start_after(&mut self, position: Position, span: &Span) {
        (self.start, self.doubts.gaps_since_start) = (Some((position, span.segment)), 0);
        self.keeps_earlier = false;
    }

    pub fn is_damaged(&self) -> bool {
        self.metadata.is_some() && (self.is_incomplete || self.extents.last_unreadable().is_some())
    }

    pub fn is_retired(&self) -> bool {
        self.tombstone.is_some()
    }

    pub fn start(&self) -> Position {
        self.start.map_or(Position::GENESIS, |(start, _)| start)
    }

    pub fn outline(&self) -> StoredLog {
        self.extents.outline(self.start(), self.breaks.keys().next().copied().unwrap_or(Index(u64::MAX)))
    }

    /// Records that restate everything but the entries, each with the segment it is in now.
    pub fn facts(&self) -> impl Iterator<Item = (Record<'_>, SegmentNumber)> {
        let record = if self.is_incomplete { Record::Incomplete } else { Record::Metadata };
        let metadata = self.metadata.iter().map(move |(bytes, at)| (record(bytes), *at));
        let tombstone = self.tombstone.iter().map(|(bytes, at)| (Record::Retire(bytes), *at));
        let record = if self.keeps_earlier { Record::Start } else { Record::Trim };
        let start = self.start.map(|(position, at)| (record(position), at));
        let unreadable = self.extents.iter().filter(|extent| extent.unreadable).map(|extent| {
            let (first, count) = (extent.indexes.start, extent.indexes.end.beyond(extent.indexes.start));
            (
                Record::Unreadable { first: Position { term: extent.term, index: first }, count },
                extent.span.segment,
            )
        });
        let breaks = self.breaks.iter().map(|(&index, &at)| (Record::Break(index), at));
        metadata.chain(tombstone).chain(start).chain(unreadable).chain(breaks)
    }

    /// Everything that pins a segment, and about how many bytes it takes.
    pub fn pins(&self) -> impl Iterator<Item = (SegmentNumber, Pins)> {
        let facts = self.facts().map(|(record, at)| match record {
            Record::Metadata(bytes) | Record::Incomplete(bytes) | Record::Retire(bytes) => {
                (at, (OVERHEAD + bytes.len()) as u64)
            }
            _ => (at, OVERHEAD as u64),
        });
        let pin = |bytes, extents| Pins { bytes, extents, reusable: 0 };
        facts
            .map(move |(at, bytes)| (at, pin(bytes, 0)))
            .chain(self.extents.iter().map(move |e| (e.span.segment, pin(e.bytes, 1))))
    }

    pub fn stored(&self, session: SessionId) -> Option<Stored> {
        if let Some((tombstone, _)) = self.tombstone.clone() {
            return Some(Stored::Retired { session, tombstone });
        }
        let (metadata, _) = self.metadata.clone()?;
        let (log, incomplete) = (self.outline(), self.is_incomplete);
        Some(Stored::Member { session, metadata, log, bases: Vec::new(), incomplete })
    }
}
