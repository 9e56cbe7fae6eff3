//! Whether a close by force has succeeded, as a host that deleted the session for it finds out.
//!
//! Its own tombstone does not show that: the close may have reached a minority, and the other voters may serve on. So it
//! tells a client of the close only once the stations show that it succeeded, or most voters have shown their tombstones.

use super::Node;
use crate::wire::{PeerBody, Tombstone};
use crate::{Facts, HostId, MemberId, SessionId, SiteName, StationId, Time};

impl Node {
    /// Call it for each hello, since a client that gets no answer repeats that.
    pub(super) fn ask_about_forced_close(&mut self, now: Time, site: SiteName, session: SessionId) {
        let Some(own) = self.tombstones.get(&session).filter(|it| it.is_unproven()) else { return };
        let ctx = &mut self.host.at(now, session);
        if self.unproven_closes.entry(session).or_default().refresh(ctx, site) {
            let me = ctx.host.id;
            let voters = own.crew.electors().map(MemberId::host).filter(|&host| host != me);
            voters.for_each(|voter| ctx.send(voter, PeerBody::AskTombstone));
        }
    }

    pub(super) fn on_facts_of_close(&mut self, now: Time, session: SessionId, by: StationId, facts: &Facts) {
        let Some(answers) = self.unproven_closes.get_mut(&session) else { return };
        if self.tombstones.get(&session).is_some_and(|it| it.site.is_none_or(|site| site == by.site)) {
            answers.on_answer(by, facts.clone());
            if answers.prove_a_close(self.host.stations.at(by.site)) {
                self.prove_close(now, session);
            }
        }
    }

    /// `from` has shown a tombstone of the session's close.
    pub(super) fn on_close_shown(&mut self, now: Time, from: HostId, session: SessionId, shown: &Tombstone) {
        let Some(own) = self.tombstones.get(&session).filter(|it| it.is_unproven()) else { return };
        let senders = self.tombstone_repair.senders.entry(session).or_default();
        senders.extend([from, self.host.id]);
        if own.crew.is_closed_by(shown, senders) {
            self.prove_close(now, session);
        }
    }

    fn prove_close(&mut self, now: Time, session: SessionId) {
        if let Some(own) = self.tombstones.get(&session).filter(|it| it.is_unproven()) {
            let proven = Tombstone { is_proven: true, ..own.clone() };
            self.unproven_closes.remove(&session);
            self.tombstone_repair.senders.remove(&session);
            self.store_tombstone(now, session, proven);
        }
    }
}
