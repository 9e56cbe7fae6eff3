//! The event queue, and the simulation's true time. Events at one instant keep the order in which they were added.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

pub struct Agenda<E> {
    now: Duration,
    /// Microseconds, order of adding, and slot. Events are large, so the heap does not move them.
    due: BinaryHeap<Reverse<(u64, u64, usize)>>,
    slots: Vec<Option<E>>,
    free: Vec<usize>,
    added: u64,
}

impl<E> Default for Agenda<E> {
    fn default() -> Self {
        Self::new()
    }
}

impl<E> Agenda<E> {
    pub fn new() -> Self {
        Self { now: Duration::ZERO, due: BinaryHeap::new(), slots: Vec::new(), free: Vec::new(), added: 0 }
    }

    pub fn now(&self) -> Duration {
        self.now
    }

    pub fn at(&mut self, time: Duration, event: E) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.added += 1;
        self.due.push(Reverse((time.max(self.now).as_nanos().div_ceil(1000) as u64, self.added, slot)));
    }

    pub fn after(&mut self, delay: Duration, event: E) {
        self.at(self.now + delay, event);
    }

    /// Moves time on to the next event.
    pub fn advance(&mut self) -> Option<E> {
        let Reverse((micros, _, slot)) = self.due.pop()?;
        self.now = Duration::from_micros(micros);
        self.free.push(slot);
        self.slots[slot].take()
    }
}

/// The one pending wake-up of a state machine. Its deadline moves all the time, and mostly later, so
/// a new event is added only when it moves earlier.
#[derive(Debug, Default)]
pub struct Alarm(Option<Duration>);

impl Alarm {
    /// Whether an event must be added for `time`.
    pub fn set(&mut self, time: Duration) -> bool {
        let earlier = self.0.is_none_or(|set| time < set);
        if earlier {
            self.0 = Some(time);
        }
        earlier
    }

    /// Whether the event that has come is the pending one.
    pub fn rings(&mut self, now: Duration) -> bool {
        self.0.take_if(|set| *set <= now).is_some()
    }
}
