//! The batches from which the logs in this directory were written, one frame each, with segments of 8 KiB.

use statite_protocol::{Entry, EntryKind, Index, Position, SessionId, Term, Write};

pub const BUSY: SessionId = SessionId([1; 16]);
pub const QUIET: SessionId = SessionId([2; 16]);
pub const RETIRED: SessionId = SessionId([3; 16]);

pub fn at(term: u64, index: u64) -> Position {
    Position { term: Term(term), index: Index(index) }
}

pub fn entries(term: u64, indexes: std::ops::RangeInclusive<u64>) -> Vec<Entry> {
    let entry = |index| Entry {
        position: at(term, index),
        kind: if index % 5 == 0 { EntryKind::Crew } else { EntryKind::Turns },
        data: format!("<{term}:{index}>").repeat(40).into(),
    };
    indexes.map(entry).collect()
}

#[allow(dead_code, reason = "the releases that wrote the logs ran it")]
pub fn batches() -> Vec<(SessionId, Write)> {
    let mut writes =
        Vec::from([BUSY, QUIET, RETIRED].map(|session| (session, Write::Metadata("first".into()))));
    writes.push((QUIET, Write::Append(entries(1, 1..=3))));
    writes.push((RETIRED, Write::Append(entries(1, 1..=2))));
    writes.extend((0..10).map(|n| (BUSY, Write::Append(entries(1, 2 * n + 1..=2 * n + 2)))));
    writes.push((RETIRED, Write::Retire("gone".into())));
    writes.push((BUSY, Write::Metadata("second".into())));
    writes.push((BUSY, Write::Trim(at(1, 4))));
    writes.extend((9..15).map(|n| (BUSY, Write::Append(entries(2, 2 * n + 1..=2 * n + 2)))));
    writes
}
