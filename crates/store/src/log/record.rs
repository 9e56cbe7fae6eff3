//! The records in a frame. Each is about one session. The order of variants and fields is part of the format.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use statite_protocol::{Entry, EntryKind, Index, Position, SessionId, Write};

use super::recent::LastWrites;

/// More than any record takes on top of its payload.
pub(super) const OVERHEAD: usize = 64;

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Record<'a> {
    Metadata(#[serde(with = "serde_bytes")] &'a [u8]),
    /// Replaces every entry from the run's first on.
    Append(#[serde(borrow)] Run<'a>),
    Restart(Position),
    Trim(Position),
    Retire(#[serde(with = "serde_bytes")] &'a [u8]),
    /// A copy of entries that were pinning an old segment. It replaces nothing else.
    Carried(#[serde(borrow)] Run<'a>),
    /// Metadata, of a session that may have lost records to damage.
    Incomplete(#[serde(with = "serde_bytes")] &'a [u8]),
    /// Entries of one term that belong to the log, and were lost to damage.
    Unreadable {
        first: Position,
        count: u64,
    },
    /// Begins a new segment when there is nothing else to write.
    Nothing,
    /// Because of damage, the entries from this index on are not known to continue those before it.
    Break(Index),
    /// Where the [recent](super::recent) frames before this one begin, and whose records they hold.
    Previous {
        segment: u64,
        offset: u64,
        sessions: Vec<(SessionId, LastWrites)>,
    },
    /// The log starts after this position, and the entries before it are kept.
    Start(Position),
}

/// Consecutive entries of one term.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Run<'a> {
    pub first: Position,
    #[serde(borrow)]
    pub entries: Vec<(EntryKind, &'a serde_bytes::Bytes)>,
}

impl<'a> Run<'a> {
    pub fn split(entries: &'a [Entry]) -> impl Iterator<Item = Self> {
        let follows =
            |a: &Entry, b: &Entry| b.position == Position { index: a.position.index.next(), ..a.position };
        entries.chunk_by(follows).map(|run| Self {
            first: run[0].position,
            entries: run.iter().map(|e| (e.kind, serde_bytes::Bytes::new(&e.data))).collect(),
        })
    }

    /// The index after the last entry.
    pub fn end(&self) -> Index {
        self.first.index + self.entries.len() as u64
    }

    pub fn bytes(&self) -> u64 {
        self.entries.iter().map(|(_, data)| data.len() as u64 + 4).sum()
    }

    pub fn to_entries(&self) -> impl Iterator<Item = Entry> {
        self.entries.iter().zip(0..).map(|(&(kind, data), n)| Entry {
            position: Position { index: self.first.index + n, ..self.first },
            kind,
            data: Bytes::copy_from_slice(data),
        })
    }
}

impl Record<'_> {
    pub fn encode(&self, session: SessionId, frame: &mut Vec<u8>) {
        postcard::to_io(&(session, self), frame).expect("writing to memory cannot fail");
    }
}

pub(super) fn encode_write(session: SessionId, write: &Write, frame: &mut Vec<u8>) {
    let mut put = |record: Record| record.encode(session, frame);
    match write {
        Write::Metadata(metadata) => put(Record::Metadata(metadata)),
        Write::Append(entries) => Run::split(entries).map(Record::Append).for_each(put),
        Write::Restart(position) => put(Record::Restart(*position)),
        Write::Skip(position) => {
            put(Record::Append(Run { first: *position, entries: Vec::new() }));
            put(Record::Start(*position));
        }
        Write::Trim(position) => put(Record::Trim(*position)),
        Write::Retire(tombstone) => put(Record::Retire(tombstone)),
    }
}

/// An upper bound on what [`encode_write`] produces.
pub(super) fn encoded_size(write: &Write) -> usize {
    match write {
        Write::Metadata(bytes) | Write::Retire(bytes) => OVERHEAD + bytes.len(),
        Write::Append(entries) => entries.iter().map(|e| OVERHEAD + e.data.len()).sum(),
        Write::Restart(_) | Write::Trim(_) => OVERHEAD,
        Write::Skip(_) => 2 * OVERHEAD,
    }
}

/// All of a frame's records, or `None` if any is malformed.
pub(super) fn decode(mut body: &[u8]) -> Option<Vec<(SessionId, Record<'_>)>> {
    let mut records = Vec::new();
    while !body.is_empty() {
        let (record, rest) = postcard::take_from_bytes(body).ok()?;
        records.push(record);
        body = rest;
    }
    Some(records)
}

#[cfg(test)]
mod tests {
    use statite_protocol::Term;

    use super::*;

    #[test]
    fn records_change_only_with_the_version() {
        let first = Position { term: Term(2), index: Index(3) };
        let run = || Run { first, entries: vec![(EntryKind::Crew, serde_bytes::Bytes::new(b"e"))] };
        let records = [
            Record::Metadata(b"m"),
            Record::Append(run()),
            Record::Restart(first),
            Record::Trim(first),
            Record::Retire(b"t"),
            Record::Carried(run()),
            Record::Incomplete(b"m"),
            Record::Unreadable { first, count: 4 },
            Record::Nothing,
            Record::Break(Index(5)),
            Record::Previous {
                segment: 6,
                offset: 7,
                sessions: vec![(SessionId([2; 16]), LastWrites { any: 9, fact: 8 })],
            },
            Record::Start(first),
        ];
        let mut frame = Vec::new();
        records.iter().for_each(|record| record.encode(SessionId([1; 16]), &mut frame));
        assert_eq!(
            (crate::LOG_VERSION, xxhash_rust::xxh3::xxh3_64(&frame)),
            (4, 4_289_507_154_161_476_686),
            "the log's records have changed: raise its version, update docs/formats.md, and put the left value here"
        );
    }
}
