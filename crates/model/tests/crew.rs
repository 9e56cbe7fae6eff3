//! Bounds here are small enough for every run of the tests. The `explore` example takes larger ones.

use statite_model::crew::{Bounds, CrewModel, Flaw, Shortcut};
use statite_model::{Verdict, check};

const THREADS: usize = 2;

macro_rules! bounds {
    ($($name:ident: $limit:literal),*) => { Bounds { $($name: $limit,)* ..Bounds::default() } };
}

#[track_caller]
fn holds(bounds: Bounds) {
    let verdict = check(CrewModel { bounds, flaw: None, shortcut: None }, THREADS);
    assert!(verdict.counterexample.is_none() && verdict.unreached.is_empty(), "{verdict}");
}

#[track_caller]
fn fails(flaw: Flaw, bounds: Bounds) {
    let verdict = check(CrewModel { bounds, flaw: Some(flaw), shortcut: None }, THREADS);
    assert!(verdict.counterexample.is_some(), "{flaw:?} went unnoticed: {verdict}");
    println!("{flaw:?}: {verdict}");
}

#[test]
fn a_fence_races_an_election_and_a_restart() {
    holds(bounds!(turns: 1, fences: 1, elections: 1, restarts: 1));
}

#[test]
fn a_fence_meets_a_membership_change() {
    holds(bounds!(fences: 1, swaps: 1));
}

#[test]
fn recovery_follows_a_fence_with_an_old_disk() {
    holds(bounds!(turns: 1, fences: 1, surveys: 1, old_disks: 1));
}

#[test]
fn two_recoveries_race_across_an_empty_disk() {
    holds(bounds!(turns: 1, surveys: 2, empty_disks: 1));
}

#[test]
fn recovery_interrupts_a_membership_change() {
    holds(bounds!(swaps: 1, surveys: 1));
}

#[test]
fn two_bad_disks_end_in_a_refusal_and_never_in_a_second_history() {
    let bounds = bounds!(turns: 1, surveys: 1, old_disks: 1, empty_disks: 1);
    holds(bounds);
    fails(Flaw::SkipConfirmation, bounds);
}

#[test]
fn an_acknowledgement_must_wait_for_the_disk() {
    fails(Flaw::AcknowledgeUnsynced, bounds!(turns: 1));
}

#[test]
fn a_restarted_host_must_not_vote_under_its_old_identity() {
    fails(Flaw::ReuseIdentity, bounds!(elections: 2, restarts: 1));
    fails(Flaw::ReuseIdentity, bounds!(turns: 1, elections: 1, empty_disks: 1));
}

#[test]
fn every_condition_on_the_source_of_a_fence_is_needed() {
    fails(Flaw::FenceUnsynced, bounds!(turns: 1, fences: 1));
    fails(Flaw::FenceWithoutVote, bounds!(fences: 1, elections: 1));
    fails(Flaw::FenceWhileChanging, bounds!(fences: 1, elections: 1, double_swaps: 1));
}

#[test]
fn every_condition_on_the_successor_is_needed() {
    fails(Flaw::TakeFenceInLaterTerm, bounds!(fences: 1, elections: 1));
    fails(Flaw::TakeFenceEarly, bounds!(turns: 1, fences: 1));
}

#[test]
fn recovery_must_hear_from_every_host() {
    fails(Flaw::SurveyMajority, bounds!(turns: 1, surveys: 1, old_disks: 1));
}

#[test]
fn a_founding_must_be_unanimous() {
    fails(Flaw::FoundByMajority, bounds!(surveys: 2, empty_disks: 1));
}

fn with(shortcut: Shortcut, bounds: Bounds) -> Verdict {
    check(CrewModel { bounds, flaw: None, shortcut: Some(shortcut) }, THREADS)
}

#[track_caller]
fn forks_the_history(shortcut: Shortcut, bounds: Bounds) {
    let verdict = with(shortcut, bounds);
    assert_eq!(verdict.counterexample.as_ref().map(|it| it.property), Some("one history"), "{verdict}");
}

#[test]
fn a_survivor_may_have_been_behind() {
    forks_the_history(Shortcut::OneSurvivor, bounds!(turns: 1, surveys: 1, old_disks: 2));
}

#[test]
fn a_surviving_source_may_have_been_deposed() {
    forks_the_history(Shortcut::SourceSurvived, bounds!(elections: 1, surveys: 1, old_disks: 2));
}

#[test]
fn hosts_that_a_source_took_for_dead_may_have_carried_on_without_it() {
    forks_the_history(Shortcut::LeaseUntilLoss, bounds!(turns: 1, elections: 1, surveys: 1, old_disks: 2));
}

#[test]
fn survivors_of_an_unfinished_recovery_may_hold_only_old_disks() {
    forks_the_history(Shortcut::MajoritySurvived, bounds!(turns: 1, surveys: 2, old_disks: 2));
}

#[test]
fn confirmation_adds_nothing_where_no_other_majority_can_have_committed() {
    for shortcut in [Shortcut::LeaseUntilAnswers, Shortcut::FollowingMajoritySurvived] {
        let verdict = with(shortcut, bounds!(elections: 1, surveys: 1, old_disks: 2));
        assert!(verdict.counterexample.is_none() && verdict.unreached.is_empty(), "{verdict}");
    }
}
