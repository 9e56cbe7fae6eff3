use statite_model::check;
use statite_model::replicas::*;

fn rollback() -> Bounds {
    Bounds { turns: 1, rollbacks: 1, silences: 1, ..Bounds::default() }
}

fn close() -> Bounds {
    Bounds { turns: 1, forced_closes: 1, silences: 1, ..Bounds::default() }
}

#[track_caller]
fn holds(bounds: Bounds) {
    let verdict = check(ReplicasModel { bounds, flaw: None }, 2);
    println!("{verdict}");
    assert!(verdict.holds(), "{verdict}");
}

#[track_caller]
fn needs_rule(bounds: Bounds, flaw: Flaw) {
    let verdict = check(ReplicasModel { bounds, flaw: Some(flaw) }, 2);
    println!("{flaw:?}: {verdict}");
    assert_eq!(verdict.counterexample.map(|it| it.property), Some(NO_SILENT_ROLLBACK), "{flaw:?}");
    holds(bounds);
}

#[test]
fn missing_evidence_is_never_agreement() {
    needs_rule(Bounds { empty_disks: 1, ..rollback() }, Flaw::EmptyStationAgrees);
    needs_rule(Bounds { revocations: 1, ..rollback() }, Flaw::RevokedStationAgrees);
    needs_rule(Bounds { empty_disks: 1, late_refills: 1, ..rollback() }, Flaw::RefillNamesNoStart);
}

#[test]
fn a_station_catches_up_with_all_the_others_after_every_start() {
    needs_rule(Bounds { old_disks: 1, ..close() }, Flaw::NoteBeforeCatchingUp);
    needs_rule(Bounds { old_disks: 1, additions: 1, ..close() }, Flaw::CatchUpFromAnyone);
    needs_rule(Bounds { old_disks: 1, silences: 2, ..rollback() }, Flaw::GrantsAreNotCopied);
}

#[test]
fn every_station_that_answers_syncs_a_mark_before_it_is_shown() {
    needs_rule(Bounds { power_cuts: 2, ..rollback() }, Flaw::ShowBeforeSync);
    needs_rule(Bounds { old_disks: 1, ..rollback() }, Flaw::OneStationNotes);
}

#[test]
fn a_mount_point_is_not_refilled() {
    needs_rule(Bounds { unmounted_disks: 2, ..rollback() }, Flaw::RefillWithoutInit);
}

#[test]
fn a_grant_or_a_close_counts_only_if_no_station_has_restarted_since_it_had_it() {
    needs_rule(Bounds { old_disks: 1, ..close() }, Flaw::NoSecondPass);
    needs_rule(Bounds { old_disks: 1, silences: 2, ..rollback() }, Flaw::NoSecondPass);
}

/// R1365. It also holds without fixed victims, which takes minutes.
#[test]
fn a_station_is_missed_although_no_record_lists_it() {
    needs_rule(
        Bounds { revocations: 1, additions: 1, old_disks: 1, has_fixed_victims: true, ..rollback() },
        Flaw::UnlistedStationAgrees,
    );
}

/// O1405.
#[test]
fn stations_that_may_all_have_forgotten_a_close_are_not_refilled() {
    needs_rule(Bounds { empty_disks: 2, ..close() }, Flaw::RefillInDoubt);
    needs_rule(Bounds { empty_disks: 1, old_disks: 1, ..close() }, Flaw::RefillInDoubt);
}

/// T1715 and T1751.
#[test]
fn a_copy_of_a_whole_record_stands_in_for_its_facts() {
    needs_rule(Bounds { empty_disks: 1, old_disks: 1, power_cuts: 1, ..close() }, Flaw::AnyCopyStandsIn);
    for bounds in [rollback(), close()] {
        holds(Bounds { power_cuts: 2, empty_disks: 1, revocations: 1, ..bounds });
    }
}

/// O1613.
#[test]
fn only_a_source_finds_that_no_record_is_lost() {
    let bounds = Bounds { additions: 1, old_disks: 2, silences: 0, loses_only_the_addition: true, ..close() };
    needs_rule(Bounds { empty_disks: 1, ..bounds }, Flaw::StationsEndDoubt);
}

#[test]
fn a_revocation_makes_no_station_current_with_what_it_copied_before() {
    holds(Bounds { revocations: 1, additions: 1, old_disks: 1, ..close() });
    holds(Bounds { revocations: 1, additions: 1, empty_disks: 1, ..close() });
}

#[test]
fn the_rules_hold_while_a_station_is_revoked_beside_an_unmounted_one() {
    for bounds in [rollback(), close()] {
        holds(Bounds { revocations: 1, unmounted_disks: 1, ..bounds });
    }
}

#[test]
fn the_rules_hold_with_two_bad_disks() {
    for bounds in [rollback(), close()] {
        holds(Bounds { old_disks: 1, empty_disks: 1, ..bounds });
    }
}
