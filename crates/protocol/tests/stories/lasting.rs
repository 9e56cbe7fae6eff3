//! What has left a session is known to its stations, and is neither repeated nor undone when its disks go back.

use statite_protocol::wire::{Request, Response, State};
use statite_protocol::{ClientId, End, Facts, Lasting, Seq, Start, Tracks};

use crate::calls::{await_requests, end, requests, status, told};
use crate::owners::{log_rejection, owing_two_effects};
use crate::stage::Stage;

/// O2772.
#[test]
fn a_log_without_a_rejection_that_a_call_has_followed_is_behind_the_stations() {
    let mut stage = owing_two_effects();
    stage.client_away = true;
    stage.run(1100);
    let old = stage.disks();
    log_rejection(&mut stage, 1);
    stage.run_until("the next effect is called", |stage| stage.calls.last().unwrap().1 == Seq(2));
    stage.restart_with_disks(old);
    stage.await_being_behind_the_stations();
}

/// O2777.
#[test]
fn a_closing_session_calls_nothing_from_a_log_that_no_station_can_vouch_for() {
    let mut stage = owing_two_effects();
    stage.client_away = true;
    stage.close(false);
    stage.run_until("its turns have stopped", |stage| stage.ledger().is_final);
    stage.run(100);
    assert_eq!(stage.facts(0).end, End::Open);
    stage.cut_power();
    stage.run(20);
    stage.restart_stations_with(vec![<_>::default(); 2]);
    stage.calls.clear();
    stage.run(6000);
    assert_eq!((stage.state(), stage.calls.len()), (Some(State::Unmarked { has_stations: true }), 0));
    assert_eq!(stage.seed_mark(), Response::Done);
    stage.run_until("it calls its effects", |stage| !stage.calls.is_empty());
}

/// O2765. The newcomer's input stands for a timer that fires again.
#[test]
fn no_call_is_sent_under_a_number_that_a_lost_history_has_used() {
    let mut stage = Stage::without_clients();
    stage.run(100);
    let (old, pid) = (stage.disks(), stage.join(1));
    stage.send(pid, "call orders");
    await_requests(&mut stage, 1);
    assert_eq!([0, 1].map(|it| stage.facts(it).lasting.last_call), [Seq(1); 2]);
    end(&mut stage, 0, status(201));
    stage.quit(pid);
    stage.run(50);
    stage.restart_with_disks(old);
    stage.accept_what_the_stations_miss();
    stage.await_state(|it| *it == State::Serving);
    let pid = stage.join(2);
    for input in ["call orders", "give-up 1", "call orders"] {
        stage.send(pid, input);
        stage.run(500);
    }
    assert_eq!(told(&mut stage), "1: unknown");
    assert_eq!(Vec::from_iter(requests(&stage).into_iter().map(|it| it.1)), [1, 2]);
}

/// O2761.
#[test]
fn a_tracks_numbers_never_go_back_however_often_the_same_disks_do() {
    let mut stage = Stage::without_clients();
    let watcher = stage.open_watching(1, Start::Fresh, Tracks::ALL);
    stage.settle(watcher);
    stage.run(100);
    let old = stage.disks();
    for camera in 2..5 {
        let camera = stage.join(camera);
        stage.send(camera, "frame 1");
        stage.run(3000);
        stage.quit(camera);
        stage.run(50);
        stage.restart_with_disks(old.clone());
        stage.accept_what_the_stations_miss();
        stage.await_state(|it| *it == State::Serving);
        stage.run(1000);
    }
    let numbers = Vec::from_iter(stage.processes[watcher].transients.iter().map(|it| it.number.0));
    assert_eq!(numbers, [0, 1, 2].map(|jumps| jumps * Lasting::TRACK_JUMP + 1));
}

/// S2763.
#[test]
fn a_client_stays_barred_although_the_log_that_said_so_is_lost() {
    let mut stage = Stage::without_clients();
    stage.run(100);
    let (old, bar) = (stage.disks(), Request::Bar { session: stage.spec.id(), client: ClientId(1) });
    stage.run_until("it is barred", |stage| stage.operate(0, bar.clone()) == Response::Done);
    let has_it = |facts: Facts| facts.lasting.barred.contains(&ClientId(1));
    assert!(has_it(stage.facts(0)) && has_it(stage.facts(1)));
    stage.restart_with_disks(old);
    let pid = stage.open(1, Start::Fresh);
    stage.accept_what_the_stations_miss();
    stage.final_refusal(pid);
    assert!(!stage.processes[pid].admitted);
}
