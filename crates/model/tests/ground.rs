//! Run with `--nocapture` to see each search's size, or its counterexample.

use statite_model::ground::*;
use statite_model::{Verdict, check};

const ALL: &[&str] = &[NOTHING_LOST, NO_FORMER_CREW, LAST_COPY, NO_OPERATOR];

fn search(model: GroundModel) -> Verdict {
    let verdict = check(model, 2);
    println!("\n  flaw {:?}: {verdict}", model.flaw);
    verdict
}

fn holds(model: GroundModel) {
    let verdict = search(model);
    assert!(verdict.holds(), "{verdict}");
}

fn breaks(model: GroundModel, demands: &'static [&'static str]) {
    let verdict = search(GroundModel { demands, ..model });
    assert!(verdict.counterexample.is_some(), "{verdict}");
}

/// The same bounds are searched with the flaw and without it.
fn needs_rule(model: GroundModel, flaw: Flaw, demands: &'static [&'static str]) {
    breaks(GroundModel { flaw: Some(flaw), ..model }, demands);
    holds(model);
}

fn small() -> Bounds {
    Bounds { turns: 2, recoveries: 1, ..Bounds::default() }
}

fn one_station(bounds: Bounds) -> GroundModel {
    GroundModel { bounds, demands: ALL, ..GroundModel::default() }
}

fn two_stations(bounds: Bounds) -> GroundModel {
    GroundModel { has_second_station: true, ..one_station(bounds) }
}

fn vouched_for(model: GroundModel) -> GroundModel {
    GroundModel { is_vouched_for: true, ..model }
}

#[test]
fn r19_two_disks_are_put_back_while_the_client_that_saw_more_is_away() {
    let model = |bad_disks| vouched_for(one_station(Bounds { bad_disks, ..small() }));
    holds(GroundModel { flaw: Some(Flaw::NoStation), ..model(1) });
    needs_rule(model(2), Flaw::NoStation, &[NOTHING_LOST]);
}

#[test]
fn r26_a_former_crew_returns_while_every_disk_of_the_later_one_is_put_back() {
    let model = |bad_disks| vouched_for(one_station(Bounds { turns: 1, moves: 1, bad_disks, ..small() }));
    // The census is enough while one of the later disks is left.
    holds(GroundModel { flaw: Some(Flaw::NoStation), demands: &[NO_FORMER_CREW], ..model(4) });
    needs_rule(model(6), Flaw::NoStation, &[NO_FORMER_CREW]);
}

#[test]
fn r29_a_former_crew_has_never_heard_of_the_later_hosts() {
    let model = vouched_for(one_station(Bounds { turns: 1, moves: 1, bad_disks: 3, ..small() }));
    needs_rule(GroundModel { has_old_book: true, ..model }, Flaw::NoStation, &[NO_FORMER_CREW]);
}

#[test]
fn r17_and_r51_power_cuts_need_no_operator_although_no_client_returns() {
    let bounds =
        Bounds { turns: 1, moves: 1, recoveries: 2, late_notes: 1, station_power_cuts: 1, ..small() };
    needs_rule(one_station(bounds), Flaw::NoStation, &[NO_OPERATOR]);
    holds(two_stations(Bounds { recoveries: 1, ..bounds }));
}

#[test]
fn r83_and_o122_no_accepted_loss_undoes_a_close() {
    let bounds = Bounds { turns: 1, closes: 1, accepted_losses: 1, bad_disks: 2, recoveries: 2, ..small() };
    needs_rule(one_station(bounds), Flaw::GiveUpAClose, &[NOTHING_LOST]);
}

#[test]
fn a_station_that_is_told_afterwards_is_not_enough() {
    needs_rule(one_station(Bounds { bad_disks: 2, ..small() }), Flaw::NoteAfterwards, &[NOTHING_LOST]);
}

#[test]
fn a_mark_ahead_of_the_commit_would_need_an_operator_after_one_bad_disk() {
    needs_rule(one_station(Bounds { bad_disks: 1, ..small() }), Flaw::NoteUncommitted, &[NO_OPERATOR]);
}

#[test]
fn a_station_that_decided_alone_would_lose_inputs_by_its_own_disk() {
    for bounds in [Bounds { old_stations: 1, ..small() }, Bounds { station_power_cuts: 1, ..small() }] {
        needs_rule(one_station(bounds), Flaw::TrustTheMarkAlone, &[NOTHING_LOST]);
    }
}

