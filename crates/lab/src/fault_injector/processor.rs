//! Emulates a small number of cores that all copies in a process share.

use std::num::NonZeroU32;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A long job queues again after this much work, as it would under an operating system's scheduler.
const SLICE: Duration = Duration::from_millis(1);

/// One queue, which drains as fast as all the cores together. No job runs on more than one of them.
#[derive(Clone, Copy, Debug)]
pub struct Processor {
    cores: NonZeroU32,
    /// When all queued work will be done.
    free_at: Duration,
}

impl Processor {
    pub fn new(cores: NonZeroU32) -> Self {
        Self { cores, free_at: Duration::ZERO }
    }

    /// Queues `work` that can start at `ready`, and returns when it will be done.
    pub fn queue(&mut self, ready: Duration, work: Duration) -> Duration {
        self.free_at = self.free_at.max(ready) + work / self.cores.get();
        self.free_at.max(ready + work)
    }
}

/// A [`Processor`] in real time, which any number of threads can wait on.
pub(super) struct SharedProcessor {
    processor: Mutex<Processor>,
    origin: Instant,
}

impl SharedProcessor {
    pub fn new(cores: NonZeroU32) -> Self {
        Self { processor: Mutex::new(Processor::new(cores)), origin: Instant::now() }
    }

    /// Each slice is queued from when the last was done, so that sleeping too long loses no processor time.
    pub fn wait(&self, began: Instant, mut work: Duration) {
        let mut done = began.saturating_duration_since(self.origin);
        while !work.is_zero() {
            done = self.processor.lock().queue(done, work.min(SLICE));
            work = work.saturating_sub(SLICE);
            thread::sleep(done.saturating_sub(self.origin.elapsed()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jobs_wait_only_once_every_core_is_taken() {
        let (mut processor, ms) = (Processor::new(2.try_into().unwrap()), Duration::from_millis);
        assert_eq!([0, 0, 0, 0, 50].map(|at| processor.queue(ms(at), ms(10))), [10, 10, 15, 20, 60].map(ms));
    }
}
