//! Recoveries that do without some voters, because the stations vouch for the logs that are left.

use statite_protocol::wire::{Reason, Request, Response, State};
use statite_protocol::{Ending, Notice, Term};

use crate::stage::{Disk, Fate, Stage};

fn anyone_reformed(stage: &Stage) -> bool {
    stage.notices.iter().any(|(_, notice)| matches!(notice, Notice::Reformed { .. }))
}

/// Hosts 0 and 1 die, and the sky advises others.
fn lose_two(stage: &mut Stage) {
    (0..2).for_each(|host| stage.kill(host));
    stage.heal();
    stage.wanted = vec![2, 3, 4];
}

/// Asks host 2 as the command does, until it is done or refused.
fn recover(stage: &mut Stage, accept_loss: bool) -> Response {
    stage.run(200);
    let (request, mut answer) =
        (Request::Recover { session: stage.spec.id(), accept_loss }, Response::Pending);
    stage.run_until("the operator is answered", |stage| {
        answer = stage.operate(2, request.clone());
        answer != Response::Pending
    });
    answer
}

#[track_caller]
fn expect_refusal(stage: &mut Stage, accept_loss: bool, words: &str) {
    let answer = recover(stage, accept_loss);
    assert!(matches!(&answer, Response::Refused(why) if why.contains(words)), "{answer:?}");
    stage.expect_no_service_for(5000);
    assert!(!anyone_reformed(stage));
}

#[track_caller]
fn expect_service_without_a_loss(stage: &mut Stage) {
    stage.expect_service();
    let source = stage.source().unwrap();
    assert_eq!(stage.status(source).unwrap().crew.loss_accepted, Term(0));
    assert!(stage.refusals.iter().all(|refusal| refusal.can_reopen()), "{:?}", stage.refusals);
}

#[test]
fn a_dead_voter_holds_up_neither_a_power_cut_nor_a_restart_of_another() {
    for restarted in [&[1, 2][..], &[1]] {
        let mut stage = Stage::serving();
        stage.kill(0);
        restarted.iter().for_each(|&host| stage.restart_with(host, stage.hosts[host].disk.clone()));
        stage.wanted = vec![1, 2, 3];
        let began = stage.now;
        stage.run(100);
        expect_service_without_a_loss(&mut stage);
        assert!(stage.now - began < 5000, "it took {} ms", stage.now - began);
        stage.run_until("it is replaced", |stage| stage.voters(1) == Some(vec![1, 2, 3]));
    }
}

#[test]
fn a_voter_keeps_its_identity_while_the_stations_could_not_stand_in_for_a_silent_one() {
    let mut stage = Stage::serving();
    stage.kill_station(1);
    stage.isolate(0);
    stage.restart_with(1, stage.hosts[1].disk.clone());
    stage.expect_no_service_for(6000);
    stage.heal();
    stage.expect_service();
    assert!(!anyone_reformed(&stage));
}

#[test]
fn two_emptied_disks_or_two_revoked_hosts_need_no_command() {
    for is_revoked in [false, true] {
        let mut stage = Stage::serving();
        lose_two(&mut stage);
        if is_revoked {
            stage.revoke_all(&[0, 1]);
        } else {
            (0..2).for_each(|host| stage.restart_with(host, Disk::default()));
        }
        stage.run(100);
        expect_service_without_a_loss(&mut stage);
        stage.run_until("they are replaced", |stage| stage.voters(2) == Some(vec![2, 3, 4]));
    }
}

#[test]
fn two_silent_voters_need_one_command_and_may_return_afterwards() {
    let mut stage = Stage::serving();
    lose_two(&mut stage);
    stage.expect_no_service_for(8000);
    assert_eq!(recover(&mut stage, false), Response::Done);
    expect_service_without_a_loss(&mut stage);
    (0..2).for_each(|host| stage.start(host));
    stage.run_until("they are released", |stage| (0..2).all(|host| stage.hosts[host].disk.is_retired()));
    expect_service_without_a_loss(&mut stage);
}

