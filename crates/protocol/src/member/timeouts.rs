//! Which election timeout a leader asks of each follower. Safety does not depend on the choice.
//!
//! It is a *margin* for stalls, plus twice the longest recent gap between the leader's messages to that follower. The
//! margin follows the crew's round trips, the host's own stalls, and its false alarms. Only round trips that would
//! leave it no lease take a timeout beyond the default. See `journal/fitting-timeouts.md`.

use std::time::Duration;

use crate::context::Context;
use crate::timing::{DEFAULT_TIMEOUT, LONGEST_TIMEOUT, SHORTEST_TIMEOUT, TICK};
use crate::wire::{Report, Timeout};
use crate::{Crew, MemberId, Time};

/// A host that stalls for longer than this, while another voter's does not, is better replaced.
const MOST_FOR_ONE_HOST: Duration = Duration::from_millis(150);
/// A new leader asks for that margin for this many ticks, so that hasty elections cannot follow each other.
const MEASURING_TICKS: u32 = 40;
/// A fence's timeout stands in for measurements for this many ticks, in which neighbours answer and report.
const INHERITED_TICKS: u32 = 4;
const GAPS_FADE_IN: Duration = Duration::from_secs(1);
const ROUND_TRIPS_FADE_IN: Duration = Duration::from_secs(10);
const STALLS_FADE_IN: Duration = Duration::from_secs(30);
const FALSE_ALARMS_FADE_IN: Duration = Duration::from_secs(180);
/// One stall deposes all of a host's sources within this long.
const ONE_ALARM: Duration = Duration::from_secs(1);

/// The longest of some spans, each of which fades to nothing at a steady rate.
#[derive(Clone, Copy, Default)]
struct Peak {
    span: Duration,
    at: Time,
    life: Duration,
}

impl Peak {
    fn get(self, now: Time) -> Duration {
        let left = self.life.saturating_sub(now.since(self.at));
        (self.span * left.as_millis() as u32).checked_div(self.life.as_millis() as u32).unwrap_or_default()
    }

    fn note(&mut self, now: Time, span: Duration, life: Duration) {
        if span >= self.get(now) {
            *self = Self { span: span.min(LONGEST_TIMEOUT), at: now, life };
        }
    }
}

/// How far a host can be relied on to run. All its sessions share this, followers too.
#[derive(Default)]
pub(crate) struct Unsteadiness {
    stalls: Peak,
    backoff: Peak,
    round_trips: Peak,
}

impl Unsteadiness {
    /// A longer stall than the default timeout is a fault, and says nothing of the usual spread.
    pub(super) fn on_late_tick(&mut self, now: Time, late: Duration) {
        if late < DEFAULT_TIMEOUT {
            self.stalls.note(now, late, STALLS_FADE_IN);
        }
    }

    /// One of its sources was deposed, and the default timeout would have kept it.
    pub(super) fn on_false_alarm(&mut self, now: Time) {
        if self.backoff.span.is_zero() || now.since(self.backoff.at) > ONE_ALARM {
            self.backoff.note(now, 2 * self.backoff.get(now).max(SHORTEST_TIMEOUT), FALSE_ALARMS_FADE_IN);
        }
    }

    /// The longest that any of its sources has lately waited for a majority.
    pub(super) fn round_trip(&self, now: Time) -> Duration {
        self.round_trips.get(now)
    }

    pub fn margin(&self, now: Time) -> Duration {
        (3 * self.stalls.get(now)).max(self.backoff.get(now))
    }
}

/// A leader's messages to one follower.
struct Sent {
    to: MemberId,
    at: Time,
    timeout: Timeout,
    /// Since the last tick.
    longest_gap: Duration,
    gaps: Peak,
    /// As of the last tick.
    usual_gap: Duration,
    /// The margin that the follower's own host calls for.
    margin: Duration,
    /// Its copy is too near the log's end for the default timeout to be the shorter wait.
    can_serve_soon: bool,
}

/// For one term as leader.
#[derive(Default)]
pub(super) struct Timeouts {
    ticks: u32,
    /// What came with the fence that began the term.
    inherited: Option<Timeout>,
    /// The margin that round trips call for. `None` until one has been measured, and while no other voter could serve soon.
    for_crew: Option<Duration>,
    /// The margin that this host calls for.
    for_host: Duration,
    /// The other voters' hosts stall too, so none would do better.
    is_crew_unsteady: bool,
    /// The least timeout that leaves a lease after a round trip.
    needed: Duration,
    /// The stamp whose round trip to a majority is being timed.
    timed: Option<Time>,
    round_trips: Peak,
    sent: Vec<Sent>,
}

impl Timeouts {
    /// A promise is never shortened, so one message with the default would slow an election for all its length.
    pub fn after_fence(timeout: Timeout) -> Self {
        Self { inherited: Some(timeout), ..Self::default() }
    }

