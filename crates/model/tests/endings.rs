use statite_model::check;
use statite_model::endings::*;

#[test]
fn closes_owners_and_saves_hold_against_a_crew_that_is_cut_off_and_one_from_backups() {
    let verdict = check(EndingsModel { turns: 2, flaw: None, only: None }, 2);
    println!("{verdict}");
    assert!(verdict.holds(), "{verdict}");
}

#[test]
fn every_rule_of_an_ending_is_needed() {
    for (flaw, property) in [
        (Flaw::CloseUnrecorded, CLOSE_IS_FINAL),
        (Flaw::CloseInAnyGeneration, CLOSE_IS_FINAL),
        (Flaw::ReadBeforeTheGrant, CLOSE_IS_FINAL),
        (Flaw::NoteAfterAnEnding, CLOSE_IS_FINAL),
        (Flaw::DiscardAtOneStation, CLOSE_IS_FINAL),
        (Flaw::ToldOnOneTombstone, DISCARD_IS_TRUE),
        (Flaw::ToldOnOneStation, DISCARD_IS_TRUE),
        (Flaw::OwnerAtOneStation, ONE_OWNER),
        (Flaw::OwnerInAnyOrder, STATIONS_AGREE),
        (Flaw::SaveAtOneStation, SAVE_IS_RESPECTED),
        (Flaw::SaveAfterTheClose, SAVE_IS_RESPECTED),
    ] {
        let verdict = check(EndingsModel { turns: 1, flaw: Some(flaw), only: Some(property) }, 1);
        println!("{flaw:?}: {verdict}");
        assert_eq!(verdict.counterexample.map(|it| it.property), Some(property), "{flaw:?}");
    }
}
