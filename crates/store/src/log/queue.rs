//! Work waiting for the writer, and when it has to start.

use std::collections::VecDeque;
use std::time::Instant;

use crossbeam_channel::Sender;
use parking_lot::{Condvar, Mutex};
use statite_protocol::{Entry, SessionId, Ticket, Write};

use super::segment::SegmentNumber;
use super::{MAX_BACKLOG_BYTES, MAX_BATCH_BYTES, Refused, record};
use crate::disk::PIECE;

pub(super) struct Batch {
    pub ticket: Ticket,
    pub writes: Vec<(SessionId, Write)>,
    bytes: usize,
}

/// Asks for things that pin a segment to be written again. `done` is dropped once they are.
pub(super) struct Carry {
    pub from: SegmentNumber,
    pub cargo: Cargo,
    pub _done: Sender<()>,
}

pub(super) enum Cargo {
    Facts(Vec<SessionId>),
    Entries(SessionId, Vec<Entry>),
}

#[derive(Default)]
pub(super) struct Queue {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    batches: VecDeque<Batch>,
    carry: Option<Carry>,
    bytes: usize,
    due: Option<Instant>,
    last_taken: Option<Instant>,
    closed: bool,
}

impl Queue {
    pub fn push(&self, ticket: Ticket, writes: Vec<(SessionId, Write)>, due: Instant) -> Result<(), Refused> {
        let payload: usize = writes.iter().map(|(_, w)| record::encoded_size(w)).sum();
        let bytes = size_of::<Batch>() + payload;
        if bytes > MAX_BATCH_BYTES {
            return Err(Refused::TooLarge(bytes));
        }
        let mut state = self.state.lock();
        if state.bytes + bytes > MAX_BACKLOG_BYTES {
            return Err(Refused::Backlog(state.bytes));
        }
        state.batches.push_back(Batch { ticket, writes, bytes });
        state.bytes += bytes;
        // Waking a thread costs more than the rest of this function, so only news does it.
        if state.due.is_none_or(|earlier| due < earlier) {
            state.due = Some(due);
            drop(state);
            self.changed.notify_one();
        }
        Ok(())
    }

    /// The janitor has one carry outstanding at a time. It is dropped if the queue is closed.
    pub fn push_carry(&self, carry: Carry) {
        let mut state = self.state.lock();
        state.carry = (!state.closed).then_some(carry);
        self.changed.notify_one();
    }

    /// Waits until something is due, and takes one frame's worth. `None` once closed.
    pub fn take(&self) -> Option<(Option<Carry>, Vec<Batch>)> {
        let mut state = self.state.lock();
        while state.carry.is_none() && !state.closed {
            match state.due {
                Some(due) if due <= Instant::now() => break,
                Some(due) => drop(self.changed.wait_until(&mut state, due)),
                None => self.changed.wait(&mut state),
            }
        }
        if state.closed {
            return None;
        }
        let (mut batches, mut bytes) = (Vec::new(), 0);
        while bytes < 4 * PIECE
            && let Some(batch) = state.batches.pop_front()
        {
            bytes += batch.bytes;
            batches.push(batch);
        }
        state.bytes -= bytes;
        state.last_taken = Some(Instant::now());
        // A backlog is worked off at once: somebody impatient may be at its end.
        state.due = state.batches.front().and(state.last_taken);
        Some((state.carry.take(), batches))
    }

    pub fn last_taken(&self) -> Option<Instant> {
        self.state.lock().last_taken
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().closed
    }

    pub fn close(&self) {
        let mut state = self.state.lock();
        (state.closed, state.carry) = (true, None);
        self.changed.notify_one();
    }
}
