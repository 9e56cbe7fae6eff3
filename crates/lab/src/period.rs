//! When the load starts and ends.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use statite_sky::SkyTime;

use crate::timing::DRAIN_TIMEOUT;

/// When load is offered. The start is fixed once every session answers; the end can be brought forward.
pub(crate) struct Period {
    start: OnceLock<SkyTime>,
    end_us: AtomicU64,
    /// The run was stopped, and should not wait long for anything.
    stopped: AtomicBool,
}

impl Period {
    const STOPPED_TIMEOUT: Duration = Duration::from_secs(3);

    pub fn new() -> Self {
        Self { start: OnceLock::new(), end_us: AtomicU64::new(u64::MAX), stopped: AtomicBool::new(false) }
    }

    pub fn begin(&self, start: SkyTime, duration: Duration) {
        self.end_us.fetch_min((start + duration).as_micros() as u64, Relaxed);
        let _ = self.start.set(start);
    }

    pub fn stop(&self, now: SkyTime) {
        self.end_us.fetch_min(now.as_micros() as u64, Relaxed);
        self.stopped.store(true, Relaxed);
    }

    pub fn start(&self) -> Option<SkyTime> {
        self.start.get().copied()
    }

    pub fn end(&self) -> SkyTime {
        Duration::from_micros(self.end_us.load(Relaxed))
    }

    pub fn was_stopped(&self) -> bool {
        self.stopped.load(Relaxed)
    }

    /// Whether it is time to stop waiting for answers. A backlog that is still being served is waited for, since its
    /// inputs could not otherwise be told from lost ones.
    pub fn should_give_up(&self, now: SkyTime, served_at: Option<SkyTime>) -> bool {
        if self.was_stopped() {
            return self.start().is_none() || now >= self.end() + Self::STOPPED_TIMEOUT;
        }
        now >= self.end().max(served_at.unwrap_or_default()) + DRAIN_TIMEOUT
    }
}
