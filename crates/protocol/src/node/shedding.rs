//! Chooses which copies run, when this host has too little processor time for all of them.
//!
//! A paused copy keeps its log, its base and its vote, so nothing is lost. Followers are paused first, since a
//! paused follower only stops being ready to take over. A paused source refuses its clients, and that frees its
//! followers' hosts as well.
//!
//! An estimate is enough to keep a copy from starting. A source that is serving is stopped only if the host has
//! measured that work is delayed.
//!
//! | When | The host |
//! |---|---|
//! | Its copies would need over 75% of its cores, their jobs have waited over 10 ms on average for 0.75 s, or its live thread is full | Declines new sessions, and reports that it has no room, so that sources look elsewhere |
//! | They need over 86% by the estimate, or have been seen to get less than they need | Pauses followers, and standbys after them. A paused copy keeps its log, its base and its vote |
//! | Only sources are left, and they still get less than they need | Pauses those that need the most time for the least state. Each hands over if a follower can take it, and otherwise refuses its clients as `overloaded` |
//!
//! The host acts once copies have got less than they need for 0.75 s if its own cores are too few, or for 4 s if other work
//! has taken them. Time during which cores are idle, or the whole process is stalled, is not counted. Copies restart one at a
//! time as processor time becomes free. A copy that is far behind catches up by a delta sync, once its source has stopped. A
//! source is never paused if it is alone on its host, or too slow even with a core to itself. It applies back-pressure to its
//! clients instead.

use std::time::Duration;

use super::Node;
use super::waiting::Waiting;
use crate::{Cores, Footprint, Notice, Room, SessionId, Time};

/// The share of its cores that a host gives to copies. The rest is for its other threads, for bursts and for catching up.
const FILL: f32 = 0.75;
/// A copy that runs is stopped only beyond this many times that share, so that noise does not stop and start it.
const SLACK: f32 = 1.15;
/// On a machine that others keep busy no core is ever idle. So a host that has seen no long waits for this long
/// raises its budget.
const TRY_MORE_AFTER: Duration = Duration::from_secs(10);

/// Why a copy should run, the strongest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Priority {
    /// It is the source, or is to be.
    Service,
    Standby,
    Follower,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct CpuClaim {
    pub session: SessionId,
    pub priority: Priority,
    pub cores: f32,
    pub state_bytes: u64,
    pub is_running: bool,
    pub is_serving: bool,
}

impl CpuClaim {
    fn footprint(&self) -> Footprint {
        Footprint { cores: self.cores, state_bytes: self.state_bytes }
    }

    /// Among copies of equal priority, those that need the least processor time per byte of state run first. All
    /// hosts use this order, so they choose the same sessions.
    fn cost(&self) -> f32 {
        self.footprint().cores_per_byte() / if self.is_running { SLACK } else { 1.0 }
    }
}

/// The cores that the running copies need.
fn cores_needed(claims: &[CpuClaim]) -> f32 {
    claims.iter().filter(|it| it.is_running).map(|it| it.cores).sum()
}

#[derive(Default)]
pub(super) struct Shedder {
    pub waiting: Waiting,
    /// Even an idle session takes that thread's time, and pausing its copy would free none.
    pub is_live_thread_full: bool,
    /// The host's cores, once a trial has counted them.
    cores: Option<f32>,
    /// The cores that the host really gets, while that is fewer, and since when no work has waited long.
    measured: Option<(f32, Time)>,
    /// Whether the next choice may stop sources that are serving.
    may_refuse: bool,
    room: Room,
}

impl Shedder {
    fn budget(&self) -> f32 {
        FILL * self.measured.map(|(cores, _)| cores).or(self.cores).unwrap_or(f32::INFINITY)
    }

    pub fn room(&self) -> Room {
        if self.waiting.is_long() || self.is_live_thread_full { Room::NONE } else { self.room }
    }

    fn falls_short(&self, claims: &[CpuClaim]) -> bool {
        self.waiting.falls_short(self.cores.is_none_or(|cores| cores_needed(claims) <= cores))
    }

