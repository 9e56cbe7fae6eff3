//! The outside service. It honours keys and terms, and checks the order of what it is sent.

use std::collections::VecDeque;
use std::num::NonZeroU64;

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
    /// The latest effects' bodies and the suffixes of their keys, newest first.
    latest: VecDeque<(Bytes, Option<NonZeroU64>)>,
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
        let Call::Effect { number, suffix, effect } = call else {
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
            self.latest.truncate(REMEMBERED);
            self.latest.push_front((effect.body, suffix));
        } else if let Some((body, first)) = self.latest.get(self.applied.beyond(number) as usize) {
            ensure!(*body == effect.body, OneValuePerNumber, "effect {number} came again with another body");
            ensure!(*first == suffix, EffectsOnce, "effect {number} came again with another key");
        }
        Ok(ServiceAnswer::Effect { number, status: 200, body: Self::answer_to(number) })
    }
}

#[cfg(test)]
mod tests {
    use statite_protocol::Effect;

    use super::*;

    #[test]
    fn an_effect_must_keep_its_key() {
        let mut sink = Sink::default();
        let passes = [7, 7, 0, 8].map(|suffix| {
            let effect = Effect { path: "/".into(), body: Bytes::new() };
            let call = Call::Effect { number: Seq(1), suffix: NonZeroU64::new(suffix), effect };
            sink.serve(Term(9), call, true).is_ok()
        });
        assert_eq!(passes, [true, true, false, false]);
    }
}
