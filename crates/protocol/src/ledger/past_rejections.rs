//! The latest rejections, for another session that awaits the same effects. It must not call those effects again: a
//! gateway may have rejected them, and the service would then apply them after later ones.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Rejected;
use crate::{Ancestor, EffectKey, Seq, SessionId};

/// As many as a save can have unanswered, so that a close forgets none.
const MOST_KEPT: usize = 256;
/// For all the bodies together. They go into the tombstone, which is kept for good.
const BODY_BYTES: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PastRejections {
    kept: BTreeMap<Seq, Kept>,
    /// The last effect whose rejection is no longer kept.
    forgotten: Seq,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Kept {
    answer: Rejected,
    /// The session that made the effect, if that is recorded. A restored session's tombstone has nothing else to tell it by.
    maker: Option<SessionId>,
}

impl PastRejections {
    pub(super) fn add(&mut self, effect: Seq, rejected: &Rejected) {
        // A copy, since the body may be a slice of a far larger buffer.
        let answer = Rejected { body: Bytes::copy_from_slice(&rejected.body), ..*rejected };
        self.kept.insert(effect, Kept { answer, maker: None });
        if self.kept.len() > MOST_KEPT
            && let Some((oldest, _)) = self.kept.pop_first()
        {
            self.forgotten = self.forgotten.max(oldest);
        }
        let mut room = BODY_BYTES;
        for Kept { answer, .. } in self.kept.values_mut().rev() {
            match room.checked_sub(answer.body.len()) {
                Some(left) => room = left,
                None => (answer.body, answer.is_cut) = (Bytes::new(), true),
            }
        }
    }

    /// Those of a session of which only the number of its last rejected effect is known.
    pub fn unknown_through(last: Seq) -> Self {
        Self { kept: BTreeMap::new(), forgotten: last }
    }

    pub fn last(&self) -> Seq {
        self.kept.last_key_value().map_or(self.forgotten, |(&effect, _)| effect)
    }

    /// For use outside `session`, where an effect's number does not say whose it is.
    pub(crate) fn with_makers(mut self, session: SessionId, ancestors: &[Ancestor]) -> Self {
        for (&effect, kept) in self.kept.iter_mut().filter(|_| !ancestors.is_empty()) {
            kept.maker = Some(EffectKey::of(effect, session, ancestors).session);
        }
        self
    }

    /// The rejection of the effect that `maker` made with this number, if these are the rejections of `session`.
    pub fn of(&self, session: SessionId, effect: Seq, maker: SessionId) -> Option<Rejected> {
        self.kept.get(&effect).filter(|it| it.maker.unwrap_or(session) == maker).map(|it| it.answer.clone())
    }

    /// Whether [`of`](Self::of) could miss a rejection with this number. Only in a restored session can the maker be
    /// in doubt.
    pub fn is_unsure_of(&self, effect: Seq, is_restored: bool) -> bool {
        self.kept.get(&effect).map_or(effect <= self.forgotten, |it| is_restored && it.maker.is_none())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Term;

    const ORIGINAL: SessionId = SessionId([1; 16]);
    const COPY: SessionId = SessionId([2; 16]);

    fn rejection(length: usize) -> Rejected {
        Rejected::whole(500, vec![0; length].into())
    }

    #[test]
    fn only_awaited_rejections_are_inherited_and_a_body_that_was_not_kept_is_not_passed_off_as_empty() {
        let mut past = PastRejections::default();
        for (effect, length) in [(1, 3000), (2, 3000), (4, 60_000), (5, 0)] {
            past.add(Seq(effect), &rejection(length));
        }
        let answer = |effect| past.of(ORIGINAL, Seq(effect), ORIGINAL);
        let are_cut: Vec<_> = (1..=4).filter_map(|effect| Some((effect, answer(effect)?.is_cut))).collect();
        assert_eq!(are_cut, [(1, true), (2, false), (4, true)]);
        assert_eq!(answer(2), Some(rejection(3000)));
    }

    #[test]
    fn a_save_is_in_doubt_once_a_rejection_that_it_may_lack_is_forgotten() {
        let mut past = PastRejections::default();
        let doubts = |past: &PastRejections| (1..=3).filter(|&it| past.is_unsure_of(Seq(it), false)).count();
        (2..258).for_each(|effect| past.add(Seq(effect), &rejection(0)));
        assert_eq!(doubts(&past), 0);
        past.add(Seq(258), &rejection(0));
        assert_eq!(doubts(&past), 2);
    }

    #[test]
    fn a_copys_own_effect_is_not_taken_for_the_originals_with_that_number() {
        let mut past = PastRejections::default();
        (1..=2).for_each(|effect| past.add(Seq(effect), &rejection(1)));
        let past = past.with_makers(COPY, &[Ancestor { session: ORIGINAL, effects: Seq(1), term: Term(1) }]);
        assert_eq!([1, 2].map(|effect| past.of(COPY, Seq(effect), ORIGINAL)), [Some(rejection(1)), None]);
        assert!(!past.is_unsure_of(Seq(2), true));
    }

    #[test]
    fn a_rejection_without_a_maker_is_in_doubt_only_in_a_copy() {
        let mut past = PastRejections::default();
        past.add(Seq(2), &rejection(3));
        assert_eq!(past.of(ORIGINAL, Seq(2), ORIGINAL), Some(rejection(3)));
        assert_eq!([false, true].map(|is_restored| past.is_unsure_of(Seq(2), is_restored)), [false, true]);
    }
}
