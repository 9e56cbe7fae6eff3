//! Clients that come and go.

use statite_protocol::wire::{self, Reason, Refusal, State};
use statite_protocol::{ClientId, Removal, Seq, Start};

use crate::stage::{EXPIRY, MIB, Pid, Stage};

const EXPIRY_MS: u64 = EXPIRY.as_millis() as u64;

fn has_expired(stage: &mut Stage, client: u32) -> bool {
    stage.ledger().clients.departed(ClientId(client)).is_some()
}

#[test]
fn broadcasts_for_absent_clients_are_stored_once_and_kept_until_the_last_has_them() {
    let mut stage = Stage::without_clients();
    let absent: Vec<_> = (2..12).map(|client| stage.join(client)).collect();
    absent.iter().for_each(|&pid| stage.processes[pid].cut_off = true);
    let sender = stage.join(1);
    stage.send_many(sender, "shout", 2);
    stage.run(3000);
    stage.move_to(1);
    for pid in absent {
        assert_eq!(wire::encode(stage.ledger()).len() / MIB, 2);
        stage.processes[pid].cut_off = false;
        stage.expect_exact_service(pid);
    }
    stage.run(600);
    assert!(wire::encode(stage.ledger()).len() < 1000);
}

#[test]
fn a_client_that_stays_away_expires_and_is_told_how_far_its_inputs_were_saved() {
    let mut stage = Stage::without_clients();
    let [gone, idle] = [1, 2].map(|client| stage.join(client));
    stage.send_many(gone, "input", 3);
    stage.run_until("they have run", |stage| stage.ledger().clients.saved_through(ClientId(1)) == Seq(3));
    stage.processes[gone].cut_off = true;
    stage.run(EXPIRY_MS / 2);
    stage.move_to(1);
    stage.run(EXPIRY_MS / 2);
    assert!(!has_expired(&mut stage, 1));
    stage.run(4000);
    assert!(has_expired(&mut stage, 1));

    let expired = |saved| Refusal { reason: Reason::Removed(Removal::Expired), saved_through: Seq(saved) };
    stage.processes[gone].cut_off = false;
    assert_eq!(stage.final_refusal(gone), expired(3));
    // Another process may have other bytes under those numbers.
    let resumed = stage.reopen(gone, 0, 0);
    assert_eq!(stage.final_refusal(resumed), expired(0));
    let fresh = stage.open(1, Start::Fresh);
    assert_eq!(stage.final_refusal(fresh), expired(0));
    stage.send(idle, "still here");
    stage.expect_exact_service(idle);
}

#[test]
fn a_client_that_returns_in_time_starts_its_allowance_again() {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    for _ in 0..3 {
        stage.processes[pid].cut_off = true;
        stage.run(EXPIRY_MS);
        stage.processes[pid].cut_off = false;
        stage.run(500);
    }
    stage.run(2 * EXPIRY_MS);
    stage.send(pid, "back");
    stage.expect_exact_service(pid);
}

#[test]
fn outages_and_suspensions_do_not_count_towards_expiry() {
    let outages: [[fn(&mut Stage); 2]; 3] = [
        [|stage| (0..3).for_each(|host| stage.kill(host)), Stage::cut_power],
        [
            |stage| stage.hosts.iter_mut().for_each(|host| host.frozen = true),
            |stage| stage.hosts.iter_mut().for_each(|host| host.frozen = false),
        ],
        [|stage| stage.send_many(1, "trap", 3), |stage| _ = stage.resume(Default::default())],
    ];
    for [begin, end] in outages {
        let mut stage = Stage::without_clients();
        let [away, _] = [1, 2].map(|client| stage.join(client));
        stage.processes[away].cut_off = true;
        stage.run(4000);
        begin(&mut stage);
        stage.run(2 * EXPIRY_MS);
        end(&mut stage);
        stage.await_state(|state| *state == State::Serving);
        stage.run(EXPIRY_MS / 2);
        assert!(!has_expired(&mut stage, 1));
        stage.run(EXPIRY_MS / 2);
        assert!(has_expired(&mut stage, 1));
    }
}

/// A channel that is made afresh starts from the committed ledger, and would take those inputs again.
#[test]
fn a_client_that_leaves_and_returns_before_its_inputs_are_committed_has_them_run_once() {
    let mut stage = Stage::without_clients();
    let pids: Vec<_> = (1..=16).map(|client| stage.join(client)).collect();
    stage.stall_followers(true);
    stage.send_many(pids[0], "input", 3);
    stage.run(20);
    stage.say_goodbye(pids[0]);
    stage.run(250);
    stage.stall_followers(false);
    stage.expect_exact_service(pids[0]);
}

