//! A process that starts without a record, and takes the session's.

use statite_protocol::wire::{Reason, Request, Response};
use statite_protocol::{ClientId, Event, Missed, Removal, Seq, Start};

use crate::stage::{EXPIRY, Pid, Stage};

const CLIENT: ClientId = ClientId(1);

/// Client 1 has had three inputs run, confirmed their outputs, missed a broadcast and expired.
fn expired() -> (Stage, Pid) {
    let mut stage = Stage::without_clients();
    let [gone, other] = [1, 2].map(|client| stage.join(client));
    stage.send_many(gone, "input", 3);
    stage.expect_exact_service(gone);
    stage.run(500);
    stage.processes[gone].cut_off = true;
    stage.send(other, "broadcast");
    stage.run(EXPIRY.as_millis() as u64);
    stage.run_until("it has expired", |stage| stage.ledger().clients.departed(CLIENT).is_some());
    stage.run(100);
    (stage, gone)
}

#[track_caller]
fn join_afresh(stage: &mut Stage) -> Pid {
    let pid = stage.open(CLIENT.0, Start::Afresh);
    stage.settle(pid);
    pid
}

fn joins(stage: &mut Stage) -> usize {
    stage.history().iter().filter(|(event, _)| *event == Event::Joined { client: CLIENT }).count()
}

#[test]
fn a_client_that_has_lost_its_record_gets_what_it_had_not_confirmed_again() {
    let mut stage = Stage::without_clients();
    let first = stage.join(1);
    stage.processes[first].hoards = true;
    stage.send_many(first, "input", 3);
    stage.expect_exact_service(first);
    stage.quit(first);
    let second = join_afresh(&mut stage);
    stage.run(100);
    assert_eq!(stage.processes[second].position, Some((Seq(3), Seq(0), None)));
    assert_eq!(stage.processes[second].outputs, stage.processes[first].outputs);
    assert_eq!(joins(&mut stage), 1);
}

#[test]
fn an_expired_client_joins_again_once_and_is_told_what_it_missed_whenever_its_source_is_lost() {
    for delay in (0..420).step_by(60) {
        let (mut stage, _) = expired();
        let pid = stage.open(1, Start::Afresh);
        stage.run(delay);
        stage.restart_source();
        stage.settle(pid);
        let missed = Missed { why: Removal::Expired, after: Seq(3) };
        assert_eq!(stage.processes[pid].position, Some((Seq(3), Seq(5), Some(missed))));
        stage.send(pid, "input 4");
        stage.run_until("it is answered", |stage| stage.processes[pid].outputs.len() == 6);
        assert_eq!((stage.ledger().clients.saved_through(CLIENT), joins(&mut stage)), (Seq(4), 2));

        stage.run(500);
        let later = join_afresh(&mut stage);
        assert_eq!(stage.processes[later].position, Some((Seq(4), Seq(6), None)));
    }
}

#[test]
fn no_process_or_record_from_before_the_removal_carries_on_in_the_new_stream() {
    let (mut stage, gone) = expired();
    let pid = join_afresh(&mut stage);
    stage.processes[gone].cut_off = false;
    assert!(matches!(stage.final_refusal(gone).reason, Reason::Displaced { .. }));
    stage.quit(pid);
    let resumed = stage.reopen(gone, 3, 3);
    assert_eq!(stage.final_refusal(resumed).reason, Reason::OutOfStep { outputs: Seq(5) });
    let resumed = stage.reopen(pid, 3, 5);
    stage.settle(resumed);
}

#[test]
fn a_client_that_is_barred_after_it_has_expired_stays_out() {
    let (mut stage, _) = expired();
    let bar = Request::Bar { session: stage.spec.id(), client: CLIENT };
    stage.run_until("it is barred", |stage| stage.operate(0, bar.clone()) == Response::Done);
    let pid = stage.open(1, Start::Afresh);
    assert_eq!(stage.final_refusal(pid).reason, Reason::Removed(Removal::Barred));
}

#[test]
fn a_client_that_fell_behind_joins_again_too() {
    let mut stage = Stage::without_clients();
    let [gone, other] = [1, 2].map(|client| stage.join(client));
    stage.quit(gone);
    while stage.ledger().clients.departed(CLIENT).is_none() {
        stage.send_many(other, "shout", 1);
        stage.settle(other);
    }
    let pid = join_afresh(&mut stage);
    let missed = stage.processes[pid].position.unwrap().2;
    assert_eq!(missed, Some(Missed { why: Removal::FellBehind, after: Seq(0) }));
}
