//! The client side of a session: a load thread offers its inputs on time, and another thread checks all that comes
//! back. A [`Journal`] queues events between the two, so that checking never delays an input.

mod checker;
mod client;
mod headsets;
mod oracle;
mod schedule;
mod shift;

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use statite_check::Event;
use statite_sky::SkyTime;

pub(crate) use self::checker::{Gauges, SharedChecker, check, check_on_disk_core};
pub(crate) use self::oracle::app_settings;
pub(crate) use self::shift::{offer, share_out};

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

    fn append(&self, events: &mut Vec<(SkyTime, Event)>) {
        let mut unchecked = self.unchecked.lock();
        if unchecked.len() >= JOURNAL_LIMIT || self.is_cut() {
            self.cut.store(true, Relaxed);
            events.clear();
        }
        unchecked.append(events);
    }

    /// Takes all queued events by swapping in `empty`, which reuses its allocation.
    fn swap(&self, empty: &mut Vec<(SkyTime, Event)>) {
        std::mem::swap(&mut *self.unchecked.lock(), empty);
    }

    fn is_cut(&self) -> bool {
        self.cut.load(Relaxed)
    }
}

/// Whether a session's first client is there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Presence {
    Here,
    /// Its process has ended. Inputs still fall due.
    Gone,
    /// No input falls due.
    Silent,
}

/// When load is offered. The start is fixed once every session answers; the end can be brought forward.
pub(crate) struct Period {
    start: OnceLock<SkyTime>,
    end_us: AtomicU64,
    /// The run was stopped, and should not wait long for anything.
    hurried: AtomicBool,
}

impl Period {
    /// Enough for a whole crew to be recovered from its disks, and a backlog worked off.
    const TIMEOUT: Duration = Duration::from_secs(45);
    const HURRIED_TIMEOUT: Duration = Duration::from_secs(3);

    pub fn new() -> Self {
        Self { start: OnceLock::new(), end_us: AtomicU64::new(u64::MAX), hurried: AtomicBool::new(false) }
    }

    pub fn begin(&self, start: SkyTime, duration: Duration) {
        self.end_us.fetch_min((start + duration).as_micros() as u64, Relaxed);
        let _ = self.start.set(start);
    }

    pub fn stop(&self, now: SkyTime) {
        self.end_us.fetch_min(now.as_micros() as u64, Relaxed);
        self.hurried.store(true, Relaxed);
    }

    pub fn start(&self) -> Option<SkyTime> {
        self.start.get().copied()
    }

    pub fn end(&self) -> SkyTime {
        Duration::from_micros(self.end_us.load(Relaxed))
    }

    pub fn was_stopped(&self) -> bool {
        self.hurried.load(Relaxed)
    }

    /// Whether it is time to stop waiting for answers.
    fn is_past_hope(&self, now: SkyTime) -> bool {
        let timeout = if self.was_stopped() { Self::HURRIED_TIMEOUT } else { Self::TIMEOUT };
        (self.was_stopped() && self.start().is_none()) || now >= self.end() + timeout
    }
}
