//! How soon a session reopens after a power cut, if packets are lost or a host is slow.

use std::time::Duration;

use raft::eraftpb::MessageType;

use crate::stage::{Fate, Stage, is_raft};

/// R1521.
#[test]
fn a_recovery_does_not_begin_again_because_its_requests_for_votes_were_lost() {
    let (mut stage, mut to_lose) = (Stage::serving(), 0..2);
    stage.cut_power();
    stage.intercept(move |_, _, body| {
        let is_lost = is_raft(body, MessageType::MsgRequestVote) && to_lose.next().is_some();
        if is_lost { Fate::Lose } else { Fate::Deliver }
    });
    stage.run(1000);
    assert!(stage.source().is_some(), "nobody has won the recovery's election");
}

/// R1522.
#[test]
fn one_slow_voter_does_not_delay_a_reopening() {
    for slow in 0..3 {
        let mut stage = Stage::without_clients();
        let client = stage.join(1);
        let set_cost = |stage: &mut Stage| {
            stage.hosts.iter_mut().for_each(|host| host.turn_cost = Duration::from_millis(10));
        };
        set_cost(&mut stage);
        for _ in 0..95 {
            stage.send(client, "dear");
            stage.run(20);
        }
        stage.cut_power();
        set_cost(&mut stage);
        stage.hosts[slow].turn_cost *= 6;
        stage.send(client, "after");
        stage.run(5000);
        assert!(stage.processes[client].is_saved(), "it has not reopened 5 s after the power cut");
    }
}

/// R1523. Each source would begin the wait for the service again.
#[test]
fn moves_do_not_keep_a_recovery_from_being_confirmed() {
    let mut stage = Stage::serving();
    (stage.sink_away, stage.client_away) = (true, true);
    stage.kill_station(1);
    stage.cut_power();
    // Every voter has a hot copy by the time that the last station is up.
    stage.run(9000);
    stage.start_station(1);
    let due = stage.now + 5000;
    while stage.now < due {
        stage.run(700);
        let next = (stage.source().unwrap() + 1) % 3;
        stage.move_to(next);
    }
    assert!(stage.status(0).unwrap().crew.is_confirmed(), "it has not reopened 5 s after the power cut");
}
