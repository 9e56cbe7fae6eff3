//! How much of the log two disks can rebuild, each from its own base, log and bundle. A source emits no further.
//!
//! A commit shows only that two voters have the entries. A voter that has just replaced another may have nothing to
//! replay them on. Its vote still counts, so that the crew can change and the voter can get a base.

use crate::timing::LEASE;
use crate::{Crew, Index, MemberId, Time};

/// What a leader has learnt in its present term.
#[derive(Default)]
pub(super) struct Redundancy {
    /// How far each member's disk can rebuild the session, and when that was heard.
    disks: Vec<(MemberId, Index, Time)>,
    through: Index,
}

impl Redundancy {
    /// It never goes back: what has been emitted may be repeated, whatever has happened to the disks since.
    pub fn through(&self) -> Index {
        self.through
    }

    /// `through` is `None` if the member lacks a base or a bundle.
    pub fn note(&mut self, now: Time, crew: &Crew, member: MemberId, through: Option<Index>) {
        // A member that has fallen silent may have lost its disk.
        self.disks.retain(|&(other, _, heard)| other != member && now.since(heard) < LEASE);
        self.disks.extend(through.map(|through| (member, through, now)));

        // A recovery asks only the voters' hosts. In a joint crew, one host can vote under two identities.
        let before = self.through;
        let ahead =
            self.disks.iter().filter(|it| it.1 > before && crew.electors().any(|voter| voter == it.0));
        for &(voter, own, _) in ahead.clone() {
            for &(_, theirs, _) in ahead.clone().filter(|(other, ..)| other.host() != voter.host()) {
                self.through = self.through.max(own.min(theirs));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{at, crew, member, restarted};

    #[test]
    fn only_two_voters_on_different_hosts_that_have_lately_had_a_base_count() {
        let (mut crew, mut redundancy) = (crew(at(1, 1), &[0, 1, 2]), Redundancy::default());
        (crew.outgoing, crew.learners) = (vec![member(0), member(1), restarted(2)], vec![member(3)]);
        let mut note = |now, member, through: Option<u64>| {
            redundancy.note(now, &crew, member, through.map(Index));
            redundancy.through().0
        };
        assert_eq!(note(Time::ZERO, member(2), Some(9)), 0);
        assert_eq!(note(Time::ZERO, restarted(2), Some(9)), 0, "the same host");
        assert_eq!(note(Time::ZERO, member(3), Some(9)), 0, "a learner");
        assert_eq!(note(Time::ZERO, member(1), None), 0, "no base");
        assert_eq!(note(Time::ZERO, member(0), Some(5)), 5);
        assert_eq!(note(Time::ZERO + LEASE, member(0), Some(7)), 5, "the others have been silent");
    }
}
