//! The crew's disks and the stations' are put back together, and nobody who knows better answers in time.

use statite_protocol::wire::{Reason, Response, Resume, Role, State};
use statite_protocol::{ClientId, Position, Removal, Seq, Start};

use crate::stage::{Pid, Stage};

/// Host 3 is down, and alone has an acknowledged input, which it does not know to be committed. Returns its log's end.
fn carried_on_without_host_3() -> (Stage, Pid, Position) {
    let mut stage = Stage::without_clients();
    let (present, writer) = (stage.join(1), stage.join(2));
    stage.add_lasting_learner(3);
    stage.run(1000);
    let old = stage.disks();
    stage.send(writer, "acknowledged");
    stage.settle(writer);
    stage.quit(writer);
    stage.kill(3);
    stage.wanted = vec![0, 1, 2];
    stage.restart_with_disks(old);
    stage.put_stations_back();
    stage.send(present, "after");
    stage.expect_exact_service(present);
    let end = stage.hosts[3].disk.end();
    (stage, present, end)
}

/// R220.
#[test]
fn a_host_that_returns_with_a_longer_log_saves_it_before_it_joins_or_is_released() {
    for joins in [true, false] {
        let (mut stage, present, end) = carried_on_without_host_3();
        stage.wanted[2] = if joins { 3 } else { 2 };
        stage.start(3);
        stage.hosts[3].transfers_stalled = true;
        stage.run(5000);
        assert_eq!(stage.hosts[3].disk.end(), end, "it gave its log up although the save failed");
        stage.hosts[3].transfers_stalled = false;
        stage.run_until("it has given its log up", |stage| stage.hosts[3].disk.at(end.index) != Some(end));
        assert_eq!(stage.hosts[3].disk.set_aside, [end].into());
        stage.send(present, "later");
        stage.expect_exact_service(present);
    }
}

/// R220.
#[test]
fn a_base_from_beyond_the_logs_is_kept_and_then_saved() {
    expect_a_stray_base_to_be_saved(Stage::put_stations_back);
}

/// O907.
#[test]
fn a_base_from_beyond_the_logs_is_saved_although_the_loss_is_accepted() {
    expect_a_stray_base_to_be_saved(Stage::accept_what_the_stations_miss);
}

fn expect_a_stray_base_to_be_saved(carry_on: fn(&mut Stage)) {
    let mut stage = Stage::without_clients();
    let mut disks = stage.disks();
    let writer = stage.join(1);
    stage.send_many(writer, &"long ".repeat(200), 150);
    stage.run_until("host 0 has a base", |stage| !stage.hosts[0].disk.bases.is_empty());
    stage.quit(writer);
    disks[0].bases = stage.hosts[0].disk.bases.clone();
    let base = *disks[0].bases.keys().next().unwrap();
    stage.restart_with_disks(disks);
    carry_on(&mut stage);
    stage.await_state(|it| *it == State::Serving);
    stage.wanted = vec![3, 4, 5];
    stage.move_to(3);
    stage.run_until("host 0 is released", |stage| stage.hosts[0].disk.is_retired());
    assert_eq!(stage.hosts[0].disk.set_aside, [base].into());
}