/// They commit entries that no station notes, and that the new crew therefore lacks.
#[test]
fn voters_that_were_only_cut_off_show_nothing_more_and_do_not_stop_the_new_crew() {
    let mut stage = Stage::serving();
    (stage.clients_at, stage.wanted) = (None, vec![0, 1, 2]);
    stage.stations.iter_mut().for_each(|station| station.cut_off_from = (0..6).collect());
    stage.run(50);
    stage.intercept(|from, to, _| if (from < 2) == (to < 2) { Fate::Deliver } else { Fate::Lose });
    stage.run(50);
    stage.stations.iter_mut().for_each(|station| station.cut_off_from = (0..2).collect());
    stage.wanted = vec![2, 3, 4];
    assert_eq!(recover(&mut stage, false), Response::Done);
    let recovered_end = stage.status(2).unwrap().crew.gaps[0].0;
    assert!(stage.status(0).unwrap().committed > recovered_end.index);
    stage.expect_service();

    stage.heal();
    stage.stations.iter_mut().for_each(|station| station.cut_off_from.clear());
    stage.run_until("they are released", |stage| (0..2).all(|host| stage.hosts[host].disk.is_retired()));
    expect_service_without_a_loss(&mut stage);
    assert_eq!(stage.status(2).unwrap().crew.gaps.len(), 1, "the new crew was stopped");
}

#[test]
fn a_log_that_lacks_a_mark_carries_on_only_if_the_loss_is_accepted() {
    let mut stage = Stage::serving();
    stage.isolate(2);
    stage.run(300);
    stage.client_away = true;
    lose_two(&mut stage);
    expect_refusal(&mut stage, false, "has noted more");
    assert_eq!(recover(&mut stage, true), Response::Done);
    stage.accept_what_the_stations_miss();
    stage.await_state(|it| *it == State::Serving);
}

/// The survivor's own log refills the stations, and its mark is then the only one.
#[test]
fn a_station_that_has_restarted_or_been_revoked_vouches_for_nothing() {
    for is_revoked in [false, true] {
        let mut stage = Stage::serving();
        let old = stage.station_disks();
        stage.stations[1].cut_off_from = (0..6).collect();
        stage.run(50);
        stage.isolate(2);
        stage.run(300);
        stage.client_away = true;
        lose_two(&mut stage);
        stage.run(50);
        stage.stations[1].cut_off_from.clear();
        if is_revoked {
            stage.revoke_station(0);
        } else {
            stage.restart_station_with(0, old[0].clone());
        }
        expect_refusal(&mut stage, false, "has restarted or been revoked");
    }
}

#[test]
fn a_restarted_station_vouches_again_once_it_has_heard_the_source() {
    let mut stage = Stage::serving();
    stage.restart_stations_with(vec![Default::default(); 2]);
    stage.run(1200);
    lose_two(&mut stage);
    assert_eq!(recover(&mut stage, false), Response::Done);
    expect_service_without_a_loss(&mut stage);
}

#[test]
fn a_request_that_a_silent_station_holds_up_does_not_act_when_that_returns() {
    let mut stage = Stage::serving();
    lose_two(&mut stage);
    stage.kill_station(1);
    expect_refusal(&mut stage, true, "has not answered");
    stage.start_station(1);
    stage.expect_no_service_for(5000);
    assert!(!anyone_reformed(&stage));
}

#[test]
fn clients_wait_for_the_operator_unless_a_loss_is_known() {
    let mut stage = Stage::serving();
    (0..2).for_each(|host| stage.restart_with(host, Disk::default()));
    stage.run(50);
    stage.start_station(1);
    stage.expect_no_service_for(5000);
    assert_eq!(stage.status(2).unwrap().state, Some(State::Lost));
    assert!(stage.refusals.iter().all(|refusal| refusal.reason != Reason::Ended(Ending::Lost)));
    assert_eq!(recover(&mut stage, true), Response::Done);
    stage.expect_service();
}
