//! Calls to outside services. Each service gets one at a time, so they arrive in order. A new source
//! starts again at the first one without a logged answer, and the service repeats what it said.
//!
//! Answers can wait long for their turns, and a rejection may come from a gateway, so that the service has not seen the
//! key. A rejection is therefore noted in the log before the next call, and that effect is never called again: it would
//! be applied after later ones. The note also tells a recovery which effects the service's position may leave out.

mod long_answer;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use self::long_answer::LongAnswer;
use crate::context::Context;
use crate::{
    Action, Call, EffectQueues, Event, Note, REJECTED_FROM, Rejected, Seq, ServiceAnswer, ServiceName,
    ServicePosition, Term, Time,
};

/// The least time between two parts of long answers. It bounds their share of the log and of each link.
const PART_INTERVAL: Duration = Duration::from_millis(1);
/// A call in progress is told of a later lease once that has grown by this much.
const RENEWAL_STEP: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Effects {
    callers: BTreeMap<ServiceName, Caller>,
    next_part_at: Time,
}

/// Works through one service's queue.
#[derive(Default)]
struct Caller {
    /// The last effect whose answer is logged or queued to be.
    answered: Seq,
    /// The effect whose answer would be taken now.
    awaited: Option<Seq>,
    /// The last effect that has been rejected. Nothing is called until the note of that is committed.
    rejected: Seq,
    /// The effect of the call in progress, and the lease that it has been given.
    calling: Option<(Seq, Time)>,
    /// The next call waits until all of this is committed, so a source holds one for each service at most.
    long_answer: Option<LongAnswer>,
    /// When the first, the last but one and the last of the present run of calls failed.
    failures: Option<(Time, Time, Time)>,
    /// The service's position, once it has answered after a recovery.
    position: Option<Option<ServicePosition>>,
}

pub(super) enum Answered {
    Success(Event),
    Rejection(Note),
}

impl Effects {
    /// An earlier pipeline of this term may have a call in progress, whose answer is as good as any.
    pub fn of(newest: &EffectQueues) -> Self {
        let caller = |service: &ServiceName| {
            let awaited = newest.next_after(service, Seq(0)).map(|(first, _)| first);
            let answered = awaited.map_or(newest.last(), |first| first - 1);
            (service.clone(), Caller { answered, awaited, ..Caller::default() })
        };
        let callers = newest.used_services().map(caller).collect();
        Self { callers, next_part_at: Time::ZERO }
    }

    /// A call in progress does not count, since it may be the first with enough time to connect. Nor does the last
    /// failure, which may have outlasted its lease and left a connection for the next call.
    pub fn failing_for(&self) -> Duration {
        let failures = self.callers.values().filter_map(|caller| caller.awaited.and(caller.failures));
        failures.map(|(first, previous, _)| previous.since(first)).max().unwrap_or_default()
    }

    /// Whether the effect has been answered, although that may not be logged yet.
    pub fn has_answer(&self, service: &ServiceName, effect: Seq) -> bool {
        self.callers.get(service).is_some_and(|caller| effect <= caller.answered)
    }

    /// Ends what is under way for effects that are no longer `committed` as unanswered, and renews the others' lease.
    pub fn follow_calls(&mut self, ctx: &mut Context, lease: Time, committed: &EffectQueues) {
        let (session, is_gone) = (ctx.session, |effect| committed.get(effect).is_none());
        for (service, caller) in &mut self.callers {
            caller.long_answer.take_if(|it| is_gone(it.effect));
            match &mut caller.calling {
                Some((effect, _)) if is_gone(*effect) => {
                    (caller.calling, caller.awaited) = (None, None);
                    ctx.act(Action::AbandonCall { session, service: service.clone() });
                }
                Some((_, not_after)) if lease > *not_after + RENEWAL_STEP => {
                    *not_after = lease;
                    ctx.act(Action::RenewCall { session, service: service.clone(), not_after: lease });
                }
                _ => {}
            }
        }
    }

    /// Calls each service's next effect, if it `is_noted` by a station. Returns the answers that are `committed` rejections.
    pub fn issue(
        &mut self,
        ctx: &mut Context,
        (term, lease): (Term, Time),
        committed: &EffectQueues,
        mut is_noted: impl FnMut(Seq) -> bool,
    ) -> Vec<Event> {
        committed.used_services().for_each(|service| _ = self.callers.entry(service.clone()).or_default());
        let (mut rejections, mut due) = (Vec::new(), Vec::new());
        for (service, caller) in &mut self.callers {
            while let Some((number, next)) = committed.next_after(service, caller.answered)
                && let Some(rejection) = next.rejection.clone().filter(|_| caller.long_answer.is_none())
            {
                caller.answered = number;
                rejections.push(rejection.into_event(number));
            }
            let next = committed.next_after(service, caller.answered).filter(|(number, it)| {
                *number != caller.rejected && it.effect.missing == 0 && caller.long_answer.is_none()
            });
            let awaited = next.map(|(number, _)| number);
            if std::mem::replace(&mut caller.awaited, awaited) != awaited {
                caller.failures = None;
            }
            if let Some((number, next)) = next.filter(|&(number, _)| is_due(ctx, service, number)) {
                due.push((number, &next.effect, caller));
            }
        }
        // Stations are asked to note the last effect that is asked about.
        due.sort_by_key(|&(number, ..)| number);
        for (number, effect, caller) in due.into_iter().filter(|&(number, ..)| is_noted(number)) {
            caller.calling = Some((number, lease));
            call(ctx, &effect.service, (term, lease), Call::Effect { number, effect: effect.clone().into() });
        }
        rejections
    }

