//! Turns that fail soon after another, on hosts that have the memory for a checkpoint.

use std::time::Duration;

use statite_protocol::wire::{Resume, State};
use statite_protocol::{Event, Notice};

use crate::stage::{Defect, Pid, Stage};

/// A first input has just failed. A copy takes over two seconds to build again.
fn after_a_failure() -> (Stage, Pid) {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    for _ in 0..10 {
        stage.send_many(pid, "input", 10);
        stage.run(20);
    }
    for host in &mut stage.hosts {
        (host.has_room_for_checkpoints, host.turn_cost) = (true, Duration::from_millis(25));
    }
    stage.out_of_range = vec![2, 3, 4, 5];
    stage.run(500);
    stage.send(pid, "trap");
    stage.settle(pid);
    assert_eq!(stage.source(), Some(1));
    (stage, pid)
}

fn has_checkpoint(stage: &Stage, host: usize) -> bool {
    stage.hosts[host].copy().and_then(|copy| copy.cut()).is_some_and(|it| it.app.checkpoint.is_some())
}

/// Simulator seeds 9428428 and 40098731.
#[test]
fn failures_in_a_row_cost_one_copy_and_no_refusal() {
    let (mut stage, pid) = after_a_failure();
    let copy = stage.hosts[1].copy_id;
    ["effect", "timer", "input"].into_iter().for_each(|payload| stage.send(pid, payload));
    stage.settle(pid);
    ["input", "trap", "broadcast after"].into_iter().for_each(|payload| stage.send(pid, payload));
    stage.expect_exact_service(pid);
    assert_eq!(stage.processes[pid].refusals, []);
    assert_eq!((stage.source(), stage.hosts[1].copy_id), (Some(1), copy));
}

#[test]
fn a_failure_that_is_undone_still_suspends_the_session() {
    let (mut stage, pid) = after_a_failure();
    let copy = stage.hosts[1].copy_id;
    stage.send_many(pid, "trap", 2);
    stage.send_many(pid, "input", 30);
    stage.await_state(|state| matches!(state, State::Suspended { .. }));
    stage.run(1000);
    assert_eq!(stage.processes[pid].acknowledged, 103);
    stage.resume(Resume::default());
    stage.expect_exact_service(pid);
    assert_eq!(stage.hosts[1].copy_id, copy);
}

/// Simulator seed 9414232. No other host is hot and in range, so waiting for one would get the client refused.
#[test]
fn a_turn_that_ran_out_of_time_is_soon_tried_again_where_it_was() {
    let (mut stage, pid) = after_a_failure();
    stage.hosts[0].copy_stalled = true;
    let on = |event: &Event| matches!(event, Event::Input { .. });
    stage.hosts[1].defect = Some(Defect { on, depends_on_host: true });
    stage.send_many(pid, "input", 3);
    let is_attempt = |notice: &Notice| matches!(notice, Notice::TurnFailed { blamed: false, .. });
    stage.run_until("it has been tried", |stage| stage.noticed(1, is_attempt));
    stage.hosts[1].defect = None;
    stage.expect_exact_service(pid);
    assert_eq!(stage.processes[pid].refusals, []);
}

#[test]
fn a_checkpoint_is_given_up_after_a_few_seconds_even_by_an_idle_session() {
    let (mut stage, pid) = after_a_failure();
    stage.send(pid, "input");
    stage.settle(pid);
    assert!(has_checkpoint(&stage, 1));
    stage.run(8000);
    assert!(!has_checkpoint(&stage, 1));
}

/// It would take memory that other sessions may need, for as long as no follower is hot.
#[test]
fn a_source_with_no_hot_follower_keeps_no_checkpoint_before_a_failure() {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.hosts[1..].iter_mut().for_each(|host| host.copy_stalled = true);
    stage.hosts[0].has_room_for_checkpoints = true;
    for _ in 0..20 {
        stage.send_many(pid, "input", 10);
        stage.run(300);
        assert!(!has_checkpoint(&stage, 0));
    }
}

/// Known issue T7: with no hot follower the source replays from its base, which a large state saves seldom.
#[test]
#[should_panic(expected = "one failed turn got the client refused")]
fn a_large_states_first_failed_turn_refuses_nobody() {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.hosts[1..].iter_mut().for_each(|host| host.copy_stalled = true);
    (stage.hosts[0].turn_cost, stage.hosts[0].state_bytes) = (Duration::from_millis(40), 256 << 20);
    for _ in 0..100 {
        stage.send(pid, "input");
        stage.run(100);
    }
    assert_eq!(stage.processes[pid].refusals, []);
    ["trap", "input"].into_iter().for_each(|payload| stage.send(pid, payload));
    stage.expect_exact_service(pid);
    assert_eq!(stage.processes[pid].refusals, [], "one failed turn got the client refused");
}
