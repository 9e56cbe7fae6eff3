//! When this host's process has lately not run, and how late its crews have been. All of its sessions share this.

use std::ops::Range;
use std::time::Duration;

use crate::Time;

/// A stall is remembered for between one and two of these. So a host that stutters does not look well while it runs.
const PERIOD: Duration = Duration::from_secs(1);
/// A process that is later than this was not running, so what it timed meanwhile says nothing of disks or peers.
pub(crate) const LEAST_STALL: Duration = Duration::from_millis(10);

/// The longest of the recent samples.
#[derive(Clone, Copy, Default)]
pub(crate) struct RecentMax {
    /// Of the period that ends then, and of the one before.
    longest: [Option<Duration>; 2],
    ends: Time,
}

impl RecentMax {
    pub fn note(&mut self, now: Time, sample: Duration) {
        if now >= self.ends {
            *self = Self { longest: [None, self.get(now)], ends: now + PERIOD };
        }
        self.longest[0] = self.longest[0].max(Some(sample));
    }

    pub fn get(&self, now: Time) -> Option<Duration> {
        let [latest, before] = self.longest;
        latest.filter(|_| now < self.ends + PERIOD).max(before.filter(|_| now < self.ends))
    }
}

#[derive(Default)]
pub(crate) struct Delays {
    /// When the process last ran, and when it asked to be polled next.
    ran_at: Time,
    due: Option<Time>,
    stalls: RecentMax,
    last_stall: Range<Time>,
}

impl Delays {
    pub fn sleep_until(&mut self, due: Time) {
        self.due = Some(due);
    }

    /// Call it whenever the process is found to be running.
    pub fn wake(&mut self, now: Time) {
        let ran_at = std::mem::replace(&mut self.ran_at, now);
        if self.due.is_some_and(|due| now.since(due.max(ran_at)) > LEAST_STALL) {
            self.stalls.note(now, now.since(ran_at));
            self.last_stall = ran_at..now;
        }
    }

    /// The longest of the recent stalls.
    pub fn stall(&self, now: Time) -> Duration {
        self.stalls.get(now).unwrap_or_default()
    }

    /// The length of the last stall, if it ended after `time`.
    pub fn stall_after(&self, time: Time) -> Duration {
        self.last_stall.end.since(self.last_stall.start.max(time))
    }

    pub fn running_for(&self, now: Time) -> Duration {
        now.since(self.last_stall.end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::ms;

    #[test]
    fn only_a_late_wake_is_a_stall_and_it_is_soon_forgotten() {
        let mut delays = Delays::default();
        delays.sleep_until(ms(500));
        delays.wake(ms(505));
        assert_eq!(delays.stall(ms(505)), Duration::ZERO);
        delays.sleep_until(ms(520));
        delays.wake(ms(825));
        assert_eq!(delays.stall_after(ms(800)).as_millis(), 25);
        assert_eq!([2000, 2900].map(|now| delays.stall(ms(now)).as_millis()), [320, 0]);
    }
}
