//! Writes that were submitted together, and reach the disk together.

use std::collections::BTreeMap;

use statite_protocol::{SessionId, Ticket, Write};

use super::{MAX_BATCH_BYTES, record};

pub(super) struct Batch {
    /// None for writes that were taken out of later batches.
    pub ticket: Option<Ticket>,
    pub writes: Vec<(SessionId, Write)>,
    pub bytes: usize,
}

impl Batch {
    pub fn new(ticket: Option<Ticket>, writes: Vec<(SessionId, Write)>) -> Self {
        let payload: usize = writes.iter().map(|(_, w)| record::encoded_size(w)).sum();
        Self { ticket, writes, bytes: size_of::<Self>() + payload }
    }

    /// One batch for each session if it is too large. Only the last has the ticket.
    pub fn split_if_too_large(self) -> Vec<Self> {
        if self.bytes <= MAX_BATCH_BYTES {
            return vec![self];
        }
        let mut by_session = BTreeMap::<_, Vec<_>>::new();
        self.writes.into_iter().for_each(|write| by_session.entry(write.0).or_default().push(write));
        let mut parts = Vec::from_iter(by_session.into_values().map(|writes| Self::new(None, writes)));
        parts.last_mut().expect("it has writes").ticket = self.ticket;
        parts
    }

    pub fn frees_space(&self) -> bool {
        self.writes.iter().any(|(_, write)| frees_space(write))
    }
}

fn frees_space(write: &Write) -> bool {
    matches!(write, Write::Trim(_) | Write::Restart(_) | Write::Retire(_))
}

pub(super) fn last_ticket(batches: &[Batch]) -> Option<Ticket> {
    batches.iter().rev().find_map(|batch| batch.ticket)
}
