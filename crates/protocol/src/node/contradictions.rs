//! Stops a crew that is serving without something that was committed.
//!
//! A census finds only the disks that are there. One that turns up after the confirmation may still show that the
//! crew came back from old disks. Its members then give up their identities, so the session is recovered again,
//! and that recovery waits for an operator. Each member stores the proof, since the disk that showed it may be lost.

use std::collections::BTreeSet;

use super::Node;
use crate::wire::PeerBody;
use crate::{Crew, Evidence, HostId, SessionId, Time};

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
        let (others, ctx) = (crew.hosts(), &mut self.host.at(now, session));
        replica.member.consensus.record_host_ahead(ctx, by);
        replica.is_contradicted = true;
        // Only the source may have heard of it.
        let me = ctx.host.id;
        for host in others.into_iter().filter(|&host| host != me && replica.source.is_some()) {
            ctx.send(host, PeerBody::Contradiction { by, evidence: Box::new(evidence.clone()) });
        }
        // If both crews are serving, the one that was heard first is no likelier to be the real one.
        if evidence.is_running {
            self.contradict(now, session, &evidence.crew);
        }
    }

    /// The next census must ask those hosts even if the sky does not list them, since they may know more.
    pub(super) fn contradicted_by(&self, session: SessionId) -> BTreeSet<HostId> {
        let joined = self.replicas.get(&session).map(|it| it.member.consensus.hosts_ahead());
        joined.or_else(|| Some(self.newest_crew(session)?.hosts_ahead.clone())).unwrap_or_default()
    }
}
