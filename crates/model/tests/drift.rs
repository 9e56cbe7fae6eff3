use statite_model::check;
use statite_model::drift::{DriftModel, Flaw};

#[test]
fn a_lease_that_changes_its_length_leaves_one_emitter_if_clocks_differ_by_5_percent() {
    let verdict = check(DriftModel::default(), 2);
    println!("{verdict}");
    assert!(verdict.holds(), "{verdict}");
}

#[test]
fn every_rule_of_its_length_is_needed() {
    use Flaw::*;
    for flaw in [NoMargin, FixedMargin, LeaseFromAnswer, LeaseOfLatestLength, ShortenPromise, AnswerAfterVote]
    {
        let verdict = check(DriftModel { flaw: Some(flaw) }, 2);
        assert!(verdict.counterexample.is_some(), "{flaw:?} went unnoticed: {verdict}");
        println!("{flaw:?}: {verdict}");
    }
}
