//! Bounds here are small enough for every run of the tests. The `explore` example takes larger ones.

use statite_model::check;
use statite_model::crew::{Bounds, CrewModel, Flaw};

const THREADS: usize = 2;

macro_rules! bounds {
    ($($name:ident: $limit:literal),*) => { Bounds { $($name: $limit,)* ..Bounds::default() } };
}

#[track_caller]
fn holds(bounds: Bounds) {
    let verdict = check(CrewModel { bounds, flaw: None }, THREADS);
    assert!(verdict.counterexample.is_none() && verdict.unreached.is_empty(), "{verdict}");
}

#[track_caller]
fn fails(flaw: Flaw, bounds: Bounds) {
    let verdict = check(CrewModel { bounds, flaw: Some(flaw) }, THREADS);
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
