//! Stops a crew that is serving without something that was committed.
//!
//! A census finds only the disks that are there. One that turns up after the confirmation may still show that the
//! crew came back from old disks. Its members then give up their identities, so the session is recovered again,
//! and that recovery's census holds it for an operator.

use super::Node;
use crate::wire::PeerBody;
use crate::{Crew, Evidence, HostId, SessionId, Term, Time};

/// The host that last stopped a crew, and the recovery that the crew had then confirmed.
pub(super) struct Contradiction {
    by: HostId,
    confirmed: Term,
}

impl Node {
    /// Call it whenever a message shows that `crew` is running.
    pub(super) fn contradict(&mut self, now: Time, session: SessionId, crew: &Crew) {
        let Some(evidence) = self.evidence(session).filter(|it| crew.serves_without(it)) else { return };
        let ctx = &mut self.host.at(now, session);
        let me = ctx.host.id;
        for host in crew.hosts().into_iter().filter(|&host| host != me) {
            ctx.send(host, PeerBody::Contradiction { by: me, evidence: Box::new(evidence.clone()) });
        }
    }

    /// Likewise. See [`PeerBody::GivenUp`].
    pub(super) fn report_given_up_log(&mut self, now: Time, session: SessionId, crew: &Crew) {
        let Some(recovered) = self.recovered_replicas.get(&session) else { return };
        let (own, end) = (&recovered.metadata.newest_crew, recovered.log.end());
        let newest = end.max(recovered.recovery.crew().since);
        if newest > crew.since && crew.is_confirmed() && crew.has_given_up(own, own.served_part(end)) {
            let ctx = &mut self.host.at(now, session);
            crew.hosts().into_iter().for_each(|host| ctx.send(host, PeerBody::GivenUp(newest.term)));
        }
    }

    /// The sender may have judged by an earlier crew, from before an operator accepted the loss.
    pub(super) fn on_contradiction(
        &mut self,
        now: Time,
        by: HostId,
        session: SessionId,
        evidence: &Evidence,
    ) {
        let Some(replica) = self.replicas.get_mut(&session).filter(|it| !it.is_contradicted) else { return };
        let crew = replica.member.consensus.log().newest_crew();
        if !crew.serves_without(evidence) {
            return;
        }
        self.contradictions.insert(session, Contradiction { by, confirmed: crew.confirmed });
        replica.is_contradicted = true;
        // Only the source may have heard of it.
        let (others, ctx) = (crew.hosts(), &mut self.host.at(now, session));
        let me = ctx.host.id;
        for host in others.into_iter().filter(|&host| host != me && replica.source.is_some()) {
            ctx.send(host, PeerBody::Contradiction { by, evidence: Box::new(evidence.clone()) });
        }
        // If both crews are serving, the one that was heard first is no likelier to be the real one.
        if evidence.is_running {
            self.contradict(now, session, &evidence.crew);
        }
    }

    /// The next census must ask that host even if the sky does not list it, or the crew would be confirmed again.
    pub(super) fn contradicted_by(&self, session: SessionId) -> Option<HostId> {
        let Contradiction { by, confirmed } = *self.contradictions.get(&session)?;
        (self.newest_crew(session)?.confirmed == confirmed).then_some(by)
    }
}
