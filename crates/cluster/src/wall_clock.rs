//! The time by which a process follows the sky's schedule.
//!
//! The machine's clock is read once and carried forward on the monotonic clock, so a later jump does not move the sky.
//! That reading may be wrong too. So it is compared, once, with the first time on which two machines' clocks agree.

use std::sync::OnceLock;
use std::time::{Instant, SystemTime};

use statite_net::Shared;

#[derive(Debug)]
pub(crate) struct WallClock {
    at_start: (Instant, SystemTime),
    checked: OnceLock<(Instant, SystemTime)>,
}

impl WallClock {
    pub fn starting_at(time: SystemTime) -> Self {
        Self { at_start: (Instant::now(), time), checked: OnceLock::new() }
    }

    pub fn time(&self, at: Instant) -> SystemTime {
        let &(read_at, time) = self.checked.get().unwrap_or(&self.at_start);
        time + at.saturating_duration_since(read_at)
    }

    /// Returns whether this call corrected it.
    pub fn check(&self, net: &Shared) -> bool {
        let Some(agreed) = self.checked.get().is_none().then(|| net.agreed_time()).flatten() else {
            return false;
        };
        // A clock that agrees is kept, since it is more exact than a reading that has crossed the network.
        let now = Instant::now();
        let is_wrong = !statite_net::clocks_agree(self.time(now), agreed);
        self.checked.set(if is_wrong { (now, agreed) } else { self.at_start }).is_ok() && is_wrong
    }
}
