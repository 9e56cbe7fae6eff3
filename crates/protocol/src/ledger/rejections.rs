//! What the service's record holds if effects that were answered with an error are not in it.
//!
//! Such an answer may have come from a gateway, or from a service that counts only what it has carried out. Its
//! position then differs from the log's for good, although nothing was lost.

use serde::{Deserialize, Serialize};

use crate::{Backlog, Digest, Seq};

/// The least status of an effect that is left out: a server's error, or any that is no success.
const LEFT_OUT_FROM: [u16; 2] = [500, 300];

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Rejections([Record; 2]);

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Record {
    left_out: u64,
    /// Chained over the other answered effects.
    digest: Digest,
}

impl Rejections {
    /// The first of these effects is about to be settled with this status.
    pub fn note(&mut self, effects: &Backlog, status: u16) {
        let number = effects.settled().next();
        for (record, least) in self.0.iter_mut().zip(LEFT_OUT_FROM) {
            if status >= least && !effects.is_inherited(number) {
                record.left_out += 1;
            } else {
                record.digest = effects.chain_through(record.digest, number);
            }
        }
    }

    /// Whether the service could have applied `count` of these effects, which hash to `digest`.
    pub fn allow(&self, effects: &Backlog, count: Seq, digest: Digest) -> bool {
        let fits = |&Record { left_out, digest: so_far }: &Record| {
            let number = count + left_out;
            (effects.settled()..=effects.last()).contains(&number)
                && effects.chain_through(so_far, number) == digest
        };
        // Fewer than it has answered with success means that it has forgotten some, which says nothing of the log.
        let has_forgotten = count + self.0[1].left_out < effects.settled();
        let has_all = count >= effects.settled() && effects.accounts_for(count, Some(digest));
        has_forgotten || has_all || self.0.iter().any(fits)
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
            rejections.note(&effects, status);
            effects.settle(effects.settled().next());
        }
        let allows = |applied: &str| {
            let digest = applied.bytes().fold(Digest::default(), |digest, body| digest.chain(&[body]));
            rejections.allow(&effects, Seq(applied.len() as u64), digest)
        };
        assert!(["a", "ad", "ade", "acd", "acde", "abcd", "abcde"].into_iter().all(allows));
        assert!(!["adx", "adef", "acdef", "abcdef"].into_iter().any(allows));
    }
}
