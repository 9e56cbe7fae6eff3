//! Why a source would leave before the sky's plan says so. Nothing here moves it: [`choice`](super::choice) decides.

use std::time::Duration;

use super::Handover;
use super::back_off::Trouble;
use crate::context::Context;
use crate::delays::LEAST_LATENESS;
use crate::member::Member;
use crate::source::Source;
use crate::source::load::Load;
use crate::timing::{COMPLAIN_AFTER, HAND_OVER_AFTER_COMPLAINT};
use crate::{Exclusion, MemberId, MoveCause};

/// With this little of its window left, the source takes any hot host that stays longer.
pub(super) const URGENT_WINDOW: Duration = Duration::from_millis(300);
/// A source cannot tell whether the service is down or only its own path there, so after this long it lets another host
/// try.
const LONGEST_UNANSWERED: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Reason {
    /// It is about to set.
    Setting,
    /// It has no hot copy.
    Cold,
    /// Its turns have stopped for its own disk.
    BackedUp,
    /// Its turns have stopped or soon will, or another session needs its memory.
    Stopping,
    /// A client has got nothing for longer than the back-off lets a late link explain.
    Unserved,

    /// A client complains, and may only be far behind on a link that is as late to every host.
    Late,
    /// Inputs would wait far less at this follower.
    Limping(MemberId),
    /// The same, but each waits only a little, as when the host has too many sessions.
    Crowded(MemberId),
    /// Inputs arrive faster than it can run them.
    Saturated,
    /// Its jobs wait for a core, and a hot member has room for them.
    StarvedJobs,
    /// The app's service answers none of its calls.
    Unanswered,
}

impl Reason {
    /// Whether it leaves at once, for the best host that there is. Otherwise it only should leave: when the back-off
    /// allows, and for a host that is sound.
    pub fn must_leave(self) -> bool {
        matches!(self, Self::Setting | Self::Cold | Self::BackedUp | Self::Stopping | Self::Unserved)
    }

    /// Sessions that are in each other's way all notice at once, and would be so again on the next host. So a host sends one
    /// away, and then gives the others, and its peers' reports, this long to show the effect.
    pub fn makes_room_within(self) -> Option<Duration> {
        match self {
            Self::Crowded(_) => Some(Duration::from_millis(250)),
            Self::StarvedJobs => Some(Duration::from_secs(5)),
            _ => None,
        }
    }

    /// What the move is counted against.
    pub fn trouble(self) -> Option<Trouble> {
        match self {
            Self::Setting | Self::Cold | Self::BackedUp | Self::Stopping => None,
            Self::Unserved | Self::Late => Some(Trouble::Unheard),
            Self::Limping(_) | Self::Crowded(_) | Self::Saturated | Self::StarvedJobs => Some(Trouble::Slow),
            Self::Unanswered => Some(Trouble::Unanswered),
        }
    }

    pub fn cause(self, ctx: &Context, source: &Source) -> MoveCause {
        match self {
            Self::Setting | Self::Cold => MoveCause::Unfit,
            Self::Unanswered => MoveCause::Unanswered,
            Self::Unserved | Self::Late if ctx.host.draining => MoveCause::Draining,
            // A client cannot tell a source that it does not hear from one that is stuck in its turns.
            Self::Unserved | Self::Late => match &source.pipeline {
                Some(pipeline) if pipeline.has_been_stuck(ctx.now) => MoveCause::TooSlow,
                _ => MoveCause::Unheard,
            },
            _ => source.placement.early_cause(ctx).unwrap_or(MoveCause::TooSlow),
        }
    }
}

impl Source {
    fn unanswered_for(&self, member: &Member) -> Duration {
        self.pipeline
            .as_ref()
            .zip(member.ledger())
            .map_or(Duration::ZERO, |(it, ledger)| it.unanswered_for(ledger))
    }
}

