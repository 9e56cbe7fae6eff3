//! The outside service. It honours keys and terms, and checks the order of what it is sent.

use std::collections::VecDeque;

use bytes::Bytes;
use statite_protocol::{Call, Digest, Seq, ServiceAnswer, ServicePosition, Term};

use crate::report::{Checked, ensure};

/// A call can be held up for seconds, but not for this many effects.
const REMEMBERED: usize = 4096;

#[derive(Debug, Default)]
pub struct Sink {
    applied: Seq,
    digest: Digest,
    term: Term,
    /// The latest bodies, newest first.
    bodies: VecDeque<Bytes>,
}

impl Sink {
    pub fn applied(&self) -> Seq {
        self.applied
    }

    /// What the service says to an effect, first time or not.
    pub fn answer_to(number: Seq) -> Bytes {
        Bytes::copy_from_slice(&number.0.to_le_bytes())
    }

    pub fn serve(&mut self, term: Term, call: Call, keeps_position: bool) -> Checked<ServiceAnswer> {
        let Call::Effect { number, effect, .. } = call else {
            self.term = self.term.max(term);
            let position = ServicePosition { effects: self.applied, digest: self.digest, term: self.term };
            return Ok(ServiceAnswer::Position(keeps_position.then_some(position)));
        };
        if term < self.term {
            return Ok(ServiceAnswer::Failed);
        }
        self.term = term;
        ensure!(number <= self.applied.next(), EffectsOnce, "effect {number} came after {}", self.applied);
        if number > self.applied {
            (self.applied, self.digest) = (number, self.digest.chain(&effect.body));
            self.bodies.truncate(REMEMBERED);
            self.bodies.push_front(effect.body);
        } else if let Some(first) = self.bodies.get(self.applied.beyond(number) as usize) {
            ensure!(*first == effect.body, OneValuePerNumber, "effect {number} came again with another body");
        }
        Ok(ServiceAnswer::Effect { number, status: 200, body: Self::answer_to(number) })
    }
}
