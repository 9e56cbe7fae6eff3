//! An outside service. It honours keys and terms, and checks the order of what it is sent.

use std::collections::BTreeMap;

use bytes::Bytes;
use statite_protocol::{Call, Digest, Seq, ServiceAnswer, ServiceName, ServicePosition, Term, part_digests};

use crate::report::{Checked, ensure};

/// A call can be held up for seconds, but not for this many effects.
const REMEMBERED: usize = 4096;

#[derive(Debug, Default)]
pub struct Sink {
    /// The last effect, and how many there have been.
    applied: Seq,
    count: Seq,
    digest: Digest,
    term: Term,
    /// The latest bodies.
    bodies: BTreeMap<Seq, Bytes>,
}

impl Sink {
    pub fn applied(&self) -> Seq {
        self.applied
    }

    /// What the service says to an effect, first time or not.
    pub fn answer_to(service: &ServiceName, number: Seq) -> Bytes {
        let is_long = service.name().is_some() && number.0.is_multiple_of(7);
        (number.0..).take(if is_long { 20_000 } else { 1 }).flat_map(u64::to_le_bytes).collect()
    }

    pub fn serve(&mut self, term: Term, call: Call, keeps_position: bool) -> Checked<ServiceAnswer> {
        let Call::Effect { number, effect } = call else {
            self.term = self.term.max(term);
            let position = ServicePosition { effects: self.count, digest: self.digest, term: self.term };
            return Ok(ServiceAnswer::Position(keeps_position.then_some(position)));
        };
        if term < self.term {
            return Ok(ServiceAnswer::Failed);
        }
        self.term = term;
        // A named service sees only some of the numbers, so the oracle checks its order.
        let is_named = effect.service.name().is_some();
        ensure!(
            is_named || number <= self.applied.next(),
            EffectsOnce,
            "effect {number} came after {}",
            self.applied
        );
        if number > self.applied || (is_named && !self.bodies.contains_key(&number)) {
            (self.applied, self.count) = (self.applied.max(number), self.count.next());
            self.digest = self.digest.chain(&effect.body);
            if self.bodies.len() > REMEMBERED {
                self.bodies.pop_first();
            }
            self.bodies.insert(number, effect.body);
        } else if let Some(first) = self.bodies.get(&number) {
            ensure!(*first == effect.body, OneValuePerNumber, "effect {number} came again with another body");
        }
        let (status, body, headers) = (200, Self::answer_to(&effect.service, number), String::new());
        let part_digests = part_digests(&body);
        Ok(ServiceAnswer::Detailed { number, status, body, headers, is_cut: false, part_digests })
    }
}
