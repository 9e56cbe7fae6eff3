//! Takes in how requests to named services have ended, and answers later sources and operators about them.

use super::Node;
use crate::context::Context;
use crate::wire::PeerBody;
use crate::{
    CallOutcome, CallStage, CallStatus, HostId, Ledger, RequestEnd, RequestId, Seq, SessionId, Term, Time,
};

impl Node {
    pub(super) fn on_request_moved(&mut self, now: Time, session: SessionId, id: RequestId) {
        self.host.senders.entry(session).and_modify(|it| it.on_progress(now, id));
    }

    pub(super) fn on_request_ended(&mut self, now: Time, session: SessionId, id: RequestId, end: RequestEnd) {
        self.replicas.get_mut(&session).into_iter().for_each(|replica| replica.wake = now);
        let asked = self.host.senders.get_mut(&session).and_then(|it| it.on_end(now, id, end));
        if let Some((asker, call, term)) = asked.filter(|&(asker, ..)| asker != self.host.id) {
            answer(&mut self.host.at(now, session), asker, call, term);
        }
    }
}

pub(super) fn answer(ctx: &mut Context, asker: HostId, call: Seq, term: Term) {
    let senders = ctx.host.senders.get_mut(&ctx.session);
    let news = senders.map(|it| it.answer(ctx.now, asker, call, term)).unwrap_or_default();
    ctx.send(asker, PeerBody::CallNews(call, term, news.into()));
}

pub(super) fn forget(ctx: &mut Context, committed: &Ledger) {
    ctx.host.senders.entry(ctx.session).and_modify(|it| it.forget_settled(&committed.calls));
}

pub(super) fn statuses(ctx: &Context, committed: &Ledger) -> Vec<CallStatus> {
    let senders = ctx.host.senders.get(&ctx.session);
    let statuses = committed.calls.iter().map(|(call, open, behind)| {
        let state = match &open.outcome {
            Some(CallOutcome::Answered(answer)) => CallStage::Answered(answer.status),
            Some(CallOutcome::NotSent(why)) => CallStage::NotSent(why.clone()),
            Some(CallOutcome::Unknown(why)) => CallStage::Unknown { why: why.clone(), is_told: open.is_told },
            None if behind.is_some() => CallStage::Queued,
            None => CallStage::Sending(
                open.claim.and_then(|(_, at)| senders?.get(call, at.term)?.failure().cloned()),
            ),
        };
        CallStatus { call, service: open.call.service.clone(), state }
    });
    let told = committed.unsent_at_close.iter().filter(|(call, _)| committed.calls.get(**call).is_none());
    let unsent = told.map(|(&call, service)| CallStatus {
        call,
        service: service.clone(),
        state: CallStage::NotSent("the session was closed".into()),
    });
    statuses.chain(unsent).collect()
}
