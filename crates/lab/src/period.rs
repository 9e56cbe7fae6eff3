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
    /// The last receipt of any session after the end.
    served_us: AtomicU64,
    /// The run was stopped, and should not wait long for anything.
    stopped: AtomicBool,
}

impl Period {
    const STOPPED_TIMEOUT: Duration = Duration::from_secs(3);

    pub fn new() -> Self {
        Self {
            start: OnceLock::new(),
            end_us: AtomicU64::new(u64::MAX),
            served_us: AtomicU64::new(0),
            stopped: AtomicBool::new(false),
        }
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

    pub fn note_receipt(&self, at: SkyTime) {
        if at > self.end() {
            self.served_us.fetch_max(at.as_micros() as u64, Relaxed);
        }
    }

    /// Whether it is time to stop waiting for answers. Inputs that wait cannot be told from lost ones, and one session's
    /// backlog can take all that the others need. So every session waits for as long as any is being served.
    pub fn should_give_up(&self, now: SkyTime) -> bool {
        if self.was_stopped() {
            return self.start().is_none() || now >= self.end() + Self::STOPPED_TIMEOUT;
        }
        now >= self.end().max(Duration::from_micros(self.served_us.load(Relaxed))) + DRAIN_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_session_is_given_up_while_another_is_being_served() {
        let (period, seconds) = (Period::new(), Duration::from_secs);
        period.begin(seconds(0), seconds(10));
        assert_eq!([54, 55].map(|now| period.should_give_up(seconds(now))), [false, true]);
        [50, 20].into_iter().for_each(|at| period.note_receipt(seconds(at)));
        assert_eq!([94, 95].map(|now| period.should_give_up(seconds(now))), [false, true]);
    }
}
