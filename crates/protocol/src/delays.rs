//! What has lately held work up on this host, and on its links to others. All of its sessions share these figures.
//! [`source/service.rs`](crate::source) adds them up, and compares hosts by the sum.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use crate::timing::DIRECTIVE_INTERVAL;
use crate::{HostId, Ticket, Time};

/// A delay is remembered for between one and two of these. So a host that stutters does not look well while it runs.
const PERIOD: Duration = Duration::from_secs(1);
/// A process that is later than this was not running, so what it timed meanwhile says nothing of disks or peers.
pub(crate) const LEAST_STALL: Duration = Duration::from_millis(10);
const DISK_STALLED_AFTER: Duration = Duration::from_secs(2);
/// Operators are told later than sources, since a disk that is only busy can stall.
const DISK_HUNG_AFTER: Duration = Duration::from_secs(5);
/// A host that has left every crew here cannot be seen to recover, so it is forgotten after this long.
const PEER_LIFE: Duration = Duration::from_secs(10);
const STRAIN_SPAN: Duration = Duration::from_secs(4);
/// Less than this is ordinary, and more is an outage and no measure of anything.
const LEAST_STRAIN: Duration = Duration::from_millis(40);
const MOST_STRAIN: Duration = Duration::from_secs(1);
/// On overloaded hosts the longest waits are this many times the usual ones.
const GRACE_PER_STRAIN: u32 = 20;
const NOISE_SPAN: Duration = Duration::from_secs(10);
/// Hosts that are well add less than the first. No sample counts for more than the second, so that a fault does not
/// pass for noise.
const LEAST_NOISE: Duration = Duration::from_millis(6);
const MOST_NOISE: Duration = Duration::from_millis(30);
const PATIENCE_PER_NOISE: u32 = 400;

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

/// What a turn takes one copy by the clock, so including its waits for a core.
#[derive(Clone, Copy, Default)]
pub(crate) struct TurnTime {
    /// Each job counts for less as more work follows it.
    seconds: f32,
    turns: f32,
    longest: RecentMax,
}

impl TurnTime {
    /// The mean is over about this much work.
    const SPAN: f32 = 0.05;

    pub fn note(&mut self, now: Time, took: Duration, turns: u32) {
        let kept = Self::SPAN / (Self::SPAN + took.as_secs_f32());
        self.seconds = self.seconds * kept + took.as_secs_f32();
        self.turns = self.turns * kept + turns as f32;
        self.longest.note(now, self.latest());
    }

    pub fn latest(&self) -> Duration {
        Duration::try_from_secs_f32(self.seconds / self.turns).unwrap_or_default()
    }

    pub fn longest(&self, now: Time) -> Duration {
        self.longest.get(now).unwrap_or(self.latest())
    }
}

#[derive(Default)]
pub(crate) struct Delays {
    /// When the process last ran, and when it asked to be polled next.
    ran_at: Time,
    due: Option<Time>,
    stalls: RecentMax,
    last_stall: Range<Time>,
    /// Each unsynced batch, and when its sync was to begin. Members bound how much they leave unsynced.
    unsynced: VecDeque<(Ticket, Time)>,
    syncs: RecentMax,
    peers: BTreeMap<HostId, Peer>,
    /// How late its crews have been.
    strain: RecentMean,
    /// What even the quickest follower of a crew would have added to an input's wait.
    noise: RecentMean,
    /// When a source here last found that it should hand over, because this host limps.
    pub found_limping_at: Option<Time>,
}

#[derive(Default)]
struct Peer {
    round_trips: RecentMax,
    asked_at: Time,
    unanswered_since: Option<Time>,
    /// When it was first and last seen to limp, with no long break between.
    limped: Option<(Time, Time)>,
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

    fn waited(&self, now: Time, since: Time) -> Duration {
        now.since(since.max(self.last_stall.end))
    }

    pub fn on_write(&mut self, ticket: Ticket, sync_at: Time) {
        self.unsynced.push_back((ticket, sync_at));
    }

    pub fn on_synced(&mut self, now: Time, through: Ticket) {
        while let Some((_, began)) = self.unsynced.pop_front_if(|(ticket, _)| *ticket <= through) {
            self.syncs.note(now, self.waited(now, began));
        }
    }

    pub fn sync(&self, now: Time) -> Duration {
        let pending = self.unsynced.front().map(|&(_, began)| self.waited(now, began));
        self.syncs.get(now).max(pending).unwrap_or_default()
    }

    /// Whether a write has waited for so long that the disk is probably taking none.
    pub fn is_disk_stalled(&self, now: Time) -> bool {
        self.unsynced.front().is_some_and(|&(_, began)| now.since(began) > DISK_STALLED_AFTER)
    }

    pub fn is_disk_hung(&self, now: Time) -> bool {
        self.unsynced.front().is_some_and(|&(_, began)| now.since(began) > DISK_HUNG_AFTER)
    }

