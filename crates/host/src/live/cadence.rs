//! Adapts the interval between the rounds (iterations) of the live thread's loop.
//!
//! A round has a nearly fixed cost, and wakes other threads here and on other hosts. With idle cores, each
//! round starts as soon as there is work. With none, that only lengthens the run queue, and batching more work
//! into fewer rounds gives lower latency.

use std::time::{Duration, Instant};

const SAMPLE_EVERY: Duration = Duration::from_millis(200);
const STEP: Duration = Duration::from_micros(100);
const LONGEST: Duration = Duration::from_micros(1200);
/// Thresholds on the ratio of time spent waiting for a core to time spent running. Above the first the interval
/// grows, and below the second it shrinks.
const WIDEN_ABOVE: f32 = 0.8;
const NARROW_BELOW: f32 = 0.4;
// Without a gap between them, the interval would change at every sample.
const _: () = assert!(NARROW_BELOW < WIDEN_ABOVE);
/// Less waiting than this between two samples is noise, whatever the ratio.
const LEAST_WAIT: Duration = Duration::from_millis(15);

pub(super) struct Cadence {
    least: Duration,
    interval: Duration,
    sample_at: Instant,
    /// The thread's total running time and run-queue time at the last sample.
    times: [Duration; 2],
}

impl Cadence {
    pub fn new(least: Duration) -> Self {
        Self { least, interval: least, sample_at: Instant::now(), times: Default::default() }
    }

    /// This sleep cannot be interrupted, so senders make no system call to wake the thread meanwhile.
    pub fn sleep_until_next_round(&mut self, began: Instant) {
        if began >= self.sample_at {
            self.sample_at = began + SAMPLE_EVERY;
            statite_sys::times_of_this_thread().into_iter().for_each(|times| self.adapt(times));
        }
        std::thread::sleep(self.interval.saturating_sub(began.elapsed()));
    }

    fn adapt(&mut self, times: [Duration; 2]) {
        let before = std::mem::replace(&mut self.times, times);
        let [ran, waited] = [0, 1].map(|which| times[which].saturating_sub(before[which]));
        if waited > ran.mul_f32(WIDEN_ABOVE).max(LEAST_WAIT) {
            self.interval = (self.interval + STEP).min(LONGEST).max(self.least);
        } else if waited < ran.mul_f32(NARROW_BELOW).max(LEAST_WAIT / 4) {
            self.interval = self.interval.saturating_sub(STEP).max(self.least);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounds_spread_out_while_cores_are_scarce_and_close_up_afterwards() {
        let mut cadence = Cadence::new(STEP);
        let mut after = |samples, ran, waited| {
            for _ in 0..samples {
                let [had_run, had_waited] = cadence.times;
                cadence.adapt([
                    had_run + Duration::from_millis(ran),
                    had_waited + Duration::from_millis(waited),
                ]);
            }
            cadence.interval
        };
        assert_eq!(after(5, 1, 8), STEP, "an idle host's few waits say nothing");
        assert_eq!(after(3, 50, 60), 4 * STEP);
        assert_eq!(after(9, 50, 30), 4 * STEP);
        assert_eq!(after(99, 50, 60), LONGEST);
        assert_eq!(after(99, 50, 5), STEP);
    }
}
