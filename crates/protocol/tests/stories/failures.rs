//! Turns that do not finish. The stage's app has changed its state and emitted by the time that it fails.

use statite_protocol::wire::{self, Reason, Response, Resume, State};
use statite_protocol::{ClientId, EntryKind, Event, Note, Notice, Recording, Seq, Start};

use crate::stage::{Defect, Pid, Stage};

type Kind = fn(&Event) -> bool;

const START: Kind = |event| matches!(event, Event::Start { .. });
const JOINED: Kind = |event| *event == Event::Joined { client: ClientId(2) };
const INPUT: Kind = |event| matches!(event, Event::Input { payload, .. } if payload == "timer");
const TIMER: Kind = |event| matches!(event, Event::Timer { .. });
const ANSWER: Kind = |event| matches!(event, Event::Answer { effect: Seq(1), .. });

/// A session that meets one event of every kind, and fails on one of them on these hosts.
fn meeting_every_event(hosts: &[usize], on: Kind, depends_on_host: bool) -> (Stage, [Pid; 2]) {
    let mut stage = Stage::founded();
    stage.client_away = true;
    hosts.iter().for_each(|&host| stage.hosts[host].defect = Some(Defect { on, depends_on_host }));
    stage.run(1000);
    let pids = [1, 2].map(|client| stage.open(client, Start::Fresh));
    ["effect", "timer", "effect 2", "last"].into_iter().for_each(|payload| stage.send(pids[0], payload));
    stage.send(pids[1], "other");
    (stage, pids)
}

/// For each event of this kind in the history, whether its turn finished.
fn fates(stage: &mut Stage, kind: Kind) -> Vec<bool> {
    stage.history().into_iter().filter(|(event, _)| kind(event)).map(|(_, finished)| finished).collect()
}

/// Each host that reported a failed turn, and whether it blamed the app.
fn attempts(stage: &Stage) -> Vec<(usize, bool)> {
    let attempt = |(host, notice): &(usize, Notice)| match notice {
        Notice::TurnFailed { blamed, .. } => Some((*host, *blamed)),
        _ => None,
    };
    stage.notices.iter().filter_map(attempt).collect()
}

fn is_suspended(state: &State) -> bool {
    matches!(state, State::Suspended { .. })
}

#[test]
fn an_input_that_traps_is_skipped_and_its_client_is_told() {
    let mut stage = Stage::without_clients();
    let [sender, other] = [1, 2].map(|client| stage.join(client));
    ["before", "trap", "broadcast after"].into_iter().for_each(|payload| stage.send(sender, payload));
    stage.send_many(other, "input", 20);
    [sender, other].into_iter().for_each(|pid| stage.expect_exact_service(pid));
    assert_eq!(stage.processes[sender].failed, [2]);
    assert_eq!(attempts(&stage), [(0, true)]);
    assert!(stage.processes.iter().all(|process| process.refusals.is_empty()));

    let entries = stage.hosts[2].disk.entries.iter().filter(|entry| entry.kind == EntryKind::Turns);
    let mut notes = entries.flat_map(|entry| wire::decode::<Recording>(&entry.data)).flat_map(|it| it.notes);
    assert!(notes.any(|note| matches!(note, Note::Failed { failure, .. } if failure.tape == "tape")));
}

#[test]
fn a_failure_is_reported_once_whenever_the_source_dies() {
    for delay in (0..40).step_by(3) {
        let mut stage = Stage::without_clients();
        let pid = stage.join(1);
        ["before", "trap", "after"].into_iter().for_each(|payload| stage.send(pid, payload));
        stage.run(delay);
        stage.kill(0);
        stage.expect_exact_service(pid);
        assert_eq!(stage.processes[pid].failed, [2]);
    }
}

/// The client sends nothing and is sent no output meanwhile.
#[test]
fn an_input_that_fails_after_its_acknowledgement_is_reported_once_whenever_the_source_dies() {
    for delay in (0..40).step_by(3) {
        let mut stage = Stage::without_clients();
        let [waiting, other] = [1, 2].map(|client| stage.join(client));
        ["before", "begin", "after"].into_iter().for_each(|payload| stage.send(waiting, payload));
        stage.expect_exact_service(waiting);
        stage.send(other, "abandon");
        stage.run(delay);
        stage.kill(0);
        stage.run_until("the client is told", |stage| !stage.processes[waiting].failed.is_empty());
        stage.run(1000);
        assert_eq!(stage.processes[waiting].failed, [2]);
    }
}

