//! The member that leads. It serves the clients, keeps the crew in step with the sky, and decides
//! when to stop for a fence.

mod candidates;
mod channel;
mod confirmation;
mod connections;
mod crossing;
mod demand;
mod effects;
mod follower_tracker;
mod handover;
mod hello;
mod log_paths;
mod membership;
mod overload;
mod pacer;
mod pipeline;
mod placement;
mod queue;
mod rebuild;
mod strain;
#[cfg(test)]
mod tests;
mod upgrade;

use std::collections::BTreeSet;
use std::time::Duration;

use statite_sky::{Advice, Move};

use self::crossing::Crossing;
use self::demand::Demand;
use self::follower_tracker::FollowerTracker;
pub(crate) use self::handover::{Departure, Handover};
use self::log_paths::LogPaths;
use self::membership::MembershipManager;
use self::overload::Overload;
use self::pacer::Pacer;
use self::pipeline::Pipeline;
use self::placement::Placement;
use self::strain::{Load, Strain};
use self::upgrade::Upgrader;
use crate::context::Context;
use crate::member::{Member, Requirements, Sending, Urgency, Work};
use crate::wire::{
    Directive, Duty, Inputs, MemberMessage, PeerBody, RecoveryProbe, Report, Resume, Role, Tombstone,
};
use crate::{
    ClientId, Closure, Ending, Event, Exclusion, HostId, Index, MemberId, Note, Notice, Owner, Ran,
    ServiceAnswer, SessionId, Speed, Term, Time, Upgrade, Usage,
};

const DIRECTIVE_INTERVAL: Duration = Duration::from_millis(45);
/// If clients have a backlog, it has shown by this long after they are first served.
const BACKLOG_SHOWS: Duration = Duration::from_millis(600);
/// While a session lacks a steady source or its standby, transfers that are due later than this are postponed.
const CAN_WAIT: Duration = Duration::from_secs(4);
/// A source that could not finish a turn gives another host this long to take over, before it tries again itself.
const SECOND_HOST_WITHIN: Duration = Duration::from_secs(3);
/// With no other host ready, it tries again before clients are refused, and then backs off.
const FIRST_RETRY: Duration = Duration::from_millis(500);
const LONGEST_RETRY: Duration = Duration::from_secs(8);
/// Replacing a follower costs a base, so a disk that is slow for less than this is waited for.
const SLOW_DISK_FOR: Duration = Duration::from_secs(5);
/// The crew is a disk short until a voter has its base, whatever the sky says that it will be needed for.
const VOTER_BASE_WITHIN: Duration = Duration::from_secs(10);
/// A closed session stays this long, so that clients can collect its last outputs.
const LINGER: Duration = Duration::from_secs(10);

pub(crate) struct Source {
    pub term: Term,
    since: Time,
    /// The end of the log when this term began, or when its last service was lost. Nothing is emitted from an
    /// earlier ledger, which may lack inputs that have been run and that the present service never saw.
    inherited: Index,
    /// The source whose silence led to this one's election.
    predecessor: Option<MemberId>,
    tracker: FollowerTracker,
    placement: Placement,
    membership: MembershipManager,
    crossing: Crossing,
    strain: Strain,
    pacer: Pacer,
    demand: Demand,
    overload: Overload,
    upgrader: Upgrader,
    /// Opens once the copy has reached the end of the log.
    pipeline: Option<Pipeline>,
    /// What an operator has asked for, which is logged once the service is open.
    closure: Closure,
    turns_wait: Duration,
    barred: BTreeSet<ClientId>,
    turns_wait_until: Time,
    ended_at: Option<Time>,
    lingers: bool,
    /// The session was already closed when this source took over.
    inherits_close: bool,
    directive_at: Time,
    unhurried: Vec<MemberId>,
    log_paths: LogPaths,
    /// Something has changed that may call for a fence or a change of crew.
    review: bool,
}

