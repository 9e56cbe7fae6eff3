//! What a former member does when a source has no more need of it.

use super::Node;
use crate::wire::Tombstone;
use crate::{HostId, SessionId, Time};

impl Node {
    /// A recovered replica keeps the identity on its disk through every restart, so a release that names it may be of
    /// any age, and its crew's disks may have been lost since. A close is never out of date.
    pub(super) fn is_release_current(&self, from: HostId, session: SessionId, tombstone: &Tombstone) -> bool {
        let recovered = self.recovered_replicas.get(&session);
        tombstone.ending.is_some() || recovered.is_none_or(|it| it.recovery.is_live_in(&tombstone.crew, from))
    }

    /// Until a recovery is confirmed, a disk may turn up whose entries can be replayed only on a state from before it.
    /// So that state stays. It holds up a drain only once something has put the recovered log in doubt.
    pub(super) fn on_release(
        &mut self,
        now: Time,
        session: SessionId,
        tombstone: Tombstone,
        is_in_doubt: bool,
    ) {
        let crew = &tombstone.crew;
        if tombstone.ending.is_some() {
            return self.retire(now, session, tombstone);
        }
        let has_old_state = self.holds_state_from_before(crew, session);
        let is_needed = self.holds_more_than(crew, session) || (has_old_state && is_in_doubt);
        // A full disk gives up what is only a precaution.
        let keeps_state = has_old_state && !self.host.disk_failing;
        let keeps_save = !crew.is_confirmed() && self.report_save(now, session, &crew.hosts());
        if !is_needed && !keeps_state && !keeps_save {
            return self.retire(now, session, tombstone);
        }
        if !is_needed {
            self.seal(now, session);
        }
        if let Some(recovered) = self.recovered_replicas.get_mut(&session) {
            let is_save_safe = !keeps_save || crew.majority(|it| recovered.save_kept_by.contains(&it.host()));
            recovered.is_released = !is_needed && is_save_safe;
        }
    }
}
