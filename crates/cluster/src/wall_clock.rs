//! The time by which a process follows the sky's schedule.
//!
//! The machine's clock is read once and carried forward on the monotonic clock, so a later jump does not move the sky.
//! That reading may be wrong too. So it gives way to the time on which machines' clocks agree, whenever the two differ.

use std::time::{Instant, SystemTime};

use parking_lot::Mutex;
use statite_net::Shared;

#[derive(Debug)]
pub(crate) struct WallClock(Mutex<Reading>);

#[derive(Debug)]
struct Reading {
    time: SystemTime,
    read_at: Instant,
    /// It has been compared with the time on which clocks agree.
    is_checked: bool,
}

impl WallClock {
    pub fn starting_at(time: SystemTime) -> Self {
        Self(Mutex::new(Reading { time, read_at: Instant::now(), is_checked: false }))
    }

    pub fn time(&self, at: Instant) -> SystemTime {
        self.0.lock().at(at)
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
    fn at(&self, at: Instant) -> SystemTime {
        self.time + at.saturating_duration_since(self.read_at)
    }

    /// A reading that agrees is kept, since it is more exact than one that has crossed the network.
    fn correct(&mut self, time: SystemTime) -> bool {
        let now = Instant::now();
        let is_wrong = !statite_net::clocks_agree(self.at(now), time);
        if is_wrong {
            (self.time, self.read_at) = (time, now);
        }
        is_wrong
    }
}
