//! Whether a source can carry on with a log that it cannot all read.

use super::Source;
use crate::Time;
use crate::member::Member;
use crate::timing::LOST_AFTER;

impl Source {
    /// Whether it can never commit, because no majority has the entries that it cannot read. If it gives up its
    /// identity, the others carry on from their own logs.
    pub fn is_stuck_on_damage(&self, now: Time, member: &Member) -> bool {
        let consensus = &member.consensus;
        let readable_after = consensus.log().readable_after();
        let has_them = |it| it == consensus.me || consensus.progress(it).0 >= readable_after;
        now > self.since + LOST_AFTER
            && !consensus.has_committed_own_term()
            && !consensus.crew().majority(has_them)
            && (readable_after > consensus.committed() || self.cannot_skip_damage(now, member))
    }

    /// Followers can skip committed entries once this source has a state from after them. Here every live member has
    /// said that it has none to give. Only the disk of a voter that restarted may, and only a recovery can use that.
    fn cannot_skip_damage(&self, now: Time, member: &Member) -> bool {
        let consensus = &member.consensus;
        let readable_after = consensus.log().readable_after();
        readable_after > consensus.log().outline.start.index
            && member.base().is_none()
            && member.copy().is_none()
            && self
                .tracker
                .iter()
                .any(|(it, follower)| follower.is_dead() && consensus.crew().voters.contains(&it))
            && self.tracker.iter().filter(|(_, follower)| !follower.is_dead()).all(|(it, follower)| {
                follower.current(now).is_some() && consensus.progress(it).0 < readable_after
            })
    }
}
