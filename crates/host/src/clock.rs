//! The host's one clock. It is monotonic, and counts the time for which the machine was suspended, since other hosts
//! count that against its leases. The wall clock only says where it started.

use std::time::{Duration, Instant, SystemTime};

use rustix::time::{ClockId, clock_gettime};
use statite_protocol::Time;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    origin: Instant,
    since_boot_at_origin: Duration,
    wall_at_origin: SystemTime,
}

impl Clock {
    /// `wall` is the wall clock's present reading.
    pub fn start(wall: SystemTime) -> Self {
        Self { origin: Instant::now(), since_boot_at_origin: since_boot(), wall_at_origin: wall }
    }

    pub fn now(&self) -> Time {
        Time::at(self.uptime())
    }

    pub fn uptime(&self) -> Duration {
        self.origin.elapsed().max(since_boot().saturating_sub(self.since_boot_at_origin))
    }

    /// The instant of `time`, or `None` for `Time::NEVER`. It is only for waiting: an `Instant` stands still in a suspension.
    pub fn instant(&self, time: Time) -> Option<Instant> {
        let left = (time != Time::NEVER).then(|| time.since(Time::ZERO).saturating_sub(self.uptime()))?;
        Instant::now().checked_add(left)
    }

    /// How much of the uptime the machine has spent suspended.
    pub fn suspended(&self) -> Duration {
        self.uptime().saturating_sub(self.origin.elapsed())
    }

    #[cfg(test)]
    pub fn after_suspension(self, length: Duration) -> Self {
        Self { since_boot_at_origin: self.since_boot_at_origin - length, ..self }
    }

    /// What the wall clock would say had nobody stepped it since the start.
    pub fn steady_wall(&self) -> SystemTime {
        self.wall_at_origin + self.uptime()
    }
}

fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the machine started in the past")
}
