//! What a service's own record may hold of this session's effects.
//!
//! An error may have come from a gateway, or from a service that counts only what it has carried out. Its
//! position then differs from the log's for good, although nothing was lost.

use serde::{Deserialize, Serialize};

use super::Unanswered;
use crate::{Digest, Rejected, Seq, ServicePosition};

pub const REJECTED_FROM: u16 = 300;
/// For each tally, the least severe rejection that it leaves out.
const LEFT_OUT_FROM: [Option<Severity>; 4] =
    [None, Some(Severity::Unsent), Some(Severity::ServerError), Some(Severity::Refusal)];

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Severity {
    Refusal,
    ServerError,
    Unsent,
}

impl Severity {
    fn of(rejected: &Rejected) -> Self {
        match rejected {
            Rejected { is_unsent: true, .. } => Self::Unsent,
            Rejected { status: 500.., .. } => Self::ServerError,
            _ => Self::Refusal,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ServiceRecord {
    tallies: [Tally; 4],
    /// The service may or may not have applied each of these.
    given_up: u64,
}

/// The answered effects that it counts, and the digest of their bodies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Tally {
    count: Seq,
    digest: Digest,
}

impl Tally {
    fn add(&mut self, Unanswered { effect, rejection, .. }: &Unanswered, least: Option<Severity>) {
        if least.is_none() || rejection.as_ref().map(Severity::of) < least {
            *self = Self { count: self.count.next(), digest: self.digest.chain(&effect.body) };
        }
    }
}

impl ServiceRecord {
    pub fn settle(&mut self, answered: &Unanswered) {
        self.tallies.iter_mut().zip(LEFT_OUT_FROM).for_each(|(tally, least)| tally.add(answered, least));
    }

    pub fn give_up(&mut self) {
        self.given_up += 1;
    }

    /// How many effects have been answered or given up.
    pub fn settled(&self) -> Seq {
        self.tallies[0].count + self.given_up
    }

    pub fn is_exact(&self) -> bool {
        self.given_up == 0
    }

    /// Whether the service could have got to `position` by the settled effects and the first few `unanswered` ones.
    pub fn allows(&self, unanswered: &[&Unanswered], position: ServicePosition) -> bool {
        let stated = Tally { count: position.effects, digest: position.digest };
        if !self.is_exact() {
            return stated.count <= self.settled() + unanswered.len() as u64;
        }
        let fits = |(mut tally, least): (Tally, _)| {
            for effect in unanswered {
                if tally.count < stated.count {
                    tally.add(effect, least);
                }
            }
            tally == stated
        };
        // Fewer than it has answered with success means that it has forgotten some, which says nothing of the log.
        let [.., successes] = self.tallies;
        stated.count < successes.count || self.tallies.into_iter().zip(LEFT_OUT_FROM).any(fits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Effect, EffectChange, EffectQueues, ServiceName, Term};

    fn five_effects() -> EffectQueues {
        let mut effects = EffectQueues::default();
        b"abcde".iter().for_each(|&body| effects.push(Effect::post("/", vec![body].into())));
        effects
    }

    fn allows(effects: &EffectQueues, service: &str, applied: &str) -> bool {
        let digest = applied.bytes().fold(Digest::default(), |digest, body| digest.chain(&[body]));
        let position = ServicePosition { effects: Seq(applied.len() as u64), digest, term: Term(1) };
        effects.contradiction(&ServiceName::new(service), position).is_none()
    }

    #[test]
    fn a_service_may_lack_the_effects_that_failed_and_may_not_have_others_in_their_place() {
        let mut effects = five_effects();
        effects.reject(Seq(2), &Rejected::whole(500, "".into()));
        effects.reject(Seq(3), &Rejected::whole(404, "".into()));
        (1..=4).for_each(|number| effects.answer(Seq(number), 0));
        let allows = |applied| allows(&effects, "", applied);
        assert!(["a", "ad", "ade", "acd", "acde", "abcd", "abcde"].into_iter().all(allows));
        assert!(!["adx", "adef", "acdef", "abcdef"].into_iter().any(allows));
    }

    #[test]
    fn effects_are_left_out_before_their_answers_are_logged_and_one_that_was_not_sent_always_is() {
        let mut effects = five_effects();
        effects.reject(Seq(1), &Rejected { is_unsent: true, ..Rejected::whole(403, "".into()) });
        effects.reject(Seq(2), &Rejected::whole(500, "".into()));
        effects.reject(Seq(4), &Rejected::whole(404, "".into()));
        let allows = |applied| allows(&effects, "", applied);
        assert!(["", "bcde", "cde", "ce", "c"].into_iter().all(allows));
        assert!(!["acde", "de", "cef"].into_iter().any(allows));
    }

    #[test]
    fn each_service_counts_its_own_and_may_or_may_not_have_one_that_was_given_up() {
        let mut effects = five_effects();
        effects.push(Effect { service: ServiceName::new("other"), ..Effect::post("/", "x".into()) });
        effects.change(&EffectChange::GivenUp(Seq(2)));
        assert_eq!(["", "x", "a", "xy"].map(|it| allows(&effects, "other", it)), [true, true, false, false]);
        assert_eq!(["acde", "acbde", "abcdef"].map(|it| allows(&effects, "", it)), [true, true, false]);
        assert_eq!(["", "other"].map(|it| effects.is_exact_for(&ServiceName::new(it))), [false, true]);
    }
}
