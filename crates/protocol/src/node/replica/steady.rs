//! The short way through a round, for a session that is only being served.
//!
//! One tick's inputs cause nine events in a crew. Two of them can change what a source runs or emits: the inputs
//! themselves, and the acknowledgement that commits them. The others only move entries along: a batch ends, an append
//! arrives, a log is synced, or a second follower acknowledges. They are handled as always. But if nothing else has changed,
//! Raft's messages are sent at once, and the replica is not polled. Its timers see to the rest.

use super::Replica;
use crate::context::Context;
use crate::wire::MemberMessage;
use crate::workers::Workers;
use crate::{CopyReport, Index, MemberId, Position, Term, Time};

/// If an event changes any of this, the replica is polled.
#[derive(PartialEq)]
struct Steady {
    term: Term,
    leader: MemberId,
    crew: Position,
    /// On a source. A follower acts on commits when it next feeds its copy.
    committed: Option<Index>,
}

impl Replica {
    pub fn receive(&mut self, ctx: &mut Context, from: MemberId, message: MemberMessage) {
        let is_routine = match &message {
            MemberMessage::Raft(message) => message.moves_entries(),
            message => matches!(message, MemberMessage::Relay(_)),
        };
        self.handle(ctx, is_routine, |replica, ctx| replica.on_member(ctx, from, message));
    }

    pub fn take_report(&mut self, ctx: &mut Context, report: CopyReport) {
        let is_routine = matches!(&report, CopyReport::Ran { ran, .. } if ran.outcome.is_routine());
        self.handle(ctx, is_routine, |replica, ctx| replica.on_copy(ctx, report));
    }

    /// Handles an event, and has the replica polled unless that `is_routine` and leaves the session steady.
    pub(super) fn handle(
        &mut self,
        ctx: &mut Context,
        is_routine: bool,
        event: impl FnOnce(&mut Self, &mut Context),
    ) {
        let before = (is_routine && self.wake > ctx.now).then(|| self.steady()).flatten();
        event(self, ctx);
        let is_steady = before.is_some() && before == self.steady();
        self.wake = if is_steady { self.wake.min(self.next_work(ctx.now)) } else { ctx.now };
        if self.wake > ctx.now {
            self.flush(ctx);
            self.wake = self.wake.min(ctx.wake);
        }
    }

    fn steady(&self) -> Option<Steady> {
        let consensus = &self.member.consensus;
        let (term, committed) = (consensus.term(), consensus.committed());
        let has_usual_duty = match &self.source {
            Some(source) => source.is_steady() && committed <= consensus.rebuildable(),
            None => self.recovery.is_none() && !self.is_near_successor(),
        };
        // Within one term, a log only grows.
        let is_settled = consensus.end().term == term && consensus.log().proposed.is_empty();
        (has_usual_duty
            && is_settled
            && !Workers::are_used(&self.member)
            && self.handover.is_idle()
            && !self.is_contradicted)
            .then_some(Steady {
                term,
                leader: consensus.leader()?,
                crew: consensus.crew().since,
                committed: self.source.is_some().then_some(committed),
            })
    }

    /// When the copy is next to be given something.
    fn next_work(&mut self, now: Time) -> Time {
        match &self.source {
            Some(source) => source.next_batch(&self.member),
            None => self.member.next_replay(now),
        }
        .unwrap_or(now)
    }
}
