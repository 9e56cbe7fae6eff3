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
    /// The number of the last effect that it has applied.
    applied: Seq,
    /// How many it has applied, which is more once a rollback has given a number to a second effect.
    count: Seq,
    digest: Digest,
    term: Term,
    /// Newest first.
    latest: VecDeque<Applied>,
}

#[derive(Debug)]
struct Applied {
    number: Seq,
    suffix: Option<NonZeroU64>,
    body: Bytes,
    /// That of the last call for it.
    term: Term,
}

impl Sink {
    pub fn applied(&self) -> Seq {
        self.applied
    }

    /// What the service says to an effect, first time or not.
    pub fn answer_to(number: Seq) -> Bytes {
        Bytes::copy_from_slice(&number.0.to_le_bytes())
    }

    /// `is_shared` says whether an effect of an earlier call's term is in the history of this call's term too.
    pub fn serve(
        &mut self,
        term: Term,
        call: Call,
        keeps_position: bool,
        is_shared: impl Fn(Term, Seq) -> bool,
    ) -> Checked<ServiceAnswer> {
        let Call::Effect { number, suffix, effect } = call else {
            self.term = self.term.max(if let Call::RepeatedPosition(first) = call { first } else { term });
            let position = ServicePosition { effects: self.count, digest: self.digest, term: self.term };
            return Ok(ServiceAnswer::Position(keeps_position.then_some(position)));
        };
        if term < self.term {
            return Ok(ServiceAnswer::Failed);
        }
        self.term = term;
        let find = |number| self.latest.iter().find(|it| it.number == number && is_shared(it.term, number));
        let before = number - 1;
        ensure!(
            before == Seq(0) || find(before).is_some(),
            EffectsOnce,
            "effect {number} came before {before}"
        );
        if let Some(first) = find(number) {
            ensure!(
                first.body == effect.body,
                OneValuePerNumber,
                "effect {number} came again with another body"
            );
            ensure!(first.suffix == suffix, EffectsOnce, "effect {number} came again with another key");
        }
        let is_alike =
            |it: &&mut Applied| it.number == number && (it.suffix == suffix || it.body == effect.body);
        if let Some(first) = self.latest.iter_mut().find(is_alike) {
            ensure!(
                first.body == effect.body,
                EffectsOnce,
                "a new effect {number} has the key of a lost one"
            );
            ensure!(first.suffix == suffix, EffectsOnce, "lost effect {number} came again with another key");
            first.term = term;
        } else {
            (self.applied, self.count, self.digest) =
                (number, self.count.next(), self.digest.chain(&effect.body));
            self.latest.truncate(REMEMBERED);
            self.latest.push_front(Applied { number, suffix, body: effect.body, term });
        }
        Ok(ServiceAnswer::Effect { number, status: 200, body: Self::answer_to(number) })
    }
}

#[cfg(test)]
mod tests {
    use statite_protocol::Effect;

    use super::*;

    /// Each call is a number, a suffix and a body. Before the last, a rollback leaves only `kept` effects.
    fn passes(calls: &[(u64, u64, &'static str)], kept: u64) -> bool {
        let mut sink = Sink::default();
        calls.iter().zip(1..).all(|(&(number, suffix, body), term)| {
            let effect = Effect { path: "/".into(), body: body.into() };
            let call = Call::Effect { number: Seq(number), suffix: NonZeroU64::new(suffix), effect };
            let follows_rollback = term == calls.len() as u64;
            sink.serve(Term(term), call, true, |_, it| !follows_rollback || it.0 <= kept).is_ok()
        })
    }

    #[test]
    fn an_effect_must_keep_its_key() {
        for kept in [0, 1] {
            assert_eq!(
                [7, 0, 8].map(|key| passes(&[(1, 7, "a"), (1, key, "a")], kept)),
                [true, false, false]
            );
        }
    }

    #[test]
    fn a_number_has_a_second_effect_only_if_the_first_was_lost_and_only_under_a_new_key() {
        let passed =
            [(0, 8), (0, 7), (1, 8), (1, 7)].map(|(kept, key)| passes(&[(1, 7, "a"), (1, key, "b")], kept));
        assert_eq!(passed, [true, false, false, false]);
    }

    #[test]
    fn a_lost_effect_fills_no_gap() {
        assert_eq!([1, 0].map(|kept| passes(&[(1, 7, "a"), (2, 8, "b")], kept)), [true, false]);
        assert!(!passes(&[(1, 7, "a"), (3, 8, "b")], 1));
    }
}
