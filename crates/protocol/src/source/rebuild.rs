//! Who loads a base first, when members have bases but no copies.
//!
//! After a crew has been recovered from disks, every member of every session on those hosts wants to
//! read a base and replay a log at the same instant. Clients need only one copy, on a host in range, and
//! then a standby. So the member that has least to replay loads first, a second once the clients' backlog
//! has been served, and the others when that one is hot.

use std::cmp::Reverse;
use std::time::Duration;

use super::follower_tracker::FollowerTracker;
use super::placement::Placement;
use crate::member::{Member, longest_replay};
use crate::{MemberId, Time};

/// Time for every voter that is alive to have said what it holds.
const REPORTS_WITHIN: Duration = Duration::from_millis(200);
/// A member waits at most this long for each member ahead of it, whose disk may be slow or damaged.
const LOAD_WITHIN: Duration = Duration::from_secs(4);
/// A host with this much of its window left can load, serve and hand over.
const LONG_ENOUGH: Duration = Duration::from_secs(10);

/// The members that should not load yet, when a source has lacked steady service or a standby for `waited`.
pub(super) fn waiting(
    now: Time,
    waited: Duration,
    is_steady: bool,
    member: &Member,
    tracker: &FollowerTracker,
    placement: &Placement,
) -> Vec<MemberId> {
    // A member that kept up has about `longest_replay` of log after its base. One that takes much longer was too slow
    // to keep up, and another would be sooner.
    let first_within = LOAD_WITHIN.min(longest_replay(member.wanted_charge().state_bytes) * 3 / 2);
    if waited > if is_steady { 2 * LOAD_WITHIN } else { first_within } {
        return Vec::new();
    }
    let crew = member.consensus.crew();
    let mut bases = tracker.bases(member);
    if waited < REPORTS_WITHIN && bases.len() < crew.voters.len() {
        return crew.members().collect();
    }
    let window = |holder: MemberId| placement.window(holder.host(), now);
    bases.sort_by_key(|&(holder, base)| Reverse((window(holder).min(LONG_ENOUGH), base)));
    let holders = || bases.iter().map(|&(holder, _)| (holder, state(now, holder, member, tracker)));

    let in_range =
        |wanted| holders().filter(|&(holder, state)| state == wanted && !window(holder).is_zero()).count();
    let has_standby = in_range(CopyState::Hot) > 1;
    if is_steady && has_standby {
        return Vec::new();
    }
    let can_lead = |holder| {
        tracker.get(holder).is_none_or(|it| it.is_hot(now) && member.consensus.can_fence_with(holder))
    };
    let can_serve = holders()
        .any(|(holder, state)| state == CopyState::Hot && window(holder) >= LONG_ENOUGH && can_lead(holder));
    let one_may_begin = in_range(CopyState::Cold) == 0 && !has_standby && (is_steady || !can_serve);
    let unloaded = holders().filter(|&(_, state)| state == CopyState::Unloaded);
    let voters = unloaded.skip(usize::from(one_may_begin)).map(|(holder, _)| holder);
    // A learner may have kept a base too. It can serve sooner only if no voter is in range.
    let none_is_hot_yet =
        in_range(CopyState::Hot) == 0 && in_range(CopyState::Cold) + in_range(CopyState::Unloaded) > 0;
    voters.chain(crew.learners.iter().copied().filter(|_| none_is_hot_yet)).collect()
}

#[derive(Clone, Copy, PartialEq)]
enum CopyState {
    Unloaded,
    Cold,
    Hot,
}

fn state(now: Time, holder: MemberId, member: &Member, tracker: &FollowerTracker) -> CopyState {
    let (has_copy, lag) = match tracker.get(holder) {
        Some(follower) => follower.current(now).map_or((false, None), |report| (report.has_copy, report.lag)),
        None => (member.copy().is_some(), member.lag(now)),
    };
    // A copy has a lag once it has reached the end of the log, though a backlog may since have outrun it.
    match (has_copy, lag) {
        (false, _) => CopyState::Unloaded,
        (true, None) => CopyState::Cold,
        (true, Some(_)) => CopyState::Hot,
    }
}
