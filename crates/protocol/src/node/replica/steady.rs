//! The short way through a round, for a session that is only being served.
//!
//! One tick's inputs cause a dozen events in a crew, and only the acknowledgement that commits them can change what a source
//! emits. The others are handled as always. But if nothing else has changed, the replica then takes only the step that comes
//! [`Next`], and is not polled. Its timers see to the rest.

use super::Replica;
use crate::context::Context;
use crate::workers::Workers;
use crate::{Index, MemberId, Position, Term, Time};

/// What must follow an event, in a replica that is steady.
#[derive(Clone, Copy)]
pub(in crate::node) enum Next {
    /// Sending Raft's messages. A batch has ended, an append or an acknowledgement has arrived, or a log is synced.
    Flush,
    /// Sending what stations have now noted.
    Release,
    /// Running the inputs that have arrived, and a poll by this time for their streams' timers.
    Run {
        poll_by: Time,
    },
    Poll,
}

/// When each step is next to be taken, unless a poll comes first.
pub(super) struct Steps {
    flush: Time,
    release: Time,
    run: Time,
}

impl Steps {
    pub const NONE: Self = Self { flush: Time::NEVER, release: Time::NEVER, run: Time::NEVER };
}

/// If events change any of this, the replica is polled.
#[derive(PartialEq)]
pub(super) struct Steady {
    term: Term,
    leader: MemberId,
    crew: Position,
    /// On a source. A follower acts on commits when it next feeds its copy.
    committed: Option<Index>,
}

impl Replica {
    /// Call it for each event.
    pub fn note_event(&mut self, now: Time, next: Next) {
        match next {
            Next::Flush => self.steps.flush = now,
            Next::Release => self.steps.release = now,
            Next::Run { poll_by } => (self.steps.run, self.wake) = (now, self.wake.min(poll_by)),
            Next::Poll => self.wake = now,
        }
    }

    /// When [`step`](Self::step) must next be called.
    pub fn deadline(&self) -> Time {
        self.wake.min(self.steps.flush).min(self.steps.release).min(self.steps.run)
    }

    pub fn step(&mut self, ctx: &mut Context) -> Option<super::Exit> {
        if self.wake > ctx.now {
            let is_steady = self.steady.is_some() && self.steady == self.steady(ctx.now);
            self.wake = self.wake.min(is_steady.then(|| self.work(ctx)).flatten().unwrap_or(ctx.now));
        }
        let mut exit = None;
        if self.wake <= ctx.now {
            exit = self.poll(ctx);
            (self.wake, self.steady, self.steps) = (ctx.take_wake(), self.steady(ctx.now), Steps::NONE);
        } else if self.steps.release <= ctx.now {
            self.source.iter_mut().for_each(|source| source.send_noted(ctx, &self.member));
            self.steps.release = ctx.take_wake();
        }
        if !self.must_stop() {
            self.flush(ctx);
        }
        self.steps.flush = ctx.wake;
        exit
    }

    fn steady(&self, now: Time) -> Option<Steady> {
        let consensus = &self.member.consensus;
        let (term, committed) = (consensus.term(), consensus.committed());
        let has_usual_duty = match &self.source {
            Some(source) => {
                source.is_steady() && consensus.has_lease(now) && committed <= consensus.rebuildable()
            }
            None => self.recovery.is_none() && !self.is_near_successor(),
        };
        // Within one term, a log only grows.
        let is_settled = consensus.end().term == term && consensus.log().proposed.is_empty();
        (has_usual_duty
            && is_settled
            && !Workers::are_used(&self.member)
            && self.handover.is_idle()
            && !self.must_stop())
        .then_some(Steady {
            term,
            leader: consensus.leader()?,
            crew: consensus.crew().since,
            committed: self.source.is_some().then_some(committed),
        })
    }

    /// Runs the inputs that have arrived. Returns when the copy is next to be given something.
    fn work(&mut self, ctx: &mut Context) -> Option<Time> {
        let has_inputs = std::mem::replace(&mut self.steps.run, Time::NEVER) <= ctx.now;
        let Some(source) = &mut self.source else { return self.member.next_replay(ctx.now) };
        if has_inputs {
            source.feed_copy(ctx, &mut self.member);
        }
        Some(source.next_batch(&self.member)?.min(ctx.take_wake()))
    }
}
