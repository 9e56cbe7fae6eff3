//! When to stop for a fence, and for whom.
//!
//! A successor that hears no client at all, or that has just given the session up because clients complained, is a last
//! resort. It is used only if the source must leave, and at the end of the source's window any other is preferred.

use std::time::Duration;

use super::{Handover, Phase};
use crate::context::Context;
use crate::member::Member;
use crate::source::follower_tracker::Follower;
use crate::source::pipeline::Pipeline;
use crate::source::placement::Placement;
use crate::source::{CATCH_UP_WITHIN, Source};
use crate::timing::HAND_OVER_AFTER_COMPLAINT;
use crate::wire::Report;
use crate::{MemberId, MoveCause, Time};

/// A successor this close behind adds almost nothing to the pause.
const IN_STEP: Duration = Duration::from_millis(1);
/// A successor that is hot but never quite in step is not waited for beyond this.
const LONGEST_IN_STEP_WAIT: Duration = Duration::from_millis(1500);
/// With this little of its window left, the source takes any hot host that stays longer.
const URGENT_WINDOW: Duration = Duration::from_millis(300);
/// A planned fence waits this long for an instant at which the whole log happens to be synced.
/// Stopping first would add that sync, and the successor's, to the pause.
const LONGEST_SYNC_WAIT: Duration = Duration::from_millis(40);
/// A source cannot tell whether the service is down or only its own path there, so after this long it lets another host
/// try. While a service is down, each session that owes it an effect moves this often.
const LONGEST_UNANSWERED: Duration = Duration::from_secs(30);
/// With less than this of its window left, a source hands over even to a host that limps.
const LAST_WINDOW: Duration = Duration::from_millis(1500);
/// For this long, a source that has left because it limped is given the session back only out of need.
const NO_RETURN_FOR: Duration = Duration::from_secs(10);

/// Whether the planned fence can wait no longer.
fn is_overdue(ctx: &Context, placement: &Placement) -> bool {
    let is_late = placement.next(ctx.now).is_some_and(|next| next.latest.is_zero());
    placement.window(ctx.host.id, ctx.now) < URGENT_WINDOW
        || (is_late && placement.early_cause(ctx).is_none())
}

impl Handover {
    pub(in crate::source) fn consider(
        &mut self,
        ctx: &mut Context,
        member: &Member,
        source: &Source,
        is_prepared: bool,
    ) {
        let (tracker, placement, pipeline) = (&source.tracker, &source.placement, source.pipeline.as_ref());
        let (now, consensus) = (ctx.now, &member.consensus);
        let Phase::Waiting { possible_since, about_to_stop_since } = self.phase else { return };
        self.phase = Phase::Waiting { possible_since, about_to_stop_since: None };
        if !placement.has_advice() || !consensus.has_committed_own_term() {
            return;
        }
        let can_lead = |&(successor, follower): &(MemberId, &Follower)| {
            let knows_crew =
                follower.current(now).is_some_and(|report| report.crew == consensus.crew().since);
            // To a source that limps, every follower's log seems late.
            let seems_late = source.service.better_source() == Some(successor) && follower.is_streaming(now);
            knows_crew
                && (follower.is_hot(now) || seems_late)
                && !consensus.crew().is_joint()
                && consensus.can_fence_with(successor)
        };
        let candidates: Vec<_> = tracker.iter().filter(can_lead).collect();
        let confirmation = pipeline.and_then(|it| it.life_cycle.confirmation.as_ref());
        let stays = confirmation.is_some_and(|it| it.is_listening(now)) && !is_overdue(ctx, placement);
        let awaits_recovery = placement.next(now).is_some_and(|next| {
            let limps = |&(it, follower): &(MemberId, &Follower)| {
                source.service.limps(it) || follower.current(now).is_some_and(|it| it.has_left_limping)
            };
            placement.window(ctx.host.id, now) > LAST_WINDOW
                && placement.early_cause(ctx).is_none()
                && candidates.iter().any(|it| it.0.host() == next.to && limps(it))
        });
        let possible = self
            .planned(ctx, member, &candidates, placement, possible_since.unwrap_or(now), is_prepared)
            .filter(|_| !stays && !awaits_recovery);
        let possible_since = possible.map(|_| possible_since.unwrap_or(now));
        let (planned, about_to_stop_since) = (possible.flatten(), about_to_stop_since.unwrap_or(now));
        self.phase = if planned.is_some()
            && !consensus.is_ready_to_fence()
            && now < about_to_stop_since + LONGEST_SYNC_WAIT
        {
            Phase::Waiting { possible_since, about_to_stop_since: Some(about_to_stop_since) }
        } else if let Some((to, why)) =
            planned.or_else(|| self.unplanned(ctx, member, &candidates, placement, pipeline))
        {
            Phase::Stopping { to, why, since: now, possible_since }
        } else if let Some(&(to, _)) = candidates.iter().find(|&&(it, follower)| {
            source.service.better_source() == Some(it) && self.would_serve(now, member, it, follower)
        }) {
            self.left_limping_at = Some(now);
            let why = placement.early_cause(ctx).unwrap_or(MoveCause::TooSlow);
            Phase::Stopping { to, why, since: now, possible_since }
        } else {
            Phase::Waiting { possible_since, about_to_stop_since: None }
        };
        if self.is_about_to_stop() || self.is_stopping() {
            ctx.sync_within(Duration::ZERO);
        }
    }

