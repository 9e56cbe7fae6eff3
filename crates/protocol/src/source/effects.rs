//! Calls to the outside service. They go one at a time, so they arrive in order. A new source
//! starts at the first one without a logged answer. It calls that again only if no host that it can reach has the answer, and
//! the service then repeats what it said.
//!
//! Answers can wait long for their turns, and a rejection may come from a gateway, so that the service has not seen the
//! key. A rejection is therefore noted in the log before the next call, and that effect is never called again: it would
//! be applied after later ones. The note also tells a recovery which effects the service's position may leave out.
//!
//! A success is logged with its turn. If the app is suspended or closing there is none, so it is noted too.

use std::time::Duration;

use super::cached_position::ASK_AGAIN_AFTER;
use crate::context::Context;
use crate::ledger::REJECTED_FROM;
use crate::timing::LEASE;
use crate::{
    Action, Call, Event, Ledger, MAX_PAYLOAD, Note, Rejected, Seq, ServiceAnswer, ServicePosition, Term, Time,
};

/// The host is told of a longer lease once that adds this much.
const RENEWAL_STEP: Duration = Duration::from_millis(10);

pub(super) struct Effects {
    /// The last effect whose answer is logged or queued to be.
    answered: Seq,
    /// No success up to this effect still needs a note.
    noted: Seq,
    /// When the next call may go. [`Time::NEVER`] while a call is in progress.
    call_at: Time,
    /// For a call of its own that is in progress: until when it may leave, and the latest that renewals make that.
    leaves_by: Option<(Time, Time)>,
    /// The next effect has been rejected, and the note of that is not committed yet.
    awaits_note: bool,
    /// When the first, the last but one and the last of the present run of calls failed.
    failures: Option<(Time, Time, Time)>,
    /// The service's position, once it has answered after a recovery.
    pub position: Option<Option<ServicePosition>>,
    /// The term in which that was asked for.
    asked_in: Term,
    /// A position with another term, which may be a cache's. It stands unless a further request gets a position.
    doubted: Option<ServicePosition>,
    /// How it is asked for next.
    question: Call,
    /// The term of the question that is being [repeated](super::cached_position), when that is next due, and its answer.
    pub doubted_in: Option<Term>,
    repeat_at: Time,
    pub fresh_position: Option<ServicePosition>,
}

pub(super) enum Answered {
    Event(Event),
    Rejection(Note),
}

impl Effects {
    pub fn after(answered: Seq) -> Self {
        Self {
            answered,
            noted: answered,
            call_at: Time::ZERO,
            leaves_by: None,
            awaits_note: false,
            failures: None,
            position: None,
            asked_in: Term(0),
            doubted: None,
            question: Call::Position,
            doubted_in: None,
            repeat_at: Time::ZERO,
            fresh_position: None,
        }
    }

    pub fn is_calling(&self) -> bool {
        self.call_at == Time::NEVER
    }

    /// An earlier pipeline's call is still in progress. One that was queued behind it could repeat a rejected effect.
    pub fn await_call(&mut self) {
        self.call_at = Time::NEVER;
    }

    /// A call in progress does not count, since it may be the first with enough time to connect. Nor does the last
    /// failure, which may have outlasted its lease and left a connection for the next call.
    pub fn failing_for(&self) -> Duration {
        self.failures.map_or(Duration::ZERO, |(first, previous, _)| previous.since(first))
    }

    pub fn answered(&self) -> Seq {
        self.answered
    }

    /// The next effect's answer, if that needs no call. Take them all before issuing one.
    pub fn take_known(&mut self, ctx: &mut Context, committed: &Ledger) -> Option<Answered> {
        if let Some(answer) = self.take_logged(committed) {
            return Some(Answered::Event(answer));
        }
        let number = self.answered.next();
        if self.awaits_note || self.is_calling() || number > committed.effects.last() {
            return None;
        }
        let answer = ctx.attempts().take_kept(number, || committed.key_suffix(number))?;
        self.failures = None;
        Some(self.take(answer))
    }

    /// The next effect's answer, if that is `committed`.
    pub fn take_logged(&mut self, committed: &Ledger) -> Option<Event> {
        let effect = self.answered.next();
        let answer = committed.logged_answer(effect)?.clone();
        (self.answered, self.awaits_note, self.failures) = (effect, false, None);
        Some(answer.into_event(effect))
    }

