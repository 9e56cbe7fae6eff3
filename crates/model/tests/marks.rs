use statite_model::check;
use statite_model::marks::*;

const BOUNDS: Bounds = Bounds { turns: 2, elections: 2, fences: 1, notes: 2 };

#[track_caller]
fn needs_rule(bounds: Bounds, flaw: Flaw, property: &str) {
    let verdict = check(MarksModel { bounds, flaw: Some(flaw) }, 2);
    println!("{flaw:?}: {verdict}");
    assert_eq!(verdict.counterexample.map(|it| it.property), Some(property));
    let verdict = check(MarksModel { bounds, flaw: None }, 2);
    println!("{verdict}");
    assert!(verdict.holds(), "{verdict}");
}

#[test]
fn a_mark_in_an_earlier_term_would_admit_a_log_that_was_overwritten() {
    needs_rule(Bounds { turns: 1, notes: 1, ..BOUNDS }, Flaw::NoteTheLedger, MARK_COVERS);
}

#[test]
fn a_mark_in_the_successors_term_may_be_on_no_disk() {
    needs_rule(Bounds { elections: 0, ..BOUNDS }, Flaw::NoteTheSourcesTerm, MARK_IS_HELD);
}

#[test]
fn a_deposed_sources_log_may_be_as_long_as_the_mark() {
    needs_rule(Bounds { elections: 1, notes: 1, ..BOUNDS }, Flaw::RankByIndex, MARK_COVERS);
}

#[test]
fn late_notes_and_late_answers_count_only_for_their_own_rank() {
    for flaw in [Flaw::KeepTheLastNote, Flaw::ReleaseOnAnyAnswer] {
        needs_rule(Bounds { elections: 1, fences: 0, ..BOUNDS }, flaw, MARK_COVERS);
    }
}

#[test]
fn a_source_may_be_deposed_while_it_waits_for_a_station() {
    needs_rule(Bounds { turns: 1, elections: 1, ..BOUNDS }, Flaw::ReleaseWithoutLease, ONE_EMITTER);
}
