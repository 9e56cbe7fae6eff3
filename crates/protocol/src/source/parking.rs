//! When a session that has nothing to do stops following the sky, and how it carries on afterwards.
//!
//! The source logs that it is parked, and runs no more turns. The crew then *settles*: it drops its learners, each voter
//! saves a base, and the stations record where those are. After that [its members stop](crate::node) as a paused process
//! would, so parking needs no rule of consensus. A session that wakes is one whose source is out of range.

use std::time::Duration;

use super::commit_watch::CommitWatch;
use super::follower_tracker::{Follower, FollowerTracker};
use super::service::Service;
use super::{Handover, Source};
use crate::context::Context;
use crate::member::Member;
use crate::wire::{HostRequest, Report, WakeCause};
use crate::{Closure, HostId, Index, StationId, Time};

/// A crew must have been ready for this long. By then each former member has asked to be released.
const CALM_FOR: Duration = Duration::from_secs(1);
/// A host saves one base at a time, and all of a site's sessions may park together.
const SETTLE_WITHIN: Duration = Duration::from_secs(120);
/// A session that has not woken by then waits for something, and is treated and shown like any other.
const WAKE_WITHIN: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
pub(super) enum Phase {
    Awake {
        since: Time,
    },
    /// The app's clock is being read, since the parked time is added to its last reading.
    ReadingClock,
    Settling {
        since: Time,
        calm_since: Time,
    },
    Parked {
        timer_at: Time,
    },
}

impl Source {
    /// Call it at each tick. Returns whether the crew is to stop now.
    pub fn consider_parking(&mut self, ctx: &mut Context, member: &mut Member, handover: &Handover) -> bool {
        let (now, settings) = (ctx.now, &ctx.host.settings);
        let (park_after, margin) = (settings.park_after, settings.waking_margin());
        let has_client = !member.local_clients().is_empty()
            || self.tracker.iter().any(|(_, it)| it.current(now).is_some_and(|it| !it.clients.is_empty()));
        if has_client {
            member.parking.stay_awake(now, park_after);
        }
        if self.pipeline.is_some() && member.copy().is_some_and(|copy| copy.unreleased_entries() == 0) {
            member.count_parked_time(now);
        }
        let is_idle = |it: &Self, span: Duration| {
            let is_unwanted = !has_client && now >= member.parking.awake_until;
            is_unwanted && handover.is_idle() && it.is_idle_for(ctx, member, span)
        };
        match self.parking {
            Phase::Awake { .. } => {
                if is_idle(self, park_after.saturating_add(margin)) && self.is_well_placed(ctx, member) {
                    self.pipeline.iter_mut().for_each(|pipeline| pipeline.read_clock());
                    self.parking = Phase::ReadingClock;
                }
            }
            Phase::Parked { .. } => {}
            Phase::Settling { since, .. } if now.since(since) > SETTLE_WITHIN => {
                member.parking.stay_awake(now, park_after);
                self.stay_awake(ctx, member);
            }
            _ if !is_idle(self, margin) => self.stay_awake(ctx, member),
            Phase::ReadingClock => {
                if self.pipeline.as_mut().is_some_and(|pipeline| pipeline.park()) {
                    (self.parking, member.parking.is_settling) =
                        (Phase::Settling { since: now, calm_since: now }, true);
                    self.placement.set_parked(true);
                }
            }
            Phase::Settling { calm_since, .. } => {
                if !self.has_settled(now, member) {
                    self.put_off_parking(now);
                } else if now.since(calm_since) >= CALM_FOR
                    && self.stations.are_current(now, self.facts.reported()) == Some(true)
                {
                    let timer_at = self.pipeline.as_ref().map_or(now, |pipeline| pipeline.idle_ends);
                    self.parking = Phase::Parked { timer_at };
                    self.membership.parked_crew = Some(member.consensus.crew().since);
                    self.drop_pipeline(member);
                    return true;
                }
            }
        }
        false
    }

    /// Whether nothing is owed, under way or due for so long, and every voter is there.
    fn is_idle_for(&self, ctx: &Context, member: &Member, span: Duration) -> bool {
        let (Some(pipeline), Some(ledger)) = (&self.pipeline, member.ledger()) else { return false };
        let (now, crew) = (ctx.now, member.consensus.log().newest_crew());
        let is_there = |it: &Follower| it.has_base() && !it.is_lost(now) && !it.is_draining(now);
        pipeline.life_cycle.is_in_service()
            && pipeline.idle_ends >= now + span
            && self.placement.may_park_until() >= now + span
            && self.placement.early_cause(ctx).is_none()
            && ledger.unanswered_effects() + ledger.jobs.unanswered() == 0
            && !self.upgrader.is_pending(now)
            && !crew.is_joint()
            && member.may_stay_parked(ctx)
            && self.tracker.iter().all(|(it, follower)| !crew.voters.contains(&it) || is_there(follower))
            && self.stations.records().next().is_some()
            && self.stations.all_silent(now).is_none()
    }

    /// Whether the crew is the one that the sky advises. Its members are then near each other, and in two planes.
    fn is_well_placed(&self, ctx: &Context, member: &Member) -> bool {
        let votes = |&host: &_| member.consensus.crew().voters.iter().any(|voter| voter.host() == host);
        self.life_cycle().is_some_and(|it| it.is_open_for_turns())
            && self.placement.is_in_range(ctx.host.id, ctx.now)
            && self.placement.wanted().iter().all(votes)
            && !self.crossing.is_open()
    }

