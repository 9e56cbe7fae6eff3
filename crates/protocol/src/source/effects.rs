//! Calls to the outside service. They go one at a time, so they arrive in order. A new source
//! starts again at the first one without a logged answer, and the service repeats what it said.
//!
//! Answers can wait long to be logged, and a service may leave rejected effects out of its position. So a rejection is
//! noted in the log before its answer and before the next call, and a recovery can tell which effects to expect.

use std::time::Duration;

use crate::context::Context;
use crate::ledger::{REJECTED_FROM, UNSENT};
use crate::{Action, Call, Event, Ledger, Note, Seq, ServiceAnswer, ServicePosition, Term, Time};

const RETRY_AFTER: Duration = Duration::from_millis(100);

pub(super) struct Effects {
    /// The last effect whose answer is logged or queued to be.
    answered: Seq,
    /// When the next call may go. [`Time::NEVER`] while a call is in progress.
    call_at: Time,
    /// How the committed ledger has the effect that was last called as rejected.
    logged_rejection: Option<u16>,
    held: Option<HeldAnswer>,
    /// The service's position, once it has answered after a recovery.
    pub position: Option<Option<ServicePosition>>,
}

/// An answer that waits for the note of its status to be committed.
struct HeldAnswer {
    event: Event,
    rejection: Option<u16>,
    note: Option<Note>,
}

impl Effects {
    pub fn after(answered: Seq) -> Self {
        Self { answered, call_at: Time::ZERO, logged_rejection: None, held: None, position: None }
    }

    /// `committed` holds only effects whose entries are committed.
    pub fn issue(&mut self, ctx: &mut Context, term: Term, lease: Time, committed: &Ledger) {
        let number = self.answered.next();
        if number <= committed.effects.last()
            && self.held.is_none()
            && ctx.is_due(self.call_at)
            && let Some(effect) = committed.effect(number)
        {
            self.logged_rejection = committed.rejection(number);
            self.call(ctx, term, lease, Call::Effect { number, effect });
        }
    }

    pub fn ask_position(&mut self, ctx: &mut Context, term: Term, lease: Time) {
        if self.position.is_none() && ctx.is_due(self.call_at) {
            self.call(ctx, term, lease, Call::Position);
        }
    }

    fn call(&mut self, ctx: &mut Context, term: Term, not_after: Time, call: Call) {
        self.call_at = Time::NEVER;
        ctx.act(Action::Call { session: ctx.session, term, call, not_after });
    }

    /// Returns the event to log, if this is the answer that was awaited and it needs no note first.
    pub fn on_answer(&mut self, now: Time, answer: ServiceAnswer) -> Option<Event> {
        self.call_at = now;
        let awaited = self.answered.next();
        match answer {
            ServiceAnswer::Effect { number, status, body } if number == awaited => {
                return self.take(Event::Answer { effect: number, status, body }, status);
            }
            ServiceAnswer::Substitute { number, status, body, original } if number == awaited => {
                return self.take(Event::Answer { effect: number, status, body }, original.unwrap_or(UNSENT));
            }
            ServiceAnswer::Position(position) => self.position = Some(position),
            _ => self.call_at = now + RETRY_AFTER,
        }
        None
    }

    fn take(&mut self, event: Event, status: u16) -> Option<Event> {
        self.answered = self.answered.next();
        let rejection = (status >= REJECTED_FROM).then_some(status);
        if rejection == self.logged_rejection {
            return Some(event);
        }
        self.held =
            Some(HeldAnswer { event, rejection, note: Some(Note::Status { effect: self.answered, status }) });
        None
    }

    pub fn take_note(&mut self) -> Option<Note> {
        self.held.as_mut()?.note.take()
    }

    /// The answer that was held, once its status is `committed`.
    pub fn release(&mut self, committed: &Ledger) -> Option<Event> {
        Some(self.held.take_if(|held| held.rejection == committed.rejection(self.answered))?.event)
    }
}
