//! The log holds the digest in each effect's key, although not the effect.
//!
//! A source with damaged memory makes other bytes than a replay does. A session that is restored from that replay must
//! still use the keys that the service may have seen.

use crate::ledger::KeyForm;
use crate::{Ledger, Note, Outcome, Step};

/// For an entry that `ledger` does not have yet.
pub(super) fn note(ledger: &Ledger, outcome: &Outcome) -> Option<Note> {
    let digests = outcome.steps.iter().filter_map(|step| match step {
        Step::Effect(effect) => KeyForm::Digest.suffix(effect),
        _ => None,
    });
    let digests = Vec::from_iter(digests);
    (!digests.is_empty()).then(|| Note::EffectDigests(Box::new((ledger.effects.last().next(), digests))))
}

/// Gives the effects of a replayed entry the source's digests, if it made as many and under the same numbers.
/// Otherwise nothing shows which are the same.
pub(super) fn adopt(ledger: &mut Ledger, outcome: &Outcome, notes: &[Note]) {
    let made = outcome.steps.iter().filter(|step| matches!(step, Step::Effect(_))).count();
    for note in notes {
        if let Note::EffectDigests(logged) = note
            && let (first, digests) = &**logged
            && (*first, digests.len()) == (ledger.effects.last().next(), made)
        {
            ledger.logged_digests.extend((0..).map(|ahead| *first + ahead).zip(digests.iter().copied()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BaseMetadata, Effect, Seq};

    fn making(bodies: &[&'static str]) -> Outcome {
        let effect =
            |body: &&'static str| Step::Effect(Effect { path: "/".into(), body: (*body).into() }.into());
        Outcome { steps: bodies.iter().map(effect).collect(), ..Outcome::default() }
    }

    /// Each entry's effects on the source and in the replay. Returns which of the restored effects have the source's keys.
    fn same_keys(entries: &[(&[&'static str], &[&'static str])]) -> Vec<bool> {
        let (mut source, mut replay) = (Ledger::default(), BaseMetadata::default());
        source.then(Step::Note(Note::DigestsFrom(Seq(1))));
        replay.ledger = source.clone();
        for (made, replayed) in entries.iter().map(|(made, replayed)| (making(made), making(replayed))) {
            adopt(&mut replay.ledger, &replayed, note(&source, &made).as_slice());
            source.apply(&made);
            replay.ledger.apply(&replayed);
        }
        let restored = replay.into_restored().ledger;
        restored.effects_to_call().map(|it| restored.key_suffix(it) == source.key_suffix(it)).collect()
    }

    #[test]
    fn a_replayed_effect_has_the_sources_key_while_they_make_as_many() {
        assert_eq!(same_keys(&[(&["a", "b"], &["a", "x"]), (&["c"], &["y"])]), [true; 3]);
        assert_eq!(
            same_keys(&[(&["a"], &["x"]), (&["b", "c"], &["y"]), (&["d"], &["z"])]),
            [true, false, false]
        );
        assert_eq!(same_keys(&[(&[], &["x"]), (&["a"], &["y"])]), [false; 2]);
    }
}