#[test]
fn an_input_is_pending_after_ten_seconds_however_often_the_session_moves_and_until_it_is_settled() {
    let mut stage = Stage::without_clients();
    let [waiting, other] = [1, 2].map(|client| stage.join(client));
    ["before", "begin", "after"].into_iter().for_each(|payload| stage.send(waiting, payload));
    stage.run(9000);
    assert!(stage.processes[waiting].pending.is_empty());
    // These hosts have only a base to go by.
    stage.wanted = vec![3, 4, 5];
    stage.move_to(3);
    stage.run(2500);
    assert_eq!(stage.processes[waiting].pending, [2]);
    assert_eq!(stage.status(3).unwrap().pending_inputs, 1);
    assert!(stage.processes[other].pending.is_empty() && stage.processes[waiting].failed.is_empty());

    let next = stage.reopen(waiting, 3, stage.processes[waiting].outputs.len());
    stage.run_until("the next process is told", |stage| stage.processes[next].pending == [2]);
    stage.send(other, "abandon");
    stage.run_until("it is settled", |stage| stage.processes[next].pending.is_empty());
    assert_eq!(stage.processes[next].failed, [2]);
    assert_eq!(stage.status(3).unwrap().pending_inputs, 0);
}

/// The inputs behind the failure were received under the same term, and are forgotten with the copy.
#[test]
fn a_source_with_no_hot_follower_rebuilds_its_copy_within_its_term() {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.hosts[1..].iter_mut().for_each(|host| host.copy_stalled = true);
    stage.send(pid, "effect");
    stage.run(200);
    let (term, copy) = (stage.status(0).unwrap().term, stage.hosts[0].copy_id);
    stage.send(pid, "trap");
    stage.send_many(pid, "input", 600);
    stage.expect_exact_service(pid);
    assert_eq!((stage.source(), stage.status(0).unwrap().term), (Some(0), term));
    assert_ne!(stage.hosts[0].copy_id, copy);
    assert_eq!(fates(&mut stage, ANSWER), [true]);
}

#[test]
fn a_third_failure_suspends_the_session_through_any_fault_until_it_is_resumed() {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.send_many(pid, "trap", 3);
    stage.send_many(pid, "input", 5);
    let suspension = stage.await_state(is_suspended);
    assert!(matches!(&suspension, State::Suspended { why, .. } if why == "it trapped"));
    assert!(stage.notices.iter().any(|(_, notice)| matches!(notice, Notice::Suspended(_))));

    let newcomer = stage.open(2, Start::Fresh);
    let faults: [fn(&mut Stage); 4] =
        [|_| {}, |stage| stage.move_to(1), Stage::restart_source, Stage::cut_power];
    for fault in faults {
        fault(&mut stage);
        stage.run(4000);
        assert_eq!(stage.state().as_ref(), Some(&suspension));
        let process = &stage.processes[pid];
        assert_eq!((process.acknowledged, &process.failed[..]), (3, &[1, 2, 3][..]));
        assert_eq!(process.reason(), Some(&Reason::Suspended("it trapped".into())));
        assert!(process.refusal().is_some_and(|it| it.can_reopen() && it.saved_through == Seq(3)));
    }
    assert!(matches!(stage.processes[newcomer].reason(), Some(Reason::Suspended(_))));
    assert!(fates(&mut stage, JOINED).is_empty());

    assert_eq!(stage.resume(Resume::default()), Response::Done);
    [pid, newcomer].into_iter().for_each(|pid| stage.expect_exact_service(pid));
    assert_eq!((stage.state(), stage.processes[pid].refusal()), (Some(State::Serving), None));
}

/// The fourth input reaches the source after its copy is rebuilt, and before the suspension is committed.
#[test]
fn a_resume_forgives_earlier_failures_even_for_an_input_that_was_waiting() {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.hosts[1..].iter_mut().for_each(|host| host.copy_stalled = true);
    stage.send_many(pid, "trap", 2);
    stage.settle(pid);
    stage.stall_followers(true);
    for _ in 0..2 {
        stage.send_many(pid, "trap", 1);
        stage.run(100);
    }
    stage.stall_followers(false);
    stage.await_state(is_suspended);
    stage.resume(Resume::default());
    stage.send(pid, "after");
    stage.expect_exact_service(pid);
}