    pub fn ask_positions(&mut self, ctx: &mut Context, leased: (Term, Time), effects: &EffectQueues) {
        for service in effects.services() {
            if self.position(&service).is_none() && is_due(ctx, &service, Seq(0)) {
                call(ctx, &service, leased, Call::Position);
            }
        }
    }

    fn position(&self, service: &ServiceName) -> Option<Option<ServicePosition>> {
        self.callers.get(service)?.position
    }

    /// A service that keeps no position, or none that can be checked, cannot say whether it has had the effects that
    /// the log lacks. That matters if the log `may_reuse_keys`.
    pub fn awaits_position(&self, effects: &EffectQueues, may_reuse_keys: bool) -> bool {
        effects.services().iter().any(|service| {
            let is_telling = |stated: Option<_>| stated.is_some() && effects.is_exact_for(service);
            self.position(service).is_none_or(|stated| may_reuse_keys && !is_telling(stated))
        })
    }

    /// The latest term that any service has seen.
    pub fn latest_term(&self) -> Option<Term> {
        self.callers.values().filter_map(|caller| Some(caller.position??.term)).max()
    }

    /// How many effects a service has applied and how many the log has for it, if they disagree. One that has applied
    /// more goes first, since no operator can overrule it.
    pub fn objection(&self, effects: &EffectQueues) -> Option<(Seq, Seq)> {
        let objections = self.callers.iter().filter_map(|(service, caller)| {
            let stated = caller.position??;
            Some((stated.effects, effects.contradiction(service, stated)?))
        });
        objections.max_by_key(|(applied, held)| applied > held)
    }

    /// Returns what to log now, if this is the answer that was awaited.
    pub fn on_answer(&mut self, now: Time, service: ServiceName, answer: ServiceAnswer) -> Option<Answered> {
        let caller = self.callers.entry(service).or_default();
        let (first, previous) = caller.failures.map_or((now, now), |(first, _, last)| (first, last));
        (caller.calling, caller.failures) = (None, answer.is_missing().then_some((first, previous, now)));
        let (number, answer, digests) = match answer {
            ServiceAnswer::Effect { number, status, body } => {
                (number, Rejected::whole(status, body), Vec::new())
            }
            ServiceAnswer::Substitute { number, status, body } => {
                (number, Rejected { is_unsent: true, ..Rejected::whole(status, body) }, Vec::new())
            }
            ServiceAnswer::Detailed { number, status, body, headers, is_cut, part_digests } => {
                (number, Rejected { headers, is_cut, ..Rejected::whole(status, body) }, part_digests)
            }
            ServiceAnswer::Position(position) => {
                caller.position = Some(position);
                return None;
            }
            _ => return None,
        };
        caller.awaited.take_if(|awaited| *awaited == number)?;
        if answer.status >= REJECTED_FROM {
            caller.rejected = number;
            return Some(Answered::Rejection(Note::Rejected(number, Box::new(answer))));
        }
        caller.answered = number;
        if digests.is_empty() {
            return Some(Answered::Success(answer.into_event(number)));
        }
        caller.long_answer = Some(LongAnswer::new(number, answer, digests));
        None
    }

    fn long_answers(&mut self) -> impl Iterator<Item = &mut LongAnswer> {
        self.callers.values_mut().filter_map(|caller| caller.long_answer.as_mut())
    }

    pub fn has_parts(&mut self) -> bool {
        self.long_answers().any(|it| !it.is_queued())
    }

    /// The next event of a long answer, if one is due. Services take turns. Every upgrade must be `committed`.
    pub fn next_part(&mut self, ctx: &mut Context, committed: &EffectQueues) -> Option<Event> {
        if !ctx.is_due(self.next_part_at) {
            return None;
        }
        self.next_part_at = ctx.now + PART_INTERVAL;
        let answer = self.long_answers().filter(|it| !it.is_queued()).min_by_key(|it| it.served_at)?;
        Some(answer.next(ctx.now, committed))
    }

    /// The app's new version has none of the parts.
    pub fn on_upgrade(&mut self) {
        self.long_answers().for_each(LongAnswer::restart);
    }

    /// For a session that is closing: the effects whose long answers will not be given to the app.
    pub fn drop_long_answers(&mut self) -> impl Iterator<Item = Seq> {
        self.callers.values_mut().filter_map(|caller| Some(caller.long_answer.take()?.effect))
    }
}

fn is_due(ctx: &mut Context, service: &ServiceName, effect: Seq) -> bool {
    let attempts = ctx.attempts().of(service);
    attempts.pass_over_calls_before(effect);
    let at = attempts.next_at();
    ctx.is_due(at)
}

fn call(ctx: &mut Context, service: &ServiceName, (term, not_after): (Term, Time), call: Call) {
    let now = ctx.now;
    ctx.attempts().of(service).on_call(now, term, &call);
    ctx.act(Action::Call { session: ctx.session, service: service.clone(), term, call, not_after });
}
