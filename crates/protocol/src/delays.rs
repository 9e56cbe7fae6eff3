//! When this host's process has lately not run, and how late its crews have been. All of its sessions share this.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use crate::Time;

/// A stall is remembered for between one and two of these. So a host that stutters does not look well while it runs.
const PERIOD: Duration = Duration::from_secs(1);
/// A process that is later than this was not running, so what it timed meanwhile says nothing of disks or peers.
pub(crate) const LEAST_STALL: Duration = Duration::from_millis(10);

const LATENESS_SPAN: Duration = Duration::from_secs(4);
/// Less than this is ordinary, and more is an outage and no measure of anything.
pub(crate) const LEAST_LATENESS: Duration = Duration::from_millis(40);
const MOST_LATENESS: Duration = Duration::from_secs(1);
/// On overloaded hosts the longest waits are this many times the usual ones.
const GRACE_PER_LATENESS: u32 = 20;

/// A mean in which older samples count for less.
#[derive(Clone, Copy, Default)]
struct RecentMean {
    mean: Duration,
    noted_at: Time,
}

impl RecentMean {
    fn note(&mut self, now: Time, span: Duration, sample: Duration) {
        let gap = now.since(self.noted_at);
        let weight = gap.min(PERIOD / 4).div_duration_f32(span + gap);
        *self = Self { mean: self.get(now, span) + sample.mul_f32(weight), noted_at: now };
    }

    fn get(self, now: Time, span: Duration) -> Duration {
        self.mean.mul_f32(span.div_duration_f32(span + now.since(self.noted_at)))
    }
}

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
    /// The last, and those that ended in the two periods before it.
    latest: VecDeque<Range<Time>>,
    /// Of its crews.
    lateness: RecentMean,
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
            self.latest.retain(|it| now < it.end + 2 * PERIOD);
            self.latest.push_back(ran_at..now);
        }
    }

    /// The longest of the recent stalls.
    pub fn stall(&self, now: Time) -> Duration {
        self.stalls.get(now).unwrap_or_default()
    }

    /// The length of the last stall, if it ended after `time`.
    pub fn stall_after(&self, time: Time) -> Duration {
        self.stalls_after(time).next().unwrap_or_default()
    }

    /// The same for each recent stall, newest first. A host that is swamped may stall many times in one round.
    pub fn stalls_after(&self, time: Time) -> impl Iterator<Item = Duration> {
        let later = self.latest.iter().rev().take_while(move |it| it.end > time);
        later.map(move |it| it.end.since(it.start.max(time)))
    }

    pub fn running_for(&self, now: Time) -> Duration {
        now.since(self.latest.back().map_or(Time::ZERO, |it| it.end))
    }

    /// A source and even its quickest voter are this late, so the cause is no one follower's.
    pub fn on_crew_late(&mut self, now: Time, by: Duration) {
        self.lateness.note(now, LATENESS_SPAN, by.min(MOST_LATENESS));
    }

    /// How much longer than usual to wait before giving a host up, or asking for a base again. Where hosts are all late
    /// for want of processor time, new members and their bases would make them later still.
    pub fn grace(&self, now: Time) -> Duration {
        self.lateness.get(now, LATENESS_SPAN).saturating_sub(LEAST_LATENESS) * GRACE_PER_LATENESS
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::ms;

    #[test]
    fn lasting_lateness_earns_grace_and_a_short_spell_hardly_does() {
        let grace_after = |milliseconds: u64, by| {
            let mut delays = Delays::default();
            for now in (0..=milliseconds).step_by(50) {
                delays.on_crew_late(ms(now), Duration::from_millis(by));
            }
            [0, 20_000].map(|later| delays.grace(ms(milliseconds + later)).as_secs())
        };
        assert_eq!([grace_after(60_000, 30), grace_after(500, 300)], [[0, 0]; 2]);
        assert_eq!(grace_after(60_000, 200), [3, 0]);
    }

    #[test]
    fn every_stall_since_a_time_is_known() {
        let mut delays = Delays::default();
        delays.sleep_until(ms(0));
        [50, 55, 60, 120, 125, 175].into_iter().for_each(|now| delays.wake(ms(now)));
        assert_eq!(Vec::from_iter(delays.stalls_after(ms(70)).map(|it| it.as_millis())), [50, 50]);
        assert_eq!(delays.stalls_after(ms(0)).sum::<Duration>().as_millis(), 160);
    }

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
