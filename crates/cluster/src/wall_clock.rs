//! The time by which a process follows the sky's schedule.
//!
//! The machine's clock is read once and carried forward on the monotonic clock, so a later jump does not move the sky.
//! That reading may be wrong too. So it gives way to the time on which machines' clocks agree, whenever the two differ.

use std::time::{Instant, SystemTime};

use parking_lot::Mutex;
use statite_net::Shared;

/// A time, and when it was read.
#[derive(Debug)]
pub(crate) struct WallClock(Mutex<(SystemTime, Instant)>);

impl WallClock {
    pub fn starting_at(time: SystemTime) -> Self {
        Self(Mutex::new((time, Instant::now())))
    }

    pub fn time(&self, at: Instant) -> SystemTime {
        let (time, read_at) = *self.0.lock();
        time + at.saturating_duration_since(read_at)
    }

    /// Returns whether this call corrected it.
    pub fn check(&self, net: &Shared) -> bool {
        // A clock that agrees is kept, since it is more exact than a reading that has crossed the network.
        let (agreed, now) = (net.agreed_time(), Instant::now());
        let correction = agreed.filter(|&agreed| !statite_net::clocks_agree(self.time(now), agreed));
        correction.inspect(|&agreed| *self.0.lock() = (agreed, now)).is_some()
    }
}
