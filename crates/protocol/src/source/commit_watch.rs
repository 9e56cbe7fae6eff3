//! Whether a source can still commit, as far as it may emit. Followers whose disks fail, or that lack a base, go on
//! answering it, so its lease does not tell.

use std::time::Duration;

use super::follower_tracker::{FollowerTracker, SAFE_BASES};
use crate::context::Context;
use crate::member::Member;
use crate::{Index, MemberId, Time};

/// Longer than an election or a change of crew holds commits up, and shorter than clients wait before they refuse.
const STALLED_AFTER: Duration = Duration::from_millis(1500);

pub(super) struct CommitWatch {
    committed: Index,
    /// When the source last held its lease, and committed something or had nothing to commit and could have.
    well_at: Time,
}

impl CommitWatch {
    pub fn new(now: Time) -> Self {
        Self { committed: Index(0), well_at: now }
    }

    pub fn observe(&mut self, ctx: &Context, member: &Member, tracker: &FollowerTracker) {
        let (now, consensus) = (ctx.now, &member.consensus);
        let before = std::mem::replace(&mut self.committed, consensus.rebuildable());
        let is_idle = self.committed >= consensus.end().index;
        if consensus.is_answered(now)
            && (self.committed > before || (is_idle && could_commit(ctx, member, tracker)))
        {
            self.well_at = now;
        }
    }

    pub fn is_stalled(&self, now: Time) -> bool {
        now.since(self.well_at) > STALLED_AFTER
    }
}

/// Whether enough voters have a base, and a disk that takes writes, and none objects.
fn could_commit(ctx: &Context, member: &Member, tracker: &FollowerTracker) -> bool {
    let can_write = |&voter: &MemberId| match tracker.get(voter) {
        Some(follower) => follower.current(ctx.now).is_some_and(|report| !report.is_disk_stalled),
        None => !ctx.host.sync_times.is_stalled(ctx.now),
    };
    tracker.base_holders(member).into_iter().filter(can_write).count() >= SAFE_BASES
        && !member.consensus.has_open_objection(ctx.now)
}