    /// The copies have `used` so many cores since the trial before.
    fn on_cores(&mut self, now: Time, Cores { total, idle }: Cores, used: f32, claims: &[CpuClaim]) {
        self.cores = Some(total);
        let (available, running) = ((used + idle).min(total), claims.iter().filter(|it| it.is_running));
        if self.falls_short(claims) {
            self.waiting.reset();
            // With cores idle, the copies wait for something else, and stopping some would not help.
            if available < cores_needed(claims) {
                self.measured = Some((available, now));
                self.may_refuse = running.clone().all(|it| it.is_serving);
            }
        } else if let Some((cores, calm_since)) = &mut self.measured {
            *cores = cores.max(available);
            if self.waiting.is_long() {
                *calm_since = now;
            } else if now.since(*calm_since) > TRY_MORE_AFTER && idle < (1.0 - FILL) * *cores / 2.0 {
                let paused = claims.iter().filter(|it| !it.is_running).map(|it| it.cores).reduce(f32::min);
                (*cores, *calm_since) = (*cores + (*cores / 4.0).max(paused.unwrap_or(0.0) / FILL), now);
            }
            if *cores >= total || running.count() == claims.len() {
                self.measured = None;
            }
        }
    }

    /// Sets `is_running`. Only one paused copy is started at a time, since each has a backlog to run.
    fn choose(&mut self, claims: &mut [CpuClaim]) {
        let (budget, may_refuse) = (self.budget(), std::mem::take(&mut self.may_refuse));
        let is_protected = |claim: &CpuClaim| claim.is_serving && claim.is_running && !may_refuse;
        let class = |claim: &CpuClaim| (!is_protected(claim), claim.priority);
        claims.sort_by(|a, b| class(a).cmp(&class(b)).then(a.cost().total_cmp(&b.cost())));
        let (mut taken, mut for_service, mut may_start) = (0.0, 0.0, true);
        let mut first_to_go = None;
        for claim in claims {
            let limit = if claim.is_running && !may_refuse { budget * SLACK } else { budget };
            // The first copy always runs, since it takes time from no other.
            let fits = is_protected(claim) || taken == 0.0 || taken + claim.cores <= limit;
            if fits {
                taken += claim.cores;
            }
            if fits && claim.priority == Priority::Service {
                for_service += claim.cores;
                first_to_go = (!claim.is_serving).then(|| claim.footprint());
            }
            claim.is_running = fits && (claim.is_running || std::mem::take(&mut may_start));
        }
        let left = |taken: f32| if taken == 0.0 { f32::INFINITY } else { (budget - taken).max(0.0) };
        self.room = Room { as_source: left(for_service), as_follower: left(taken), first_to_go };
    }
}

impl Node {
    fn claims(&self) -> Vec<CpuClaim> {
        self.replicas.iter().map(|(&session, replica)| replica.claim(session, &self.host)).collect()
    }

    pub(super) fn shed_if_due(&mut self, now: Time) {
        if !self.shedder.waiting.poll(now) {
            return;
        }
        let mut claims = self.claims();
        let copies = claims.iter().zip(self.replicas.values_mut());
        self.shedder
            .waiting
            .judge(now, copies.map(|(it, replica)| (it.cores, replica.member.take_activity(now))));
        // Idle cores are counted from one trial to the next, so one trial runs when the shortfall begins and
        // another when it has lasted.
        if self.shedder.waiting.shortfall_has_begun() || self.shedder.falls_short(&claims) {
            self.start_trial();
        }
        self.shed(now, &mut claims);
    }

    pub(super) fn on_cores(&mut self, now: Time, cores: Cores, used: f32) {
        let mut claims = self.claims();
        self.shedder.on_cores(now, cores, used, &claims);
        self.shed(now, &mut claims);
    }

