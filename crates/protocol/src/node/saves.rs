//! A save that no source has logged. The hosts that held the session then remember it, and tell the next source, so that a
//! close from any machine keeps what came after it.

use std::time::Duration;

use super::Node;
use crate::wire::{PeerBody, Response};
use crate::{HostId, SessionId, Time};

impl Node {
    pub(super) fn has_unlogged_save(&self, session: SessionId) -> bool {
        let joined = self.replicas.get(&session).map(|it| it.member.consensus.has_unlogged_save());
        let recovered =
            || self.recovered_replicas.get(&session).map(|it| it.metadata.bounds.has_unlogged_save);
        joined.or_else(recovered).unwrap_or(false)
    }

    pub(super) fn remember_save(&mut self, now: Time, session: SessionId) -> Response {
        if self.identity(session).is_none() {
            return Response::Refused(format!("this host does not hold session {session}"));
        }
        self.set_unlogged_save(now, session, true);
        if self.unsynced_record.is_some() { Response::Pending } else { Response::Done }
    }

    pub(super) fn set_unlogged_save(&mut self, now: Time, session: SessionId, is_unlogged: bool) {
        if self.has_unlogged_save(session) == is_unlogged {
            return;
        }
        let ctx = &mut self.host.at(now, session);
        if let Some(replica) = self.replicas.get_mut(&session) {
            self.unsynced_record = Some(replica.member.consensus.record_unlogged_save(ctx, is_unlogged));
        } else if let Some(recovered) = self.recovered_replicas.get_mut(&session) {
            self.unsynced_record = Some(recovered.record_unlogged_save(ctx, is_unlogged));
        }
        ctx.sync_within(Duration::ZERO);
    }

    /// A crew that is not confirmed logs no save. Its members remember that of a former one, whose host can then stop.
    pub(super) fn keep_save_for(&mut self, now: Time, former: HostId, session: SessionId) {
        let crew = self.replicas.get(&session).map(|it| it.member.consensus.crew());
        let is_asked = crew.is_some_and(|crew| !crew.is_confirmed() && !crew.hosts().contains(&former));
        if is_asked && self.remember_save(now, session) == Response::Done {
            self.host.at(now, session).send(former, PeerBody::SaveKept);
        }
    }

    /// Tells `hosts` of this host's unlogged save. Returns whether it has one.
    pub(super) fn report_save(&mut self, now: Time, session: SessionId, hosts: &[HostId]) -> bool {
        let has_one = self.has_unlogged_save(session);
        for &host in hosts.iter().filter(|_| has_one) {
            self.host.at(now, session).send(host, PeerBody::Saved);
        }
        has_one
    }
}
