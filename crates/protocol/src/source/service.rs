//! Whether this source limps: inputs keep waiting here for something that they would not wait for on a follower.
//!
//! The comparison favours staying. The source's waits are taken tick by tick and must add up, while a follower is
//! judged by its worst of the last seconds, doubled. Its copy's waits for a core count against a follower, and not
//! against the source: a move frees no core, since the copy stays. So hosts that are all busy do not replace each other.
//!
//! A source that limps hands over to a voter in range. It limps if its inputs keep waiting for its stalls, its slower
//! processor or its links, over twice as long as they would have at that voter's worst in the last second or two. It goes
//! once such waits add up to 240 ms. One stall is never enough, and waiting for a core does not count.
//!
//! That is so only if single waits are long. A host with too much to do has many short ones, as its own rounds lengthen,
//! and that mostly passes within a second. So those must last for 3 s, and its sessions then leave one by one.
//!
//! A follower limps if it would have to leave by the same rule: its stalls are that long, and keep delaying its reports.

use std::time::Duration;

use super::Source;
use super::follower_tracker::Follower;
use super::handover::NO_RETURN_FOR;
use crate::context::Context;
use crate::member::Member;
use crate::{HOT, MemberId, Time};

/// Nobody would notice a shorter wait.
const LATE: Duration = Duration::from_millis(20);
/// A source limps once the avoidable waits beyond that add up to this. So the worse it is, the sooner it goes.
const PATIENCE: Duration = Duration::from_millis(240);
/// Single waits are long once what they take beyond the first adds up to the second. A stall counts as at most the
/// third, so it takes five.
const SHORT_WAIT: Duration = Duration::from_millis(35);
const LONG_WAITS: Duration = Duration::from_millis(70);
const LONG_STALL: Duration = Duration::from_millis(50);
const SHORT_WAITS_LAST: Duration = Duration::from_secs(3);
/// Any host stalls now and then, so one stall is never enough.
const MOST_FOR_A_STALL: Duration = Duration::from_millis(200);
/// When an app's turns become longer, the source sees so first. So it takes their least time in this many ticks, in which
/// a hot follower replays and reports them.
const TURN_TICKS: usize = 6;
/// One stall or late report is enough for a follower to limp, if it exceeds twice the source's by this much.
const LIMPING_FOLLOWER: Duration = Duration::from_millis(100);
/// Followers time the link between them for this long after the source's own links were last late.
const PINGS_FOR: Duration = Duration::from_secs(1);
/// A host that sets sooner than this is not worth a move.
pub(super) const WORTH_A_MOVE: Duration = Duration::from_secs(5);

/// What an input waits for on one host.
#[derive(Clone, Copy)]
struct Waits {
    /// For the process to run at all.
    stall: Duration,
    /// For the turns that are ahead of it.
    turns: Duration,
    /// For the quickest voter's answer, beyond the light time.
    links: Duration,
}

impl Waits {
    /// By how many seconds these exceed the `other`'s: the stall, and the rest. Causes are compared one by one, since a long
    /// queue takes long on any host, and would hide the stalls that have caused it.
    fn beyond(self, other: Self) -> (f32, f32) {
        let gain = |own: Duration, theirs: Duration, most: Duration| {
            own.saturating_sub(theirs.saturating_mul(2)).min(most).as_secs_f32()
                - theirs.saturating_sub(own.saturating_mul(2)).as_secs_f32()
        };
        let rest = gain(self.turns, other.turns, PATIENCE / 2) + gain(self.links, other.links, PATIENCE / 2);
        (gain(self.stall, other.stall, MOST_FOR_A_STALL), rest)
    }

