//! The session's monotonic clock, in nanoseconds since its first turn.
//!
//! No two hosts' clocks are compared. Each reading that a copy replays proves that the session's clock
//! has reached that value, so the copy runs its own clock forward from the latest such reading. When it
//! becomes the source, the session's clock carries on, and loses only the time that the reading took to arrive.
//!
//! A reading lowers the estimate too. The source may have left out a standstill that this copy has counted.

use std::time::{Duration, Instant};

/// The timer that the membrane keeps for itself. Its turn reads the clock and does not call the app.
pub(crate) const PULSE: u64 = u64::MAX;

/// The longest that a session goes without a reading. Otherwise the time that an idle app spent on one
/// host would be unknown to the next, and a timer longer than a stay would never fire.
pub(crate) const PULSE_INTERVAL: u64 = 1_000_000_000;

/// This copy's estimate of the session's clock. It is not part of the state.
#[derive(Clone, Copy)]
pub(crate) struct ClockEstimate {
    reading: u64,
    at: Instant,
}

impl ClockEstimate {
    pub fn starting_at(reading: u64) -> Self {
        Self { reading, at: Instant::now() }
    }

    pub fn now(&self) -> u64 {
        self.reading.saturating_add(self.at.elapsed().as_nanos() as u64)
    }

    pub fn until(&self, deadline: u64) -> Duration {
        Duration::from_nanos(deadline.saturating_sub(self.now()))
    }

    /// The session's clock is known to have reached `reading`.
    pub fn observe(&mut self, reading: u64) {
        if reading > self.now() {
            *self = Self::starting_at(reading);
        }
    }
}
