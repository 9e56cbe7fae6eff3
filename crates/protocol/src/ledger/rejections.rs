//! What the service's record holds if effects that were answered with an error are not in it.
//!
//! Such an answer may have come from a gateway, or from a service that counts only what it has carried out. Its
//! position then differs from the log's for good, although nothing was lost.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Backlog, Digest, Rejected, Seq};

pub(crate) const REJECTED_FROM: u16 = 300;
/// For each record, the least severe rejection that it leaves out.
const LEFT_OUT_FROM: [Severity; 3] = [Severity::Unsent, Severity::ServerError, Severity::Refusal];

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
enum Severity {
    Refusal,
    ServerError,
    Unsent,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Rejections {
    records: [Record; 3],
    /// Each rejected effect whose answer is not logged yet.
    unsettled: BTreeMap<Seq, Severity>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Record {
    left_out: u64,
    /// Chained over the other answered effects.
    digest: Digest,
}

impl Record {
    /// An inherited effect is in another session's record, and is only counted here.
    fn add(&mut self, effects: &Backlog, number: Seq, is_left_out: bool) {
        match effects.get(number).filter(|_| !effects.is_inherited(number)) {
            Some(_) if is_left_out => self.left_out += 1,
            Some(body) => self.digest = self.digest.chain(body),
            None => {}
        }
    }
}

impl Rejections {
    pub fn add(&mut self, number: Seq, rejected: &Rejected) {
        let severity = match rejected {
            Rejected { is_unsent: true, .. } => Severity::Unsent,
            Rejected { status: 500.., .. } => Severity::ServerError,
            _ => Severity::Refusal,
        };
        self.unsettled.insert(number, severity);
    }

    /// The first of these effects is about to be settled.
    pub fn settle(&mut self, effects: &Backlog) {
        let number = effects.settled().next();
        let severity = self.unsettled.remove(&number);
        for (record, least) in self.records.iter_mut().zip(LEFT_OUT_FROM) {
            record.add(effects, number, severity >= Some(least));
        }
    }

    /// Whether the service could have applied `count` of these effects, which hash to `digest`.
    pub fn allow(&self, effects: &Backlog, count: Seq, digest: Digest) -> bool {
        let fits = |(mut record, least): (Record, Severity)| {
            let mut number = effects.settled();
            while number < effects.last() && number < count + record.left_out {
                number = number.next();
                record.add(effects, number, self.unsettled.get(&number).is_some_and(|&it| it >= least));
            }
            number == count + record.left_out && record.digest == digest
        };
        // Fewer than it has answered with success means that it has forgotten some, which says nothing of the log.
        let has_forgotten = count + self.records[2].left_out < effects.settled();
        let has_all = count >= effects.settled() && effects.accounts_for(count, Some(digest));
        has_forgotten || has_all || self.records.into_iter().zip(LEFT_OUT_FROM).any(fits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_service_may_lack_the_effects_that_failed_and_may_not_have_others_in_their_place() {
        let (mut effects, mut rejections) = (Backlog::default(), Rejections::default());
        b"abcde".iter().for_each(|&body| effects.push(&[body]));
        rejections.add(Seq(2), &Rejected::whole(500, "".into()));
        rejections.add(Seq(3), &Rejected::whole(404, "".into()));
        for _ in 0..4 {
            rejections.settle(&effects);
            effects.settle(effects.settled().next());
        }
        let allows = |applied: &str| {
            let digest = applied.bytes().fold(Digest::default(), |digest, body| digest.chain(&[body]));
            rejections.allow(&effects, Seq(applied.len() as u64), digest)
        };
        assert!(["a", "ad", "ade", "acd", "acde", "abcd", "abcde"].into_iter().all(allows));
        assert!(!["adx", "adef", "acdef", "abcdef"].into_iter().any(allows));
    }

    #[test]
    fn effects_are_left_out_before_their_answers_are_logged_and_one_that_was_not_sent_always_is() {
        let (mut effects, mut rejections) = (Backlog::default(), Rejections::default());
        b"abcde".iter().for_each(|&body| effects.push(&[body]));
        rejections.add(Seq(1), &Rejected { is_unsent: true, ..Rejected::whole(403, "".into()) });
        rejections.add(Seq(2), &Rejected::whole(500, "".into()));
        rejections.add(Seq(4), &Rejected::whole(404, "".into()));
        let allows = |applied: &str| {
            let digest = applied.bytes().fold(Digest::default(), |digest, body| digest.chain(&[body]));
            rejections.allow(&effects, Seq(applied.len() as u64), digest)
        };
        assert!(["", "bcde", "cde", "ce", "c"].into_iter().all(allows));
        assert!(!["acde", "de", "cef"].into_iter().any(allows));
    }
}
