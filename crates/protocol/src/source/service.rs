//! Judges the hosts of a crew by the service that each gives, or would give as the source.
//!
//! The measure is how long an input would wait there: for the process to run at all, for the turns that are queued, and
//! for the disks and links of a commit. A host *limps* if it adds over twice what another would take in all. Hosts that
//! are equally slow therefore never replace each other.

use std::time::Duration;

use super::follower_tracker::FollowerTracker;
use super::placement::Placement;
use crate::context::Context;
use crate::member::Member;
use crate::wire::MemberDelays;
use crate::{HOT, MemberId, Time};

/// Smaller differences are noise, and nobody would notice them.
const MARGIN: Duration = Duration::from_millis(10);
/// A host that adds more than this is not well, whatever the others do.
const LATE: Duration = Duration::from_millis(20);
/// A limping source hands over once the waits beyond that, sampled at each tick, add up to this. So the worse it
/// is, the sooner it goes.
const PATIENCE: Duration = Duration::from_millis(240);
/// When turns become longer, the source sees so first. It gives the followers' copies time to reach those turns.
const LONGEST_QUEUE_SAMPLE: Duration = Duration::from_millis(50);
/// For this long after one source has run out of patience, the host's others need none.
const FINDING_LIFE: Duration = Duration::from_secs(1);

/// How long an input would wait on one host.
#[derive(Clone, Copy)]
struct Wait {
    total: Duration,
    /// The part that the sky does not explain.
    added: Duration,
}

impl Wait {
    /// Beside a host that is late itself it takes up to four times as much. Overloaded hosts differ that much by chance.
    fn limps_beside(self, other: Self) -> bool {
        self.added
            > other
                .total
                .saturating_add(other.added.saturating_sub(LATE))
                .saturating_mul(2)
                .saturating_add(MARGIN)
    }

    fn plus(self, more: Duration) -> Self {
        Self { total: self.total.saturating_add(more), added: self.added.saturating_add(more) }
    }

    /// For the answer of a voter that syncs so fast. With no `expected` round trip, any is explained.
    fn for_voter(round_trip: Duration, expected: Option<Duration>, sync: Duration) -> Self {
        let added = round_trip.saturating_sub(expected.unwrap_or(Duration::MAX));
        Self { total: round_trip, added }.plus(sync)
    }

    /// On a host that commits through the quickest of these `voters`, apart from the turns.
    fn on_host(own: &MemberDelays, voters: impl Iterator<Item = Self>) -> Option<Self> {
        let Self { total, added } = voters.min_by_key(|it| it.total)?;
        Some(Self { total: total.max(own.sync), added: added.max(own.sync) }.plus(own.stall))
    }
}

/// A follower that has lately answered.
struct Measured {
    member: MemberId,
    delays: MemberDelays,
    round_trip: Duration,
    expected_round_trip: Option<Duration>,
    /// When the directive was sent that its latest report answers.
    asked_at: Time,
    is_voter: bool,
    /// It votes, is in range, hears the clients and has a hot copy that has run the first turn.
    could_serve: bool,
}

impl Measured {
    fn wait(&self, source: &MemberDelays, all: &[Self]) -> Option<Wait> {
        let third = all.iter().find(|it| it.is_voter && self.is_voter && it.member != self.member);
        let through_third = third.zip(self.delays.to_other_voter).map(|(third, round_trip)| {
            // No route between the two is longer than the one through the source.
            let expected = self.expected_round_trip.zip(third.expected_round_trip).map(|(a, b)| a + b);
            Wait::for_voter(round_trip, expected, third.delays.sync)
        });
        let through_source = Wait::for_voter(self.round_trip, self.expected_round_trip, source.sync);
        Wait::on_host(&self.delays, through_third.into_iter().chain([through_source]))
    }
}

struct Quicker {
    member: MemberId,
    wait: Duration,
    asked_at: Time,
}

pub(super) struct Service {
    /// The followers beside which the source limps, the quickest first.
    quicker: Vec<Quicker>,
    limping: Vec<MemberId>,
    /// See [`Directive::lateness`](crate::wire::Directive::lateness).
    pub lateness: Duration,
    /// The source may be limping, so the followers should measure the link between them.
    pub is_in_doubt: bool,
    sampled_at: Time,
    waited: Duration,
    patience: Duration,
    /// When the first of those waits began, or its stall ended. Only a later report can show that a follower has not met the same trouble.
    waiting_since: Option<Time>,
}

impl Service {
    pub fn new(now: Time) -> Self {
        let (quicker, limping) = Default::default();
        Self {
            quicker,
            limping,
            lateness: Duration::ZERO,
            is_in_doubt: false,
            sampled_at: now,
            waited: Duration::ZERO,
            patience: PATIENCE,
            waiting_since: None,
        }
    }

