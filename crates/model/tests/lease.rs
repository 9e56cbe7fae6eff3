use statite_model::check;
use statite_model::lease::{Flaw, LeaseModel};

#[test]
fn leases_leave_one_emitter_through_elections_and_fences() {
    let verdict = check(LeaseModel { last_term: 5, flaw: None }, 2);
    println!("{verdict}");
    assert!(verdict.counterexample.is_none() && verdict.unreached.is_empty(), "{verdict}");
}

#[test]
fn every_rule_of_the_lease_is_needed() {
    for flaw in [
        Flaw::IgnoreVotersPromise,
        Flaw::IgnoreOwnPromise,
        Flaw::FenceDropsWait,
        Flaw::LeaseFromArrival,
        Flaw::FenceWithoutPromise,
        Flaw::EmitAfterFence,
    ] {
        let verdict = check(LeaseModel { last_term: 5, flaw: Some(flaw) }, 2);
        assert!(verdict.counterexample.is_some(), "{flaw:?} went unnoticed: {verdict}");
        println!("{flaw:?}: {verdict}");
    }
}
