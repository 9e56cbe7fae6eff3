//! Hands a client's messages to its session, or answers for a session that has no member here.

use super::Node;
use crate::wire::{ClientMessage, Hello, HostMessage, Reason, Refusal, Tombstone};
use crate::{ClientId, Ending, Seq, SessionId, SiteName, Time};

impl Node {
    pub(super) fn on_client(
        &mut self,
        now: Time,
        site: SiteName,
        session: SessionId,
        client: ClientId,
        message: ClientMessage,
    ) {
        if matches!(message, ClientMessage::Hello(_)) {
            self.ask_about_forced_close(now, site, session);
        }
        let ctx = &mut self.host.at(now, session);
        if let Some(replica) = self.replicas.get_mut(&session) {
            replica.note_event(now, matches!(message, ClientMessage::Released(_)));
            return replica.on_client(ctx, client, message);
        }
        // A hello never creates a session. A host that knows nothing of the session does not answer.
        let ClientMessage::Hello(hello) = message else { return };
        if let Some(lost) = self.recovered_replicas.get_mut(&session).filter(|it| it.is_lost()) {
            lost.station_facts.refresh(ctx, lost.metadata.spec.site);
        }
        let applies = |it: &&Tombstone| it.ending.is_some() && !it.is_in_doubt();
        let closed = self.tombstones.get(&session).filter(|it| applies(it) && !it.is_unproven());
        let ending_by = |it: &Tombstone| {
            let unlisted = it.undelivered.unlisted_inputs(it.progress.as_ref().map_or(0, |it| it.inputs));
            it.undelivered.ending(client, hello.acknowledged, hello.outputs, unlisted)
        };
        let recovered = self.recovered_replicas.get(&session).and_then(|it| it.metadata.tombstone.as_ref());
        let recovered = recovered.filter(applies);
        // A client that has all its outputs need not wait for a recovery.
        let ending = closed.map(ending_by).or(recovered.map(ending_by).filter(|&it| it == Ending::Closed));
        // This host may have deleted its copy, while a source still has the outputs.
        let term_of = |ending| if ending == Ending::Discarded { hello.term } else { hello.term.next() };
        let ended = ending.map(|ending| (term_of(ending), Reason::Ended(ending)));
        let supposed = || Some((hello.term, self.recovered_replicas.get(&session)?.reason.clone()?));
        let relayed = || self.polls.refusal(now, site, session, hello.term);
        if let Some((term, reason)) = ended.or_else(relayed).or_else(supposed) {
            let refusal = Refusal { reason, saved_through: hello.acknowledged };
            ctx.reply(client, HostMessage::Refused { term, holder: hello.holder, refusal });
        }
    }

    pub fn may_delay_inputs(&self, now: Time, session: SessionId) -> bool {
        let source = self.replicas.get(&session).and_then(|it| it.source.as_ref());
        source.is_some_and(|it| it.is_between_handovers(now))
    }

    pub fn saved_through(
        &self,
        now: Time,
        session: SessionId,
        client: ClientId,
        hello: &Hello,
    ) -> Option<Seq> {
        let replica = self.replicas.get(&session)?;
        replica.source.as_ref()?.saved_through(now, &replica.member, client, hello)
    }
}
