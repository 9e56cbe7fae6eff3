//! Work waiting for the writer, and when it has to start.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use parking_lot::{Condvar, Mutex};
use statite_protocol::{Entry, SessionId, Ticket, Write};

use super::segment::SegmentNumber;
use super::{MAX_BACKLOG_BYTES, MAX_BATCH_BYTES, Refused, record, releases};

pub(super) struct Batch {
    /// None for writes that were taken out of later batches.
    pub ticket: Option<Ticket>,
    pub writes: Vec<(SessionId, Write)>,
    bytes: usize,
}

impl Batch {
    fn new(ticket: Option<Ticket>, writes: Vec<(SessionId, Write)>) -> Self {
        let payload: usize = writes.iter().map(|(_, w)| record::encoded_size(w)).sum();
        Self { ticket, writes, bytes: size_of::<Self>() + payload }
    }

    fn frees_space(&self) -> bool {
        self.writes.iter().any(|(_, write)| releases::frees_space(write))
    }
}

/// Asks for things that pin a segment to be written again.
pub(super) struct Carry {
    pub from: SegmentNumber,
    pub cargo: Cargo,
    /// Dropped without a word if they were not.
    pub written: Sender<()>,
}

pub(super) enum Cargo {
    Facts(Vec<SessionId>),
    Entries(SessionId, Vec<Entry>),
    /// Only makes the writer move on from a damaged segment.
    Nothing,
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
    /// False only if no batch frees space, which spares a search of a long backlog.
    may_free_space: bool,
    due: Option<Instant>,
    last_taken: Option<Instant>,
    closed: bool,
}

impl Queue {
    pub fn push(&self, ticket: Ticket, writes: Vec<(SessionId, Write)>, due: Instant) -> Result<(), Refused> {
        let batch = Batch::new(Some(ticket), writes);
        let bytes = batch.bytes;
        if bytes > MAX_BATCH_BYTES {
            return Err(Refused::TooLarge(bytes));
        }
        let mut state = self.state.lock();
        if state.bytes + bytes > MAX_BACKLOG_BYTES {
            return Err(Refused::Backlog(state.bytes));
        }
        state.may_free_space |= batch.frees_space();
        state.batches.push_back(batch);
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
    pub fn take(&self, most_bytes: usize) -> Option<(Option<Carry>, Vec<Batch>)> {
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
        // A frame that is larger than a segment cannot use the reserve.
        while let Some(batch) =
            state.batches.pop_front_if(|next| bytes == 0 || bytes + next.bytes <= most_bytes)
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

    /// Returns batches that there was no room for to the front.
    pub fn put_back(&self, batches: Vec<Batch>) {
        let mut state = self.state.lock();
        for batch in batches.into_iter().rev() {
            state.bytes += batch.bytes;
            state.may_free_space |= batch.frees_space();
            state.batches.push_front(batch);
            state.due = Some(Instant::now());
        }
    }

    /// Takes the writes that free space and may go ahead of the rest.
    pub fn take_releases(&self) -> Option<Batch> {
        let mut state = self.state.lock();
        if !state.may_free_space {
            return None;
        }
        let writes = releases::extract(&mut state.batches);
        let left = state.batches.drain(..).map(|batch| Batch::new(batch.ticket, batch.writes));
        state.batches = left.filter(|batch| batch.ticket.is_some() || !batch.writes.is_empty()).collect();
        state.bytes = state.batches.iter().map(|batch| batch.bytes).sum();
        state.may_free_space = state.batches.iter().any(Batch::frees_space);
        Some(Batch::new(None, writes))
    }

    /// Waits for `time`, or less if the janitor has something to write. `None` once closed.
    pub fn wait_for_carry(&self, time: Duration) -> Option<()> {
        let mut state = self.state.lock();
        self.changed.wait_while_for(&mut state, |state| state.carry.is_none() && !state.closed, time);
        (!state.closed).then_some(())
    }

    pub fn has_batches(&self) -> bool {
        !self.state.lock().batches.is_empty()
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
