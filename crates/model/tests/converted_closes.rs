use statite_model::check;
use statite_model::converted_closes::*;

#[test]
fn a_converted_close_stands_unless_the_earlier_release_reopened_the_session() {
    let verdict = check(ConvertedClosesModel { may_upgrade_unresumed: false, flaw: None }, 1);
    println!("{verdict}");
    assert!(verdict.holds(), "{verdict}");
}

#[test]
fn every_rule_of_a_converted_close_is_needed() {
    for (flaw, property) in [
        (Flaw::ToldInDoubt, REOPENING_STANDS),
        (Flaw::SettledWithTwoSilent, REOPENING_STANDS),
        (Flaw::LaterConsentCoversNothing, REOPENING_STANDS),
        (Flaw::NewRecoveryLooksOld, CLOSE_STANDS),
    ] {
        let verdict = check(ConvertedClosesModel { may_upgrade_unresumed: false, flaw: Some(flaw) }, 1);
        println!("{flaw:?}: {verdict}");
        assert_eq!(verdict.counterexample.map(|it| it.property), Some(property), "{flaw:?}");
    }
}

/// O1942, which is open.
#[test]
#[should_panic(expected = "a tombstone gives way to no other crew")]
fn it_stands_against_backups_that_the_earlier_release_had_only_started() {
    let verdict = check(ConvertedClosesModel { may_upgrade_unresumed: true, flaw: None }, 1);
    assert!(verdict.holds(), "{verdict}");
}
