use statite_model::calls::*;
use statite_model::check;

#[test]
fn a_call_is_sent_at_most_once_and_its_outcome_is_true() {
    let verdict = check(CallsModel { flaw: None }, 1);
    println!("{verdict}");
    assert!(verdict.holds(), "{verdict}");
}

#[test]
fn every_rule_of_at_most_once_is_needed() {
    for flaw in [
        Flaw::SendsBeforeNote,
        Flaw::ForgottenIsUnsent,
        Flaw::SendsAfterRelease,
        Flaw::RetriesAfterWriting,
        Flaw::ReleasesWhileRunning,
        Flaw::TrustsLogAfterLoss,
        Flaw::TrustsUnsentAfterLoss,
    ] {
        let verdict = check(CallsModel { flaw: Some(flaw) }, 1);
        println!("{flaw:?}: {verdict}");
        assert!(verdict.counterexample.is_some(), "{flaw:?}");
    }
}
