//! The records in a frame, as versions 1 to 3 wrote them. These types must never change.

use std::io;
use std::ops::Range;

use serde::Deserialize;
use statite_protocol::{Index, Position, SessionId, Term};

use super::segment::Segment;

/// A term and an index.
pub type Place = (u64, u64);

#[derive(Deserialize)]
pub enum Record<'a> {
    Metadata(&'a [u8]),
    Append(#[serde(borrow)] Run<'a>),
    Restart(Place),
    Trim(Place),
    Retire(&'a [u8]),
    Carried(#[serde(borrow)] Run<'a>),
    Incomplete(&'a [u8]),
    Unreadable(Place, u64),
    Nothing,
    Break(u64),
    /// Describes the frames from `offset` on: for each session, where its last record is, and its last that is no entry.
    Previous {
        segment: u64,
        offset: u64,
        sessions: Vec<([u8; 16], u64, u64)>,
    },
    Start(Place),
    /// Only in version 1, where it has the tag of `Incomplete`.
    #[serde(skip)]
    Erase,
}

const ERASE_TAG: u8 = 6;

/// Consecutive entries of one term, each with the tag of its kind.
#[derive(Deserialize)]
pub struct Run<'a> {
    pub term: u64,
    pub first: u64,
    #[serde(borrow)]
    pub entries: Vec<(u32, &'a [u8])>,
}

impl Run<'_> {
    pub fn indexes(&self) -> Range<u64> {
        self.first..self.first.saturating_add(self.entries.len() as u64)
    }
}

pub fn position((term, index): Place) -> Position {
    Position { term: Term(term), index: Index(index) }
}

pub fn decode<'a>(mut body: &'a [u8], segment: &Segment) -> io::Result<Vec<(SessionId, Record<'a>)>> {
    let unknown = || {
        let what = format!("{} holds a record that no release has written", segment.path.display());
        io::Error::new(io::ErrorKind::InvalidData, what)
    };
    let mut records = Vec::new();
    while !body.is_empty() {
        let (session, rest) = body.split_first_chunk().ok_or_else(unknown)?;
        let (record, rest) = match rest {
            [ERASE_TAG, rest @ ..] if segment.header.version == 1 => (Record::Erase, rest),
            _ => postcard::take_from_bytes(rest).map_err(|_| unknown())?,
        };
        records.push((SessionId(*session), record));
        body = rest;
    }
    Ok(records)
}
