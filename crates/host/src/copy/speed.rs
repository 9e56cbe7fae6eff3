//! Holds a copy to the share of the processor that the environment gives it.

use std::thread;
use std::time::{Duration, Instant};

/// A shorter sleep costs as much processor time as it gives up, so those are saved up.
const LEAST_SLEEP: f64 = 200e-6;
/// The most overshoot that is made up for by sleeping less later.
const MOST_CREDIT: f64 = 1e-3;
const LEAST_SPEED: f64 = 1e-3;

#[derive(Default)]
pub(super) struct Governor {
    /// Seconds of sleep.
    owed: f64,
}

impl Governor {
    /// Waits until work that took `worked` would have been done at `speed`, and at least `least`.
    pub fn stretch(&mut self, worked: Duration, speed: f64, least: Duration) {
        let worked = worked.as_secs_f64();
        self.owed += (worked / speed.clamp(LEAST_SPEED, 1.0)).max(least.as_secs_f64()) - worked;
        if self.owed >= LEAST_SLEEP {
            let lay_down = Instant::now();
            thread::sleep(Duration::from_secs_f64(self.owed));
            self.owed = (self.owed - lay_down.elapsed().as_secs_f64()).max(-MOST_CREDIT);
        }
    }
}