    /// For a successor that is `round_trip` away. Its first lease runs from its last report, and must last until the
    /// answer to its first message.
    pub fn for_fence(&self, round_trip: Duration) -> Timeout {
        let fitted = |for_crew: Duration| for_crew.max(self.for_host).max(MOST_FOR_ONE_HOST) + 2 * round_trip;
        Timeout::of(self.for_crew.map_or(DEFAULT_TIMEOUT, fitted).min(DEFAULT_TIMEOUT))
    }

    /// No follower is asked for more.
    pub fn limit(&self) -> Timeout {
        Timeout::of(self.needed.max(DEFAULT_TIMEOUT))
    }

    /// A leader that alone stalls must not keep the session by blaming its crew.
    fn waited(&self, ctx: &Context, since: Time) -> Duration {
        let stalled = if self.is_crew_unsteady { Duration::ZERO } else { ctx.host.delays.stall_after(since) };
        ctx.now.since(since).saturating_sub(stalled)
    }

    /// For a message that leaves now.
    pub fn ask(&mut self, ctx: &Context, to: MemberId) -> Timeout {
        let (timed, limit) = (*self.timed.get_or_insert(ctx.now), self.limit());
        let place = self.sent.iter().position(|it| it.to == to).unwrap_or_else(|| {
            let (timeout, longest_gap, gaps, usual_gap, margin, can_serve_soon) = Default::default();
            self.sent.push(Sent {
                to,
                at: ctx.now,
                timeout,
                longest_gap,
                gaps,
                usual_gap,
                margin,
                can_serve_soon,
            });
            self.sent.len() - 1
        });
        let (gap, unanswered) = (self.waited(ctx, self.sent[place].at), self.waited(ctx, timed));
        let sent = &mut self.sent[place];
        (sent.at, sent.longest_gap) = (ctx.now, sent.longest_gap.max(gap));
        let Some(for_crew) = self.for_crew else { return self.inherited.unwrap_or(limit) };
        let for_gaps = 2 * sent.usual_gap.max(sent.longest_gap);
        sent.timeout = Timeout::of(for_crew.max(self.for_host) + for_gaps).min(limit);
        // Its messages would keep the others from standing, though it can commit nothing.
        if unanswered > for_crew + for_gaps { Timeout::NONE } else { sent.timeout }
    }

    /// `is_answered` says whether a majority has now echoed a stamp.
    pub fn on_echo(&mut self, ctx: &Context, stamp: Time, is_answered: impl FnOnce(Time) -> bool) {
        if let Some(timed) = self.timed.take_if(|timed| *timed <= stamp && is_answered(*timed)) {
            let took = self.waited(ctx, timed);
            self.round_trips.note(ctx.now, took, ROUND_TRIPS_FADE_IN);
            self.for_crew = self.for_crew.map(|it| it.max(2 * took));
        }
    }

    pub fn on_report(&mut self, from: MemberId, report: &Report) {
        if let Some(sent) = self.sent.iter_mut().find(|it| it.to == from) {
            sent.margin = report.margin.span();
            sent.can_serve_soon = report.lag.is_some_and(|lag| lag < DEFAULT_TIMEOUT);
        }
    }

    /// Returns whether a heartbeat cannot wait for the next tick, as when inputs have just stopped. A session that
    /// `is_starting` loads its app on every host at once, and has no hot standby to fail over to.
    pub fn on_tick(&mut self, ctx: &mut Context, crew: &Crew, is_starting: bool) -> bool {
        let (now, host) = (ctx.now, &mut ctx.host.unsteadiness);
        self.ticks = self.ticks.saturating_add(1);
        self.inherited.take_if(|_| self.ticks > INHERITED_TICKS);
        self.sent.retain(|it| crew.contains(it.to));
        let (round_trip, is_new) = (self.round_trips.get(now), self.ticks <= MEASURING_TICKS);
        if round_trip > host.round_trip(now) {
            host.round_trips = self.round_trips;
        }
        // On a saturated host, a new leader would otherwise step down before its first answer.
        self.needed = if round_trip.is_zero() { host.round_trip(now) } else { round_trip } * 3 / 2;
        let is_unmeasured = is_new && (round_trip.is_zero() || is_starting);
        let voters = self.sent.iter().filter(|it| crew.voters.contains(&it.to));
        let has_standby = voters.clone().any(|it| it.can_serve_soon);
        self.for_crew = (has_standby && !is_unmeasured).then(|| (2 * round_trip).max(SHORTEST_TIMEOUT));

        let steadiest = voters.map(|it| it.margin).min().unwrap_or_default();
        let own = host.margin(now).max(if is_new { MOST_FOR_ONE_HOST } else { Duration::ZERO });
        self.for_host = own.min(steadiest.max(MOST_FOR_ONE_HOST));
        self.is_crew_unsteady = steadiest > MOST_FOR_ONE_HOST;

        for sent in &mut self.sent {
            sent.gaps.note(now, std::mem::take(&mut sent.longest_gap), GAPS_FADE_IN);
            sent.usual_gap = sent.gaps.get(now);
        }
        self.sent.iter().any(|it| now.since(it.at) + TICK + TICK / 2 > it.timeout.span())
    }
}
