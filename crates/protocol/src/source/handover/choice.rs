//! The one judge of when a source stops for a fence, and for whom.
//!
//! A source leaves by the sky's plan, at an operator's word, or for a [`Reason`].
//!
//! - If it **must** leave, it takes the best host that there is.
//! - If it only **should**, it waits for the [back-off](super::back_off), and takes only a host that is *sound*: one that
//!   hears a client, does not limp, and has not lately fled from this session itself.
//! - The plan waits for its successor to be sound. Just before the source sets, any sound voter is preferred.

use std::time::Duration;

use super::back_off::Trouble;
use super::reasons::{Reason, URGENT_WINDOW};
use super::{Handover, Phase};
use crate::context::Context;
use crate::member::Member;
use crate::source::follower_tracker::Follower;
use crate::source::placement::Placement;
use crate::source::service::WORTH_A_MOVE;
use crate::source::{CATCH_UP_WITHIN, Source};
use crate::wire::Report;
use crate::{MemberId, MoveCause, Time};

/// A successor this close behind adds almost nothing to the pause.
const IN_STEP: Duration = Duration::from_millis(1);
/// A successor that is hot but never quite in step is not waited for beyond this.
const LONGEST_IN_STEP_WAIT: Duration = Duration::from_millis(1500);
/// A planned fence waits this long for an instant at which the whole log happens to be synced.
/// Stopping first would add that sync, and the successor's, to the pause.
const LONGEST_SYNC_WAIT: Duration = Duration::from_millis(40);
/// With less than this of its window left, a source no longer waits for its successor to recover.
const LAST_WINDOW: Duration = Duration::from_millis(1500);
/// A follower's load must be less than this much of a saturated source's, since the two are measured at different times.
const FASTER: f32 = 0.9;

/// A voter that could take a fence now.
struct Candidate<'a> {
    id: MemberId,
    follower: &'a Follower,
    report: &'a Report,
    window: Duration,
    hears_a_client: bool,
    is_sound: bool,
}

impl Candidate<'_> {
    fn rank(&self) -> impl Ord {
        (self.hears_a_client, !self.report.is_paused, self.is_sound, self.window)
    }
}

