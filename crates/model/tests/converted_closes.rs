use statite_model::check;
use statite_model::converted_closes::*;

/// O915 and O1942.
#[test]
fn a_converted_close_stands_unless_the_earlier_release_reopened_the_session() {
    let verdict = check(ConvertedClosesModel { flaw: None }, 1);
    println!("{verdict}");
    assert!(verdict.holds(), "{verdict}");
}

#[test]
fn every_rule_of_a_converted_close_is_needed() {
    for (flaw, property) in [
        (Flaw::ToldInDoubt, REOPENING_STANDS),
        (Flaw::SettledWithTwoSilent, REOPENING_STANDS),
        (Flaw::EarlierConsentIsForgotten, REOPENING_STANDS),
        (Flaw::LaterConsentCounts, CLOSE_STANDS),
    ] {
        let verdict = check(ConvertedClosesModel { flaw: Some(flaw) }, 1);
        println!("{flaw:?}: {verdict}");
        assert_eq!(verdict.counterexample.map(|it| it.property), Some(property), "{flaw:?}");
    }
}
