//! A log that grows faster than its link carries it would fly out of reach with the source, and the successor could
//! then never take over. So the source stops its turns while there is still time for the rest to cross.
//!
//! That is once the log has been so far behind for 1 s. Turns start again if the successor catches up with over 10 s to
//! spare. A source with no link to the successor that could carry the log also moves the votes before it fences.

use std::time::Duration;

use super::follower_tracker::{Follower, FollowerTracker};
use super::placement::Placement;
use crate::{HostId, Index, MemberId, Time};

/// For the changes of crew and the fence, once the log has crossed.
const MOVE_WITHIN: Duration = Duration::from_secs(3);
/// If the votes have not moved with this much reach left, the source fences, and its successor moves them.
pub(super) const LEFT_TO_A_SUCCESSOR: Duration = Duration::from_secs(2);
/// A successor that was merely held up catches up in less, and its pace says nothing until then.
const DUE_FOR: Duration = Duration::from_secs(1);
/// With more reach left than this once the log has crossed, the stop was early, and turns run again.
const RESUME_WITH: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct StrandingGuard {
    /// The successor for which the turns have stopped. Near the end of reach they stay stopped, since the clients'
    /// backlog would fill the link again.
    awaited: Option<HostId>,
    due_since: Option<Time>,
}

impl StrandingGuard {
    pub fn observe(&mut self, now: Time, end: Index, tracker: &FollowerTracker, placement: &Placement) {
        let (awaited, due_since) = (self.awaited.take(), self.due_since.take());
        let (Some(next), Some(reach_left)) = (placement.next(now), placement.reach_left(now)) else { return };
        let seeded = || tracker.iter().filter(|(_, follower)| follower.has_base() && !follower.is_lost(now));
        let Some((_, successor)) = seeded().find(|(it, _)| it.host() == next.to) else { return };
        let is_safe = |(it, follower): (MemberId, &Follower)| {
            follower.is_streaming(now)
                && (it.host() == next.to || placement.window(it.host(), now) > reach_left)
        };
        let needed = DUE_FOR + successor.time_to_reach(end) + MOVE_WITHIN;
        let is_due = needed >= reach_left && !seeded().any(is_safe);
        self.due_since = is_due.then(|| due_since.unwrap_or(now));
        let stops = self.due_since.is_some_and(|since| now.since(since) >= DUE_FOR);
        let was_early = successor.is_streaming(now) && reach_left > RESUME_WITH;
        self.awaited = (stops || (awaited == Some(next.to) && !was_early)).then_some(next.to);
    }

    pub fn stops_turns(&self) -> bool {
        self.awaited.is_some()
    }
}
