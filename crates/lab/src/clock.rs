//! A run's clock. It gives times in the sky's schedule.

use std::time::{Duration, Instant, SystemTime};

use parking_lot::{Condvar, Mutex};

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    pub epoch: Instant,
    pub wall_epoch: SystemTime,
}

impl Clock {
    pub fn starting_in(delay: Duration) -> Self {
        Self { epoch: Instant::now() + delay, wall_epoch: SystemTime::now() + delay }
    }

    pub(crate) fn earlier_by(self, time: Duration) -> Self {
        Self { epoch: self.epoch - time, wall_epoch: self.wall_epoch - time }
    }

    /// Zero until the epoch.
    pub fn now(&self) -> Duration {
        self.time_of(Instant::now())
    }

    pub fn time_of(&self, instant: Instant) -> Duration {
        instant.saturating_duration_since(self.epoch)
    }

    pub fn instant(&self, time: Duration) -> Instant {
        self.epoch + time
    }
}

/// A flag that is raised once. Raising it wakes every thread that sleeps on it.
#[derive(Debug, Default)]
pub(crate) struct Latch {
    raised: Mutex<bool>,
    changed: Condvar,
}

impl Latch {
    pub fn raise(&self) {
        *self.raised.lock() = true;
        self.changed.notify_all();
    }

    pub fn is_raised(&self) -> bool {
        *self.raised.lock()
    }

    /// Returns whether the whole sleep passed with the flag down.
    pub fn sleep_until(&self, deadline: Instant) -> bool {
        let mut raised = self.raised.lock();
        self.changed.wait_while_until(&mut raised, |raised| !*raised, deadline);
        !*raised
    }

    pub fn sleep(&self, time: Duration) -> bool {
        self.sleep_until(Instant::now() + time)
    }
}
