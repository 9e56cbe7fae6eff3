//! What the sessions that share a state must know of each other's calls to the outside service.

use super::Node;
use super::replica::Replica;
use crate::wire::{Caller, OpenCaller, Response};
use crate::{Closure, Rejected, Seq, SessionId, Time};

impl Node {
    pub(super) fn callers(&self, now: Time, origin: SessionId) -> Vec<Caller> {
        let open = self.replicas.iter().filter_map(|(&session, replica)| {
            let first = replica.member.consensus.spec.origin().unwrap_or(session);
            (first == origin).then(|| caller(now, session, replica))?
        });
        let closed = self.endings().filter(|&(session, it)| it.origin.unwrap_or(session) == origin);
        let closed = closed.map(|(session, it)| Caller {
            session,
            owner: it.owner,
            is_confirmed: it.progress.is_some(),
            rejections: it.progress.as_ref().map(|it| (*it.rejections).clone()).unwrap_or_default(),
            open: None,
        });
        open.chain(closed).collect()
    }

    pub(super) fn log_rejections(
        &mut self,
        now: Time,
        session: SessionId,
        rejections: Vec<(Seq, Rejected)>,
    ) -> Response {
        let Some(Replica { member, source: Some(source), wake, .. }) = self.replicas.get_mut(&session) else {
            return Response::Pending;
        };
        *wake = now;
        if source.log_rejections(member, rejections) { Response::Done } else { Response::Pending }
    }
}

fn caller(now: Time, session: SessionId, Replica { member, source, .. }: &Replica) -> Option<Caller> {
    let (ledger, ancestors) = (member.ledger()?, &member.consensus.spec.ancestors);
    let open = (ledger.closure != Closure::Closed).then(|| OpenCaller {
        ancestors: ancestors.clone(),
        tenure: ledger.ownership.tenure,
        may_call: ledger.may_call(),
        is_about_to_close: source.as_ref().is_some_and(|it| it.is_about_to_close(now)),
        has_lease: source.is_some() && member.consensus.has_lease(now),
        answered: source.as_ref().map_or(Seq(0), |it| it.last_answered()).max(ledger.effects.settled()),
        to_call: ledger.effects_to_call().collect(),
    });
    Some(Caller {
        session,
        owner: ledger.ownership.recorded,
        is_confirmed: member.is_confirmed(),
        rejections: ledger.past_rejections.clone().with_makers(session, ancestors),
        open,
    })
}
