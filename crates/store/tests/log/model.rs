//! What a log should hold after some writes, and random writes to put to it.

use std::collections::BTreeMap;

use bytes::Bytes;
use proptest::prelude::*;
use statite_protocol::{Entry, Position, SessionId, Stored, Write};

use crate::{Host, at, entry, session};

#[derive(Clone, Debug, PartialEq)]
pub enum Kept {
    Member { metadata: Bytes, start: Position, entries: Vec<Entry> },
    Retired(Bytes),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Model(pub BTreeMap<SessionId, Kept>);

/// A write whose positions are filled in to suit the log that it meets.
#[derive(Clone, Debug)]
pub enum RandomWrite {
    Metadata,
    Append { replacing: usize, sizes: Vec<usize> },
    Restart(u64),
    Skip(u64),
    Trim { keeping: usize },
    Retire,
}

pub type Batch = Vec<(u8, RandomWrite)>;

pub fn batches(most: usize) -> impl Strategy<Value = Vec<Batch>> {
    let sizes = || prop::collection::vec(prop_oneof![40 => 0..700_usize, 1 => 0..20_000_usize], 1..4);
    let random = prop_oneof![
        2 => Just(RandomWrite::Metadata),
        20 => sizes().prop_map(|sizes| RandomWrite::Append { replacing: 0, sizes }),
        4 => (1..8_usize, sizes()).prop_map(|(replacing, sizes)| RandomWrite::Append { replacing, sizes }),
        1 => (0..50_u64).prop_map(RandomWrite::Restart),
        1 => (1..50_u64).prop_map(RandomWrite::Skip),
        6 => (0..6_usize).prop_map(|keeping| RandomWrite::Trim { keeping }),
        1 => Just(RandomWrite::Retire),
    ];
    // The rare sessions are the ones that pin old segments and have to be carried.
    let whose = prop_oneof![20 => Just(0), 6 => Just(1), 2 => Just(2), 1 => Just(3)];
    prop::collection::vec(prop::collection::vec((whose, random), 0..4), 1..most)
}

impl Model {
    /// Applies a batch and returns its writes. `stamp` rises, and makes their bytes unique.
    pub fn apply(&mut self, batch: &Batch, stamp: &mut u64) -> Vec<(SessionId, Write)> {
        let apply = |(whose, random): &(u8, RandomWrite)| {
            *stamp += 1;
            (session(*whose), self.apply_one(session(*whose), random, *stamp))
        };
        batch.iter().map(apply).collect()
    }

    fn apply_one(&mut self, session: SessionId, random: &RandomWrite, stamp: u64) -> Write {
        let unique = Bytes::from(stamp.to_string());
        let Some(Kept::Member { metadata, start, entries }) = self.0.get_mut(&session) else {
            let joined =
                Kept::Member { metadata: unique.clone(), start: Position::GENESIS, entries: Vec::new() };
            self.0.insert(session, joined);
            return Write::Metadata(unique);
        };
        match random {
            RandomWrite::Metadata => {
                *metadata = unique.clone();
                Write::Metadata(unique)
            }
            RandomWrite::Append { replacing, sizes } => {
                entries.truncate(entries.len().saturating_sub(*replacing));
                let last = entries.last().map_or(*start, |entry| entry.position);
                let term = if *replacing > 0 { stamp } else { last.term.0 };
                let new = sizes.iter().zip(1..).map(|(&len, n)| entry(at(term, last.index.0 + n), len));
                entries.extend(new.clone());
                Write::Append(new.collect())
            }
            RandomWrite::Restart(index) => {
                // Only `Position::GENESIS` has index zero, and it has no term.
                let position = if *index == 0 { Position::GENESIS } else { at(stamp, *index) };
                (*start, *entries) = (position, Vec::new());
                Write::Restart(*start)
            }
            RandomWrite::Skip(index) => {
                (*start, *entries) = (at(stamp, *index), Vec::new());
                Write::Skip(*start)
            }
            RandomWrite::Trim { keeping } => {
                let dropped = entries.drain(..entries.len().saturating_sub(*keeping)).next_back();
                *start = dropped.map_or(*start, |entry| entry.position);
                Write::Trim(*start)
            }
            RandomWrite::Retire => {
                self.0.insert(session, Kept::Retired(unique.clone()));
                Write::Retire(unique)
            }
        }
    }

    /// What a host has just found on its disk. The outlines must agree with the entries.
    pub fn found_by(host: &Host) -> Self {
        let read = |stored: &Stored| match stored.clone() {
            Stored::Retired { session, tombstone } => (session, Kept::Retired(tombstone)),
            Stored::Member { session, metadata, log, incomplete, .. } => {
                assert!(!incomplete, "a torn write or a flipped bit was taken for lost frames");
                let entries = host.entries(session, log.start.index.0 + 1);
                assert_eq!(log.last, log.start.index + entries.len() as u64);
                let terms = entries.chunk_by(|a, b| a.position.term == b.position.term);
                assert_eq!(log.term_starts, terms.map(|run| run[0].position).collect::<Vec<_>>());
                (session, Kept::Member { metadata, start: log.start, entries })
            }
        };
        Self(host.found.iter().map(read).collect())
    }
}