    /// The process has `stalled` for so long in the `span` since the last tick, of which `self` has the last stall. If that
    /// is most of it, an input meets another stall before it is answered, and a queue may be growing. So all of it counts.
    fn gain(self, other: Self, stalled: Duration, span: Duration) -> Gain {
        let (stall, rest) = self.beyond(other);
        let hardly_runs = stall > 0.0 && 4 * stalled > 3 * span;
        let times = if hardly_runs { stalled.div_duration_f32(self.stall) } else { 1.0 };
        let unnoticed = if hardly_runs { 0.0 } else { LATE.as_secs_f32() };
        Gain {
            all: (times * stall).min(MOST_FOR_A_STALL.as_secs_f32()) + rest - unnoticed,
            long: stall.min(LONG_STALL.as_secs_f32()) + rest - SHORT_WAIT.as_secs_f32(),
        }
    }
}

/// The seconds of waiting that a move would save: all that is noticeable, and what makes single waits long.
#[derive(Clone, Copy, Default)]
struct Gain {
    all: f32,
    long: f32,
}

#[derive(Default)]
pub(super) struct Service {
    sampled_at: Time,
    turn_times: [Duration; TURN_TICKS],
    /// The sum of the avoidable waits, when it was last zero, and for how long in this term it has not been.
    waited: Gain,
    well_at: Time,
    waited_for: Duration,
    /// The follower that gained most when any last did.
    better: Option<MemberId>,
    /// The followers that have reported, and whose stalls and links are not far worse than this host's.
    steady: Vec<MemberId>,
    pings_until: Time,
}

impl Service {
    /// The follower to hand over to now, if the source limps.
    pub fn better_source(&self) -> Option<MemberId> {
        let is_worth_it = self.has_long_waits() || self.waited_for > SHORT_WAITS_LAST;
        self.better.filter(|_| self.waited.all >= PATIENCE.as_secs_f32() && is_worth_it)
    }

    pub fn has_long_waits(&self) -> bool {
        self.waited.long >= LONG_WAITS.as_secs_f32()
    }

    /// `gain` is `None` if no follower could serve.
    fn note(&mut self, now: Time, span: Duration, gain: Option<Gain>) {
        let gain = gain.unwrap_or(Gain { all: -LATE.as_secs_f32(), long: -LATE.as_secs_f32() });
        // The room above each limit keeps the finding for the few ticks that a fence may need.
        let sum = |waited: f32, limit: Duration| waited.clamp(0.0, (limit + PATIENCE / 2).as_secs_f32());
        self.waited = Gain {
            all: sum(self.waited.all + gain.all, PATIENCE),
            long: sum(self.waited.long + gain.long.max(-LATE.as_secs_f32()), LONG_WAITS),
        };
        if self.waited.all == 0.0 {
            self.well_at = now;
        }
        self.waited_for = if self.waited.all == 0.0 { Duration::ZERO } else { self.waited_for + span };
    }

    pub fn limps(&self, follower: MemberId) -> bool {
        !self.steady.contains(&follower)
    }

    /// From here, slow links of its own look like everyone's.
    pub fn wants_pings(&self, now: Time) -> bool {
        now < self.pings_until
    }
}

