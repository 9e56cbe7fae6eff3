//! Slows a copy down to the speed that the environment sets.

use std::thread;
use std::time::{Duration, Instant};

use statite_sys::thread_time_at;

/// A shorter sleep costs as much processor time as it frees, so short sleeps are accumulated.
const LEAST_SLEEP: f64 = 200e-6;
/// Oversleeping by up to this much is deducted from later sleeps.
const MOST_CREDIT: f64 = 1e-3;
const LEAST_SPEED: f64 = 1e-3;

#[derive(Default)]
pub(super) struct Governor {
    /// Seconds of sleep that are still due.
    owed: f64,
}

/// When a piece of work began, by the clock and by its thread's processor time.
#[derive(Clone, Copy)]
pub(super) struct Stopwatch {
    pub began: Instant,
    had_run: Duration,
}

impl Stopwatch {
    pub fn start() -> Self {
        let began = Instant::now();
        Self { began, had_run: thread_time_at(began) }
    }
}

impl Governor {
    /// Waits until the work would have been done at `speed`, and has taken at least `least`. Time spent waiting
    /// for a core is not stretched, because a slower processor would not lengthen it.
    ///
    /// Returns how long the work would have taken with a core to itself.
    pub fn stretch(&mut self, work: Stopwatch, speed: f64, least: Duration) -> Duration {
        let worked = thread_time_at(Instant::now()).saturating_sub(work.had_run).as_secs_f64();
        let slower_by = worked / speed.clamp(LEAST_SPEED, 1.0) - worked;
        self.owed += slower_by.max(least.saturating_sub(work.began.elapsed()).as_secs_f64());
        if self.owed >= LEAST_SLEEP {
            let slept_at = Instant::now();
            thread::sleep(Duration::from_secs_f64(self.owed));
            self.owed = (self.owed - slept_at.elapsed().as_secs_f64()).max(-MOST_CREDIT);
        }
        Duration::from_secs_f64(worked + slower_by).max(least)
    }
}