    /// `host` has been sent a message that it should answer at once.
    pub fn on_asked(&mut self, now: Time, host: HostId) {
        if !self.peers.contains_key(&host) {
            self.peers.retain(|_, peer| now.since(peer.asked_at) < PEER_LIFE);
        }
        let peer = self.peers.entry(host).or_default();
        let is_continued = now.since(std::mem::replace(&mut peer.asked_at, now)) < PERIOD;
        peer.unanswered_since = peer.unanswered_since.filter(|_| is_continued).or(Some(now));
    }

    /// Whether `host` should be pinged now. If so, it is recorded as asked.
    pub fn take_ping(&mut self, now: Time, host: HostId) -> bool {
        let is_due = self.peers.get(&host).is_none_or(|it| now.since(it.asked_at) > DIRECTIVE_INTERVAL / 2);
        if is_due {
            self.on_asked(now, host);
        }
        is_due
    }

    pub fn on_answer(&mut self, now: Time, host: HostId, asked_at: Time) {
        let took = self.waited(now, asked_at);
        if let Some(peer) = self.peers.get_mut(&host) {
            peer.round_trips.note(now, took);
            peer.unanswered_since.take_if(|since| *since <= asked_at);
        }
    }

    /// `None` if `host` has not answered lately.
    pub fn round_trip(&self, now: Time, host: HostId) -> Option<Duration> {
        let peer = self.peers.get(&host)?;
        Some(peer.round_trips.get(now)?.max(self.waited(now, peer.unanswered_since.unwrap_or(now))))
    }

    /// A source and even its quickest voter are this late, so the cause is no one follower's.
    pub fn on_crew_late(&mut self, now: Time, by: Duration) {
        self.strain.note(now, STRAIN_SPAN, by.min(MOST_STRAIN));
    }

    pub fn on_quickest_follower(&mut self, now: Time, added: Duration) {
        self.noise.note(now, NOISE_SPAN, added.min(MOST_NOISE));
    }

    /// How much longer a host must limp before it is left. Among busy machines each has bad seconds in turn, and the
    /// base that follows a move makes the next ones worse.
    pub fn extra_patience(&self, now: Time) -> Duration {
        self.noise.get(now, NOISE_SPAN).saturating_sub(LEAST_NOISE) * PATIENCE_PER_NOISE
    }

    /// How much longer than usual to wait before giving a host up, or asking for a base again. Where hosts are all late
    /// for want of processor time, new members and their bases would make them later still.
    pub fn grace(&self, now: Time) -> Duration {
        self.strain.get(now, STRAIN_SPAN).saturating_sub(LEAST_STRAIN) * GRACE_PER_STRAIN
    }

    pub fn on_judged(&mut self, now: Time, host: HostId, limps: bool) {
        if let Some(peer) = self.peers.get_mut(&host) {
            peer.limped.take_if(|(_, last)| now.since(*last) > PERIOD);
            if limps {
                peer.limped.get_or_insert((now, now)).1 = now;
            }
        }
    }

    /// The hosts that some source here has seen to limp for longer than `span`, and none to recover.
    pub fn limping_for(&self, now: Time, span: Duration) -> Vec<HostId> {
        let has_lasted =
            |(first, last): (Time, Time)| last.since(first) > span && now.since(last) < PEER_LIFE;
        self.peers.iter().filter(|(_, it)| it.limped.is_some_and(has_lasted)).map(|(&host, _)| host).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::ms;

    #[test]
    fn lasting_noise_adds_patience_and_one_bad_second_does_not() {
        let patience_after = |seconds: u64, added_ms| {
            let mut delays = Delays::default();
            for tick in 0..=10 * seconds {
                delays.on_quickest_follower(ms(100 * tick), Duration::from_millis(added_ms));
            }
            delays.extra_patience(ms(1000 * seconds)).as_secs()
        };
        assert_eq!([patience_after(60, 3), patience_after(1, 900), patience_after(60, 20)], [0, 0, 5]);
    }

    #[test]
    fn a_stall_is_blamed_on_neither_disk_nor_peer_and_is_soon_forgotten() {
        let (mut delays, peer) = (Delays::default(), HostId(1));
        delays.on_write(Ticket(1), ms(0));
        delays.on_asked(ms(0), peer);
        delays.sleep_until(ms(20));
        delays.wake(ms(320));
        delays.on_synced(ms(321), Ticket(1));
        delays.on_answer(ms(322), peer, ms(0));
        let figures = |now| {
            [Some(delays.stall(now)), Some(delays.sync(now)), delays.round_trip(now, peer)]
                .map(|it| it.map(|it| it.as_millis()))
        };
        assert_eq!(figures(ms(1500)), [Some(320), Some(1), Some(2)]);
        assert_eq!(figures(ms(2400)), [Some(0), Some(0), None]);
    }
}
