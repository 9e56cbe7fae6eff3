//! Work waiting for the writer, and when it has to start.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use parking_lot::{Condvar, Mutex};
use statite_protocol::{Entry, SessionId, Ticket, Write};

use super::batch::Batch;
use super::segment::SegmentNumber;
use super::{MAX_BACKLOG_BYTES, MAX_BATCH_BYTES, Refused, releases};

/// A request from the cleaner to rewrite a segment's live records at the end of the log.
pub(super) struct Carry {
    pub from: SegmentNumber,
    pub payload: Payload,
    /// Signalled once they are written, and dropped if they could not be.
    pub written: Sender<()>,
}

pub(super) enum Payload {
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
    /// False only if no batch frees space, which avoids searching a long backlog.
    may_free_space: bool,
    due: Option<Instant>,
    last_taken: Option<Instant>,
    closed: bool,
}

impl State {
    /// One frame's worth. A frame that is larger than a segment cannot use the reserve.
    fn pop_frame(&mut self, now: Instant, most_bytes: usize) -> Vec<Batch> {
        let (mut batches, mut bytes) = (Vec::new(), 0);
        while let Some(batch) =
            self.batches.pop_front_if(|next| bytes == 0 || bytes + next.bytes() <= most_bytes)
        {
            bytes += batch.bytes();
            batches.push(batch);
        }
        self.bytes -= bytes;
        self.last_taken = Some(now);
        // A backlog is worked off at once: an urgent batch may be at its end.
        self.due = self.batches.front().and(self.last_taken);
        batches
    }
}

impl Queue {
    /// The batch goes in the next frame, but does not cause one.
    pub fn push(&self, ticket: Ticket, writes: &[(SessionId, Write)]) -> Result<(), Refused> {
        let batches = Batch::new(ticket, writes).split_if_too_large();
        if let Some(batch) = batches.iter().find(|it| it.bytes() > MAX_BATCH_BYTES) {
            return Err(Refused::TooLarge(batch.bytes()));
        }
        let bytes: usize = batches.iter().map(Batch::bytes).sum();
        let mut state = self.state.lock();
        if state.bytes + bytes > MAX_BACKLOG_BYTES {
            return Err(Refused::Backlog(state.bytes));
        }
        state.may_free_space |= batches.iter().any(Batch::frees_space);
        state.batches.extend(batches);
        state.bytes += bytes;
        Ok(())
    }

    /// Has the writer start a frame by then.
    pub fn start_by(&self, due: Instant) {
        let mut state = self.state.lock();
        // Waking a thread costs more than the rest of this function, so the writer is woken only if its
        // deadline moves earlier.
        if state.due.is_none_or(|earlier| due < earlier) {
            state.due = Some(due);
            drop(state);
            self.changed.notify_all();
        }
    }

    /// The cleaner has one carry outstanding at a time. It is dropped if the queue is closed.
    pub fn push_carry(&self, carry: Carry) {
        let mut state = self.state.lock();
        state.carry = (!state.closed).then_some(carry);
        self.changed.notify_all();
    }

    /// Waits until the writer has something to do. False if nothing has come for `patience`, and `None` once closed.
    pub fn wait(&self, patience: Duration) -> Option<bool> {
        let mut state = self.state.lock();
        while !state.closed {
            if state.carry.is_some() || state.due.is_some_and(|due| due <= Instant::now()) {
                return Some(true);
            } else if let Some(due) = state.due {
                self.changed.wait_until(&mut state, due);
            } else if self.changed.wait_for(&mut state, patience).timed_out() {
                return Some(false);
            }
        }
        None
    }

    /// What the next frame is to hold. `None` once closed.
    pub fn take(&self, most_bytes: usize) -> Option<(Option<Carry>, Vec<Batch>)> {
        let mut state = self.state.lock();
        (!state.closed).then(|| (state.carry.take(), state.pop_frame(Instant::now(), most_bytes)))
    }

    /// For a thread that has written a frame in the writer's place. The writer does any more that is due.
    pub fn hand_back(&self) {
        if self.state.lock().due.is_some() {
            self.changed.notify_all();
        }
    }

    /// Returns batches that there was no room for to the front.
    pub fn put_back(&self, batches: Vec<Batch>) {
        let mut state = self.state.lock();
        for batch in batches.into_iter().rev() {
            state.bytes += batch.bytes();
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
        let released = releases::extract(&mut state.batches);
        state.batches.retain(|batch| batch.ticket.is_some() || !batch.records.is_empty());
        state.bytes = state.batches.iter().map(Batch::bytes).sum();
        state.may_free_space = state.batches.iter().any(Batch::frees_space);
        Some(released)
    }

    /// Waits for `time`, or less if the cleaner has something to write. `None` once closed.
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
        self.changed.notify_all();
    }
}