    /// `None` unless the planned fence is due and possible. The inner value is `None` while a better moment is awaited.
    fn planned(
        &self,
        ctx: &Context,
        member: &Member,
        candidates: &[(MemberId, &Follower)],
        placement: &Placement,
        waiting_since: Time,
        is_prepared: bool,
    ) -> Option<Option<(MemberId, MoveCause)>> {
        let now = ctx.now;
        let next =
            placement.next(now).filter(|next| next.after.is_zero() && !placement.is_excluded(next.to))?;
        let &(successor, follower) = candidates.iter().find(|(candidate, _)| candidate.host() == next.to)?;
        let window = placement.window(ctx.host.id, now);
        if placement.window(next.to, now).is_zero() && !window.is_zero() {
            return None;
        }
        let early_cause = placement.early_cause(ctx);
        // When the window has ended, `unplanned` picks the best host that is available.
        if !self.would_serve(now, member, successor, follower) && early_cause.is_none() && !window.is_zero() {
            return None;
        }

        let report = follower.current(now)?;
        // It could not take the fence, so there would be an election.
        if report.is_disk_stalled && !window.is_zero() {
            return None;
        }
        // A paused successor would hand the session straight back. Its host unpauses it if there is room.
        if report.is_paused && member.is_paused && !window.is_zero() {
            return None;
        }
        let in_step = report.lag.is_some_and(|lag| lag <= IN_STEP);
        let connected = member.local_clients().keys().all(|client| report.hears(client));
        let go = (in_step && connected && is_prepared)
            || is_overdue(ctx, placement)
            || now.since(waiting_since) > LONGEST_IN_STEP_WAIT;
        let why = if window.is_zero() { MoveCause::Unfit } else { early_cause.unwrap_or(MoveCause::Planned) };
        Some(go.then_some((successor, why)))
    }

    /// An unplanned move: this source cannot serve, and a hot host in range can.
    fn unplanned(
        &self,
        ctx: &Context,
        member: &Member,
        candidates: &[(MemberId, &Follower)],
        placement: &Placement,
        pipeline: Option<&Pipeline>,
    ) -> Option<(MemberId, MoveCause)> {
        let now = ctx.now;
        let window = |candidate: MemberId| placement.window(candidate.host(), now);
        let lasting = candidates.iter().filter(|(candidate, _)| window(*candidate) > 2 * URGENT_WINDOW);

        let serving_since = pipeline.and_then(Pipeline::serving_since);
        // The founders all start from nothing. If the first source handed over to whichever founder finished its
        // first turn first, every new session would end up on the fastest host.
        let is_starting =
            (member.consensus.is_first_term() && !member.has_dropped_a_copy) || now < self.grace_until;
        let is_cold =
            serving_since.is_none() && !member.copy().is_some_and(|copy| is_starting || copy.is_hot(now));
        if is_cold || placement.window(ctx.host.id, now) < URGENT_WINDOW {
            let is_running = |follower: &Follower| follower.current(now).is_some_and(|it| !it.is_paused);
            let best = lasting.max_by_key(|&&(it, follower)| {
                (self.would_serve(now, member, it, follower), is_running(follower), window(it))
            });
            // A hot host that is out of range can at least confirm the recovery (R2320).
            let holds_up_recovery = is_cold
                && !member.consensus.crew().is_confirmed()
                && now >= member.consensus.objections_until + CATCH_UP_WITHIN;
            let &(best, _) = best.or(candidates.first().filter(|_| holds_up_recovery))?;
            return Some((best, MoveCause::Unfit));
        }
        // Its turns have stopped for its own disk, so clients cannot wait for the advised successor, or for a good moment.
        if ctx.host.sync_times.is_behind(now) && member.consensus.is_backed_up(ctx) {
            let would_do_better = |&&(it, follower): &&(MemberId, &Follower)| {
                let works = |it: &Report| !it.is_disk_stalled && it.slow_disk_for.is_zero() && !it.is_paused;
                follower.current(now).is_some_and(works) && self.would_serve(now, member, it, follower)
            };
            if let Some(&(best, _)) =
                lasting.clone().filter(would_do_better).max_by_key(|(it, _)| window(*it))
            {
                return Some((best, placement.early_cause(ctx).unwrap_or(MoveCause::TooSlow)));
            }
        }
        if pipeline
            .zip(member.ledger())
            .is_some_and(|(it, ledger)| it.unanswered_for(ledger) > LONGEST_UNANSWERED)
        {
            // Hosts take turns by their numbers, so that two cannot keep the session from a third.
            let others =
                lasting.clone().filter(|&&(it, follower)| self.would_serve(now, member, it, follower));
            if let Some(&(next, _)) = others.min_by_key(|(it, _)| (it.host() < ctx.host.id, it.host())) {
                return Some((next, MoveCause::Unanswered));
            }
        }
        let has_lasted = |since: Time| {
            serving_since.is_some_and(|serving| now.since(since.max(serving)) > HAND_OVER_AFTER_COMPLAINT)
        };
        let &(reachable, _) =
            lasting.into_iter().find(|(_, follower)| follower.unserved_since.is_some_and(has_lasted))?;
        // A client cannot tell a source that it does not hear from one that is stuck in its turns.
        let is_stuck = pipeline.is_some_and(|it| it.has_been_stuck(now));
        let complaint = if is_stuck { MoveCause::TooSlow } else { MoveCause::Unheard };
        Some((reachable, if ctx.host.draining { MoveCause::Draining } else { complaint }))
    }

    pub fn has_left_limping(&self, now: Time) -> bool {
        self.left_limping_at.is_some_and(|at| now.since(at) < NO_RETURN_FOR)
    }

    /// Whether clients are likely to be served by this candidate.
    fn would_serve(&self, now: Time, member: &Member, candidate: MemberId, follower: &Follower) -> bool {
        let is_heard = |client| follower.current(now).is_some_and(|report| report.hears(client));
        let is_avoided = self.avoided.is_some_and(|(host, until)| host == candidate.host() && now < until);
        !is_avoided && (member.local_clients().is_empty() || member.local_clients().keys().any(is_heard))
    }
}