#[test]
fn failures_more_than_a_minute_apart_do_not_add_up() {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.send_many(pid, "trap", 2);
    stage.run(62_000);
    stage.send_many(pid, "trap", 2);
    stage.send(pid, "after");
    stage.expect_exact_service(pid);
}

#[test]
fn a_failure_on_anything_but_an_input_suspends_the_session_at_once() {
    for kind in [START, JOINED, TIMER, ANSWER] {
        let (mut stage, pids) = meeting_every_event(&[0, 1, 2], kind, false);
        let suspension = stage.await_state(is_suspended);
        let history = stage.history();
        stage.restart_source();
        stage.run(2000);
        assert_eq!((stage.state(), stage.history()), (Some(suspension), history));
        assert_eq!(attempts(&stage), [(0, true)]);

        stage.hosts.iter_mut().for_each(|host| host.defect = None);
        assert_eq!(stage.resume(Resume::default()), Response::Done);
        pids.into_iter().for_each(|pid| stage.expect_exact_service(pid));
        stage.run_until("both effects are answered", |stage| stage.ledger().effects.settled() == Seq(2));
        // Only the start is tried again, since nothing can run without it.
        assert_eq!(fates(&mut stage, kind), [kind(&Event::Start { args: "".into() })]);
    }
}

#[test]
fn a_turn_that_only_one_host_cannot_finish_is_run_on_another() {
    for kind in [START, JOINED, INPUT, TIMER, ANSWER] {
        let (mut stage, pids) = meeting_every_event(&[0], kind, true);
        pids.into_iter().for_each(|pid| stage.expect_exact_service(pid));
        stage.run(500);
        assert_eq!((fates(&mut stage, kind), attempts(&stage)), (vec![true], vec![(0, false)]));
        assert_eq!((stage.state(), stage.applied.len()), (Some(State::Serving), 2));
    }
}

#[test]
fn a_turn_that_two_hosts_cannot_finish_has_failed() {
    for (kind, suspends) in [(START, true), (JOINED, true), (INPUT, false), (TIMER, true), (ANSWER, true)] {
        let (mut stage, _) = meeting_every_event(&[0, 1, 2], kind, true);
        stage.run(2000);
        assert!(matches!(attempts(&stage)[..], [(0, false), (1 | 2, true)]), "{:?}", attempts(&stage));
        assert_eq!(stage.state().is_some_and(|state| is_suspended(&state)), suspends);
    }
}

/// Simulator seed 20002833.
#[test]
fn an_attempt_at_one_input_does_not_count_against_another_that_takes_its_number() {
    let mut stage = Stage::without_clients();
    let first = stage.join(1);
    stage.run(600);
    let on = |event: &Event| matches!(event, Event::Input { .. });
    stage.hosts.iter_mut().for_each(|host| host.defect = Some(Defect { on, depends_on_host: true }));
    stage.hosts[1..].iter_mut().for_each(|host| host.copy_stalled = true);
    stage.send(first, "one");
    stage.run_until("one host has tried it", |stage| !attempts(stage).is_empty());
    stage.quit(first);
    stage.hosts[1..].iter_mut().for_each(|host| host.copy_stalled = false);
    stage.run_until("the session has moved", |stage| stage.source().is_some_and(|host| host != 0));
    let second = stage.reopen(first, 0, 0);
    stage.send(second, "another");
    stage.run_until("another host has tried that", |stage| attempts(stage).len() > 1);
    assert!(matches!(attempts(&stage)[..2], [(0, false), (1 | 2, false)]), "{:?}", attempts(&stage));
}

#[test]
fn one_host_failing_again_and_again_never_blames_the_app() {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.hosts[1..].iter_mut().for_each(|host| host.copy_stalled = true);
    stage.hosts[0].defect = Some(Defect { on: INPUT, depends_on_host: true });
    stage.send(pid, "earlier");
    stage.run(200);
    stage.send(pid, "timer");
    stage.run(8000);
    assert_eq!((attempts(&stage), stage.processes[pid].acknowledged), (vec![(0, false); 3], 1));
    stage.hosts[0].defect = None;
    stage.expect_exact_service(pid);
    assert!(stage.processes[pid].failed.is_empty());
}

/// The sink is called for what earlier turns emitted, and the app hears the answers once it may run again.
#[test]
fn a_suspended_session_still_delivers_its_effects() {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.sink_away = true;
    stage.send_many(pid, "effect", 5);
    stage.send_many(pid, "trap", 3);
    stage.await_state(is_suspended);
    stage.sink_away = false;
    stage.run(1000);
    let answer: Kind = |event| matches!(event, Event::Answer { .. });
    assert_eq!((stage.applied.len(), fates(&mut stage, answer)), (5, vec![]));
    stage.resume(Resume::default());
    stage.run(100);
    assert_eq!(fates(&mut stage, answer), [true; 5]);
}

