//! The time by which a process follows the sky's schedule.
//!
//! The machine's clock is read once and carried forward on the monotonic clock and across suspensions, so a later jump does not move the sky.
//! That reading may be wrong too. So it gives way to the time on which machines' clocks agree, whenever the two differ.

use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use statite_net::{Shared, time_suspended};

#[derive(Debug)]
pub(crate) struct WallClock(Mutex<Reading>);

#[derive(Debug)]
struct Reading {
    time: SystemTime,
    read_at: Instant,
    /// The [`time_suspended`] as of then.
    suspended: Duration,
    /// It has been compared with the time on which clocks agree.
    is_checked: bool,
}

impl WallClock {
    pub fn starting_at(time: SystemTime) -> Self {
        Self(Mutex::new(Reading {
            time,
            read_at: Instant::now(),
            suspended: time_suspended(),
            is_checked: false,
        }))
    }

    pub fn time(&self, at: Instant) -> SystemTime {
        self.0.lock().at(at, time_suspended())
    }

    /// Returns whether this call corrected it.
    pub fn check(&self, net: &Shared) -> bool {
        let Some(agreed) = net.agreed_time() else { return false };
        let mut reading = self.0.lock();
        reading.is_checked = true;
        reading.correct(agreed)
    }

    pub fn read_again_if_unchecked(&self) {
        let mut reading = self.0.lock();
        if !reading.is_checked {
            reading.correct(SystemTime::now());
        }
    }
}

impl Reading {
    fn at(&self, at: Instant, suspended: Duration) -> SystemTime {
        self.time + at.saturating_duration_since(self.read_at) + suspended.saturating_sub(self.suspended)
    }

    /// A reading that agrees is kept, since it is more exact than one that has crossed the network.
    fn correct(&mut self, time: SystemTime) -> bool {
        let (now, suspended) = (Instant::now(), time_suspended());
        let is_wrong = !statite_net::clocks_agree(self.at(now, suspended), time);
        if is_wrong {
            (self.time, self.read_at, self.suspended) = (time, now, suspended);
        }
        is_wrong
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sky_moves_on_while_the_machine_is_suspended() {
        let (reading, hour) =
            (WallClock::starting_at(SystemTime::UNIX_EPOCH).0.into_inner(), Duration::from_secs(3600));
        assert_eq!(reading.at(reading.read_at, reading.suspended + hour), SystemTime::UNIX_EPOCH + hour);
    }
}
