//! The queue between the threads that observe a session's events and the thread that checks them.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};

use parking_lot::Mutex;
use statite_check::Event;
use statite_sky::SkyTime;

/// About a minute of the reference load.
const JOURNAL_LIMIT: usize = 1 << 20;

/// A bounded queue of a session's events. Adding to it never waits for the checker, which may lose its core at any time.
pub(crate) struct Journal {
    observed: Sender<(SkyTime, Event)>,
    unchecked: Mutex<Receiver<(SkyTime, Event)>>,
    length: AtomicUsize,
    /// Events were dropped, so nothing after them can be judged.
    cut: AtomicBool,
}

impl Default for Journal {
    fn default() -> Self {
        let (observed, unchecked) = channel();
        Self { observed, unchecked: unchecked.into(), length: 0.into(), cut: false.into() }
    }
}

impl Journal {
    pub fn add(&self, at: SkyTime, event: Event) {
        self.append(&mut vec![(at, event)]);
    }

    pub fn append(&self, events: &mut Vec<(SkyTime, Event)>) {
        if self.length.fetch_add(events.len(), Relaxed) >= JOURNAL_LIMIT || self.is_cut() {
            self.cut.store(true, Relaxed);
            events.clear();
        }
        events.drain(..).for_each(|event| self.observed.send(event).expect("the journal holds both ends"));
    }

    /// Moves the queued events to the end of `pending`.
    pub fn take(&self, pending: &mut VecDeque<(SkyTime, Event)>) {
        let before = pending.len();
        pending.extend(self.unchecked.lock().try_iter());
        self.length.fetch_sub(pending.len() - before, Relaxed);
    }

    pub fn is_cut(&self) -> bool {
        self.cut.load(Relaxed)
    }
}
