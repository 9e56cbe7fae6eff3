//! The short way through a round, for a session that is only being served.
//!
//! One tick's inputs cause a dozen events in a crew. Two of them can change what a source runs or emits: the inputs
//! themselves, and the acknowledgement that commits them. The others are *routine*: a batch ends, an append arrives, a log
//! is synced, a second follower acknowledges, or a station has noted or released something. They are handled as always. But
//! if nothing else has changed, the replica then only sends what is ready, and is not polled. Its timers see to the rest.

use super::Replica;
use crate::context::Context;
use crate::workers::Workers;
use crate::{Index, MemberId, Position, Term, Time};

/// If routine events change any of this, the replica is polled.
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
    pub fn note_event(&mut self, now: Time, is_routine: bool) {
        *(if is_routine { &mut self.send_at } else { &mut self.wake }) = now;
    }

    /// When [`step`](Self::step) must next be called.
    pub fn deadline(&self) -> Time {
        self.wake.min(self.send_at)
    }

    pub fn step(&mut self, ctx: &mut Context) -> Option<super::Exit> {
        if self.wake > ctx.now {
            let is_steady = self.steady.is_some() && self.steady == self.steady(ctx.now);
            self.wake =
                self.wake.min(is_steady.then(|| self.next_work(ctx.now)).flatten().unwrap_or(ctx.now));
        }
        let mut exit = None;
        if self.wake <= ctx.now {
            exit = self.poll(ctx);
            (self.wake, self.steady) = (std::mem::replace(&mut ctx.wake, Time::NEVER), self.steady(ctx.now));
        } else if let Some(source) = &mut self.source {
            source.send_noted(ctx, &self.member);
        }
        if !self.must_stop() {
            self.flush(ctx);
        }
        self.send_at = ctx.wake;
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

    /// When the copy is next to be given something.
    fn next_work(&mut self, now: Time) -> Option<Time> {
        match &self.source {
            Some(source) => source.next_batch(&self.member),
            None => self.member.next_replay(now),
        }
    }
}
