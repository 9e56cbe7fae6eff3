use statite_model::check;
use statite_model::witnesses::*;

const BOUNDS: Bounds = Bounds {
    turns: 1,
    power_cuts: 1,
    empty_hosts: 1,
    damaged_hosts: 0,
    failed_closes: 0,
    station_restarts: 0,
    old_stations: 1,
    late_stations: 1,
    hidden_pauses: 0,
};

#[track_caller]
fn needs_rules(bounds: Bounds, flaws: &[Flaw]) {
    for &flaw in flaws {
        let verdict = check(WitnessesModel { bounds, flaw: Some(flaw) }, 2);
        println!("{flaw:?}: {verdict}");
        assert_eq!(verdict.counterexample.map(|it| it.property), Some(NO_SILENT_LOSS), "{flaw:?}");
    }
    let verdict = check(WitnessesModel { bounds, flaw: None }, 2);
    println!("{verdict}");
    assert!(verdict.holds(), "{verdict}");
}

#[test]
fn a_lagging_disk_and_an_old_one_pass_for_current_unless_every_station_is_a_witness() {
    let bounds = Bounds { station_restarts: 1, ..BOUNDS };
    needs_rules(bounds, &[Flaw::NeedNoWitness, Flaw::OneWitnessIsEnough]);
}

#[test]
fn a_log_that_is_passed_over_as_damaged_is_as_bad_as_none() {
    needs_rules(Bounds { empty_hosts: 0, damaged_hosts: 1, ..BOUNDS }, &[Flaw::DamageIsNoBadDisk]);
}

#[test]
fn a_tombstone_is_a_sound_disk_only_beside_a_log_that_is_no_shorter_than_its_own_was() {
    needs_rules(Bounds { empty_hosts: 0, failed_closes: 1, ..BOUNDS }, &[Flaw::AnyTombstoneIsSound]);
}

#[test]
fn a_second_recovery_must_remember_the_bad_disk_and_trust_only_accepted_refills() {
    let flaws = [Flaw::BadDiskIsNotStored, Flaw::GrantMakesAWitness, Flaw::RefusedRefillMakesAWitness];
    needs_rules(Bounds { power_cuts: 2, ..BOUNDS }, &flaws);
}

#[test]
fn a_source_that_was_paused_would_make_a_witness_of_an_old_station() {
    needs_rules(Bounds { hidden_pauses: 1, ..BOUNDS }, &[Flaw::RefillWithoutEcho]);
}