impl Source {
    /// Call it at each tick.
    pub(super) fn judge_service(&mut self, ctx: &Context, member: &Member) {
        let (now, crew) = (ctx.now, member.consensus.crew());
        let sampled_at = std::mem::replace(&mut self.service.sampled_at, now).max(self.since);
        let queued = self.pipeline.as_ref().map_or(0, |it| it.queued()) as u32;
        let turn_times = &mut self.service.turn_times;
        turn_times.rotate_right(1);
        turn_times[0] =
            member.copy().map_or(Duration::ZERO, |it| it.meter.turn_time.running().unwrap_or_default());
        let turn = turn_times.iter().copied().min().unwrap_or_default();
        let voters = || self.tracker.iter().filter(|(it, _)| crew.voters.contains(it));
        let light = |it: MemberId| Some(2 * self.placement.light_time(it.host())?);
        let excess = |trip: Duration, light: Option<Duration>| trip.saturating_sub(light.unwrap_or(trip));
        // This host's own stall says nothing of its links.
        let woke_at = Time::at(now.since(Time::at(ctx.host.delays.running_for(now))));
        let lateness = |(it, follower): (MemberId, &Follower)| {
            let asked_at = follower.report.as_ref().filter(|_| !follower.is_lost(now))?.echo;
            Some(excess(follower.heard_at.since(asked_at.max(woke_at)), light(it)))
        };
        let own = Waits {
            stall: ctx.host.delays.stall_after(sampled_at),
            turns: turn * queued,
            links: voters().filter_map(lateness).min().unwrap_or_default(),
        };

        let (stalled, span) = (ctx.host.delays.stalls_after(sampled_at).sum(), now.since(sampled_at));
        // A host that sets before this one may have the session back would only make it move twice.
        let least_window = self.placement.window(ctx.host.id, now).clamp(WORTH_A_MOVE, NO_RETURN_FOR);
        let gain = |(it, follower): (MemberId, &Follower)| {
            let report = follower.report.as_ref().filter(|it| it.lag.is_some_and(|lag| lag <= HOT))?;
            // No route between two followers is longer than the one through the source.
            let light_to_other = voters().map(|(it, _)| light(it)).sum();
            let to_other = report.delays.to_other_voter.map(|trip| excess(trip, light_to_other));
            let theirs = Waits {
                stall: report.delays.stall,
                turns: report.delays.turn.unwrap_or(turn).saturating_mul(queued),
                links: lateness((it, follower))?.min(to_other.unwrap_or(Duration::MAX)),
            };
            // Only a report that was asked for since can show that it has not met the same trouble.
            // While a queue fills, each round trip takes longer than the last, so no second one is waited for.
            let has_quicker_links = own.links > 2 * theirs.links + PATIENCE / 2;
            let is_news = report.echo > self.service.well_at || has_quicker_links;
            let could_serve = self.placement.window(it.host(), now) > least_window
                && !self.placement.is_excluded(it.host())
                && !report.has_fled
                && !report.is_paused
                && !report.is_disk_stalled;
            could_serve.then(|| (it, own.gain(theirs, stalled, span), is_news))
        };
        let best = voters().filter_map(gain).max_by(|a, b| a.1.all.total_cmp(&b.1.all));
        let usual = 2 * (ctx.host.delays.stall(now) + own.links);
        let limps = |&(it, follower): &(MemberId, &Follower)| {
            let stall = follower.report.as_ref().map(|it| it.delays.stall);
            // A directive meets a stall half-way through, on average.
            let stutters = stall > Some(usual + LATE) && 2 * follower.mean_lateness > LATE;
            stutters || stall.max(lateness((it, follower))) > Some(usual + LIMPING_FOLLOWER)
        };

        let steady = self.tracker.iter().filter(|it| it.1.report.is_some() && !limps(it));
        let service = &mut self.service;
        service.steady = steady.map(|(it, _)| it).collect();
        if own.links > LATE {
            service.pings_until = now + PINGS_FOR;
        }
        service.note(now, span, best.map(|it| it.1));
        service.better = best.filter(|it| it.2).map(|(it, ..)| it);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::HostId;
    use crate::fixtures::ms;

    /// After how many milliseconds a source that runs only once in each `round` should leave, and whether its waits are long.
    fn leaves(round: u64) -> (u64, bool) {
        let stall = Duration::from_millis(round);
        let well = Waits { stall: Duration::ZERO, turns: Duration::ZERO, links: Duration::ZERO };
        let mut service = Service { better: Some(MemberId::new(HostId(1), 0)), ..Service::default() };
        let tick = round * 25_u64.div_ceil(round);
        let span = Duration::from_millis(tick);
        let at = (1..1000).map(|ticks| ticks * tick).find(|&now| {
            service.note(ms(now), span, Some(Waits { stall, ..well }.gain(well, span, span)));
            service.better_source().is_some()
        });
        (at.expect("it leaves"), service.has_long_waits())
    }

    #[test]
    fn short_waits_must_last_for_seconds_and_long_ones_for_five_stalls() {
        assert_eq!([12, 30, 50, 200].map(leaves), [(3024, false), (3030, false), (250, true), (1000, true)]);
    }
}
