//! How much work the source hands its copy at once, and how far it runs ahead of the log.

use std::time::Duration;

use statite_protocol::{Entry, Event, MoveCause, Notice, Order, Recording, wire};

use crate::stage::{Pid, Stage};

/// The number of events in each batch that waits for host 0's copy.
fn batches(stage: &Stage) -> Vec<usize> {
    let size = |order: &Order| if let Order::Run(batch) = order { Some(batch.events.len()) } else { None };
    stage.hosts[0]
        .copy()
        .into_iter()
        .flat_map(|copy| &copy.jobs)
        .map(|job| &job.order)
        .filter_map(size)
        .collect()
}

/// Host 0's copy has measured this cost of a turn, and has then stalled with nothing to do.
fn stalled(turn_cost: Duration) -> (Stage, Pid) {
    let mut stage = Stage::without_clients();
    stage.hosts[0].turn_cost = turn_cost;
    let pid = stage.join(1);
    // A client sends much at once only after its link has carried something large.
    stage.send(pid, vec![0; 60_000]);
    stage.run(600);
    stage.hosts[0].copy_stalled = true;
    (stage, pid)
}

/// None is sent ahead once a review of the crew is due, so each case is tried at several instants.
#[test]
fn one_batch_waits_behind_the_one_that_runs_and_only_if_it_has_events() {
    for (is_closing, expected) in [(false, &[1, 2][..]), (true, &[1])] {
        let waiting = (0..25).step_by(5).map(|delay| {
            let (mut stage, pid) = stalled(Duration::ZERO);
            stage.run(delay);
            for inputs in [1, 2, 3] {
                stage.send_many(pid, "input", inputs);
                stage.run(1);
            }
            stage.run_until("a batch is ordered", |stage| !batches(stage).is_empty());
            if is_closing {
                stage.close(false);
            }
            stage.run(50);
            batches(&stage)
        });
        assert_eq!(waiting.max().unwrap(), expected);
    }
}

#[test]
fn a_batch_is_full_only_behind_a_long_queue_and_is_bounded_in_events_and_bytes() {
    // At this cost a full batch has 40 turns.
    let cost = Duration::from_millis(5) / 40 + Duration::from_nanos(1);
    let cases =
        [(cost, 80, 1, 10), (cost, 81, 1, 40), (Duration::ZERO, 300, 1, 256), (Duration::ZERO, 9, 16_384, 4)];
    for (turn_cost, inputs, length, expected) in cases {
        let (mut stage, pid) = stalled(turn_cost);
        (0..inputs).for_each(|_| stage.send(pid, vec![0; length]));
        stage.run_until("a batch is ordered", |stage| !batches(stage).is_empty());
        assert_eq!(batches(&stage)[0], expected);
    }
}

#[test]
fn the_source_stops_running_when_too_much_of_its_log_is_not_committed() {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.stall_followers(true);
    (0..1000).for_each(|_| stage.send(pid, vec![0; 60_000]));
    stage.run(4000);
    let run = stage.history().iter().filter(|(event, _)| matches!(event, Event::Input { .. })).count();
    assert!(run < 900, "{run}");

    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.stall_followers(true);
    for _ in 0..4500 {
        stage.send(pid, "input");
        stage.run(1);
    }
    let status = stage.status(0).unwrap();
    assert_eq!(status.log_end.index.beyond(status.committed), 4097);
}

/// Its client complains either way, and cannot tell which it is.
#[test]
fn a_source_that_is_never_without_work_is_replaced_as_too_slow_and_an_idle_one_as_unheard() {
    for (turn_millis, cause) in [(0, MoveCause::Unheard), (20, MoveCause::TooSlow)] {
        let mut stage = Stage::serving();
        stage.hosts[0].turn_cost = Duration::from_millis(turn_millis);
        stage.mute = Some(0);
        stage.run_until("the session has moved", |stage| stage.source() != Some(0));
        assert!(stage.noticed(0, |notice| matches!(notice, Notice::Fencing { why, .. } if *why == cause)));
    }
}

/// T2471.
#[test]
fn a_source_that_is_stuck_in_its_first_long_batch_is_replaced_as_too_slow() {
    let mut stage = Stage::serving();
    stage.hosts[0].turn_cost = Duration::from_millis(1500);
    stage.run_until("the session has moved", |stage| stage.source() != Some(0));
    assert!(stage.noticed(0, |notice| matches!(notice, Notice::Fencing { why: MoveCause::TooSlow, .. })));
}

/// Its turns are cheap, so the queue must be waiting for something else.
#[test]
fn a_long_queue_alone_does_not_make_a_source_too_slow() {
    let mut stage = Stage::serving();
    stage.hosts[0].turn_cost = Duration::from_micros(100);
    stage.run(3000);
    stage.hosts[0].copy_stalled = true;
    stage.run(1500);
    assert!(!stage.noticed(0, |notice| matches!(notice, Notice::PassedOver { .. })));
}

/// An input that was acknowledged before the app could handle it could never be reported as failed.
#[test]
fn inputs_wait_unacknowledged_while_the_app_holds_them() {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.sink_away = true;
    stage.send(pid, "load");
    stage.send_many(pid, "input", 3);
    let source = stage.source();
    for _ in 0..50 {
        stage.run(100);
        assert_eq!(stage.source(), source, "no other host would serve the client any sooner");
    }
    assert_eq!(stage.processes[pid].acknowledged, 1);
    stage.sink_away = false;
    stage.settle(pid);
    stage.expect_exact_service(pid);
}

/// Each of these entries is a few bytes, and emits a mebibyte.
#[test]
fn a_copy_that_is_behind_is_not_ordered_to_emit_more_than_it_should_hold() {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.run(600);
    stage.hosts[1].copy_stalled = true;
    for _ in 0..40 {
        stage.send(pid, "flood");
        stage.settle(pid);
    }
    stage.hosts[1].copy_stalled = false;
    stage.run(1);
    stage.hosts[1].copy_stalled = true;
    stage.run(100);
    let turns = |entry: &Entry| wire::decode::<Recording>(&entry.data).map_or(0, |it| it.turns.len());
    let floods = stage.hosts[1].copy().into_iter().flat_map(|copy| &copy.jobs).map(|job| match &job.order {
        Order::Replay { entries, .. } => entries.iter().map(turns).sum(),
        _ => 0,
    });
    assert_eq!(floods.max(), Some(4));
}
