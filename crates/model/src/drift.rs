//! One lease whose length changes while it runs, timed by clocks that differ by 5%, with its messages delayed at will.
//!
//! [`crate::lease`] has whole crews, in true time and with no delay. It relies on what is checked here: that the wait
//! which a follower passes on with its vote outlasts any lease that the follower's answers support.
//!
//! Every duration is what is left of it on its owner's clock. In a tick of true time, each clock counts 20 or 21.

use stateright::{Model, Property};

use crate::require;

const RATES: [u8; 2] = [20, 21];
const LENGTHS: [u8; 2] = [21, 61];

/// A rule to break.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A promise is only as long as its lease.
    NoMargin,
    /// Every promise exceeds its lease by what the shortest needs.
    FixedMargin,
    /// The lease runs from the answer's arrival, and not from the request's sending.
    LeaseFromAnswer,
    /// The lease has the length that the leader asks for by then, and not the one that was answered.
    LeaseOfLatestLength,
    /// A short request replaces what is left of a long promise.
    ShortenPromise,
    /// A follower answers the leader after it has voted for another.
    AnswerAfterVote,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct DriftModel {
    pub flaw: Option<Flaw>,
}

/// A request or its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Packet {
    length: u8,
    /// On the leader's clock, since the request was sent. It stops counting where no lease could be left.
    age: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    asks_for: u8,
    request: Option<Packet>,
    answer: Option<Packet>,
    lease: u8,
    promise: u8,
    /// The winner's, once the follower has voted. A vote that took time would only lengthen it.
    wait: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// With the rates of the leader's, the follower's and the winner's clock.
    Tick([u8; 3]),
    Ask(u8),
    Answer,
    Renew,
    Vote,
}

impl DriftModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn promise(&self, length: u8) -> u8 {
        match self.flaw {
            Some(Flaw::NoMargin) => length,
            Some(Flaw::FixedMargin) => length + LENGTHS[0].div_ceil(20),
            _ => length + length.div_ceil(20),
        }
    }
}

impl Model for DriftModel {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        steps.extend((0..8).map(|bits| Step::Tick([0, 1, 2].map(|clock| RATES[bits >> clock & 1]))));
        steps.extend(LENGTHS.map(Step::Ask));
        steps.extend([Step::Answer, Step::Renew, Step::Vote]);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = *world;
        match step {
            Step::Tick([leader, follower, winner]) => {
                for packet in next.request.iter_mut().chain(&mut next.answer) {
                    packet.age = (packet.age + leader).min(LENGTHS[1]);
                }
                next.lease = next.lease.saturating_sub(leader);
                next.promise = next.promise.saturating_sub(follower);
                next.wait = next.wait.map(|left| left.saturating_sub(winner));
            }
            Step::Ask(length) => (next.asks_for, next.request) = (length, Some(Packet { length, age: 0 })),
            // The request stays, since it may be repeated.
            Step::Answer => {
                require(next.wait.is_none() || self.has(Flaw::AnswerAfterVote))?;
                let kept = if self.has(Flaw::ShortenPromise) { 0 } else { next.promise };
                (next.promise, next.answer) = (kept.max(self.promise(next.request?.length)), next.request);
            }
            Step::Renew => {
                let Packet { length, age } = next.answer?;
                let length = if self.has(Flaw::LeaseOfLatestLength) { next.asks_for } else { length };
                let age = if self.has(Flaw::LeaseFromAnswer) { 0 } else { age };
                next.lease = next.lease.max(length.saturating_sub(age));
            }
            Step::Vote => next.wait = next.wait.or(Some(next.promise)),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("one emitter", |_, world| world.wait != Some(0) || world.lease == 0),
            Property::<Self>::sometimes("a long lease outlasts a short request and a vote", |_, world| {
                world.wait.is_some() && world.asks_for == LENGTHS[0] && world.lease > LENGTHS[0]
            }),
        ]
    }
}
