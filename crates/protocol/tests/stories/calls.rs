//! A named service gets each call at most once, and the app is told when nobody knows what became of one.

use std::time::Duration;

use statite_protocol::wire::{PeerBody, Resume, State};
use statite_protocol::{
    BaseMetadata, CallOutcome, CallStage, Event, HttpAnswer, Input, MAX_CALL_BODY, OpenCalls, RequestEnd,
    Saving, Seq,
};

use crate::finishing::log_saving;
use crate::stage::{Defect, Fate, Pid, Stage};
use crate::upgrades::upgrade;

/// Host 0 has begun a request for the first of these calls.
pub fn calling(inputs: &[&'static str]) -> (Stage, Pid) {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    inputs.iter().for_each(|&input| stage.send(pid, input));
    stage.settle(pid);
    await_requests(&mut stage, 1);
    (stage, pid)
}

#[track_caller]
pub fn await_requests(stage: &mut Stage, count: usize) {
    stage.run_until("a request is made", |stage| stage.requests.len() >= count);
}

pub fn status(status: u16) -> RequestEnd {
    let answer = HttpAnswer { status, ..HttpAnswer::default() };
    RequestEnd::Answered { answer, has_broken_off: false, retry_after: None, is_direct: true }
}

pub fn refused() -> RequestEnd {
    RequestEnd::Unsent("the connection was refused".into())
}

/// Ends the request that has this place among all that have been made.
pub fn end(stage: &mut Stage, place: usize, end: RequestEnd) {
    let (host, request) = &stage.requests[place];
    stage.hosts[*host].inbox.push_back(Input::RequestEnded { session: request.session, id: request.id, end });
    stage.run(100);
}

/// Each request's host and call.
pub fn requests(stage: &Stage) -> Vec<(usize, u64)> {
    stage.requests.iter().map(|(host, it)| (*host, it.number.0)).collect()
}

/// What the app has been told, as in `1: 201, 2: unknown`.
pub fn told(stage: &mut Stage) -> String {
    let results = stage.history().into_iter().filter_map(|(event, _)| match event {
        Event::CallDone(result) => Some(match result.outcome {
            CallOutcome::Answered(answer) => format!("{}: {}", result.call, answer.status),
            CallOutcome::NotSent(_) => format!("{}: not sent", result.call),
            CallOutcome::Unknown(_) => format!("{}: unknown", result.call),
        }),
        _ => None,
    });
    Vec::from_iter(results).join(", ")
}

pub fn stages(stage: &mut Stage) -> Vec<CallStage> {
    let source = stage.source().unwrap();
    stage.status(source).unwrap().calls.into_iter().map(|it| it.state).collect()
}

#[test]
fn each_service_has_its_own_queue() {
    let (mut stage, _) = calling(&["call photographs", "call photographs", "call orders"]);
    stage.run(1000);
    assert_eq!(requests(&stage), [(0, 1), (0, 3)]);
    assert_eq!(stage.requests[0].1.call.body.len(), MAX_CALL_BODY);
    end(&mut stage, 1, status(201));
    end(&mut stage, 0, status(500));
    end(&mut stage, 2, status(429));
    stage.run(10_000);
    assert_eq!((told(&mut stage), stage.requests.len()), ("3: 201, 1: 500, 2: 429".into(), 3));
}

#[test]
fn no_byte_leaves_until_a_station_has_noted_the_claim() {
    let (mut stage, _) = calling(&["call orders", "call orders"]);
    (0..2).for_each(|station| stage.kill_station(station));
    end(&mut stage, 0, status(201));
    stage.run(3000);
    assert_eq!(requests(&stage), [(0, 1)]);
    (0..2).for_each(|station| stage.start_station(station));
    await_requests(&mut stage, 2);
}

#[test]
fn a_call_of_25_s_is_answered_although_its_sender_has_left_the_crew() {
    let (mut stage, pid) = calling(&["call orders", "call orders"]);
    stage.move_to(1);
    stage.wanted = vec![3, 4, 5];
    for next in [3, 4, 5, 3, 4] {
        stage.move_to(next);
        stage.expect_exact_service(pid);
        stage.run(5000);
    }
    assert_eq!(stage.voters(4), Some(vec![3, 4, 5]));
    end(&mut stage, 0, status(201));
    assert_eq!((told(&mut stage), requests(&stage)), ("1: 201".into(), vec![(0, 1), (4, 2)]));
    stage.run_until("the sender is released", |stage| stage.status(0).is_none());
}

#[test]
fn a_call_is_sent_once_and_answered_whenever_a_handover_meets_it() {
    for delay in 0..60 {
        let mut stage = Stage::without_clients();
        let pid = stage.join(1);
        let (call_at, move_at) = (30, delay);
        for now in 0..1000 {
            if now == call_at {
                stage.send(pid, "call orders");
            }
            stage.wanted_source = (now >= move_at).then_some(1);
            stage.run(1);
        }
        end(&mut stage, 0, status(201));
        assert_eq!((told(&mut stage), stage.requests.len()), ("1: 201".into(), 1), "{delay}");
    }
}

#[test]
fn a_call_of_which_no_byte_has_left_is_tried_again_and_then_by_the_next_source() {
    let (mut stage, _) = calling(&["call orders"]);
    end(&mut stage, 0, refused());
    await_requests(&mut stage, 2);
    assert_eq!(stages(&mut stage), [CallStage::Sending(Some("the connection was refused".into()))]);
    stage.move_to(1);
    stage.run(8000);
    assert_eq!(stage.requests.len(), 2);
    end(&mut stage, 1, refused());
    await_requests(&mut stage, 3);
    end(&mut stage, 2, status(201));
    assert_eq!((told(&mut stage), requests(&stage)), ("1: 201".into(), vec![(0, 1), (0, 1), (1, 1)]));
}

#[test]
fn the_session_leaves_a_host_that_cannot_reach_the_service() {
    let (mut stage, _) = calling(&["call orders"]);
    let start = stage.now;
    while let Some((0, _)) = stage.requests.last() {
        assert!(stage.now < start + 40_000);
        let count = stage.requests.len();
        end(&mut stage, count - 1, refused());
        await_requests(&mut stage, count + 1);
    }
    assert!(stage.now > start + 30_000);
}

#[test]
fn nothing_overtakes_an_unknown_call_until_the_app_gives_it_up() {
    let causes: [fn(&mut Stage); 6] = [
        |stage| end(stage, 0, status(504)),
        |stage| end(stage, 0, RequestEnd::Lost("the connection broke".into())),
        |stage| stage.kill(0),
        Stage::restart_source,
        Stage::cut_power,
        |stage| {
            stage.intercept(
                |_, _, it| if matches!(it, PeerBody::CallNews(..)) { Fate::Lose } else { Fate::Deliver },
            );
            stage.move_to(1);
        },
    ];
    for cause in causes {
        let (mut stage, pid) = calling(&["call orders", "call orders"]);
        stage.send(pid, "give-up 1");
        stage.settle(pid);
        cause(&mut stage);
        stage.run(15_000);
        assert_eq!((told(&mut stage), stage.requests.len()), ("1: unknown".into(), 1));
        stage.send(pid, "give-up 1");
        await_requests(&mut stage, 2);
        end(&mut stage, 1, status(201));
        assert_eq!((told(&mut stage), stages(&mut stage)), ("1: unknown, 2: 201".into(), vec![]));
    }
}

#[test]
fn a_deadline_ends_a_call_that_waits_and_is_never_early_however_the_session_moves() {
    let (mut stage, _) = calling(&["call orders 3000", "call orders 8000"]);
    assert!((2900..=3000).contains(&stage.requests[0].1.within.as_millis()));
    let start = stage.now;
    end(&mut stage, 0, RequestEnd::Lost("it ran out of time".into()));
    for next in [1, 2, 0] {
        stage.run(2200);
        let time = Duration::from_millis(stage.now - start);
        stage.hosts.iter_mut().for_each(|it| it.inbox.push_back(Input::SkyTime(time)));
        stage.move_to(next);
    }
    stage.run(start + 7900 - stage.now);
    assert_eq!(told(&mut stage), "1: unknown");
    stage.run(500);
    assert_eq!((told(&mut stage), stage.requests.len()), ("1: unknown, 2: not sent".into(), 1));
}

/// O2081.
#[test]
fn a_deadline_passes_during_a_power_cut() {
    let (mut stage, pid) = calling(&["call orders", "call orders 60000", "call keyed 60000"]);
    await_requests(&mut stage, 2);
    stage.sky_time = 61_000;
    stage.cut_power();
    stage.run(8000);
    stage.send(pid, "give-up 1");
    stage.run(1000);
    let told = told(&mut stage);
    assert!(["1: unknown", "2: not sent", "3: unknown"].iter().all(|it| told.contains(it)), "{told}");
    assert_eq!(stage.requests.len(), 2);
}

#[test]
fn a_call_that_never_connects_before_its_deadline_holds_up_no_other() {
    let (mut stage, _) = calling(&["call orders 500", "call orders"]);
    stage.run(500);
    end(&mut stage, 0, refused());
    assert_eq!((told(&mut stage), requests(&stage)), ("1: not sent".into(), vec![(0, 1), (0, 2)]));
}

/// The disks are from when the second call had no claim, and it has been sent since.
#[test]
fn every_open_call_is_unknown_after_an_accepted_loss() {
    let (mut stage, pid) = calling(&["call orders", "call orders"]);
    stage.run(100);
    let disks = stage.disks();
    end(&mut stage, 0, status(201));
    await_requests(&mut stage, 2);
    stage.restart_with_disks(disks);
    stage.accept_what_the_stations_miss();
    stage.run(5000);
    stage.send(pid, "give-up 1");
    stage.run(5000);
    assert_eq!((told(&mut stage), stage.requests.len()), ("1: unknown, 2: unknown".into(), 2));
}

#[test]
fn a_restored_session_keeps_the_answers_of_its_save_and_takes_every_other_call_for_unknown() {
    let (mut stage, pid) = calling(&["call orders", "call orders", "call orders", "call orders 2000"]);
    stage.send_many(pid, "trap", 3);
    stage.await_state(|state| matches!(state, State::Suspended { .. }));
    end(&mut stage, 0, status(201));
    stage.run(3000);
    assert!(matches!(stages(&mut stage)[3], CallStage::NotSent(_)));
    let mut saved = BaseMetadata::default();
    saved.ledger = stage.ledger().clone();
    let restored = saved.into_restored().ledger.calls;
    assert_eq!(restored.summary(), OpenCalls { last: Seq(4), count: 4, bytes: 0, unknown: Vec::new() });
    assert_eq!(restored.without_known_outcome(), [2, 3, 4].map(Seq));
}

#[test]
fn a_suspended_app_gets_its_answer_when_it_is_resumed_although_the_power_was_cut() {
    let (mut stage, pid) = calling(&["call orders"]);
    stage.send_many(pid, "trap", 3);
    stage.await_state(|state| matches!(state, State::Suspended { .. }));
    end(&mut stage, 0, status(201));
    stage.cut_power();
    stage.await_state(|state| matches!(state, State::Suspended { .. }));
    stage.resume(Resume::default());
    stage.run(1000);
    assert_eq!((told(&mut stage), stage.requests.len()), ("1: 201".into(), 1));
}

#[test]
fn a_new_version_is_told_of_an_unknown_call_and_gets_the_answers_of_the_old_ones_calls() {
    let (mut stage, pid) = calling(&["call orders", "call other", "call orders"]);
    end(&mut stage, 0, status(502));
    upgrade(&mut stage, 1, [2; 32]);
    end(&mut stage, 1, status(201));
    assert_eq!(told(&mut stage), "1: unknown, 1: unknown, 2: 201");
    stage.send(pid, "give-up 1");
    await_requests(&mut stage, 3);
    assert_eq!(stage.requests[2].1.bundle, [2; 32]);
}

/// O2641.
#[test]
fn a_new_version_that_inherits_a_result_as_a_kept_event_is_not_told_again() {
    let (mut stage, _) = calling(&["call orders"]);
    let defect = Defect { on: |event| matches!(event, Event::CallDone(_)), depends_on_host: false };
    stage.hosts.iter_mut().for_each(|host| host.defect = Some(defect));
    end(&mut stage, 0, status(502));
    stage.await_state(|it| matches!(it, State::Suspended { .. }));
    stage.hosts.iter_mut().for_each(|host| host.defect = None);
    upgrade(&mut stage, 1, [2; 32]);
    stage.resume(Resume::default());
    stage.run(1000);
    assert_eq!(told(&mut stage), "1: unknown");
}

/// O2646.
#[test]
fn a_call_that_ends_in_the_queue_has_its_result_after_the_earlier_ones_of_its_own_service() {
    let (mut stage, _) = calling(&["call orders", "call orders 500", "call other"]);
    stage.run(1000);
    end(&mut stage, 1, status(200));
    end(&mut stage, 0, status(201));
    assert_eq!(told(&mut stage), "3: 200, 1: 201, 2: not sent");
}

#[test]
fn an_unknown_call_is_given_up_with_the_event_that_an_operator_drops() {
    let (mut stage, _) = calling(&["call orders", "call orders"]);
    let defect = Defect { on: |event| matches!(event, Event::CallDone(_)), depends_on_host: false };
    stage.hosts.iter_mut().for_each(|host| host.defect = Some(defect));
    end(&mut stage, 0, status(502));
    let State::Suspended { position, .. } = stage.await_state(|it| matches!(it, State::Suspended { .. }))
    else {
        unreachable!()
    };
    stage.run(3000);
    assert_eq!(stage.requests.len(), 1);
    stage.end_suspension(position, true);
    await_requests(&mut stage, 2);
}

#[test]
fn a_close_gives_the_app_a_slow_calls_result_and_reports_an_unknown_one_and_ends() {
    let (mut stage, _) = calling(&["call orders"]);
    stage.close(false);
    stage.move_to(1);
    stage.run(15_000);
    assert_eq!(stage.state(), Some(State::Finishing));
    end(&mut stage, 0, status(504));
    stage.await_state(|state| *state == State::Closed);
    assert!(matches!(stages(&mut stage)[..], [CallStage::Unknown { is_told: true, .. }]));
    stage.run_until("it is deleted", |stage| stage.is_deleted());
}

#[test]
fn a_close_keeps_a_call_that_it_could_not_send() {
    let (mut stage, _) = calling(&["call orders", "call orders"]);
    end(&mut stage, 0, status(504));
    stage.close(false);
    stage.await_state(|state| *state == State::Unsaved);
    stage.run(15_000);
    assert!(matches!(stages(&mut stage)[..], [CallStage::Unknown { .. }, CallStage::NotSent(_)]));
    assert_eq!(crate::owed::kept_for(&mut stage).unsent_calls, [Seq(2)]);
    assert_eq!(told(&mut stage), "1: unknown, 2: not sent");
    log_saving(&mut stage, Saving::Unwanted);
    stage.run_until("it is deleted", |stage| stage.is_deleted());
    assert_eq!(stage.requests.len(), 1);
}
