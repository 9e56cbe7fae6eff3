//! Writes that were submitted together, and reach the disk together.
//!
//! Their submitter encodes them, while it has them in its cache. The writer then fetches one buffer from that core, and not
//! several for each session.

use std::collections::BTreeMap;

use statite_protocol::{Index, SessionId, Ticket, Write};

use super::{MAX_BATCH_BYTES, record};

#[derive(Default)]
pub(super) struct Batch {
    /// None for writes that were taken out of later batches.
    pub ticket: Option<Ticket>,
    pub records: Vec<u8>,
    /// Each write, and how much of `records` it takes.
    writes: Vec<(SessionId, Kind, usize)>,
    frees_space: bool,
}

/// What decides whether a write may [go ahead](super::releases) of others.
#[derive(Clone, Copy)]
pub(super) enum Kind {
    Metadata,
    Append {
        first: Index,
    },
    Trim {
        through: Index,
    },
    /// It cancels all of the session's entries before it.
    Reset {
        frees_space: bool,
    },
}

impl Kind {
    fn of(write: &Write) -> Self {
        match write {
            Write::Metadata(_) => Self::Metadata,
            Write::Append(entries) => {
                Self::Append { first: entries.first().map_or(Index(u64::MAX), |first| first.position.index) }
            }
            Write::Trim(through) => Self::Trim { through: through.index },
            Write::Restart(_) | Write::Retire(_) => Self::Reset { frees_space: true },
            Write::Skip(_) => Self::Reset { frees_space: false },
        }
    }
}

impl Batch {
    pub fn new(ticket: Ticket, writes: &[(SessionId, Write)]) -> Self {
        let mut batch = Self { ticket: Some(ticket), ..Self::default() };
        batch.records.reserve(writes.iter().map(|(_, write)| record::encoded_size(write)).sum());
        batch.writes.reserve(writes.len());
        for (session, write) in writes {
            batch.push_with(*session, Kind::of(write), |records| {
                record::encode_write(*session, write, records)
            });
        }
        batch
    }

    /// One batch for each session if it is too large. Only the last has the ticket.
    pub fn split_if_too_large(self) -> Vec<Self> {
        if self.bytes() <= MAX_BATCH_BYTES {
            return vec![self];
        }
        let mut by_session = BTreeMap::<_, Self>::new();
        for (session, kind, records) in self.writes() {
            by_session.entry(session).or_default().push(session, kind, records);
        }
        let mut parts = Vec::from_iter(by_session.into_values());
        parts.last_mut().expect("it has writes").ticket = self.ticket;
        parts
    }

    pub fn push(&mut self, session: SessionId, kind: Kind, encoded: &[u8]) {
        self.push_with(session, kind, |records| records.extend_from_slice(encoded));
    }

    fn push_with(&mut self, session: SessionId, kind: Kind, encode: impl FnOnce(&mut Vec<u8>)) {
        let start = self.records.len();
        encode(&mut self.records);
        self.writes.push((session, kind, self.records.len() - start));
        self.frees_space |= matches!(kind, Kind::Trim { .. } | Kind::Reset { frees_space: true });
    }

    /// Each write, with its records.
    pub fn writes(&self) -> impl Iterator<Item = (SessionId, Kind, &[u8])> {
        self.writes.iter().scan(&self.records[..], |rest, &(session, kind, length)| {
            Some((session, kind, rest.split_off(..length)?))
        })
    }

    /// The memory that it takes, which is more than its part of a frame.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.records.len() + record::OVERHEAD * self.writes.len()
    }

    pub fn frees_space(&self) -> bool {
        self.frees_space
    }
}

pub(super) fn last_ticket(batches: &[Batch]) -> Option<Ticket> {
    batches.iter().rev().find_map(|batch| batch.ticket)
}
