//! The host's one clock. It is monotonic; the wall clock only says where it started.

use std::time::{Duration, Instant, SystemTime};

use statite_protocol::Time;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    origin: Instant,
    wall_at_origin: SystemTime,
}

impl Clock {
    /// `wall` is the wall clock's present reading.
    pub fn start(wall: SystemTime) -> Self {
        Self { origin: Instant::now(), wall_at_origin: wall }
    }

    pub fn now(&self) -> Time {
        Time::at(self.uptime())
    }

    pub fn uptime(&self) -> Duration {
        self.origin.elapsed()
    }

    /// The instant of `time`, or `None` for `Time::NEVER`.
    pub fn instant(&self, time: Time) -> Option<Instant> {
        self.origin.checked_add(time.since(Time::ZERO)).filter(|_| time != Time::NEVER)
    }

    /// What the wall clock would say had nobody stepped it since the start.
    pub fn steady_wall(&self) -> SystemTime {
        self.wall_at_origin + self.uptime()
    }
}