    /// Compares the source with each follower, while so many events are `queued`.
    pub fn compare(
        &mut self,
        ctx: &mut Context,
        member: &Member,
        tracker: &FollowerTracker,
        placement: &Placement,
        queued: u32,
    ) {
        self.quicker.clear();
        self.limping.clear();
        let followers = tracker.iter().filter_map(|(it, follower)| {
            let report = follower.report.as_ref()?;
            let is_voter = member.consensus.crew().voters.contains(&it);
            Some(Measured {
                member: it,
                delays: *report.delays,
                round_trip: ctx.host.delays.round_trip(ctx.now, it.host())?,
                expected_round_trip: placement.expected_round_trip(it.host()),
                asked_at: report.echo,
                is_voter,
                could_serve: is_voter
                    && placement.is_in_range(it.host(), ctx.now)
                    && member.local_clients().keys().any(|client| report.hears(client))
                    && report.lag.is_some_and(|lag| lag < HOT),
            })
        });
        let (followers, own_delays) = (Vec::from_iter(followers), member.delays(ctx));
        let voters = followers.iter().filter(|it| it.is_voter);
        let voters = voters.map(|it| Wait::for_voter(it.round_trip, it.expected_round_trip, it.delays.sync));
        let Some(own) = Wait::on_host(&own_delays, voters.clone()) else { return };
        self.lateness = own_delays.stall.saturating_add(voters.map(|it| it.added).min().unwrap_or_default());
        self.is_in_doubt = own.added > LATE;

        let waits = followers.iter().filter_map(|it| it.wait(&own_delays, &followers));
        if let Some(added) = waits.map(|it| it.added).min() {
            ctx.host.delays.on_quickest_follower(ctx.now, added);
        }

        let for_session =
            |wait: Wait, delays: &MemberDelays| wait.plus(delays.turn.saturating_mul(queued + 1));
        for follower in &followers {
            let Some(theirs) = follower.wait(&own_delays, &followers) else { continue };
            // So far this holds for any session. Whether a copy can keep up is for placement to weigh.
            let limps = theirs.limps_beside(own);
            ctx.host.delays.on_judged(ctx.now, follower.member.host(), limps);
            self.limping.extend(limps.then_some(follower.member));

            // A long queue would take long anywhere, which must not hide what has caused it.
            let host_limps = own.limps_beside(theirs);
            let (own, theirs) = (for_session(own, &own_delays), for_session(theirs, &follower.delays));
            if follower.could_serve && (own.limps_beside(theirs) || (host_limps && theirs.total < own.total))
            {
                self.quicker.push(Quicker {
                    member: follower.member,
                    wait: theirs.total,
                    asked_at: follower.asked_at,
                });
            }
        }
        self.quicker.sort_by_key(|it| it.wait);
        self.share_finding(ctx);
    }

    /// Call it at each tick. If inputs are waiting, `waits` says for how long: for their turns, and for their commit.
    pub fn sample(&mut self, ctx: &mut Context, waits: Option<(Duration, Duration)>) {
        ctx.host.delays.on_crew_late(ctx.now, self.lateness);
        let stall = ctx.host.delays.stall_after(std::mem::replace(&mut self.sampled_at, ctx.now));
        // Any host stalls now and then. So what one stall has held up is not counted, and only a second is.
        let since_stall = ctx.host.delays.running_for(ctx.now);
        let repeated = if self.waited.is_zero() { stall.min(2 * LATE + MARGIN) } else { stall };
        let avoidable =
            waits.filter(|_| !self.quicker.is_empty()).map_or(Duration::ZERO, |(for_turns, for_commit)| {
                repeated.max(for_commit.min(since_stall)) + for_turns.min(LONGEST_QUEUE_SAMPLE)
            });
        self.patience = PATIENCE + ctx.host.delays.extra_patience(ctx.now);
        self.waited = (self.waited + avoidable).saturating_sub(LATE).min(self.patience);
        let age = waits.filter(|_| stall.is_zero()).map_or(Duration::ZERO, |(_, for_commit)| for_commit);
        let began = Time::at(ctx.now.since(Time::at(age)));
        self.waiting_since = (!self.waited.is_zero()).then(|| self.waiting_since.unwrap_or(began));
        self.share_finding(ctx);
    }

    fn share_finding(&self, ctx: &mut Context) {
        if self.waited == self.patience
            && self.quicker.iter().any(|it| Some(it.asked_at) >= self.waiting_since)
        {
            ctx.host.delays.found_limping_at = Some(ctx.now);
        }
    }

    /// The followers that the source should hand over to now, the best first.
    pub fn better_sources(&self, ctx: &Context) -> impl Iterator<Item = MemberId> {
        let is_found = ctx.host.delays.found_limping_at.is_some_and(|at| ctx.now.since(at) < FINDING_LIFE);
        self.quicker.iter().filter(move |_| is_found).map(|it| it.member)
    }

    pub fn limps(&self, follower: MemberId) -> bool {
        self.limping.contains(&follower)
    }
}
