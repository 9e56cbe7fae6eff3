use statite_model::check;
use statite_model::early_notes::*;

const QUIET: Bounds = Bounds { turns: 1, elections: 0, has_swap: false, is_recovering: false };

#[track_caller]
fn needs_rules(bounds: Bounds, flaws: &[Flaw], property: &str) {
    for &flaw in flaws {
        let verdict = check(EarlyNotesModel { bounds, flaw: Some(flaw) }, 1);
        println!("{flaw:?}: {verdict}");
        assert_eq!(verdict.counterexample.map(|it| it.property), Some(property));
    }
    let verdict = check(EarlyNotesModel { bounds, flaw: None }, 2);
    println!("{verdict}");
    assert!(verdict.holds(), "{verdict}");
}

#[test]
fn an_early_mark_is_on_two_disks() {
    needs_rules(QUIET, &[Flaw::OfferUnsynced, Flaw::NoteUnsynced], POWER_CUT_NEEDS_NOBODY);
}

#[test]
fn an_earlier_terms_entry_can_be_overwritten_although_two_disks_have_it() {
    needs_rules(Bounds { elections: 2, ..QUIET }, &[Flaw::NoteEarlierTerm], MARK_COVERS);
}

#[test]
fn a_recovery_that_is_not_confirmed_has_no_rank() {
    let bounds = Bounds { is_recovering: true, elections: 1, ..QUIET };
    needs_rules(bounds, &[Flaw::OfferUnconfirmed], POWER_CUT_NEEDS_NOBODY);
}

#[test]
fn both_disks_must_be_of_the_crew_that_a_recovery_reads() {
    let flaws = [Flaw::OfferToLearner, Flaw::OfferWhileCrewChanges, Flaw::TrustUncommittedCrew];
    needs_rules(Bounds { has_swap: true, ..QUIET }, &flaws, POWER_CUT_NEEDS_NOBODY);
}
