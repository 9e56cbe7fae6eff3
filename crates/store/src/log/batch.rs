//! Writes that were submitted together, and reach the disk together.

use statite_protocol::{SessionId, Ticket, Write};

use super::record;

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
