//! A session may hold 208 MiB for its clients and services, and hosts once counted none of that against their limits.

use statite_protocol::wire::{Reason, Request, Response, State};
use statite_protocol::*;

use crate::stage::{MIB, Pid, Stage};

/// Every host has this limit on memory, and a client has joined.
fn with_memory(bytes: usize) -> (Stage, Pid) {
    let mut stage = Stage::without_clients();
    stage.limits.memory_bytes = bytes as u64;
    let pid = stage.join(1);
    (3..6).for_each(|host| stage.restart_with(host, Default::default()));
    stage.cut_power();
    stage.await_state(|it| *it == State::Serving);
    (stage, pid)
}

#[track_caller]
fn expect_refusal_within(stage: &mut Stage, pid: Pid, limit: usize) {
    let (source, began) = (stage.source(), stage.now);
    stage.await_state(|it| *it == State::Overloaded);
    stage.run(5000);
    assert_eq!(stage.processes[pid].reason(), Some(&Reason::Overloaded));
    assert!(stage.now < began + 10_000 && stage.source() == source, "a move would not help");
    assert!((limit / 8..limit / 2).contains(&(stage.ledger().memory_bytes() as usize)));
}

#[test]
fn outputs_for_a_client_that_is_away_stop_at_the_hosts_limit_and_none_is_lost() {
    let (mut stage, present) = with_memory(32 * MIB);
    let away = stage.join(2);
    stage.processes[away].cut_off = true;
    stage.send_many(present, "shout", 20);
    expect_refusal_within(&mut stage, present, 32 * MIB);
    stage.processes[away].cut_off = false;
    stage.expect_exact_service(present);
    stage.expect_exact_service(away);
    assert_eq!(stage.state(), Some(State::Serving));
}

/// Only the turn that takes an answer frees its effect.
#[test]
fn effects_for_a_service_that_is_down_stop_at_the_hosts_limit_and_their_answers_are_still_run() {
    let (mut stage, pid) = with_memory(4 * MIB);
    stage.sink_away = true;
    stage.send_many(pid, &format!("effect {}", "x".repeat(20_000)), 45);
    expect_refusal_within(&mut stage, pid, 4 * MIB);
    stage.sink_away = false;
    stage.expect_exact_service(pid);
    stage.run_until("every effect is applied", |stage| stage.applied.len() == 45);
}

#[test]
fn a_session_that_is_held_for_memory_can_be_closed() {
    let (mut stage, present) = with_memory(32 * MIB);
    let away = stage.join(2);
    stage.processes[away].cut_off = true;
    stage.send_many(present, "shout", 20);
    stage.await_state(|it| *it == State::Overloaded);
    stage.close(false);
    stage.final_refusal(present);
}

fn reserves(stage: &mut Stage, host: usize, needs: Needs) -> bool {
    matches!(stage.operate(host, Request::Reserve(needs)), Response::Reserved(_))
}

#[test]
fn ledgers_count_when_a_host_admits_a_session() {
    let (mut stage, present) = with_memory(32 * MIB);
    let away = stage.join(2);
    stage.processes[away].cut_off = true;
    stage.send_many(present, "shout", 4);
    stage.settle(present);
    stage.run(500);
    let needs = Needs { state_bytes: 12 * MIB as u64, ..Needs::default() };
    assert_eq!([0, 1, 2, 3].map(|host| reserves(&mut stage, host, needs)), [false, false, false, true]);
    assert_eq!(stage.status(1).unwrap().needs.ledger_mib, 8, "it goes with an invitation");
}

#[test]
fn an_apps_assets_count_once_when_a_host_admits_its_sessions() {
    let (mut stage, _) = with_memory(32 * MIB);
    for app in [1, 2] {
        let packs = vec![AssetPack { id: [app; 32], bytes: 20 * MIB as u64 }];
        stage.hosts[3].inbox.push_back(Input::Assets { bundle: [app; 32], packs });
    }
    stage.run(1);
    let of = |app| Needs { workload: Workload { app: [app; 8], ..Workload::default() }, ..Needs::default() };
    assert_eq!([1, 1, 2].map(|app| reserves(&mut stage, 3, of(app))), [true, true, false]);
}

#[test]
fn a_host_whose_live_thread_is_full_takes_no_session_and_tells_sources_so() {
    let mut stage = Stage::serving();
    for is_full in [true, false] {
        stage.hosts[1].inbox.push_back(Input::LiveThreadIsFull(is_full));
        stage.run(100);
        assert_eq!(reserves(&mut stage, 1, Needs::default()), !is_full);
        let Response::Speed(report) = stage.operate(1, Request::Speed) else { panic!("it has run a trial") };
        assert_eq!(report.room == Room::NONE, is_full);
    }
}
