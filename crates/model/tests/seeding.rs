use statite_model::check;
use statite_model::seeding::*;

const MODEL: SeedingModel = SeedingModel { replacements: 4, flaw: None };

#[test]
fn a_flipped_bit_never_reaches_every_copy() {
    let verdict = check(MODEL, 1);
    println!("{verdict}");
    assert!(verdict.holds(), "{verdict}");
}

#[test]
fn every_rule_is_needed() {
    for (flaw, property) in [
        (Flaw::NoCheck, ONE_IS_RIGHT),
        (Flaw::IgnorePassedCheck, LATE_FLIP_IS_OUTVOTED),
        (Flaw::CountTheOthersCheck, ONE_IS_RIGHT),
    ] {
        let verdict = check(SeedingModel { flaw: Some(flaw), ..MODEL }, 1);
        assert_eq!(
            verdict.counterexample.as_ref().map(|it| it.property),
            Some(property),
            "{flaw:?}: {verdict}"
        );
    }
}
