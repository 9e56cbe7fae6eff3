//! How long either end of a transfer waits for word from the other.
//!
//! On overloaded hosts, heartbeats come late. Giving a transfer up then wastes its cut and all that was sent, and the
//! next attempt adds to the load. So the timeout grows for as long as heartbeats are late.

use std::time::{Duration, Instant};

use crate::wire::{HEARTBEAT_INTERVAL, TRANSFER_TIMEOUT};

const MOST_EXTRA: Duration = Duration::from_secs(9);
const HALF_LIFE: Duration = Duration::from_secs(10);
/// One stall makes every transfer late at once, and must count only once.
const SAME_STALL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Patience {
    /// What was last added to the timeout, and when.
    extra: Option<(Duration, Instant)>,
}

impl Patience {
    /// Word has come of a transfer that was last `heard` of then.
    pub fn observe(&mut self, heard: Instant, now: Instant) {
        let late = (now - heard).saturating_sub(2 * HEARTBEAT_INTERVAL);
        if late > HEARTBEAT_INTERVAL / 2 && self.extra.is_none_or(|(_, at)| now >= at + SAME_STALL) {
            self.extra = Some(((self.extra(now) + 2 * late).min(MOST_EXTRA), now));
        }
    }

    pub fn timeout(&self, now: Instant) -> Duration {
        TRANSFER_TIMEOUT + self.extra(now)
    }

    fn extra(&self, now: Instant) -> Duration {
        self.extra.map_or(Duration::ZERO, |(extra, at)| {
            extra.mul_f64(0.5_f64.powf((now - at).div_duration_f64(HALF_LIFE)))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lasting_lateness_lengthens_the_timeout_far_more_than_one_stall_does() {
        let (mut patience, start) = (Patience::default(), Instant::now());
        let at = |millis| start + Duration::from_millis(millis);
        patience.observe(at(0), at(310));
        assert_eq!(patience.timeout(at(310)), TRANSFER_TIMEOUT, "one heartbeat was lost");
        (0..50).for_each(|_| patience.observe(at(0), at(800)));
        assert_eq!(patience.timeout(at(800)), Duration::from_secs(2));
        (1..30).for_each(|n| patience.observe(at(800 * n), at(800 * (n + 1))));
        assert_eq!(patience.timeout(at(24_000)), Duration::from_secs(10));
        assert!(patience.timeout(at(90_000)) < Duration::from_millis(1100));
    }
}
