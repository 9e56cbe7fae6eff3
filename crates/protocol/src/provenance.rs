//! The copies that a state has passed through. Two copies that agree prove nothing about the time before one got its state
//! from the other, or both from a third, since damage from then would be in both.

use serde::{Deserialize, Serialize};

use crate::Index;

const COPIES_REMEMBERED: usize = 32;

/// Oldest first. It is part of a base, so it follows the state to disks and to other hosts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Provenance {
    loads: Vec<Load>,
    /// Only for a copy that has diverged: where the last [check](crate::StateCheck) began that it had passed.
    #[serde(default, with = "crate::wire::since7")]
    passed_from: Index,
    /// Likewise: it failed on a check, and on no turn.
    #[serde(default, with = "crate::wire::since7")]
    pub(crate) has_failed_check: bool,
}

/// The copy with this tag took the state as of this entry.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Load {
    tag: u64,
    at: Index,
}

impl Provenance {
    pub(crate) fn note_load(&mut self, tag: u64, at: Index) {
        // A delta sync that failed gives a copy its own state back.
        if self.loads.last().is_none_or(|last| last.tag != tag) {
            self.loads.drain(..self.loads.len().saturating_sub(COPIES_REMEMBERED - 1));
            self.loads.push(Load { tag, at });
        }
    }

    pub(crate) fn having_diverged(&self, passed_from: Index, has_failed_check: bool) -> Self {
        Self { passed_from, has_failed_check, ..self.clone() }
    }

    /// For two that have diverged: whether no one fault can be in both.
    pub(crate) fn is_separate_from(&self, other: &Self) -> bool {
        let passed_from = self.passed_from.min(other.passed_from);
        Self { passed_from, ..Self::default() }.is_outvoted_by(self, other)
    }

    /// Whether this state has all the past that the two have in common, so that no one fault can be in them and not in it.
    /// Passing a check that began after they parted shows that too.
    pub(crate) fn is_outvoted_by(&self, one: &Self, other: &Self) -> bool {
        let forgotten_until = one.forgotten_until().max(other.forgotten_until());
        [(one, other), (other, one)].into_iter().any(|(one, other)| {
            let own = one.parting_from(self);
            match one.parting_from(other) {
                None => forgotten_until
                    .is_none_or(|until| until < self.passed_from || own.is_some_and(|(_, at)| at > until)),
                theirs @ Some((_, at)) => own > theirs || at < self.passed_from,
            }
        })
    }

    /// The place in this list of the last copy that both came through, and the entry at which the first of them left it.
    fn parting_from(&self, other: &Self) -> Option<(usize, Index)> {
        self.loads.iter().enumerate().rev().find_map(|(here, load)| {
            let there = other.loads.iter().position(|it| it == load)?;
            let next = self.loads.get(here + 1).into_iter().chain(other.loads.get(there + 1));
            Some((here, next.map(|it| it.at).min()?))
        })
    }

    fn forgotten_until(&self) -> Option<Index> {
        self.loads.first().filter(|_| self.loads.len() >= COPIES_REMEMBERED).map(|oldest| oldest.at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seeded(donor: &Provenance, tag: u64, at: u64) -> Provenance {
        let mut provenance = donor.clone();
        provenance.note_load(tag, Index(at));
        provenance
    }

    fn founders() -> [Provenance; 3] {
        [1, 2, 3].map(|tag| seeded(&Provenance::default(), tag, 0))
    }

    fn outvoted([a, b, c]: [&Provenance; 3]) -> [bool; 3] {
        [a.is_outvoted_by(b, c), b.is_outvoted_by(c, a), c.is_outvoted_by(a, b)]
    }

    #[test]
    fn two_copies_outvote_a_third_unless_they_share_a_past_that_it_lacks() {
        let [a, b, c] = founders();
        assert_eq!(outvoted([&a, &b, &c]), [true; 3]);
        let (early, late) = (seeded(&a, 4, 10), seeded(&a, 5, 20));
        assert_eq!(outvoted([&a, &b, &early]), [true, false, true]);
        assert_eq!(outvoted([&early, &b, &late]), [true, false, true], "their donor has left");
        assert_eq!(outvoted([&a, &early, &late]), [true, false, true]);
        assert_eq!(outvoted([&a, &early, &seeded(&early, 6, 10)]), [false, true, true]);
        assert_eq!(outvoted([&a, &early, &seeded(&a, 6, 10)]), [false; 3], "an idle copy can be damaged too");
    }

    #[test]
    fn a_shared_past_does_not_count_if_the_third_has_passed_a_check_since() {
        let [a, b, _] = founders();
        let checked = |from| Provenance { passed_from: Index(from), ..b.clone() };
        assert_eq!(
            [9, 10, 11].map(|it| checked(it).is_outvoted_by(&a, &seeded(&a, 4, 10))),
            [false, false, true]
        );
    }

    #[test]
    fn two_copies_are_separate_if_they_parted_before_a_check_that_both_have_passed() {
        let [a, b, _] = founders();
        assert!(a.is_separate_from(&b));
        let are_separate = |(one, other)| {
            let seeded = seeded(&a, 4, 10).having_diverged(Index(other), true);
            a.having_diverged(Index(one), true).is_separate_from(&seeded)
        };
        assert_eq!([(10, 10), (11, 0), (11, 11)].map(are_separate), [false, false, true]);
    }

    #[test]
    fn a_past_that_is_forgotten_may_have_been_shared() {
        let [a, b, _] = founders();
        let far = (10..100).fold(a.clone(), |donor, it| seeded(&donor, it, it));
        assert_eq!(far.loads.len(), COPIES_REMEMBERED);
        assert!(!b.is_outvoted_by(&a, &far));
        assert!(seeded(&a, 200, 200).is_outvoted_by(&a, &far));
    }
}
