use statite_model::check;
use statite_model::objections::*;

const MODEL: ObjectionsModel = ObjectionsModel { entries: 2, recoveries: 2, flaw: None };

#[test]
fn hosts_and_clients_keep_and_heed_what_they_know_when_the_stations_have_forgotten() {
    let verdict = check(MODEL, 2);
    println!("{verdict}");
    assert!(verdict.holds(), "{verdict}");
}

#[test]
fn every_rule_is_needed() {
    for (flaw, property) in [
        (Flaw::ShutOutByTerm, VOUCHED_MEANS_HELD),
        (Flaw::InsistOnLongestLog, NOT_CALLED_LOST),
        (Flaw::BelieveStrangers, NO_IDLE_DISPUTE),
        (Flaw::IgnoreLateDisks, PROOF_STOPS_IT),
        (Flaw::IgnoreLateClients, PROOF_STOPS_IT),
        (Flaw::OverwriteTheRest, LAST_COPY_KEPT),
        (Flaw::ForgetProofs, PROOF_STOPS_IT),
    ] {
        let verdict = check(ObjectionsModel { flaw: Some(flaw), ..MODEL }, 2);
        assert_eq!(
            verdict.counterexample.as_ref().map(|it| it.property),
            Some(property),
            "{flaw:?}: {verdict}"
        );
    }
}
