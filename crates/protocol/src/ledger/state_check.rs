//! Compares the whole state of all copies, each time that the voters have changed.
//!
//! A new member has whatever damage its donor had. Once two members were replaced, all copies could have it, and agree. So
//! the source logs digests of its whole state while an earlier voter is still there to differ. It does that a few slices to
//! an entry, since a large state would otherwise stop the turns. See `journal/checking-seeded-copies.md`.

use serde::{Deserialize, Serialize};

use crate::{Digest, Index};

/// How far the latest check has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StateCheck {
    voters: Digest,
    began: Index,
    /// `None` once it is complete.
    next_slice: Option<u32>,
    /// Where the last complete one began. Damage from before that entry is in every copy that has got this far, or in none.
    pub(crate) passed_from: Index,
}

/// The next slices of the state, as they were before the turns of the entry that has this.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CheckedSlices {
    /// Of the voters' identities. Another value begins a new check.
    pub voters: Digest,
    pub count: u32,
    /// The copy that runs the batch fills these two in.
    pub digest: Digest,
    pub reaches_end: bool,
}

impl StateCheck {
    /// `None` if these voters have had their check.
    pub(crate) fn next_slice(&self, voters: Digest) -> Option<u32> {
        if voters == self.voters { self.next_slice } else { Some(0) }
    }

    pub(crate) fn note(&mut self, at: Index, slices: &CheckedSlices) {
        let Some(first) = self.next_slice(slices.voters) else { return };
        if first == 0 {
            (self.voters, self.began) = (slices.voters, at);
        }
        self.next_slice = (!slices.reaches_end).then(|| first.saturating_add(slices.count));
        if slices.reaches_end {
            self.passed_from = self.began;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_check_counts_from_its_first_entry_once_it_is_complete_and_new_voters_begin_another() {
        let mut check = StateCheck::default();
        let steps = [(1, 5, false), (2, 6, false), (2, 7, false), (2, 8, true), (3, 9, false)];
        let seen = steps.map(|(voters, at, reaches_end)| {
            let voters = Digest(voters);
            check.note(Index(at), &CheckedSlices { voters, count: 4, digest: Digest(0), reaches_end });
            (check.next_slice(voters), check.passed_from.0)
        });
        assert_eq!(seen, [(Some(4), 0), (Some(4), 0), (Some(8), 0), (None, 6), (Some(4), 6)]);
    }
}