impl Source {
    pub fn new(ctx: &mut Context, member: &Member, fenced_from: Option<HostId>) -> Self {
        let term = member.consensus.term();
        ctx.notice(Notice::TookOver { term, fenced_from });
        // The first term begins with an election too, while the other founders may still be starting.
        let after_loss = fenced_from.is_none() && !member.consensus.is_first_term();
        Self {
            term,
            since: ctx.now,
            inherited: member.consensus.end().index - 1,
            predecessor: member.consensus.last_followed().filter(|_| after_loss),
            tracker: if after_loss {
                FollowerTracker::after_election(ctx.now, &member.consensus)
            } else {
                FollowerTracker::default()
            },
            placement: Placement::new(ctx.now, fenced_from.is_some()),
            membership: MembershipManager::new(ctx.now),
            crossing: Crossing::new(ctx, fenced_from),
            strain: Strain::new(ctx.now),
            pacer: Pacer::default(),
            demand: Demand::default(),
            overload: Overload::default(),
            upgrader: Upgrader::default(),
            pipeline: None,
            closure: Closure::Open,
            turns_wait: Duration::ZERO,
            barred: BTreeSet::new(),
            turns_wait_until: Time::ZERO,
            ended_at: None,
            lingers: true,
            inherits_close: member.consensus.knows_closed(),
            directive_at: ctx.now,
            unhurried: Vec::new(),
            log_paths: LogPaths::default(),
            review: true,
        }
    }

    /// Gives the inputs back if they cannot be taken yet.
    pub fn on_inputs(
        &mut self,
        now: Time,
        member: &Member,
        client: ClientId,
        inputs: Inputs,
    ) -> Option<Inputs> {
        let Some(pipeline) = &mut self.pipeline else { return Some(inputs) };
        pipeline.on_inputs(now, member, client, inputs);
        None
    }

    /// Logs the turns that the copy has run.
    pub fn on_ran(&mut self, ctx: &mut Context, member: &mut Member, mut ran: Ran, usage: Usage) {
        let Some(pipeline) = self.pipeline.as_mut().filter(|_| member.expects(&ran)) else {
            return member.drop_copy(ctx);
        };
        pipeline.on_ran(ctx.now, &mut ran);
        upgrade::notice(&ran.outcome).into_iter().for_each(|notice| ctx.notice(notice));
        let (unfinished, is_spoiled) = (ran.outcome.unfinished_turn().cloned(), ran.is_spoiled);
        member.log_turns(ctx, ran, usage);
        // The projections are not half changed, so the session moves to one that is hot and in range, or carries on
        // here once the copy has been built again.
        if is_spoiled {
            member.drop_copy(ctx);
            self.drop_service(member);
        }
        if let Some(note) = unfinished {
            self.on_unfinished_turn(ctx, note);
        }
    }

    fn on_unfinished_turn(&mut self, ctx: &mut Context, note: Note) {
        self.review = true;
        let (failure, blamed, suspends) = match note {
            Note::Failed { failure, suspends } => (failure, true, suspends),
            Note::Attempted { failure, .. } => (failure, false, false),
            _ => return,
        };
        ctx.notice(Notice::TurnFailed { event: failure.event.to_string(), why: failure.why.clone(), blamed });
        if suspends {
            ctx.notice(Notice::Suspended(failure.why));
        }
        if !blamed {
            let is_in_range = |&host: &HostId| self.placement.is_in_range(host, ctx.now);
            let has_second_host = self.tracker.hot_hosts(ctx.now).iter().any(is_in_range);
            // Before the first turn, no copy has anything to catch up with.
            let has_second_host = has_second_host || matches!(failure.event, Event::Start { .. });
            let least = if has_second_host { SECOND_HOST_WITHIN } else { FIRST_RETRY };
            let is_repeated = ctx.now < self.turns_wait_until + LONGEST_RETRY;
            self.turns_wait = (self.turns_wait * 4 * u32::from(is_repeated)).clamp(least, LONGEST_RETRY);
            self.turns_wait_until = ctx.now + self.turns_wait;
            self.placement.exclude(ctx, ctx.host.id, Exclusion::TooSlow);
        }
    }

    pub fn on_answer(&mut self, now: Time, answer: ServiceAnswer) {
        if let Some(pipeline) = &mut self.pipeline {
            pipeline.on_answer(now, answer);
        }
    }

    pub fn on_advice(&mut self, ctx: &mut Context, member: &Member, mut advice: Advice) {
        ctx.host.bookings.book(ctx.now, std::mem::take(&mut advice.booking), member.consensus.crew().hosts());
        self.placement.on_advice(ctx, advice);
        self.review = true;
    }

