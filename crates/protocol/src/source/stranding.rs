//! A log that grows faster than its link carries it would fly out of reach with the source, and the successor could
//! then never take over. So the source stops its turns while there is still time for the rest to cross.

use std::time::Duration;

use super::follower_tracker::{Follower, FollowerTracker};
use super::placement::Placement;
use crate::{HostId, Index, MemberId, Time};

/// For the changes of crew and the fence, once the log has crossed.
const MOVE_WITHIN: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct StrandingGuard {
    /// The successor for which the turns have stopped. They stay stopped, since the clients' backlog would fill the link again.
    awaited: Option<HostId>,
}

impl StrandingGuard {
    pub fn observe(&mut self, now: Time, end: Index, tracker: &FollowerTracker, placement: &Placement) {
        let awaited = self.awaited.take();
        let (Some(next), Some(reach_left)) = (placement.next(now), placement.reach_left(now)) else { return };
        let seeded = || tracker.iter().filter(|(_, follower)| follower.has_base() && !follower.is_lost(now));
        let Some((_, successor)) = seeded().find(|(it, _)| it.host() == next.to) else { return };
        let is_safe = |(it, follower): (MemberId, &Follower)| {
            follower.is_streaming(now)
                && (it.host() == next.to || placement.window(it.host(), now) > reach_left)
        };
        let is_due = successor.time_to_reach(end) + MOVE_WITHIN >= reach_left && !seeded().any(is_safe);
        self.awaited = (is_due || awaited == Some(next.to)).then_some(next.to);
    }

    pub fn stops_turns(&self) -> bool {
        self.awaited.is_some()
    }
}
