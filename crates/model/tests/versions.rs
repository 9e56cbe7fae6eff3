use statite_model::check;
use statite_model::versions::*;

#[test]
fn no_host_of_the_earlier_build_comes_to_hold_a_new_record() {
    let verdict = check(VersionsModel { flaw: None }, 1);
    println!("{verdict}");
    assert!(verdict.holds(), "{verdict}");
}

#[test]
fn every_rule_of_a_sessions_version_is_needed() {
    for flaw in [
        Flaw::MajorityIsEnough,
        Flaw::ReportOutlivesMember,
        Flaw::WelcomeIsNotChecked,
        Flaw::StartIsNotChecked,
    ] {
        let verdict = check(VersionsModel { flaw: Some(flaw) }, 1);
        println!("{flaw:?}: {verdict}");
        assert_eq!(verdict.counterexample.map(|it| it.property), Some(READABLE), "{flaw:?}");
    }
}
