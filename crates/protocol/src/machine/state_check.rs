//! A copy's part in a [`StateCheck`](crate::StateCheck). It comes before an entry's turns, since one that fails leaves the
//! source's copy half changed.

use super::Machine;
use crate::{App, CheckedSlices, Digest, Note};

impl<A: App> Machine<A> {
    /// A batch may have been sent ahead of the one that completed the check.
    pub(super) fn fill_in_check(&self, notes: &mut Vec<Note>) {
        notes.retain_mut(|note| match note {
            Note::Checked(asked) => self.check(asked).map(|found| **asked = found).is_some(),
            _ => true,
        });
    }

    pub(super) fn passes_check(&self, notes: &[Note]) -> bool {
        notes.iter().all(|note| match note {
            Note::Checked(logged) => self.check(logged) == Some(**logged),
            _ => true,
        })
    }

    fn check(&self, slices: &CheckedSlices) -> Option<CheckedSlices> {
        let first = self.base_metadata.ledger.state_check.next_slice(slices.voters)?;
        let (digest, reaches_end) = self.app.digest_slices(first..first.saturating_add(slices.count));
        Some(CheckedSlices { digest: Digest(digest), reaches_end, ..*slices })
    }
}
