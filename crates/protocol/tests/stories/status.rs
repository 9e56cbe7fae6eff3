//! What a host tells an operator is true, even when it is cut off or has restarted.

use std::time::Duration;

use statite_protocol::Time;
use statite_protocol::wire::{Role, State};

use crate::stage::Stage;

#[test]
fn a_source_that_cannot_commit_does_not_say_that_it_serves() {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.run(3000);
    assert_eq!(stage.state(), Some(State::Serving));
    stage.stall_followers(true);
    stage.send(pid, "note");
    stage.run(2000);
    assert_eq!(stage.state(), Some(State::Stalled));
    stage.stall_followers(false);
    stage.settle(pid);
    stage.await_state(|state| *state == State::Serving);
}

#[test]
fn a_source_that_was_deposed_while_it_was_frozen_claims_no_lease() {
    let mut stage = Stage::serving();
    assert!(stage.status(0).unwrap().has_lease);
    stage.hosts[0].frozen = true;
    stage.run_until("another host leads", |stage| stage.source() != Some(0));
    let deposed = stage.status(0).unwrap();
    assert!(matches!(deposed.role, Role::Source { .. }) && !deposed.has_lease);
}

#[test]
fn a_host_that_is_told_to_stop_stays_while_a_recovery_needs_its_log() {
    let mut stage = Stage::serving();
    (0..3).for_each(|host| stage.kill(host));
    (0..2).for_each(|host| stage.start(host));
    stage.run(1000);
    let (now, limit) = (Time::at(Duration::from_millis(stage.now)), Duration::from_secs(60));
    let host = stage.hosts[0].node.as_mut().unwrap();
    host.leave_within(now, limit);
    assert_eq!(host.has_left(now), None);
    assert_eq!(host.has_left(now + limit), Some(1));
}

#[test]
fn an_idle_source_that_could_not_commit_does_not_say_that_it_serves() {
    let mut stage = Stage::without_clients();
    stage.join(1);
    stage.run(3000);
    stage.stall_followers(true);
    stage.run(10_000);
    assert_ne!(stage.state(), Some(State::Serving), "it says that it serves");
    stage.hosts[1].disk_stalled = false;
    stage.run(1000);
    assert_eq!(stage.state(), Some(State::Serving), "two disks are enough");
}