#[test]
fn an_unconfirmed_recovery_does_not_raise_a_logs_rank() {
    needs_rule(one_station(Bounds { bad_disks: 2, ..small() }), Flaw::RankByEnd, &[NOTHING_LOST]);
}

#[test]
fn a_grant_shuts_out_earlier_generations_even_after_a_power_cut() {
    let bounds = Bounds { bad_disks: 2, late_notes: 1, station_power_cuts: 1, ..small() };
    for flaw in [Flaw::NoteAnyGeneration, Flaw::GrantUnsynced] {
        needs_rule(GroundModel { syncs_marks: true, ..one_station(bounds) }, flaw, &[NOTHING_LOST]);
    }
}

#[test]
fn a_recovery_needs_every_station() {
    needs_rule(two_stations(Bounds { bad_disks: 2, ..small() }), Flaw::AskOneStation, &[NOTHING_LOST]);
}

#[test]
fn hosts_with_an_old_book_hear_of_an_added_station_from_the_first() {
    let model = two_stations(Bounds { turns: 1, moves: 1, bad_disks: 2, ..small() });
    needs_rule(GroundModel { has_old_book: true, ..model }, Flaw::AddStationSilently, &[NOTHING_LOST]);
}

#[test]
fn a_host_joins_no_crew_of_a_lower_rank() {
    needs_rule(
        one_station(Bounds { turns: 1, moves: 2, bad_disks: 2, ..small() }),
        Flaw::JoinAnyCrew,
        &[LAST_COPY],
    );
}

#[test]
fn stations_may_forget_anything_while_at_most_one_of_the_hosts_disks_is_bad() {
    let faults =
        Bounds { bad_disks: 1, old_stations: 1, empty_stations: 1, station_power_cuts: 1, ..small() };
    holds(vouched_for(one_station(Bounds { turns: 1, moves: 1, ..faults })));
    holds(vouched_for(two_stations(Bounds { turns: 1, ..faults })));
}

#[test]
fn without_any_mark_a_recovery_needs_an_operator() {
    breaks(one_station(Bounds { empty_stations: 1, ..small() }), &[NO_OPERATOR]);
}

/// Each of these has no fix, except that syncing every mark closes the last.
#[test]
fn the_residual_is_a_station_that_forgets_together_with_two_disks() {
    let two = Bounds { turns: 1, moves: 1, bad_disks: 2, ..small() };
    let cut = Bounds { station_power_cuts: 1, ..two };
    for bounds in [Bounds { old_stations: 1, ..two }, Bounds { empty_stations: 1, ..two }, cut] {
        breaks(vouched_for(one_station(bounds)), &[NOTHING_LOST]);
        holds(GroundModel { demands: &[ONLY_THE_RESIDUAL], ..vouched_for(one_station(bounds)) });
    }
    holds(GroundModel { syncs_marks: true, ..one_station(cut) });
}

#[test]
fn two_crews_that_draw_one_generation_are_not_both_granted_it() {
    let bounds = Bounds { turns: 1, moves: 1, recoveries: 2, bad_disks: 2, ..small() };
    let model = GroundModel { repeats_generations: true, demands: &[NOTHING_LOST], ..one_station(bounds) };
    needs_rule(model, Flaw::GrantTwice, &[NOTHING_LOST]);
}

#[test]
fn revoking_a_station_is_no_worse_than_emptying_its_disk() {
    let model = |bad_disks| vouched_for(two_stations(Bounds { revocations: 1, bad_disks, ..small() }));
    holds(model(1));
    breaks(model(2), &[NOTHING_LOST]);
    holds(GroundModel { demands: &[ONLY_THE_RESIDUAL], ..model(2) });
}

/// The log can be a former member's, and then two crews run. A station that forgets its grant lets both show.
#[test]
fn one_log_is_not_enough_even_if_no_station_has_restarted_since_it_heard_the_source() {
    let model = one_station(Bounds { turns: 1, old_stations: 1, late_notes: 1, moves: 1, ..small() });
    for flaw in [Flaw::TrustStationsThatHaveHeard, Flaw::TrustStationsThatHaveHeardAfresh] {
        needs_rule(model, flaw, &[NOTHING_LOST]);
    }
}
