//! Calls to the outside service. They go one at a time, so they arrive in order. A new source
//! starts again at the first one without a logged answer, and the service repeats what it said.

use std::time::Duration;

use crate::context::Context;
use crate::{Action, Call, Event, Ledger, Seq, ServiceAnswer, ServicePosition, Term, Time};

const RETRY_AFTER: Duration = Duration::from_millis(100);

pub(super) struct Effects {
    /// The last effect whose answer is logged or queued to be.
    answered: Seq,
    /// When the next call may go. [`Time::NEVER`] while a call is in progress.
    call_at: Time,
    /// The service's position, once it has answered after a recovery.
    pub position: Option<Option<ServicePosition>>,
}

impl Effects {
    pub fn after(answered: Seq) -> Self {
        Self { answered, call_at: Time::ZERO, position: None }
    }

    /// `committed` holds only effects whose entries are committed.
    pub fn issue(&mut self, ctx: &mut Context, term: Term, lease: Time, committed: &Ledger) {
        let number = self.answered.next();
        if number <= committed.effects.last()
            && ctx.is_due(self.call_at)
            && let Some(effect) = committed.effect(number)
        {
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

    /// Returns the event to log, if this is the answer that was awaited.
    pub fn on_answer(&mut self, now: Time, answer: ServiceAnswer) -> Option<Event> {
        self.call_at = now;
        match answer {
            ServiceAnswer::Effect { number, status, body } if number == self.answered.next() => {
                self.answered = number;
                return Some(Event::Answer { effect: number, status, body });
            }
            ServiceAnswer::Position(position) => self.position = Some(position),
            ServiceAnswer::Effect { .. } | ServiceAnswer::Failed => self.call_at = now + RETRY_AFTER,
        }
        None
    }
}
