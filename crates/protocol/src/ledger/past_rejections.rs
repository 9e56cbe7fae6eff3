//! The latest rejections, for a session that is restored from an earlier save. It must not call those effects again: a
//! gateway may have rejected them, and the service would then apply them after later ones.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Ledger, Rejected};
use crate::Seq;

/// As many as a save can have unanswered, so that a close forgets none.
const MOST_KEPT: usize = 256;
/// For all the bodies together. They go into the tombstone, which is kept for good.
const BODY_BYTES: usize = 4096;
const BAD_GATEWAY: u16 = 502;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PastRejections {
    kept: BTreeMap<Seq, Kept>,
    /// The last effect whose rejection is no longer kept.
    forgotten: Seq,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Kept {
    status: u16,
    original: u16,
    body: Option<Bytes>,
}

impl Kept {
    /// Without its body the answer is replaced, like one that was too long. An empty body would pass for the service's.
    fn answer(&self) -> Rejected {
        let Self { status, original, .. } = *self;
        match self.body.clone() {
            Some(body) => Rejected { status, body, original },
            None => {
                let body = format!("the answer had status {status}, and its body was not kept").into();
                Rejected { status: BAD_GATEWAY, body, original }
            }
        }
    }
}

impl PastRejections {
    pub(super) fn add(&mut self, effect: Seq, Rejected { status, body, original }: &Rejected) {
        // A copy, since the body may be a slice of a far larger buffer.
        let body = (body.len() <= BODY_BYTES).then(|| Bytes::copy_from_slice(body));
        self.kept.insert(effect, Kept { status: *status, original: *original, body });
        if self.kept.len() > MOST_KEPT
            && let Some((oldest, _)) = self.kept.pop_first()
        {
            self.forgotten = oldest;
        }
        let mut room = BODY_BYTES;
        for kept in self.kept.values_mut().rev() {
            kept.body = kept.body.take().filter(|body| body.len() <= room);
            room -= kept.body.as_ref().map_or(0, Bytes::len);
        }
    }

    /// How many of the effects that are unanswered in `saved` may have had a rejection that is forgotten.
    pub fn forgotten_of(&self, saved: &Ledger) -> u64 {
        saved
            .unanswered_numbers()
            .filter(|it| *it <= self.forgotten && !saved.rejected.contains_key(it))
            .count() as u64
    }
}

impl Ledger {
    /// Takes over the original's rejections of the effects that this restored ledger awaits answers to.
    pub fn inherit_rejections(&mut self, original: &PastRejections) {
        for effect in self.unanswered_numbers() {
            if let Some(kept) = original.kept.get(&effect) {
                self.rejected.entry(effect).or_insert_with(|| kept.answer());
            }
        }
    }

    fn unanswered_numbers(&self) -> impl Iterator<Item = Seq> + use<> {
        (self.effects.settled().next().0..=self.effects.last().0).map(Seq)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Effect, Outcome, Step};

    fn awaiting(effects: usize) -> Ledger {
        let made = Step::Effect(Effect { path: "/".into(), body: "effect".into() }.into());
        let mut ledger = Ledger::default();
        ledger.apply(&Outcome { steps: vec![made; effects], ..Outcome::default() });
        ledger
    }

    fn rejection(length: usize) -> Rejected {
        Rejected { status: 500, body: vec![0; length].into(), original: 500 }
    }

    #[test]
    fn only_awaited_rejections_are_inherited_and_a_body_that_was_not_kept_is_not_passed_off_as_empty() {
        let (mut past, mut restored) = (PastRejections::default(), awaiting(4));
        for (effect, length) in [(1, 3000), (2, 3000), (4, 60_000), (5, 0)] {
            past.add(Seq(effect), &rejection(length));
        }
        restored.inherit_rejections(&past);
        let statuses: Vec<_> = restored.rejected.iter().map(|(effect, it)| (effect.0, it.status)).collect();
        assert_eq!(statuses, [(1, 502), (2, 500), (4, 502)]);
        assert_eq!(restored.rejected[&Seq(2)], rejection(3000));
    }

    #[test]
    fn a_save_is_in_doubt_once_a_rejection_that_it_may_lack_is_forgotten() {
        let (mut past, saved) = (PastRejections::default(), awaiting(3));
        (2..258).for_each(|effect| past.add(Seq(effect), &rejection(0)));
        assert_eq!(past.forgotten_of(&saved), 0);
        past.add(Seq(258), &rejection(0));
        assert_eq!((past.forgotten_of(&saved), past.forgotten_of(&awaiting(0))), (2, 0));
    }
}
