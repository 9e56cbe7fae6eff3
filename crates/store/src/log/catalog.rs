//! The in-memory index of the durable records. The writer and recovery build it in the same way.
//!
//! Segments are reclaimed strictly oldest first. A record that cancels something therefore always
//! outlives what it cancels, and only facts that still hold need carrying to a newer segment.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use statite_protocol::{Index, Position, SessionId, Stored};

use super::extents::Extents;
use super::record::{self, OVERHEAD, Record};
use super::segment::{self, Segment, SegmentNumber, Span};

#[derive(Default)]
pub(super) struct Catalog {
    pub sessions: BTreeMap<SessionId, SessionState>,
    /// Oldest first. Only the last can still grow.
    pub segments: VecDeque<Segment>,
}

/// What the log holds for one session. Each fact is stored with the segment that its record is in, and so pins.
#[derive(Default)]
pub(super) struct SessionState {
    metadata: Option<(Bytes, SegmentNumber)>,
    tombstone: Option<(Bytes, SegmentNumber)>,
    start: Option<(Position, SegmentNumber)>,
    pub extents: Extents,
}

impl Catalog {
    pub fn apply(&mut self, span: &Span, records: Vec<(SessionId, Record)>) {
        for (session, record) in records {
            match record {
                Record::Erase => drop(self.sessions.remove(&session)),
                Record::Nothing => {}
                _ => self.sessions.entry(session).or_default().apply(record, span),
            }
        }
        let segment = self.segments.back_mut();
        segment.expect("frames belong to a segment").end = span.bytes.end;
    }

    /// Applies a frame that this process has just written.
    pub fn enter(&mut self, span: &Span, frame: &[u8]) {
        self.apply(span, segment::body(frame).and_then(record::decode).expect("the frame was encoded here"));
    }

    pub fn segment(&self, number: SegmentNumber) -> Option<&Segment> {
        let oldest = self.segments.front()?.header.number;
        self.segments.get(number.checked_sub(oldest)? as usize)
    }
}

impl SessionState {
    fn apply(&mut self, record: Record, span: &Span) {
        let fact = |bytes| Some((Bytes::copy_from_slice(bytes), span.segment));
        match record {
            Record::Metadata(metadata) => (self.metadata, self.tombstone) = (fact(metadata), None),
            Record::Retire(tombstone) => {
                *self = Self { tombstone: fact(tombstone), ..Self::default() };
            }
            _ if self.tombstone.is_some() => {}
            Record::Append(run) => {
                self.extents.remove(run.first.index..Index(u64::MAX));
                self.extents.insert(&run, span);
            }
            Record::Carried(run) => self.extents.insert(&run, span),
            Record::Unreadable { first, count } if count > 0 => {
                self.extents.insert_unreadable(first.index..first.index + count, first.term, span);
            }
            Record::Restart(position) => {
                self.extents = Extents::default();
                self.start = Some((position, span.segment));
            }
            Record::Trim(position) if position.index >= self.start().index => {
                self.extents.remove(Index(0)..position.index.next());
                self.start = Some((position, span.segment));
            }
            Record::Trim(_) | Record::Unreadable { .. } | Record::Erase | Record::Nothing => {}
        }
    }

    pub fn is_retired(&self) -> bool {
        self.tombstone.is_some()
    }

    fn start(&self) -> Position {
        self.start.map_or(Position::GENESIS, |(start, _)| start)
    }

    /// Records that restate everything but the entries, each with the segment it is in now.
    pub fn facts(&self) -> impl Iterator<Item = (Record<'_>, SegmentNumber)> {
        let metadata = self.metadata.iter().map(|(bytes, at)| (Record::Metadata(bytes), *at));
        let tombstone = self.tombstone.iter().map(|(bytes, at)| (Record::Retire(bytes), *at));
        let start = self.start.map(|(position, at)| (Record::Trim(position), at));
        let unreadable = self.extents.iter().filter(|extent| extent.unreadable).map(|extent| {
            let (first, count) = (extent.indexes.start, extent.indexes.end.beyond(extent.indexes.start));
            (
                Record::Unreadable { first: Position { term: extent.term, index: first }, count },
                extent.span.segment,
            )
        });
        metadata.chain(tombstone).chain(start).chain(unreadable)
    }

    /// Everything that pins a segment, and about how many bytes it takes.
    pub fn pins(&self) -> impl Iterator<Item = (SegmentNumber, u64)> {
        let facts = self.facts().map(|(record, at)| match record {
            Record::Metadata(bytes) | Record::Retire(bytes) => (at, (OVERHEAD + bytes.len()) as u64),
            _ => (at, OVERHEAD as u64),
        });
        facts.chain(self.extents.iter().map(|e| (e.span.segment, e.bytes)))
    }

    pub fn stored(&self, session: SessionId) -> Option<Stored> {
        if let Some((tombstone, _)) = self.tombstone.clone() {
            return Some(Stored::Retired { session, tombstone });
        }
        let (metadata, _) = self.metadata.clone()?;
        let log = self.extents.outline(self.start());
        Some(Stored::Member { session, metadata, log, bases: Vec::new(), incomplete: false })
    }
}