#[test]
fn a_seventeenth_client_waits_and_gets_in_when_another_leaves() {
    let mut stage = Stage::without_clients();
    let pids: Vec<_> = (1..=17).map(|client| stage.open(client, Start::Fresh)).collect();
    pids.iter().for_each(|&pid| stage.send(pid, "input"));
    stage.run(3000);
    assert!(pids[..16].iter().all(|&pid| stage.processes[pid].is_saved()));
    assert_eq!(stage.processes[pids[16]].reason(), Some(&Reason::TooManyClients));
    assert_eq!(stage.source(), Some(0), "no other host would have room either");

    // A process that replaces a connected one needs no place of its own.
    let replacement = stage.reopen(pids[1], 1, 1);
    stage.settle(replacement);
    stage.quit(pids[0]);
    stage.run(300);
    assert!(stage.processes[pids[16]].is_saved());
    stage.expect_exact_service(pids[16]);
}

#[test]
fn ten_thousand_clients_in_turn_leave_at_most_64_bytes_each() {
    let mut stage = Stage::without_clients();
    let mut present = Vec::new();
    for client in 1..=10_000 {
        let pid = stage.open(client, Start::Fresh);
        stage.send(pid, "input");
        present.push(pid);
        if present.len() == 16 {
            stage.run_until("they are served", |stage| {
                present.iter().all(|&it| stage.processes[it].is_saved())
            });
            present.drain(..).for_each(|pid| stage.quit(pid));
        }
    }
    assert!(stage.processes.iter().all(|process| process.outputs.len() == 1));
    let ledger = stage.ledger();
    assert!((1..=10_000).all(|client| ledger.clients.saved_through(ClientId(client)) == Seq(1)));
    let bytes = wire::encode(ledger).len();
    assert!(bytes <= 64 * 10_000, "{bytes}");
}

#[test]
fn a_client_that_is_barred_in_mid_stream_is_refused_by_later_sources_and_the_others_carry_on() {
    let mut stage = Stage::without_clients();
    let [barred, other] = [1, 2].map(|client| stage.join(client));
    let bar = wire::Request::Bar { session: stage.spec.id(), client: ClientId(1) };
    stage.send_many(barred, "input", 30);
    stage.send_many(other, "input", 30);
    stage.run(2);

    stage.stall_followers(true);
    for _ in 0..2 {
        assert_eq!(stage.operate(0, bar.clone()), wire::Response::Pending);
        stage.run(20);
    }
    stage.stall_followers(false);
    stage.processes[barred].cut_off = true;
    stage.run_until("it is committed", |stage| stage.operate(0, bar.clone()) == wire::Response::Done);
    stage.restart_source();

    stage.processes[barred].cut_off = false;
    assert_eq!(stage.final_refusal(barred).reason, Reason::Removed(Removal::Barred));
    stage.expect_exact_service(other);
}

/// Sixteen clients are served, and these many more are calling.
fn crowded(waiting: u32) -> (Stage, Vec<Pid>, Vec<Pid>) {
    let mut stage = Stage::without_clients();
    let served = (1..=16).map(|client| stage.join(client)).collect();
    let others = (0..waiting).map(|number| stage.open(100 + number, Start::Fresh)).collect();
    (stage, served, others)
}

#[test]
fn every_client_of_a_crowd_is_told_that_the_session_is_full() {
    let (mut stage, _, others) = crowded(80);
    stage.run(2500);
    assert!(others.iter().all(|&pid| stage.processes[pid].reason() == Some(&Reason::TooManyClients)));
}

/// The others reach each restarted host first, and are more than it keeps track of.
#[test]
fn no_crowd_keeps_the_connected_clients_from_confirming_a_recovery() {
    let (mut stage, served, _) = crowded(1030);
    served.iter().for_each(|&pid| stage.processes[pid].cut_off = true);
    stage.cut_power();
    stage.run(1000);
    for &pid in &served {
        stage.processes[pid].cut_off = false;
        stage.send(pid, "after");
    }
    stage.run(1500);
    assert!(served.iter().all(|&pid| stage.processes[pid].is_saved()), "it is {:?}", stage.state());
}

#[test]
fn nor_does_it_hide_a_client_that_joined_in_what_a_rollback_has_lost() {
    let mut stage = Stage::without_clients();
    let present = stage.join(1);
    stage.run(600);
    let old = stage.disks();
    let writer = stage.join(2);
    stage.send(writer, "acknowledged");
    stage.settle(writer);
    (0..1030).for_each(|number| _ = stage.open(100 + number, Start::Fresh));
    [present, writer].into_iter().for_each(|pid| stage.processes[pid].cut_off = true);
    stage.restart_with_disks(old);
    for pid in [writer, present] {
        stage.run(1000);
        stage.processes[pid].cut_off = false;
    }
    stage.run(1500);
    assert!(matches!(stage.state(), Some(State::Disputed(_))), "it is {:?}", stage.state());
}
