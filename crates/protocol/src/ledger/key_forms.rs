//! What follows the session and the number in each effect's key.
//!
//! A recovery from old disks numbers its effects as the history that it lost did, and may not know that it has lost any.
//! So a key ends with a digest of its effect: one that is made again has the key that it had, and any other has a new one.
//! An effect that an earlier release logged keeps the key that it may have been sent with.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

use crate::{Digest, Effect, Seq, Term};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum KeyForm {
    /// Nothing follows.
    Plain,
    /// That of the last recovery. Only stored version 5 began this form.
    Generation(Term),
    Digest,
}

impl KeyForm {
    /// Services store this, so it must never change. A digest fits a signed integer.
    pub fn suffix(self, effect: &Effect) -> Option<NonZeroU64> {
        NonZeroU64::new(match self {
            Self::Plain => 0,
            Self::Generation(generation) => generation.0,
            Self::Digest => {
                (Digest::default().chain(effect.path.as_bytes()).chain(&effect.body).0 >> 1).max(1)
            }
        })
    }
}

/// Each form with its first effect, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct KeyForms(Vec<(Seq, KeyForm)>);

impl KeyForms {
    pub fn of(&self, effect: Seq) -> KeyForm {
        self.0.iter().rfind(|&&(first, _)| first <= effect).map_or(KeyForm::Plain, |&(_, form)| form)
    }

    /// Effects up to `told` are never sent again, so theirs are forgotten.
    pub fn begin(&mut self, form: KeyForm, first: Seq, told: Seq) {
        self.0.retain(|&(earlier, _)| earlier < first);
        self.0.push((first, form));
        self.0.drain(..self.0.iter().rposition(|&(first, _)| first <= told.next()).unwrap_or(0));
        self.0.drain(..self.0.iter().take_while(|&&(_, form)| form == KeyForm::Plain).count());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_digest_covers_the_path_and_the_body_and_is_the_same_in_every_release() {
        let digests = [("/a", "bc"), ("/ab", "c"), ("/b", "bc"), ("/a", "bd")].map(|(path, body)| {
            KeyForm::Digest.suffix(&Effect { path: path.into(), body: body.into() }).unwrap().get()
        });
        assert_eq!(
            digests,
            [4329123213977483836, 4043161614409365750, 7489071752199874809, 545400824166895463]
        );
    }
}