    pub fn on_report(&mut self, now: Time, from: MemberId, report: Report) {
        self.pacer.on_round_trip(now, from, now.since(report.echo));
        self.tracker.on_report(now, from, report);
        self.review = true;
    }

    pub fn review(&mut self) {
        self.review = true;
    }

    /// Takes what the copy did in the last `span`, throughout which the host had this speed.
    pub fn on_work(&mut self, member: &mut Member, work: Work, span: Duration, speed: Speed) {
        let mut needs = member.needs();
        needs.workload.app.copy_from_slice(&member.bundle()[..8]);
        self.demand.measure(&mut needs, work, span, speed);
        member.set_needs(needs);
    }

    pub fn on_accept(&mut self, now: Time, from: HostId, member: MemberId) {
        if member.host() == from {
            self.tracker.host_is_back_as(now, member);
            self.placement.on_accept(now, from);
            self.membership.on_accept(member);
            self.review = true;
        }
    }

    pub fn on_decline(&mut self, ctx: &mut Context, from: HostId) {
        if self.membership.on_decline(from) {
            self.placement.exclude(ctx, from, Exclusion::Declined);
        }
    }

    /// A former member may go once the crew no longer needs its vote or its data. One that may
    /// be invited back keeps its base meanwhile, or a short fault would cost a transfer for each session.
    pub fn on_recovery_probe(&mut self, ctx: &mut Context, member: &Member, probe: &RecoveryProbe) {
        let crew = member.consensus.crew();
        if crew.contains(probe.member) {
            if !probe.alive {
                self.tracker.mark_dead(probe.member);
            }
        } else if crew.since >= probe.committed
            && (member.may_overwrite() || !crew.was_recovered_without(probe.kept, probe.recovery))
            && self.tracker.is_self_sufficient(member)
            && self.upgrader.is_replicated(ctx.now, member, &self.tracker)
            && !self.placement.may_invite(probe.member.host())
        {
            let tombstone =
                Box::new(Tombstone { crew: crew.clone(), ending: None, progress: None, owner: None });
            ctx.send(probe.member.host(), PeerBody::Release { member: probe.member, tombstone });
        }
    }

    pub fn request_move(&mut self, now: Time, to: Option<HostId>) {
        self.placement.request_move(now, to);
    }

    pub fn close(&mut self, force: bool) {
        self.closure = self.closure.max(if force { Closure::Closed } else { Closure::Closing });
    }

    pub fn bar(&mut self, client: ClientId) {
        self.barred.insert(client);
    }

    pub fn resume(&mut self, resume: Resume) -> Result<(), String> {
        self.pipeline
            .as_mut()
            .ok_or("the source is still loading the session's state; try again")?
            .resume(resume)
    }

    /// Does nothing while the service is not open, since the operator asks until the owner is committed.
    pub fn log_owner(&mut self, session: SessionId, owner: Owner) -> Result<(), String> {
        // The next owner can be recorded only in tombstones, and the state is not served until it is.
        if self.ended_at.is_some() {
            self.lingers = false;
        }
        self.pipeline.as_mut().map_or(Ok(()), |pipeline| pipeline.log_owner(owner, owner.session == session))
    }

    /// Does nothing while the service is not open, since the operator asks until the outcome is committed.
    pub fn request_upgrade(&mut self, now: Time, member: &Member, upgrade: Upgrade) -> Result<(), String> {
        let Some(pipeline) = &self.pipeline else { return Ok(()) };
        // One that has been run is only waiting for its commit, and must not be reported as refused.
        if upgrade.number <= pipeline.upgrades() {
            return Ok(());
        }
        // One that cannot be run yet is not held, since that keeps former members from leaving.
        let may_run = pipeline.may_upgrade()? && upgrade.number == pipeline.upgrades() + 1;
        if may_run { self.upgrader.request(now, member, upgrade) } else { Ok(()) }
    }

    pub fn awaits_service(&self) -> bool {
        self.pipeline.as_ref().is_some_and(Pipeline::awaits_service)
    }

    pub fn is_out_of_range(&self, ctx: &Context) -> bool {
        self.placement.has_advice() && !self.placement.is_in_range(ctx.host.id, ctx.now)
    }

    pub fn role(&self, now: Time) -> Role {
        let next = self.placement.next(now);
        let (successor, fence_after) = (next.map(|next| next.to), next.map(|next| next.after));
        Role::Source { successor, standby: self.placement.standby(), fence_after }
    }

