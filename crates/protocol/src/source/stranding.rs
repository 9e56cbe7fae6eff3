//! A log that grows faster than its link carries it would fly out of reach with the source, and the successor could
//! then never take over. So the source stops its turns while there is still time for the rest to cross.

use std::time::Duration;

use super::follower_tracker::{Follower, FollowerTracker};
use super::placement::Placement;
use crate::{Index, MemberId, Time};

/// For the changes of crew and the fence, once the log has crossed.
const MOVE_WITHIN: Duration = Duration::from_secs(3);
/// A successor that was merely held up catches up in less, and its pace says nothing until then.
const DUE_FOR: Duration = Duration::from_secs(1);
/// With more reach left than this once the log has crossed, the stop was early, and turns run again.
const RESUME_WITH: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct StrandingGuard {
    /// Near the end of reach the turns stay stopped, since the clients' backlog would fill the link again.
    is_stopped: bool,
    due_since: Option<Time>,
}

impl StrandingGuard {
    pub fn observe(&mut self, now: Time, end: Index, tracker: &FollowerTracker, placement: &Placement) {
        let (was_stopped, due_since) = (std::mem::take(&mut self.is_stopped), self.due_since.take());
        let (Some(next), Some(reach_left)) = (placement.next(now), placement.reach_left(now)) else { return };
        let seeded = || tracker.iter().filter(|(_, follower)| follower.has_base() && !follower.is_lost(now));
        let stays = |it: MemberId| it.host() == next.to || placement.window(it.host(), now) > reach_left;
        // The advised successor may have no base, and be waiting for the member that has.
        let nearest = seeded().filter(|&(it, _)| stays(it)).max_by_key(|(_, follower)| follower.matched);
        let Some((_, successor)) = nearest else { return };
        let is_safe = |(it, follower): (MemberId, &Follower)| follower.is_streaming(now) && stays(it);
        let needed = DUE_FOR + successor.time_to_reach(end) + MOVE_WITHIN;
        let is_due = needed >= reach_left && !seeded().any(is_safe);
        self.due_since = is_due.then(|| due_since.unwrap_or(now));
        let stops = self.due_since.is_some_and(|since| now.since(since) >= DUE_FOR);
        let was_early = successor.is_streaming(now) && reach_left > RESUME_WITH;
        self.is_stopped = stops || (was_stopped && !was_early);
    }

    pub fn stops_turns(&self) -> bool {
        self.is_stopped
    }
}