/// Inputs of the first process fail after their turns, and it confirms nothing. The second takes over from the start.
fn taking_over_after_late_failures(count: usize) -> (Stage, Pid, Pid) {
    let mut stage = Stage::without_clients();
    let first = stage.join(1);
    stage.processes[first].hoards = true;
    ["begin", "abandon"].repeat(count).into_iter().for_each(|payload| stage.send(first, payload));
    stage.send(first, "after");
    stage.settle(first);
    stage.quit(first);
    let second = stage.reopen(first, 0, 0);
    (stage, first, second)
}

fn repeat_inputs(stage: &mut Stage, first: Pid, second: Pid) {
    stage.processes[first].inputs.clone().into_iter().for_each(|payload| stage.send(second, payload));
    stage.settle(second);
}

#[test]
fn a_late_failure_is_reported_to_a_process_that_confirms_outputs_before_it_repeats_the_input() {
    let (mut stage, first, second) = taking_over_after_late_failures(1);
    stage.run(1000);
    assert_eq!(stage.processes[second].outputs.len(), 3);
    repeat_inputs(&mut stage, first, second);
    assert_eq!(stage.processes[second].failed, [1]);
}

/// The second process hears of each failure before its acknowledgement, so the order tells it nothing.
#[test]
fn only_an_input_whose_own_turn_was_rolled_back_is_said_to_be_undone() {
    let mut stage = Stage::without_clients();
    let first = stage.join(1);
    stage.processes[first].hoards = true;
    ["begin", "trap", "abandon", "begin", "abandon", "trap"].into_iter().for_each(|it| stage.send(first, it));
    stage.settle(first);
    stage.quit(first);
    let second = stage.reopen(first, 0, 0);
    repeat_inputs(&mut stage, first, second);
    for pid in [first, second] {
        let process = &mut stage.processes[pid];
        process.failed.sort();
        assert_eq!((&process.failed[..], &process.undone[..]), (&[1, 2, 4, 6][..], &[2, 6][..]));
    }
}

#[test]
fn every_late_failure_is_reported_however_many_there_are() {
    let (mut stage, first, second) = taking_over_after_late_failures(65);
    repeat_inputs(&mut stage, first, second);
    assert_eq!(stage.processes[second].failed.len(), 65, "an input was neither handled nor failed");
}

#[test]
fn every_failure_is_reported_once_to_a_process_that_comes_after_hundreds() {
    let (mut stage, first, second) = taking_over_after_late_failures(400);
    repeat_inputs(&mut stage, first, second);
    stage.run(1000);
    stage.processes[second].failed.sort();
    assert_eq!(stage.processes[second].failed, Vec::from_iter((1..800).step_by(2)));
}

/// Its followers would go on committing only until its memory held as much of the log as it may.
#[test]
fn a_source_whose_disk_hangs_hands_over_and_is_replaced() {
    let mut stage = Stage::serving();
    stage.payload = "long ".repeat(1000).leak();
    stage.wanted = vec![0, 1, 2, 3];
    stage.hosts[0].disk_stalled = true;
    stage.run(15_000);
    assert!(stage.refusals.is_empty() && stage.worst_wait < 100, "its client waits: {:?}", stage.refusals);
    let source = stage.source().unwrap();
    assert_eq!(stage.voters(source), Some(vec![1, 2, 3]));
}

/// This log fills the room for unsynced entries before the disk counts as stalled.
#[test]
fn one_whose_turns_have_stopped_for_its_disk_hands_over_at_once() {
    let mut stage = Stage::serving();
    stage.payload = "long ".repeat(5000).leak();
    stage.run(500);
    stage.hosts[0].disk_stalled = true;
    stage.run(3000);
    assert!(stage.source() != Some(0) && stage.worst_wait < 150, "an input waited {} ms", stage.worst_wait);
}

/// The next source may be about to set.
#[test]
fn but_not_while_it_has_room_for_what_it_cannot_sync() {
    let mut stage = Stage::serving();
    stage.hosts[0].disk_stalled = true;
    stage.run(12_000);
    assert_eq!((stage.source(), stage.refusals.len()), (Some(0), 0));
}
