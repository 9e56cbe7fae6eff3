//! An answer that comes to a former source reaches the app, and its effect is not called again (O1813).

use bytes::Bytes;
use statite_protocol::wire::{PeerBody, Resume, State};
use statite_protocol::{Event, Input, MAX_PAYLOAD, Seq, ServiceAnswer};

use crate::stage::{Fate, Pid, Stage};

/// Host 0 has called the first of two effects. Its answer, with this status and a body that no repeat gets, has yet to come.
pub fn with_an_open_call(status: u16) -> (Stage, Pid, Input) {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.withheld_answers = Some(Vec::new());
    stage.send_many(pid, "effect", 2);
    stage.settle(pid);
    stage.run_until("the sink is called", |stage| !stage.calls.is_empty());
    let Some(Input::Service { session, term, .. }) = stage.withheld_answers.take().unwrap().pop() else {
        panic!("no answer was withheld")
    };
    let answer = ServiceAnswer::Effect { number: Seq(1), status, body: vec![7; MAX_PAYLOAD].into() };
    (stage, pid, Input::Service { session, term, answer })
}

/// The status and the length of the body of each answer that the app has run.
pub fn answers_run(stage: &mut Stage) -> Vec<(u16, usize)> {
    let run = stage.history().into_iter().filter_map(|it| match it {
        (Event::Answer { status, body, .. }, true) => Some((status, Bytes::len(&body))),
        _ => None,
    });
    run.collect()
}

fn called(stage: &Stage) -> Vec<u64> {
    stage.calls.iter().map(|(_, effect)| effect.0).collect()
}

#[track_caller]
fn expect_one_call_each(stage: &mut Stage, status: u16) {
    stage.run(1000);
    assert_eq!((called(stage), answers_run(stage)), (vec![1, 2], vec![(status, MAX_PAYLOAD), (200, 0)]));
}

fn lose_answers_between_hosts(stage: &mut Stage) {
    stage.intercept(
        |_, _, body| if matches!(body, PeerBody::Answer(..)) { Fate::Lose } else { Fate::Deliver },
    );
}

#[test]
fn an_answer_reaches_the_app_through_any_handovers_during_its_call() {
    for moves in [&[1][..], &[1, 2], &[1, 0], &[1, 0, 2], &[2, 1, 2, 1]] {
        for status in [201, 202, 500] {
            let (mut stage, pid, answer) = with_an_open_call(status);
            for &host in moves {
                stage.move_to(host);
                stage.send(pid, "served meanwhile");
                stage.settle(pid);
                stage.run(1500);
            }
            stage.hosts[0].inbox.extend([answer]);
            expect_one_call_each(&mut stage, status);
        }
    }
}

#[test]
fn an_answer_reaches_the_app_whenever_it_comes_around_two_handovers() {
    for delay in 0..150 {
        let status = [201, 500][delay as usize % 2];
        let (mut stage, _, answer) = with_an_open_call(status);
        let mut answer = Some(answer);
        stage.wanted_source = Some(1);
        for elapsed in 0..400 {
            stage.hosts[0].inbox.extend(answer.take_if(|_| elapsed == delay));
            if stage.source() == Some(1) {
                stage.wanted_source = Some(2);
            }
            stage.run(1);
        }
        expect_one_call_each(&mut stage, status);
    }
}

/// Each source in turn has them, so that the one before can go.
#[test]
fn answers_that_wait_for_their_turns_move_with_a_suspended_session() {
    let (mut stage, pid, answer) = with_an_open_call(201);
    stage.send_many(pid, "trap", 3);
    stage.await_state(|state| matches!(state, State::Suspended { .. }));
    stage.hosts[0].inbox.extend([answer]);
    stage.run(100);
    stage.move_to(1);
    stage.wanted = vec![1, 2, 3];
    stage.run_until("host 0 is released", |stage| stage.hosts[0].disk.is_retired());
    stage.move_to(3);
    stage.run(100);
    stage.resume(Resume::default());
    expect_one_call_each(&mut stage, 201);
}

#[test]
fn a_former_source_is_not_released_until_its_answer_has_been_fetched() {
    let (mut stage, _, answer) = with_an_open_call(201);
    stage.move_to(1);
    stage.wanted = vec![1, 2, 3];
    stage.run_until("host 0 is replaced", |stage| stage.voters(1).is_some_and(|it| !it.contains(&0)));
    stage.run(5000);
    lose_answers_between_hosts(&mut stage);
    stage.hosts[0].inbox.extend([answer]);
    stage.run(3000);
    assert!(!stage.hosts[0].disk.is_retired());
    stage.heal();
    stage.run(1000);
    expect_one_call_each(&mut stage, 201);
    assert!(stage.hosts[0].disk.is_retired());
}

#[test]
fn an_answer_that_cannot_be_fetched_is_asked_of_the_service_again() {
    for (is_killed, wait) in [(true, 2500), (false, 10_500)] {
        let (mut stage, _, answer) = with_an_open_call(201);
        stage.move_to(1);
        lose_answers_between_hosts(&mut stage);
        stage.hosts[0].inbox.extend([answer]);
        stage.run(200);
        if is_killed {
            stage.kill(0);
        }
        stage.run(wait);
        assert_eq!((called(&stage), answers_run(&mut stage)), (vec![1, 1, 2], vec![(200, 0); 2]));
    }
}

/// The rejection may be a gateway's. Host 1 has the service apply the effect, and is lost with that answer.
#[test]
fn a_rejection_does_not_count_once_another_host_has_called_its_effect() {
    let (mut stage, _, rejection) = with_an_open_call(500);
    stage.move_to(1);
    stage.withheld_answers = Some(Vec::new());
    stage.isolate(0);
    stage.hosts[0].inbox.extend([rejection]);
    stage.run_until("host 1 calls", |stage| stage.calls.len() == 2);
    stage.heal();
    stage.run(500);
    stage.withheld_answers = None;
    stage.wanted_source = Some(0);
    stage.kill(1);
    stage.run(3000);
    assert_eq!(answers_run(&mut stage), [(200, 0); 2]);
}
