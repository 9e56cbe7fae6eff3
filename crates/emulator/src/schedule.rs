//! What a relay thread has to do, in order of time.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

use crate::clock::Nanos;

/// Steps with the same time come out in the order they went in, which keeps flows in order.
pub(crate) struct Schedule<T> {
    heap: BinaryHeap<Slot<T>>,
    added: u64,
}

struct Slot<T> {
    at: Nanos,
    order: u64,
    step: T,
}

impl<T> Schedule<T> {
    pub fn new() -> Self {
        Self { heap: BinaryHeap::new(), added: 0 }
    }

    pub fn add(&mut self, at: Nanos, step: T) {
        self.added += 1;
        self.heap.push(Slot { at, order: self.added, step });
    }

    pub fn next(&self) -> Option<Nanos> {
        self.heap.peek().map(|slot| slot.at)
    }

    pub fn take_due(&mut self, now: Nanos) -> Option<(Nanos, T)> {
        if self.next()? > now {
            return None;
        }
        self.heap.pop().map(|slot| (slot.at, slot.step))
    }
}

impl<T> Ord for Slot<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        (other.at, other.order).cmp(&(self.at, self.order))
    }
}

impl<T> PartialOrd for Slot<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Slot<T> {
    fn eq(&self, other: &Self) -> bool {
        self.order == other.order
    }
}

impl<T> Eq for Slot<T> {}