    fn has_settled(&mut self, now: Time, member: &Member) -> bool {
        let (consensus, Some(parked_at)) = (&member.consensus, member.parked_at()) else { return false };
        let (crew, end) = (consensus.crew(), consensus.end());
        let is_fresh = |base: Option<Index>| base >= Some(parked_at);
        let is_whole = |report: &Report| is_fresh(report.base) && report.crew == crew.since;
        crew.learners.is_empty()
            && consensus.applied() == end.index
            && self.pipeline.as_ref().is_some_and(|pipeline| pipeline.is_at_rest())
            && member.copy().is_some_and(|copy| copy.is_at(end) && copy.unreleased_entries() == 0)
            && is_fresh(member.base().map(|base| base.index))
            && self
                .tracker
                .iter()
                .all(|(_, it)| it.matched == end.index && it.report.as_ref().is_some_and(is_whole))
            && self.stations.committed().is_some_and(|rank| self.stations.await_note(rank))
            && self.stations.are_current(now, self.facts.reported()) != Some(false)
    }

    /// A former member still needs this source.
    pub(super) fn put_off_parking(&mut self, now: Time) {
        if let Phase::Settling { calm_since, .. } = &mut self.parking {
            *calm_since = now;
        }
    }

    /// Wakes the session, or keeps it awake for a little longer.
    pub fn stay_awake(&mut self, ctx: &Context, member: &mut Member) {
        let now = ctx.now;
        member.parking.stay_awake(now, ctx.host.settings.waking_margin());
        member.parking.is_settling = false;
        if let Phase::Parked { .. } = self.parking {
            // The last reports are of copies that have gone.
            (self.tracker, self.commit_watch, self.service) =
                (FollowerTracker::default(), CommitWatch::new(now), Service::new(now));
        }
        if !matches!(self.parking, Phase::Awake { .. }) {
            (self.parking, self.needs_review) = (Phase::Awake { since: now }, true);
            self.placement.set_parked(false);
        }
    }

    pub fn is_parked(&self) -> bool {
        matches!(self.parking, Phase::Parked { .. })
    }

    pub fn is_waking(&self, now: Time, member: &Member) -> bool {
        member.parked_at().is_some()
            && member.consensus.crew().is_confirmed()
            && matches!(self.parking, Phase::Awake { since } if now.since(since) < WAKE_WITHIN)
    }

    /// The advice may change while a base is on its way. A second one would share the same links.
    pub(super) fn choose_return(&mut self, ctx: &Context) {
        let now = ctx.now;
        let is_fetching = |&host: &HostId| {
            self.placement.is_in_range(host, now)
                && self.tracker.iter().any(|(id, it)| id.host() == host && !it.has_base() && !it.is_lost(now))
        };
        self.returns_to = match self.placement.is_waking && self.is_out_of_range(ctx) {
            true => self.returns_to.filter(is_fetching).or(self.placement.next(now).map(|next| next.to)),
            false => None,
        };
    }

    /// Logs the waking, once a turn is to follow. If it were logged sooner, the app's clock would lose the time between.
    pub(super) fn log_waking(&mut self, ctx: &Context, member: &mut Member, in_range: bool) {
        let Some(pipeline) = self.pipeline.as_mut().filter(|it| it.life_cycle.is_parked()) else { return };
        let is_due = in_range || self.closure != Closure::Open || self.upgrader.is_pending(ctx.now);
        if is_due && matches!(self.parking, Phase::Awake { .. }) && pipeline.life_cycle.is_confirmed() {
            let entry = member.copy().and_then(|copy| copy.newest_ledger().parked);
            let time = member.parked_time(ctx.now).filter(|it| Some(it.entry) == entry);
            pipeline.wake(ctx.now, time.map_or(Duration::ZERO, |it| it.span));
            member.parking.stay_awake(ctx.now, ctx.host.settings.waking_margin());
        }
    }

    /// Why a parked session must wake, as far as only its source knows.
    pub fn cause_to_wake(&self, ctx: &mut Context) -> Option<WakeCause> {
        let Phase::Parked { timer_at } = self.parking else { return None };
        let margin = ctx.host.settings.waking_margin();
        match () {
            () if ctx.is_due(Time::at(timer_at.since(Time::at(margin)))) => Some(WakeCause::Timer),
            () if ctx.is_due(self.placement.may_park_until()) => Some(WakeCause::Sky),
            () if self.stations.have_changed(ctx) => Some(WakeCause::Stations),
            () => (self.stations.are_current(ctx.now, self.facts.reported()) == Some(false))
                .then_some(WakeCause::Stations),
        }
    }

    /// Asks the sky which hosts can relay to the stations now, and whether the crew still stays within reach.
    pub fn renew_advice(&mut self, ctx: &mut Context, member: &Member) {
        self.placement.ask_if_due(ctx, member, &FollowerTracker::default(), ctx.now.since(self.since), false);
    }

    pub fn report_parked(&mut self, ctx: &mut Context, station: StationId) {
        self.stations.send(ctx, station.number, HostRequest::Parked);
    }

    /// Each station, and whether it has answered all that it was last sent.
    pub fn stations(&self, now: Time) -> Vec<(StationId, bool)> {
        self.stations.answers(now).collect()
    }
}