    fn shed(&mut self, now: Time, claims: &mut [CpuClaim]) {
        self.shedder.choose(claims);
        for claim in claims {
            let replica = self.replicas.get_mut(&claim.session).expect("only replicas have claims");
            if replica.member.is_paused == claim.is_running {
                (replica.member.is_paused, replica.wake) = (!claim.is_running, now);
                self.host.at(now, claim.session).notice(Notice::Paused(!claim.is_running));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::member::Activity;

    /// Half a core each. Later ones have more state.
    fn claims(priorities: &[Priority]) -> Vec<CpuClaim> {
        let claim = |(number, &priority): (u8, &Priority)| CpuClaim {
            session: SessionId([number; 16]),
            priority,
            cores: 0.5,
            state_bytes: 1 << number,
            is_running: true,
            is_serving: priority == Priority::Service,
        };
        (0..).zip(priorities).map(claim).collect()
    }

    /// Lets a second pass, at the end of which the copies have had `used` of 16 cores. Returns those that then run.
    fn second(
        it: &mut Shedder,
        now: &mut Time,
        claims: &mut [CpuClaim],
        (used, idle): (f32, f32),
    ) -> Vec<u8> {
        for _ in 0..40 {
            *now = *now + Duration::from_millis(25);
            if it.waiting.poll(*now) {
                let running = claims.iter().filter(|claim| claim.is_running);
                let (window, each) = (Duration::from_millis(250), used / running.clone().count() as f32);
                let occupied = if each < 0.5 { window } else { window.mul_f32(each) };
                let activity = Activity { orders: 25, running: window.mul_f32(each), occupied };
                it.waiting.judge(*now, running.map(|claim| (claim.cores, activity)));
                it.choose(claims);
            }
        }
        it.on_cores(*now, Cores { total: 16.0, idle }, used, claims);
        it.choose(claims);
        let mut running: Vec<_> =
            claims.iter().filter(|it| it.is_running).map(|it| it.session.0[0]).collect();
        running.sort();
        running
    }

    #[test]
    fn followers_go_before_sources_and_all_come_back_when_cores_are_idle() {
        use Priority::*;
        let (mut it, mut now) = (Shedder::default(), Time::ZERO);
        let mut claims = claims(&[Service, Service, Service, Service, Standby, Follower]);
        let mut second = |cores| second(&mut it, &mut now, &mut claims, cores);
        assert_eq!(second((3.0, 0.0)), [0, 1, 2, 3, 4, 5], "a full machine on which everything gets done");
        for _ in 0..4 {
            assert_eq!(second((1.5, 4.0)), [0, 1, 2, 3, 4, 5], "they wait for something other than a core");
        }
        for (before, after) in [(6, &[0, 1, 2, 3][..]), (4, &[2, 3])] {
            (0..3).for_each(|_| assert_eq!(second((1.5, 0.0)).len(), before, "others may soon be done"));
            assert_eq!(second((1.5, 0.0)), after);
        }
        (0..30).for_each(|_| assert_eq!(second((1.0, 0.5)), [2, 3]));
        assert_eq!(second((1.0, 9.0)), [1, 2, 3]);
        assert_eq!(second((3.0, 7.0)), [0, 1, 2, 3, 4, 5]);
    }

    #[test]
    fn a_host_on_a_machine_with_no_idle_core_tries_more_in_the_end() {
        let (mut it, mut now, mut claims) = (Shedder::default(), Time::ZERO, claims(&[Priority::Service; 3]));
        assert!((0..5).any(|_| second(&mut it, &mut now, &mut claims, (1.0, 0.0)) == [2]));
        let reopened = (0..40).any(|_| {
            let used = cores_needed(&claims);
            second(&mut it, &mut now, &mut claims, (used, 0.0)).len() == 3
        });
        assert!(reopened);
    }

    #[test]
    fn an_estimate_keeps_a_successor_from_starting_and_never_stops_a_source() {
        let mut it = Shedder { cores: Some(1.0), ..Shedder::default() };
        let mut claims = claims(&[Priority::Service; 4]);
        claims[3].is_serving = false;
        it.choose(&mut claims);
        assert!(claims.iter().all(|claim| claim.is_running == claim.is_serving), "{claims:?}");
        assert_eq!(it.room(), Room::NONE);
    }
}
