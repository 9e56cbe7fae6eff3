//! Recording who owns a session's state. Neither request is answered with `Done` before it is durable.

use std::time::Duration;

use super::Node;
use crate::wire::{self, CensusAnswer, PeerBody, Response};
use crate::{HostId, Owner, SessionId, Term, Time, Write};

impl Node {
    pub(super) fn logged_owner(&self, session: SessionId) -> Option<Owner> {
        self.replicas.get(&session)?.member.ledger()?.ownership.recorded
    }

    /// The newest owner of a state that this host has a record of, and the session whose record that is.
    pub(super) fn newest_owner(&self, origin: SessionId) -> Option<(SessionId, Owner)> {
        let open = self.replicas.iter().map(|(&session, replica)| {
            (session, replica.member.consensus.spec.origin(), self.logged_owner(session))
        });
        let closed = self.endings().map(|(session, it)| (session, it.origin, it.owner));
        let copies = open.chain(closed).filter(|&(session, first, _)| first.unwrap_or(session) == origin);
        let records = copies.filter_map(|(session, _, owner)| Some((session, owner?)));
        records.max_by_key(|&(session, owner)| (owner.epoch, owner.session == session))
    }

    /// The hosts that an operator did without may have a copy that had taken the state over. A crew that has accepted
    /// a loss goes on taking its census, so each answer is an occasion to ask.
    pub(super) fn look_for_later_owner(
        &mut self,
        now: Time,
        from: HostId,
        session: SessionId,
        answer: &CensusAnswer,
    ) {
        let Some(replica) = self.replicas.get(&session).filter(|it| it.source.is_some()) else { return };
        let consensus = &replica.member.consensus;
        if consensus.crew().loss_accepted == Term(0) || !consensus.crew().is_confirmed() {
            return;
        }
        let origin = consensus.spec.origin().unwrap_or(session);
        self.host.at(now, session).send(from, PeerBody::AskOwner(origin));
        if let Some(owner) = answer.evidence.as_ref().and_then(|it| it.ended.as_ref()?.owner) {
            self.on_owner(now, session, owner);
        }
    }

    pub(super) fn on_owner(&mut self, now: Time, session: SessionId, owner: Owner) {
        if owner.session != session
            && let Ok(source) = self.source(now, session)
        {
            source.give_way_to(owner);
        }
    }

    pub(super) fn log_owner(&mut self, now: Time, session: SessionId, owner: Owner) -> Response {
        if self.logged_owner(session) == Some(owner) {
            return Response::Done;
        }
        let taken = self.source(now, session).map_or(Ok(()), |source| source.log_owner(session, owner));
        taken.map_or_else(Response::Refused, |()| Response::Pending)
    }

    pub(super) fn store_owner(&mut self, now: Time, session: SessionId, owner: Owner) -> Response {
        // A host without its own tombstone may have lost it, together with an owner that it recorded.
        let Some(tombstone) =
            self.tombstones.get_mut(&session).filter(|it| it.ending.is_some() && !it.is_copy())
        else {
            return Response::Refused(format!("this host has not seen session {session} closed"));
        };
        if let Err(why) = owner.check_follows(tombstone.owner) {
            return Response::Refused(why);
        }
        if tombstone.owner.replace(owner) != Some(owner) {
            let ctx = &mut self.host.at(now, session);
            self.unsynced_record = Some(ctx.write(Write::Retire(wire::encode(tombstone))));
            ctx.sync_within(Duration::ZERO);
        }
        if self.unsynced_record.is_some() { Response::Pending } else { Response::Done }
    }
}