fn candidates<'a>(now: Time, member: &Member, source: &'a Source) -> Vec<Candidate<'a>> {
    let (consensus, clients) = (&member.consensus, member.local_clients());
    let candidate = |(id, follower): (MemberId, &'a Follower)| {
        let report = follower.current(now).filter(|it| it.crew == consensus.crew().since)?;
        // To a source that limps, every follower's log seems late.
        let seems_late = source.service.better_source() == Some(id) && follower.is_streaming(now);
        let can_lead = (follower.is_hot(now) || seems_late)
            && !consensus.crew().is_joint()
            && consensus.can_fence_with(id);
        let hears_a_client = clients.is_empty() || clients.keys().any(|it| report.hears(it));
        let is_sound = hears_a_client && !report.has_fled && !source.service.limps(id);
        let window = source.placement.window(id.host(), now);
        can_lead.then_some(Candidate { id, follower, report, window, hears_a_client, is_sound })
    };
    source.tracker.iter().filter_map(candidate).collect()
}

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
        let (now, consensus, placement) = (ctx.now, &member.consensus, &source.placement);
        let Phase::Waiting { possible_since, about_to_stop_since } = self.phase else { return };
        self.phase = Phase::Waiting { possible_since, about_to_stop_since: None };
        if !placement.has_advice() || !consensus.has_committed_own_term() {
            return;
        }
        let candidates = candidates(now, member, source);
        let confirmation = source.life_cycle().and_then(|it| it.confirmation.as_ref());
        let stays = confirmation.is_some_and(|it| it.is_listening(now)) && !is_overdue(ctx, placement);
        let advised = self.advised(ctx, member, placement, &candidates).filter(|_| !stays);
        let possible_since = advised.map(|_| possible_since.unwrap_or(now));
        let planned = advised.filter(|it| {
            let in_step = it.report.lag.is_some_and(|lag| lag <= IN_STEP);
            let connected = member.local_clients().keys().all(|client| it.report.hears(client));
            (in_step && connected && is_prepared)
                || is_overdue(ctx, placement)
                || possible_since.is_some_and(|since| now.since(since) > LONGEST_IN_STEP_WAIT)
        });
        let about_to_stop_since = about_to_stop_since.unwrap_or(now);
        let verdict = match planned {
            Some(_) if !consensus.is_ready_to_fence() && now < about_to_stop_since + LONGEST_SYNC_WAIT => {
                self.phase =
                    Phase::Waiting { possible_since, about_to_stop_since: Some(about_to_stop_since) };
                return ctx.sync_within(Duration::ZERO);
            }
            Some(it) if source.is_out_of_range(ctx) => Some((it.id, None, MoveCause::Unfit)),
            Some(it) => Some((it.id, self.relief, placement.early_cause(ctx).unwrap_or(MoveCause::Planned))),
            None => self.urgent_reasons(ctx, member, source).into_iter().find_map(|reason| {
                let to = self.successor_for(ctx, member, &candidates, reason)?;
                self.may_act_on(ctx, reason).then(|| (to, Some(reason), reason.cause(ctx, source)))
            }),
        };
        let Some((to, reason, why)) = verdict else {
            self.phase = Phase::Waiting { possible_since, about_to_stop_since: None };
            return;
        };
        if let Some(span) = reason.and_then(Reason::makes_room_within) {
            ctx.host.makes_room_until = now + span;
        }
        self.leaves_for = reason.and_then(Reason::trouble);
        self.phase = Phase::Stopping { to, why, since: now, possible_since };
        ctx.sync_within(Duration::ZERO);
    }

    pub(super) fn may_act_on(&self, ctx: &Context, reason: Reason) -> bool {
        let has_waited = reason.trouble().is_none_or(|it| self.back_off.allows_move(ctx.now, it));
        let has_turn = reason.makes_room_within().is_none() || ctx.now >= ctx.host.makes_room_until;
        // Moves that were futile for one client say nothing of another, which was served well meanwhile.
        let is_new = reason == Reason::Late
            && self.complaints.any_new(ctx.now, self.back_off.forgotten_after(Trouble::Unheard));
        reason.must_leave() || is_new || (has_waited && has_turn)
    }

    /// The successor for the fence that the sky advises, if that is due and possible.
    fn advised<'a>(
        &self,
        ctx: &Context,
        member: &Member,
        placement: &Placement,
        candidates: &'a [Candidate<'a>],
    ) -> Option<&'a Candidate<'a>> {
        let next =
            placement.next(ctx.now).filter(|next| next.after.is_zero() && !placement.is_excluded(next.to))?;
        let advised = candidates.iter().find(|it| it.id.host() == next.to)?;
        let window = placement.window(ctx.host.id, ctx.now);
        if window.is_zero() {
            return Some(advised);
        }
        // With a stalled disk it could not take the fence, so there would be an election. If paused, it would hand the
        // session straight back, and its host unpauses it if there is room.
        let report = advised.report;
        if advised.window.is_zero() || report.is_disk_stalled || (report.is_paused && member.is_paused) {
            return None;
        }
        let is_ordered =
            matches!(placement.early_cause(ctx), Some(MoveCause::Operator | MoveCause::Draining));
        if is_ordered || self.relief.is_some_and(Reason::must_leave) {
            Some(advised)
        } else if advised.is_sound {
            let helps =
                |reason| reason != Reason::Saturated || window <= LAST_WINDOW || self.is_faster(report);
            self.relief.is_none_or(|it| self.may_act_on(ctx, it) && helps(it)).then_some(advised)
        } else if window <= LAST_WINDOW {
            let is_better = |it: &&Candidate| {
                it.is_sound && it.window > WORTH_A_MOVE && !it.report.is_disk_stalled && !it.report.is_paused
            };
            let best = candidates.iter().filter(is_better).max_by_key(|it| it.window);
            best.or(advised.hears_a_client.then_some(advised))
        } else {
            None
        }
    }

    /// Whether this source is still saturated, and that follower takes less time for the same turns. Where all wait for
    /// cores alike, a move frees none.
    fn is_faster(&self, follower: &Report) -> bool {
        self.saturated_at.is_some_and(|own| follower.load.is_none_or(|it| it < FASTER * own))
    }

    /// The candidate that would be rid of this `reason`.
    fn successor_for(
        &self,
        ctx: &Context,
        member: &Member,
        candidates: &[Candidate],
        reason: Reason,
    ) -> Option<MemberId> {
        let (now, consensus) = (ctx.now, &member.consensus);
        let would_help = |it: &&Candidate| match reason {
            Reason::BackedUp => {
                let Report { is_disk_stalled, slow_disk_for, is_paused, .. } = *it.report;
                it.hears_a_client && !is_disk_stalled && slow_disk_for.is_zero() && !is_paused
            }
            Reason::Unserved | Reason::Late => self.complaints.have_lasted_at(now, it.follower),
            Reason::Limping(better) | Reason::Crowded(better) => it.id == better,
            _ => true,
        };
        let able = candidates.iter().filter(|it| it.window > 2 * URGENT_WINDOW).filter(would_help);
        let able = able.filter(|it| it.is_sound || reason.must_leave());
        let best = match reason {
            // Hosts take turns by their numbers, so that two cannot keep the session from a third.
            Reason::Unanswered => able.min_by_key(|it| (it.id.host() < ctx.host.id, it.id.host())),
            _ => able.max_by_key(|it| it.rank()),
        };
        // A hot host that is out of range can at least confirm the recovery (R2320).
        let holds_up_recovery = reason == Reason::Cold
            && !consensus.crew().is_confirmed()
            && now >= consensus.objections_until + CATCH_UP_WITHIN;
        Some(best.or(candidates.first().filter(|_| holds_up_recovery))?.id)
    }
}
