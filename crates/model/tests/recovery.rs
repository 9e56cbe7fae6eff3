//! Which recoveries may serve. Each flaw is a rule that the protocol once had.

use statite_model::check;
use statite_model::recovery::{Bounds, Flaw, RecoveryModel, Step};

/// With more, which of two broken properties is found first would be left to chance.
const THREADS: usize = 1;
const NONE: Bounds = Bounds {
    inputs: 1,
    moves: 0,
    learners: 0,
    recoveries: 1,
    old_disks: 0,
    empty_disks: 0,
    rotten_entries: 0,
    lies: 0,
    absent_disks: 0,
    connected: 0,
};

/// Within these bounds every property holds, and with the flaw this one fails.
#[track_caller]
fn only_the_flaw_breaks(property: &str, flaw: Flaw, bounds: Bounds) {
    let sound = check(RecoveryModel { bounds, flaw: None }, THREADS);
    assert!(sound.counterexample.is_none() && sound.unreached.is_empty(), "{sound}");
    let flawed = check(RecoveryModel { bounds, flaw: Some(flaw) }, THREADS);
    assert_eq!(flawed.counterexample.as_ref().map(|it| it.property), Some(property), "{flawed}");
    println!("{sound}\n{flaw:?}: {flawed}");
}

#[test]
fn a_recovery_must_hear_from_the_hosts_outside_its_crew() {
    let bounds = Bounds { moves: 1, old_disks: 2, empty_disks: 1, ..NONE };
    only_the_flaw_breaks("one crew serves", Flaw::AskOnlyTheCrew, bounds);
    only_the_flaw_breaks("one crew serves", Flaw::TrustSilence, bounds);
}

#[test]
fn a_second_recovery_may_draw_a_lower_term_than_the_first() {
    let bounds = Bounds { recoveries: 2, old_disks: 3, ..NONE };
    only_the_flaw_breaks("a client that confirms a log has seen no more", Flaw::ShutOutByTerm, bounds);
}

#[test]
fn a_learner_may_hold_the_last_copy_without_knowing_that_it_was_committed() {
    let bounds = Bounds { learners: 1, old_disks: 3, ..NONE };
    only_the_flaw_breaks("only a fault deletes the last copy", Flaw::ReleaseAnyLog, bounds);
}

#[test]
fn two_sound_disks_are_enough_and_a_strangers_word_is_not() {
    let bounds = Bounds { rotten_entries: 1, lies: 1, old_disks: 2, ..NONE };
    only_the_flaw_breaks("one bad disk and a stranger stop nothing", Flaw::InsistOnLongestLog, bounds);
    only_the_flaw_breaks("one bad disk and a stranger stop nothing", Flaw::BelieveStrangers, bounds);
}

#[test]
fn a_disk_that_returns_must_stop_a_crew_that_was_confirmed_without_it() {
    let bounds = Bounds { inputs: 0, moves: 1, old_disks: 3, absent_disks: 3, ..NONE };
    only_the_flaw_breaks("a disk that has returned knows of no more", Flaw::AskOnlyOnce, bounds);
}

#[test]
fn a_recovery_must_hear_from_every_client_that_was_connected() {
    let bounds = Bounds { old_disks: 3, connected: 0b11, ..NONE };
    only_the_flaw_breaks("a client that was connected has seen no more", Flaw::TrustOneClient, bounds);
}

#[test]
fn a_former_crew_is_recovered_twice() {
    let bounds = Bounds { inputs: 0, moves: 1, recoveries: 2, old_disks: 2, empty_disks: 1, ..NONE };
    let verdict = check(RecoveryModel { bounds, flaw: None }, THREADS);
    assert!(verdict.counterexample.is_none() && verdict.unreached.is_empty(), "{verdict}");
}

/// After the `harmful` steps an acknowledged input is missing from the first crew's disks, and after a plain power cut
/// none is. Yet the hosts that answer and the clients that are present show the same in both.
#[track_caller]
fn looks_like_a_power_cut(harmful: &[Step], answering: &[usize], present: &[usize]) {
    let model = RecoveryModel { bounds: Bounds { moves: 1, old_disks: 3, ..NONE }, flaw: None };
    let put_back = [0, 1, 2].map(Step::PutBack);
    let (harmless, harmful) = (model.after(&[Step::Stop(0)]), model.after(&[harmful, &put_back].concat()));
    assert_eq!(harmless.view(answering, present), harmful.view(answering, present));
    assert!((0..3).all(|host| !harmless.is_rolled_back(host) && harmful.is_rolled_back(host)));
}

/// So the protocol waits in both, until the hosts answer or an operator decides.
#[test]
fn a_later_crew_that_is_silent_cannot_be_told_from_hosts_that_are_just_down() {
    looks_like_a_power_cut(
        &[Step::Move, Step::Commit { group: 1, client: 1, is_late: false }],
        &[0, 1, 2],
        &[0],
    );
}

/// The log does not have the writer as connected. With no client present the protocol waits in both (R17). With
/// another client present it serves in both (R19).
#[test]
fn a_rollback_cannot_be_seen_while_the_client_that_saw_more_is_away() {
    let harmful = [Step::Commit { group: 0, client: 1, is_late: false }, Step::Stop(0)];
    for present in [&[][..], &[0]] {
        looks_like_a_power_cut(&harmful, &[0, 1, 2, 3, 4, 5], present);
    }
}
