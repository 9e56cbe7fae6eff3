//! What the service's record holds if effects that were answered with an error are not in it.
//!
//! Such an answer may have come from a gateway, or from a service that counts only what it has carried out. Its
//! position then differs from the log's for good, although nothing was lost.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Backlog, Digest, Seq, ServicePosition};

/// Stands for the status of an effect that the host could not send.
pub(crate) const UNSENT: u16 = u16::MAX;
pub(crate) const REJECTED_FROM: u16 = 300;
/// The least status of an effect that is left out: only one that was not sent, a server's error, or any that is no
/// success.
const LEFT_OUT_FROM: [u16; 3] = [UNSENT, 500, REJECTED_FROM];
const SUCCESS: u16 = 200;
/// A search for unlogged rejections hashes at most so many bytes, which takes milliseconds.
const SEARCH_BYTES: usize = 32 << 20;
/// Charged for each of its steps beside the body.
const STEP_BYTES: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Rejections {
    records: [Record; 3],
    /// The service's own status for each rejected effect whose answer is not logged yet.
    unsettled: BTreeMap<Seq, u16>,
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
    pub fn set_status(&mut self, number: Seq, status: u16) {
        self.unsettled.insert(number, status);
    }

    /// The first of these effects is about to be settled.
    pub fn settle(&mut self, effects: &Backlog) {
        let number = effects.settled().next();
        let status = self.unsettled.remove(&number).unwrap_or(SUCCESS);
        for (record, least) in self.records.iter_mut().zip(LEFT_OUT_FROM) {
            record.add(effects, number, status >= least);
        }
    }

    /// Whether the service could have applied `count` of these effects, which hash to `digest`.
    pub fn allow(&self, effects: &Backlog, count: Seq, digest: Digest) -> bool {
        let fits = |(mut record, least): (Record, u16)| {
            let mut number = effects.settled();
            while number < effects.last() && number < count + record.left_out {
                number = number.next();
                record.add(
                    effects,
                    number,
                    self.unsettled.get(&number).is_some_and(|&status| status >= least),
                );
            }
            number == count + record.left_out && record.digest == digest
        };
        // Fewer than it has answered with success means that it has forgotten some, which says nothing of the log.
        let has_forgotten = count + self.records[2].left_out < effects.settled();
        let has_all = count >= effects.settled() && effects.accounts_for(count, Some(digest));
        has_forgotten || has_all || self.records.into_iter().zip(LEFT_OUT_FROM).any(fits)
    }

    /// Whether further rejections of unanswered effects explain the position. A record that is merely shorter than the
    /// log may hold effects that the log lacks, so its digest must be matched. The fewest rejections are tried first.
    pub fn allow_with_unlogged(&self, effects: &Backlog, position: ServicePosition) -> bool {
        let mut search = Search { effects, statuses: &self.unsettled, position, budget: SEARCH_BYTES };
        (1..=effects.last().beyond(effects.settled())).any(|unlogged| {
            let mut records = self.records.into_iter().zip(LEFT_OUT_FROM);
            records.any(|(record, least)| search.finds(record, least, effects.settled(), unlogged))
        })
    }
}

struct Search<'a> {
    effects: &'a Backlog,
    statuses: &'a BTreeMap<Seq, u16>,
    position: ServicePosition,
    /// The bytes that may still be hashed.
    budget: usize,
}

impl Search<'_> {
    /// Whether the record of the effects up to `through` leads to the position, with at most so many unlogged rejections.
    fn finds(&mut self, record: Record, least: u16, through: Seq, unlogged: u64) -> bool {
        let (end, number) = (self.position.effects.0.saturating_add(record.left_out), through.next());
        if end <= through.0 {
            return end == through.0 && record.digest == self.position.digest;
        }
        let Some(body) = self.effects.get(number).filter(|_| end <= self.effects.last().0 && self.budget > 0)
        else {
            return false;
        };
        self.budget = self.budget.saturating_sub(STEP_BYTES + body.len());
        let status = self.statuses.get(&number).copied();
        let mut goes_on = |is_left_out, unlogged| {
            let mut record = record;
            record.add(self.effects, number, is_left_out);
            self.finds(record, least, number, unlogged)
        };
        match status {
            Some(status) => goes_on(status >= least, unlogged),
            None => goes_on(false, unlogged) || (unlogged > 0 && goes_on(true, unlogged - 1)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_service_may_lack_the_effects_that_failed_and_may_not_have_others_in_their_place() {
        let (mut effects, mut rejections) = (Backlog::default(), Rejections::default());
        b"abcde".iter().for_each(|&body| effects.push(&[body]));
        for status in [200, 500, 404, 200] {
            rejections.set_status(effects.settled().next(), status);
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
        (1..)
            .zip([UNSENT, 500, 200, 404])
            .for_each(|(number, status)| rejections.set_status(Seq(number), status));
        let allows = |applied: &str| {
            let digest = applied.bytes().fold(Digest::default(), |digest, body| digest.chain(&[body]));
            rejections.allow(&effects, Seq(applied.len() as u64), digest)
        };
        assert!(["", "bcde", "cde", "ce", "c"].into_iter().all(allows));
        assert!(!["acde", "de", "cef"].into_iter().any(allows));
    }

    /// Whether unlogged rejections of effects 1 to `unanswered` explain a record of `applied`. Each body is its number.
    fn explains(unanswered: u64, applied: impl Iterator<Item = u64> + Clone) -> bool {
        let mut effects = Backlog::default();
        (1..=unanswered).for_each(|body| effects.push(&body.to_le_bytes()));
        let digest =
            applied.clone().fold(Digest::default(), |digest, body| digest.chain(&body.to_le_bytes()));
        let position =
            ServicePosition { effects: Seq(applied.count() as u64), digest, term: Default::default() };
        Rejections::default().allow_with_unlogged(&effects, position)
    }

    #[test]
    fn unlogged_rejections_explain_only_a_record_of_the_logs_own_effects_in_their_order() {
        assert!(explains(5, [1, 4, 5].into_iter()) && explains(5, [3].into_iter()));
        assert!(!explains(5, [1, 4, 5, 6].into_iter()) && !explains(5, [4, 1].into_iter()));
        assert!(explains(14, (2..=14).step_by(2)));
        assert!(explains(256, (1..=256).filter(|&it| it != 2)));
        assert!(!explains(256, 200..=257));
    }

    /// Known issue R72.
    #[test]
    #[should_panic(expected = "the log is disputed")]
    fn many_unlogged_rejections_among_many_effects_are_found() {
        assert!(explains(256, (2..=256).step_by(2)), "the log is disputed");
    }
}