    /// Notes as many of the `queued` successes as fit in an entry. Returns whether that was all. No batch may be running.
    pub fn note_successes<'a>(
        &mut self,
        queued: impl Iterator<Item = &'a Event>,
        committed: &Ledger,
        notes: &mut Vec<Note>,
    ) -> bool {
        let mut bytes = 0;
        for (effect, answer) in queued.filter_map(Rejected::success_in) {
            if effect > self.noted && committed.logged_answer(effect).is_none() {
                if bytes > 0 && bytes + answer.body.len() > MAX_PAYLOAD {
                    return false;
                }
                (bytes, self.noted) = (bytes + answer.body.len(), effect);
                notes.push(Note::Succeeded(effect, answer.into()));
            }
        }
        true
    }

    /// `committed` holds only effects whose entries are committed.
    pub fn issue(&mut self, ctx: &mut Context, term: Term, lease: Time, committed: &Ledger) {
        self.renew(ctx, lease);
        let number = self.answered.next();
        if number <= committed.effects.last()
            && !self.awaits_note
            && self.is_due(ctx, number)
            && let Some(effect) = committed.effect(number)
        {
            let suffix = committed.key_suffix(number);
            self.call(ctx, term, lease, Call::Effect { number, suffix, effect });
        }
    }

    pub fn ask_position(&mut self, ctx: &mut Context, term: Term, lease: Time) {
        self.renew(ctx, lease);
        if self.position.is_none() && self.is_due(ctx, Seq(0)) {
            self.asked_in = term;
            self.call(ctx, term, lease, self.question.clone());
        }
    }

    pub fn doubts_position(&self) -> bool {
        self.position.is_none() && self.doubted.is_some()
    }

    /// Returns the term of the question, if the position that stands has another and was not doubted yet.
    pub fn begin_doubt(&mut self, now: Time) -> Option<Term> {
        self.position.flatten().filter(|it| it.term != self.asked_in && self.doubted_in.is_none())?;
        (self.doubted_in, self.repeat_at) = (Some(self.asked_in), now + ASK_AGAIN_AFTER);
        self.doubted_in
    }

    pub fn repeat_question(&mut self, ctx: &mut Context, term: Term, lease: Time) {
        self.renew(ctx, lease);
        if let Some(first) = self.doubted_in
            && ctx.is_due(self.repeat_at)
            && self.is_due(ctx, Seq(0))
        {
            self.repeat_at = ctx.now + ASK_AGAIN_AFTER;
            self.call(ctx, term, lease, Call::RepeatedPosition(first));
        }
    }

    /// Ends the doubt. With no position, the service is asked afresh, which shuts the terms before this source's out.
    pub fn replace_position(&mut self, position: Option<ServicePosition>) {
        self.asked_in = position.map_or(self.asked_in, |it| it.term);
        (self.position, self.question) = (position.map(Some), Call::Position);
        (self.doubted, self.doubted_in) = (None, None);
    }

    fn is_due(&self, ctx: &mut Context, effect: Seq) -> bool {
        let at = self.call_at.max(ctx.attempts().due_at(effect));
        ctx.is_due(at)
    }

    /// A short lease may end before the host has connected to the service, or has written all of the request.
    fn renew(&mut self, ctx: &mut Context, lease: Time) {
        if let Some((not_after, latest)) = &mut self.leaves_by
            && lease.min(*latest) > *not_after + RENEWAL_STEP
        {
            *not_after = lease.min(*latest);
            ctx.act(Action::RenewCall { session: ctx.session, not_after: *not_after });
        }
    }

    fn call(&mut self, ctx: &mut Context, term: Term, not_after: Time, call: Call) {
        (self.call_at, self.leaves_by) = (Time::NEVER, Some((not_after, ctx.now + LEASE)));
        let now = ctx.now;
        ctx.attempts().on_call(now, term, &call);
        ctx.act(Action::Call { session: ctx.session, term, call, not_after });
    }

    /// Returns what to log, if this is the answer that was awaited.
    pub fn on_answer(&mut self, now: Time, answer: ServiceAnswer) -> Option<Answered> {
        (self.call_at, self.leaves_by) = (now, None);
        let (first, previous) = self.failures.map_or((now, now), |(first, _, last)| (first, last));
        self.failures = answer.is_missing().then_some((first, previous, now));
        if let Some((_, answer)) = answer.to_effect().filter(|it| it.0 == self.answered.next()) {
            return Some(self.take(answer));
        }
        if let Some(first) = self.doubted_in {
            if let ServiceAnswer::Position(position) = answer {
                self.fresh_position = self.fresh_position.or(position.filter(|it| it.term == first));
            }
        } else if self.position.is_none() {
            self.on_position(if let ServiceAnswer::Position(position) = answer {
                Some(position)
            } else {
                None
            });
        }
        None
    }

    /// `answer` is `None` if the request has had none. No position is given up, except for another.
    fn on_position(&mut self, answer: Option<Option<ServicePosition>>) {
        match (&self.question, answer) {
            (_, Some(Some(position))) if position.term == self.asked_in => {
                self.position = Some(Some(position))
            }
            (Call::Position, None) => {}
            (Call::Position, Some(None)) => self.position = Some(None),
            (Call::Position, Some(position)) => {
                (self.question, self.doubted) = (Call::UncachedPosition, position)
            }
            (Call::UncachedPosition, Some(position)) => {
                (self.question, self.doubted) = (Call::RespelledPosition, position.or(self.doubted))
            }
            // Some caches undo a spelling, so from here on an answer counts only if it has this term.
            (Call::NamedPosition, _) => self.position = Some(self.doubted),
            _ => self.question = Call::NamedPosition,
        }
    }

    /// The answer is a rejection only if its status says so.
    fn take(&mut self, answer: Rejected) -> Answered {
        let effect = self.answered.next();
        if answer.status >= REJECTED_FROM {
            self.awaits_note = true;
            return Answered::Rejection(Note::Rejected(effect, Box::new(answer)));
        }
        self.answered = effect;
        Answered::Event(answer.into_event(effect))
    }
}