    /// The source's own sync hides behind the round trip to its nearest follower, but a fence needs it done.
    pub fn longest_sync_delay(&self, handover: &Handover) -> Duration {
        let nearest = self.tracker.nearest().filter(|_| !handover.is_about_to_stop());
        nearest.map_or(Duration::ZERO, |(_, round_trip)| round_trip / 2)
    }

    pub fn sending(&self) -> Sending<'_> {
        Sending { unhurried: &self.unhurried, indirect: &self.log_paths.indirect }
    }

    /// Inputs that were received and not run, for the successor.
    pub fn into_unrun_inputs(self) -> Vec<(ClientId, Inputs)> {
        self.pipeline.map_or_else(Vec::new, Pipeline::into_unrun_inputs)
    }

    fn drop_service(&mut self, member: &Member) {
        (self.pipeline, self.inherited) = (None, member.consensus.end().index);
    }

    /// Opens the service if it can be. Returns whether it is open.
    pub fn open(&mut self, now: Time, member: &mut Member) -> bool {
        if self.pipeline.as_ref().is_some_and(|pipeline| !member.has_copy(pipeline.copy)) {
            self.drop_service(member);
        }
        if self.pipeline.is_none()
            && let Some(copy) = member.copy().filter(|copy| copy.is_at(member.consensus.end()))
        {
            self.pipeline = Some(Pipeline::open(now, copy, &member.consensus));
            member.reopen_hellos();
        }
        self.pipeline.is_some()
    }

    pub fn poll(
        &mut self,
        ctx: &mut Context,
        member: &mut Member,
        handover: &mut Handover,
        tick: bool,
    ) -> Option<Departure> {
        if tick || self.review {
            self.look_around(ctx, member);
        }
        let in_range = self.placement.is_in_range(ctx.host.id, ctx.now);
        if let Some(pipeline) = self.pipeline.as_mut().filter(|_| in_range) {
            pipeline.emit(ctx, member, self.inherited, self.overload.refuses());
        }
        if let Some(tombstone) = self.disband(ctx, member) {
            return Some(Departure::Disbanded(tombstone));
        }

        // A batch's position is chosen before it runs, so nothing else is logged until all have run.
        self.review |= tick || handover.is_about_to_stop();
        let is_running = self.pipeline.as_ref().is_some_and(Pipeline::is_running);
        if !member.consensus.is_leader() || (is_running && self.review) {
            return None;
        }
        if std::mem::take(&mut self.review) {
            let (now, tracker, placement) = (ctx.now, &self.tracker, &self.placement);
            let is_prepared = self.crossing.is_prepared(now, member, tracker, placement);
            handover.consider(ctx, member, tracker, placement, self.pipeline.as_ref(), is_prepared);
            handover
                .swap_at_fence(ctx, member, |member, to| crossing::swap(now, member, tracker, placement, to));
            if !handover.is_stopping() && !handover.is_about_to_stop() {
                self.membership.reshape(ctx, member, &mut self.tracker, &mut self.placement);
                member.advance(ctx, true);
            }
        }
        if handover.is_stopping() {
            // Each source lingers afresh, so a closed session that kept moving would never be deleted.
            if let Some(tombstone) = member.tombstone().filter(|_| self.inherits_close) {
                return Some(Departure::Disbanded(tombstone));
            }
            return handover.try_fence(ctx, &mut member.consensus, &self.tracker);
        }
        if let Some(pipeline) = &mut self.pipeline {
            pipeline.bar(&self.barred, member);
            pipeline.close(self.closure);
            let may_run_turns = in_range && !member.is_paused && ctx.now >= self.turns_wait_until;
            let upgrade = self.upgrader.poll(ctx.now, member, &self.tracker, pipeline.upgrades());
            match upgrade.filter(|_| pipeline.may_upgrade() == Ok(true)) {
                Some(bundle) => pipeline.upgrade(ctx, member, bundle),
                None => pipeline.run(ctx, member, &mut self.pacer, may_run_turns),
            }
        }
        None
    }

    fn look_around(&mut self, ctx: &mut Context, member: &mut Member) {
        self.tracker.observe(ctx.now, &member.consensus);
        let backlog = self.pipeline.as_ref().and_then(|pipeline| pipeline.backlog(member));
        let usual_rate = Some(member.needs().turn_rate).filter(|&rate| rate > 0.0);
        let is_gaining =
            member.copy().zip(usual_rate).is_some_and(|(copy, usual)| copy.meter.turn_rate > usual);
        let load = self.strain.observe(ctx.now, backlog, is_gaining);
        let load = if self.pacer.is_pacing() && load == Load::Ordinary { Load::CatchingUp } else { load };
        // A slow host in range serves better than a fast one out of it.
        let is_stranded = self.is_out_of_range(ctx);
        let is_committed = member.copy().is_some_and(|copy| copy.is_idle() && copy.unreleased_entries() == 0);
        self.overload.observe(ctx.now, member.is_paused, self.may_leave_now(ctx), is_committed);
        let is_overloaded = member.is_paused;
        let load = if is_overloaded { Load::Ordinary } else { load };
        self.demand.observe(Some(load).filter(|_| !self.is_stopped(ctx, member)));
        if is_stranded || is_overloaded {
            self.strain = Strain::new(ctx.now);
        }
        if is_stranded {
            self.placement.forgive(Exclusion::TooSlow);
            // Clients cannot wait to see whether the last source has come back since the election.
            self.predecessor.take().into_iter().for_each(|it| self.tracker.end_roll_call(ctx.now, it));
        }
        self.pass_over_slow_disks(ctx, is_stranded);
        if self.is_stopped(ctx, member) {
            self.tracker.excuse_everything();
        } else if load == Load::CatchingUp {
            // It runs turns faster than they arrive, which is no fair test of the others.
            self.tracker.excuse_slowness();
        }
        for (host, why) in self.tracker.unfit_hosts(ctx.now) {
            self.placement.exclude(ctx, host, why);
        }
        let is_outrun = load == Load::Outrun || is_overloaded;
        if is_outrun || ctx.now < self.turns_wait_until {
            self.placement.exclude(ctx, ctx.host.id, Exclusion::TooSlow);
        }
        self.placement.ask_if_due(ctx, member, &self.tracker, ctx.now.since(self.since), is_outrun);
        self.crossing.advance(ctx, member, &self.tracker, &self.placement);
        // A change of voters or of source changes whom clients wait on.
        let crew = member.consensus.log().newest_crew();
        let is_settled = !crew.is_joint() && !self.placement.is_fence_near(ctx.now);
        let is_prompt = |member| self.tracker.is_prompt(member, crew, ctx.host.settings.prompt_within);
        self.unhurried = crew.members().filter(|&it| is_settled && !is_prompt(it)).collect();
        let advised = if self.crossing.is_open() { &[] } else { self.placement.log_paths() };
        self.log_paths.choose(ctx.now, &mut self.tracker, crew, advised);
        if self.placement.has_advice() && ctx.now >= self.directive_at {
            self.directive_at = ctx.now + DIRECTIVE_INTERVAL;
            self.send_directives(ctx, member, load);
        }
    }

    fn is_stopped(&self, ctx: &Context, member: &Member) -> bool {
        self.pipeline.is_none() || self.is_out_of_range(ctx) || member.is_paused
    }

    /// Whether a host that can run the session is ready to take it, or it is not known yet whether there is one.
    fn may_leave_now(&self, ctx: &Context) -> bool {
        let is_ready =
            |next: Move| next.after.is_zero() && self.tracker.hot_hosts(ctx.now).contains(&next.to);
        !self.placement.has_advice_avoiding(ctx.host.id)
            || self.placement.relief(ctx.now).is_some_and(is_ready)
    }

    /// A host whose syncs are slow is never hot, and so can neither stand by nor take over. It is kept if no other
    /// is in range, and if this host's disk is slow too, since the others' may well be.
    fn pass_over_slow_disks(&mut self, ctx: &mut Context, is_stranded: bool) {
        let tolerated = if is_stranded { Duration::ZERO } else { SLOW_DISK_FOR };
        for (member, follower) in self.tracker.iter() {
            if follower.current(ctx.now).is_some_and(|report| report.slow_disk_for > tolerated)
                && ctx.host.sync_times.slow_for(ctx.now).is_zero()
                && self.placement.has_alternative_to(ctx.now, [ctx.host.id, member.host()])
            {
                self.placement.exclude(ctx, member.host(), Exclusion::Stalled);
            }
        }
    }

    /// Tells each follower what to hold, and holds itself to the same.
    fn send_directives(&mut self, ctx: &mut Context, member: &mut Member, load: Load) {
        let turn_rate = member.copy().map_or(0.0, |copy| copy.meter.turn_rate);
        if self.pipeline.is_some() {
            member.measure_needs();
        }
        let bundle = self.upgrader.wanted(member);
        let trim_through = self.tracker.trim_point(member);
        let hot_followers = self.tracker.hot_hosts(ctx.now);
        let crew = member.consensus.crew();
        let serving_since = self.pipeline.as_ref().and_then(Pipeline::serving_since);
        let is_steady = load != Load::CatchingUp
            && serving_since.is_some_and(|since| ctx.now.since(since) > BACKLOG_SHOWS);
        // A source that has set runs nothing, and its clients are waiting for a follower to catch up.
        let catching_up = self.pipeline.is_some() && !is_steady && !self.is_stopped(ctx, member);
        let is_hot = |host| hot_followers.contains(&host);
        let is_short_handed = !is_steady || self.placement.standby().is_some_and(|standby| !is_hot(standby));
        // The founders have nothing to load.
        let waiting = if is_short_handed && !member.consensus.is_first_term() {
            rebuild::waiting(
                ctx.now,
                ctx.now.since(self.since),
                is_steady,
                member,
                &self.tracker,
                &self.placement,
            )
        } else {
            Vec::new()
        };

        for follower in crew.members().filter(|&follower| follower != member.consensus.me) {
            let duty = match self.pipeline {
                Some(_) => self.placement.duty(ctx, follower, &self.tracker),
                // Whoever has a copy first will serve.
                None => Duty::Standby,
            };
            let is_near = matches!(duty, Duty::Successor { near: true, .. });
            let is_prompt = self.tracker.is_prompt(follower, crew, ctx.host.settings.prompt_within);
            // A base is cut from a projection where there is one, to leave the source undisturbed.
            let others = hot_followers.iter().copied().filter(|&host| host != follower.host());
            let mut donors: Vec<_> = others.chain(self.pipeline.is_some().then_some(ctx.host.id)).collect();
            let mut seed_within = self.placement.seed_within(ctx.now, follower.host());
            if crew.voters.contains(&follower) {
                seed_within = seed_within.min(VOTER_BASE_WITHIN);
            }
            let can_wait = match duty {
                Duty::Follower => is_short_handed,
                // It would have to replay all of the backlog that is run while its base is on the way.
                Duty::Successor { standby: false, .. } => catching_up,
                Duty::Successor { .. } | Duty::Standby => false,
            };
            if (can_wait && seed_within > CAN_WAIT) || self.placement.must_wait(follower.host()) {
                donors.clear();
            }
            let directive = Directive {
                term: self.term,
                stamp: ctx.now,
                duty,
                paces_commit: is_near || crew.is_joint() || is_prompt,
                trim_through,
                donors: self.placement.rank_donors(follower.host(), donors),
                seed_within,
                waits_to_load: waiting.contains(&follower),
                needs: member.needs(),
                turn_rate,
                catching_up,
                is_stopped: self.is_stopped(ctx, member),
                via_site: self.crossing.is_via_site(follower.host()),
                bundle,
            };
            ctx.tell(member.consensus.me, follower, MemberMessage::Directive(directive));
        }

        let donors = if self.pipeline.is_some() { &[][..] } else { &hot_followers };
        let urgency = Urgency { within: Duration::ZERO, vital: true };
        let waits_to_load = waiting.contains(&member.consensus.me);
        member.keep_up(
            ctx,
            &Requirements { donors, urgency, waits_to_load, trim_through, turn_rate, catching_up, bundle },
        );
    }

    /// Nothing else deletes a whole session, and only an operator's request leads here.
    fn disband(&mut self, ctx: &mut Context, member: &Member) -> Option<Tombstone> {
        member.ledger().filter(|ledger| ledger.closure == Closure::Closed)?;
        let ended_at = *self.ended_at.get_or_insert_with(|| {
            ctx.notice(Notice::Ended(Ending::Closed));
            ctx.now
        });
        (!self.lingers || ctx.now >= ended_at + LINGER).then(|| member.tombstone())?
    }
}
