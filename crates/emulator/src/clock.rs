//! The relay's time: a plain count, so that it fits an atomic and a trunk header.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use statite_sky::SkyTime;

/// Nanoseconds: a span, or an instant counted from the start of this machine's relay.
pub(crate) type Nanos = u64;

pub(crate) const MICROSECOND: Nanos = 1_000;
pub(crate) const MILLISECOND: Nanos = 1_000_000;
pub(crate) const SECOND: Nanos = 1_000_000_000;

pub(crate) fn nanos(span: Duration) -> Nanos {
    span.as_nanos() as Nanos
}

#[derive(Clone, Copy)]
pub(crate) struct Clock {
    start: Instant,
    epoch: Instant,
}

impl Clock {
    pub fn new(epoch: Instant) -> Self {
        Self { start: Instant::now(), epoch }
    }

    pub fn now(&self) -> Nanos {
        nanos(self.start.elapsed())
    }

    /// Sky time is zero until the epoch.
    pub fn sky_time(&self, at: Nanos) -> SkyTime {
        (self.start + Duration::from_nanos(at)).saturating_duration_since(self.epoch)
    }

    /// How far `at` is into its period, with periods counted both ways from the epoch.
    pub fn phase(&self, at: Nanos, period: Nanos) -> Nanos {
        let ahead = nanos(self.epoch.saturating_duration_since(self.start));
        let behind = nanos(self.start.saturating_duration_since(self.epoch));
        (at + behind + period - ahead % period) % period
    }

    pub fn reading(&self) -> Reading {
        // In this order, being descheduled between the two makes packets look younger, never older.
        let wall = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        Reading { wall, now: self.now() }
    }
}

/// Both clocks at one instant, for translating the kernel's timestamps, which follow the wall clock.
pub(crate) struct Reading {
    wall: Duration,
    now: Nanos,
}

impl Reading {
    pub fn when(&self, timestamp: Option<Duration>) -> Nanos {
        let age = timestamp.map_or(0, |stamp| nanos(self.wall.saturating_sub(stamp)));
        // The cap limits the harm when the wall clock is stepped.
        self.now.saturating_sub(age.min(SECOND))
    }
}