/// R221.
#[test]
fn a_client_that_objects_late_with_a_seal_stops_the_session_until_the_loss_is_accepted() {
    for had_joined in [true, false] {
        let mut stage = Stage::without_clients();
        let present = stage.join(1);
        let early = had_joined.then(|| stage.join(2));
        let old = stage.disks();
        let ahead = early.unwrap_or_else(|| stage.join(2));
        stage.send(ahead, "lost");
        stage.expect_exact_service(ahead);
        stage.processes[ahead].cut_off = true;
        stage.restart_with_disks(old);
        stage.put_stations_back();
        stage.send(present, "effect after");
        stage.expect_exact_service(present);
        stage.run(3000);

        stage.processes[ahead].cut_off = false;
        let is_disputed =
            |it: &State| matches!(it, State::Disputed(it) if it.clients.keys().eq([&ClientId(2)]));
        stage.await_state(is_disputed);
        stage.processes[ahead].cut_off = true;
        stage.send(present, "held");
        if had_joined {
            stage.restart_source();
        }
        stage.run(5000);
        assert!(stage.state().as_ref().is_some_and(is_disputed) && !stage.processes[present].is_saved());
        assert!(matches!(stage.processes[present].reason(), Some(Reason::Disputed { .. })));

        let resume =
            Resume { accept_loss: true, bar: vec![ClientId(2)], without_service: false, up_to: None };
        assert!(matches!(stage.resume(Resume { bar: Vec::new(), ..resume.clone() }), Response::Refused(_)));
        assert_eq!(stage.resume(resume), Response::Done);
        stage.expect_exact_service(present);
        stage.processes[ahead].cut_off = false;
        assert_eq!(stage.final_refusal(ahead).reason, Reason::Removed(Removal::Barred));
        assert_eq!(stage.state(), Some(State::Serving));
    }
}

#[test]
fn one_that_has_no_seal_is_refused_alone() {
    let mut stage = Stage::without_clients();
    let (present, other) = (stage.join(1), stage.join(2));
    stage.quit(other);
    stage.cut_power();
    stage.await_state(|it| *it == State::Serving);
    let wrong = stage.open(2, Start::At { acknowledged: Seq(9), outputs: Seq(9), digest: None });
    stage.final_refusal(wrong);
    stage.send(present, "after");
    stage.expect_exact_service(present);
}

/// R222, from simulator seeds 71065385 and 71075684. The stage checks that no emission has a lower term than the last.
#[test]
fn terms_rise_although_every_host_and_station_has_forgotten_a_recovery() {
    for has_witness in [true, false] {
        let mut stage = Stage::without_clients();
        let witness = stage.join(1);
        stage.run(600);
        stage.processes[witness].cut_off = !has_witness;
        stage.sink_away = true;
        let old = stage.disks();
        for client in 2..10 {
            stage.restart_with_disks(old.clone());
            stage.put_stations_back();
            stage.sky_time += if has_witness { 0 } else { 20 * 60_000 };
            let new = stage.join(client);
            stage.run(600);
            stage.quit(new);
        }
    }
}

/// R2902. Host 2 holds the recovery up, and never sees the proof.
#[test]
fn a_crew_that_a_host_has_stopped_waits_for_an_operator_although_that_hosts_disk_is_lost() {
    for restarts in [false, true] {
        let mut stage = Stage::without_clients();
        let (present, writer) = (stage.join(1), stage.join(2));
        stage.run(1000);
        let old = stage.disks();
        stage.wanted = vec![3, 4, 5];
        stage.move_to(3);
        stage.send(writer, "acknowledged");
        stage.settle(writer);
        stage.quit(writer);
        stage.run(3000);
        stage.quit(present);
        (3..6).for_each(|host| stage.kill(host));
        stage.wanted = vec![0, 1, 2];
        stage.restart_with_disks(old);
        stage.put_stations_back();
        stage.await_state(|it| *it == State::Serving);

        stage.kill(2);
        stage.start(3);
        let is_sealed =
            |stage: &mut Stage, host| stage.status(host).is_some_and(|it| it.role == Role::Recovered);
        stage.run_until("the crew has stopped", |stage| is_sealed(stage, 0) && is_sealed(stage, 1));
        stage.restart_with(3, <_>::default());
        for host in (0..2).filter(|_| restarts) {
            stage.kill(host);
            stage.start(host);
        }
        stage.start(2);
        stage.run(8000);
        assert_ne!(stage.state(), Some(State::Serving));
        assert_eq!(stage.resume(crate::stations::accepting_loss()), Response::Done);
        stage.await_state(|it| *it == State::Serving);

        // That word has settled it.
        stage.run(1000);
        stage.cut_power();
        stage.await_state(|it| *it == State::Serving);
    }
}