impl Handover {
    /// Call it at each review. It notes which troubles the source has. For those that call for a host with more room, it
    /// has the sky asked for one, which may first need a base.
    pub(in crate::source) fn observe(
        &mut self,
        ctx: &mut Context,
        member: &Member,
        source: &mut Source,
        load: Load,
    ) {
        let (now, pipeline) = (ctx.now, source.pipeline.as_ref());
        self.complaints.observe(ctx, member, source);
        if self.complaints.any_inherited() {
            self.back_off.inherit(Trouble::Unheard);
        }
        if self.complaints.any_own(now) {
            self.back_off.confirm(Trouble::Unheard);
        }
        // A successor takes seconds to find that it is saturated or starved too, so the first signs count.
        let is_slow = source.service.better_source().is_some()
            || pipeline.is_some_and(|it| it.backlog(member).is_some())
            || source.jobs.are_starved;
        self.back_off.observe(now, Trouble::Unheard, self.complaints.any());
        self.back_off.observe(now, Trouble::Slow, is_slow);
        self.back_off.observe(now, Trouble::Unanswered, !source.unanswered_for(member).is_zero());

        let meter = member.copy().map(|copy| &copy.meter).filter(|_| load == Load::Saturated);
        self.saturated_at = meter.and_then(|it| it.load(it.turn_rate));

        let has_stalled_disk = source.should_leave_its_disk(ctx, member);
        let is_stopping =
            member.is_paused || has_stalled_disk || now < source.turns_wait_until.max(source.gives_way_until);
        let reasons = [
            is_stopping.then_some(Reason::Stopping),
            (load == Load::Saturated).then_some(Reason::Saturated),
            source.jobs.have_better_host.then_some(Reason::StarvedJobs),
        ];
        self.relief.take_if(|_| !source.placement.is_excluded(ctx.host.id));
        if let Some(reason) = reasons.into_iter().flatten().find(|&it| self.may_act_on(ctx, it)) {
            self.relief = Some(reason);
            let why = if has_stalled_disk { Exclusion::Stalled } else { Exclusion::TooSlow };
            source.placement.exclude(ctx, ctx.host.id, why);
        }
    }

    /// The reasons to go to a hot voter now, whatever the sky advises. The most pressing is first.
    pub(super) fn urgent_reasons(&self, ctx: &Context, member: &Member, source: &Source) -> Vec<Reason> {
        let now = ctx.now;
        // The founders all start from nothing. If the first source handed over to whichever founder finished its
        // first turn first, every new session would end up on the fastest host.
        let is_starting =
            (member.consensus.is_first_term() && !member.has_dropped_a_copy) || now < self.grace_until;
        let is_serving = source.pipeline.as_ref().is_some_and(|it| it.serving_since().is_some());
        if !is_serving && !member.copy().is_some_and(|copy| is_starting || copy.is_hot(now)) {
            return vec![Reason::Cold];
        }
        if source.placement.window(ctx.host.id, now) < URGENT_WINDOW {
            return vec![Reason::Setting];
        }
        // Each move costs a late client a round trip of service, so the wait must come to outlast that. But a source
        // that hears no client at all serves nobody.
        // While the whole crew is late, a client waits as long for any of its hosts.
        let crew_is_late = source.tracker.lateness(now, member.consensus.crew()) > LEAST_LATENESS;
        let grace = if crew_is_late { ctx.host.delays.grace(now) } else { Duration::ZERO };
        let explained = [self.back_off.doubled(Trouble::Unheard, 2 * COMPLAIN_AFTER), Duration::ZERO];
        let [after_moves, after_calm] = explained.map(|wait| {
            let wait = if member.local_clients().is_empty() { Duration::ZERO } else { wait.max(grace) };
            wait.max(HAND_OVER_AFTER_COMPLAINT)
        });
        // Nor does lateness explain the complaint of a process whose token is being served in another.
        let is_drowned =
            member.local_clients().values().any(|it| it.complaint.is_some() && !it.hello.unserved);
        let is_unserved = is_drowned
            || self.complaints.starved_for(now) > after_moves
            || self.complaints.stuck_for(now, self.back_off.calm(Trouble::Unheard)) > after_calm;
        let is_backed_up = ctx.host.sync_times.is_behind(now) && member.consensus.is_backed_up(ctx);
        let slowness = if source.service.has_long_waits() { Reason::Limping } else { Reason::Crowded };
        let reasons = [
            is_backed_up.then_some(Reason::BackedUp),
            (source.unanswered_for(member) > LONGEST_UNANSWERED).then_some(Reason::Unanswered),
            is_unserved.then_some(Reason::Unserved),
            (self.complaints.any() && grace.is_zero()).then_some(Reason::Late),
            source.service.better_source().map(slowness),
        ];
        reasons.into_iter().flatten().collect()
    }
}
