//! Work waiting for the writers, and when it has to start.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use parking_lot::{Condvar, Mutex};
use statite_protocol::{Entry, SessionId, Ticket, Write};

use super::segment::SegmentNumber;
use super::{MAX_BACKLOG_BYTES, MAX_BATCH_BYTES, Refused, record};
use crate::disk::PIECE;

/// A batch that is due waits no longer than about this for a frame that is still being synced.
const STAGGER: Duration = Duration::from_micros(1200);

/// Which writer is asking.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Hand {
    /// Takes whatever is due. On a quick disk it is the only one that ever wakes.
    First,
    /// Takes what is due while the disk keeps the first one waiting.
    Relief,
}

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
    /// Wakes the first hand.
    changed: Condvar,
    /// Wakes a relief.
    overdue: Condvar,
}

#[derive(Default)]
struct State {
    batches: VecDeque<Batch>,
    carry: Option<Carry>,
    bytes: usize,
    due: Option<Instant>,
    last_taken: Option<Instant>,
    first_is_free: bool,
    /// A relief has been woken for what is waiting.
    relief_called: bool,
    closed: bool,
}

impl State {
    fn has_work_for(&self, hand: Hand, now: Instant) -> bool {
        let is_due = self.due.is_some_and(|due| due <= now);
        match hand {
            Hand::First => is_due || self.carry.is_some(),
            Hand::Relief => {
                is_due && !self.first_is_free && self.last_taken.is_some_and(|at| at + STAGGER <= now)
            }
        }
    }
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
        let is_news = state.due.is_none_or(|earlier| due < earlier);
        state.due = if is_news { Some(due) } else { state.due };
        if is_news && state.first_is_free {
            drop(state);
            self.changed.notify_one();
        } else if !state.relief_called && state.has_work_for(Hand::Relief, Instant::now()) {
            state.relief_called = true;
            drop(state);
            self.overdue.notify_one();
        }
        Ok(())
    }

    /// The janitor has one carry outstanding at a time. It is dropped if the queue is closed.
    pub fn push_carry(&self, carry: Carry) {
        let mut state = self.state.lock();
        state.carry = (!state.closed).then_some(carry);
        self.changed.notify_one();
    }

    /// Waits until there is something for this hand to take. `None` once closed.
    pub fn wait(&self, hand: Hand) -> Option<()> {
        let mut state = self.state.lock();
        while !state.closed && !state.has_work_for(hand, Instant::now()) {
            state.first_is_free |= hand == Hand::First;
            match (hand, state.due) {
                (Hand::First, Some(due)) => drop(self.changed.wait_until(&mut state, due)),
                (Hand::First, None) => self.changed.wait(&mut state),
                (Hand::Relief, _) => self.overdue.wait(&mut state),
            }
        }
        state.first_is_free &= hand != Hand::First;
        (!state.closed).then_some(())
    }

    /// Takes one frame's worth, which is nothing if another writer was quicker.
    pub fn take(&self) -> (Option<Carry>, Vec<Batch>) {
        let mut state = self.state.lock();
        let (mut batches, mut bytes) = (Vec::new(), 0);
        while bytes < 4 * PIECE
            && let Some(batch) = state.batches.pop_front()
        {
            bytes += batch.bytes;
            batches.push(batch);
        }
        state.bytes -= bytes;
        (state.last_taken, state.relief_called) = (Some(Instant::now()), false);
        // A backlog is worked off at once: somebody impatient may be at its end.
        state.due = state.batches.front().and(state.last_taken);
        (state.carry.take(), batches)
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
        self.overdue.notify_all();
    }
}
