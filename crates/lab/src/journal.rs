//! The queue between the threads that observe a session's events and the thread that checks them.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use statite_check::Event;
use statite_sky::SkyTime;

/// About a minute of the reference load.
const JOURNAL_LIMIT: usize = 1 << 20;

/// A bounded queue of a session's events, from the threads that observe them to the thread that checks them.
#[derive(Default)]
pub(crate) struct Journal {
    unchecked: Mutex<Vec<(SkyTime, Event)>>,
    /// Events were dropped, so nothing after them can be judged.
    cut: AtomicBool,
}

impl Journal {
    pub fn add(&self, at: SkyTime, event: Event) {
        self.append(&mut vec![(at, event)]);
    }

    pub fn append(&self, events: &mut Vec<(SkyTime, Event)>) {
        let mut unchecked = self.unchecked.lock();
        if unchecked.len() >= JOURNAL_LIMIT || self.is_cut() {
            self.cut.store(true, Relaxed);
            events.clear();
        }
        unchecked.append(events);
    }

    /// Takes all queued events by swapping in `empty`, which reuses its allocation.
    pub fn swap(&self, empty: &mut Vec<(SkyTime, Event)>) {
        std::mem::swap(&mut *self.unchecked.lock(), empty);
    }

    pub fn is_cut(&self) -> bool {
        self.cut.load(Relaxed)
    }
}
