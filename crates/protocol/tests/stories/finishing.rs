//! A close gives the app its answers, or says which it did not and keeps any failure (O1812).

use statite_protocol::wire::{CLOSING, Reason, Refusal, Request, Response, Resume, State, Untold};
use statite_protocol::{BaseMetadata, Ending, Event, Input, MAX_PAYLOAD, Saving, Seq};

use crate::answers::{answers_run, with_an_open_call};
use crate::stage::{Defect, Stage};

const CLOSED: Reason = Reason::Ended(Ending::Closed);

fn untold(stage: &mut Stage) -> Option<Untold> {
    let source = stage.source().unwrap();
    stage.status(source).unwrap().untold
}

pub fn begin_close(stage: &mut Stage) {
    stage.close(false);
    stage.await_state(|state| *state == State::Finishing);
}

pub fn log_saving(stage: &mut Stage, saving: Saving) {
    let request = Request::LogSaving { session: stage.spec.id(), saving };
    stage.run_until("that is logged", |stage| {
        stage.source().is_some_and(|source| stage.operate(source, request.clone()) == Response::Done)
    });
}

/// Only the first source was asked to close it.
#[test]
fn the_app_has_its_answers_and_no_more_inputs_however_long_an_open_call_takes_and_wherever_the_session_moves()
{
    for (wait, moves) in [(100, false), (1000, true), (25_000, false), (25_000, true)] {
        let (mut stage, pid, answer) = with_an_open_call(500);
        begin_close(&mut stage);
        stage.send(pid, "too late");
        if moves {
            stage.move_to(1);
        }
        stage.run(wait);
        assert_eq!(stage.state(), Some(State::Finishing));
        assert_eq!(stage.processes[pid].reason(), (wait > 100).then_some(&Reason::Suspended(CLOSING.into())));
        stage.hosts[0].inbox.extend([answer]);
        assert_eq!(stage.final_refusal(pid), Refusal { reason: CLOSED, saved_through: Seq(2) });
        stage.await_state(|state| *state == State::Closed);
        assert_eq!((answers_run(&mut stage), untold(&mut stage)), (vec![(500, MAX_PAYLOAD), (200, 0)], None));
    }
}

#[test]
fn the_app_has_its_answers_after_a_kill_or_a_power_cut_during_the_close() {
    for fault in [Stage::restart_source, Stage::cut_power] {
        let (mut stage, ..) = with_an_open_call(500);
        begin_close(&mut stage);
        fault(&mut stage);
        stage.await_state(|state| *state == State::Closed);
        assert_eq!((answers_run(&mut stage), untold(&mut stage)), (vec![(200, 0); 2], None));
    }
}

#[test]
fn an_app_that_makes_an_effect_for_each_answer_is_closed_all_the_same_although_it_keeps_moving() {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.send(pid, "poll");
    stage.send(pid, "effect");
    stage.settle(pid);
    begin_close(&mut stage);
    for next in [1, 2, 0, 1] {
        stage.move_to(next);
        stage.run(2000);
    }
    assert_eq!(stage.state(), Some(State::Closed));
    let (last, told) = (Seq(stage.applied.len() as u64), untold(&mut stage).unwrap());
    assert_eq!((told.first, told.last, told.has_failure()), (last, last, false));
}

#[track_caller]
fn expect_to_be_kept(stage: &mut Stage, first_rejected: &[(Seq, u16)], has_app_failed: bool) {
    stage.await_state(|state| *state == State::Unsaved);
    stage.move_to(2);
    stage.cut_power();
    stage.run(15_000);
    let (rejected, first_rejected) = (first_rejected.len() as u64, first_rejected.to_vec());
    let told = Untold {
        first: Seq(1),
        last: Seq(2),
        rejected,
        first_rejected,
        has_app_failed,
        failed_calls: 0,
        has_missed_last_turn: false,
    };
    assert_eq!((stage.state(), untold(stage)), (Some(State::Unsaved), Some(told)));
    log_saving(stage, Saving::Unwanted);
    stage.run_until("it is deleted", |stage| stage.is_deleted());
}

#[test]
fn a_close_keeps_a_rejection_that_a_suspended_app_cannot_be_given() {
    let (mut stage, pid, answer) = with_an_open_call(500);
    stage.send_many(pid, "trap", 3);
    stage.await_state(|state| matches!(state, State::Suspended { .. }));
    stage.close(false);
    assert_eq!(stage.final_refusal(pid).reason, CLOSED);
    stage.hosts[0].inbox.extend([answer]);
    expect_to_be_kept(&mut stage, &[(Seq(1), 500)], false);
}

#[test]
fn a_close_keeps_an_answer_on_which_the_app_fails() {
    for (status, rejected) in [(201, &[][..]), (500, &[(Seq(1), 500)])] {
        let (mut stage, _, answer) = with_an_open_call(status);
        begin_close(&mut stage);
        let defect = Defect { on: |event| matches!(event, Event::Answer { .. }), depends_on_host: false };
        stage.hosts.iter_mut().for_each(|host| host.defect = Some(defect));
        stage.hosts[0].inbox.extend([answer]);
        expect_to_be_kept(&mut stage, rejected, true);
    }
}

/// The save keeps the effects for a restored session.
#[test]
fn a_save_does_not_wait_for_an_open_call() {
    let (mut stage, ..) = with_an_open_call(500);
    begin_close(&mut stage);
    log_saving(&mut stage, Saving::Awaited);
    stage.run(100);
    assert_eq!(stage.state(), Some(State::Unsaved));
}

fn suspended_with_an_open_call(status: u16) -> (Stage, Input) {
    let (mut stage, pid, answer) = with_an_open_call(status);
    stage.send_many(pid, "trap", 3);
    stage.await_state(|state| matches!(state, State::Suspended { .. }));
    (stage, answer)
}

/// O1981.
#[test]
fn a_restored_session_calls_nothing_that_a_suspended_or_closing_one_has_had_carried_out() {
    for closes in [false, true] {
        let (mut stage, answer) = suspended_with_an_open_call(201);
        if closes {
            log_saving(&mut stage, Saving::Awaited);
            stage.close(false);
            stage.await_state(|state| *state == State::Unsaved);
        }
        assert!(stage.status(0).unwrap().expects_answer);
        stage.hosts[0].inbox.extend([answer]);
        stage.run(1000);
        let mut saved = BaseMetadata::default();
        saved.ledger = stage.ledger().clone();
        let restored = saved.into_restored().ledger;
        assert_eq!((restored.unanswered_effects(), restored.effects_to_call().count()), (2, 0));
    }
}

/// O1981.
#[test]
fn a_resumed_app_has_its_answers_with_no_second_call_although_the_power_was_cut() {
    let (mut stage, answer) = suspended_with_an_open_call(201);
    stage.hosts[0].inbox.extend([answer]);
    stage.run(1000);
    stage.cut_power();
    stage.await_state(|state| matches!(state, State::Suspended { .. }));
    assert_eq!(stage.resume(Resume::default()), Response::Done);
    stage.run(1000);
    assert_eq!((stage.calls.len(), answers_run(&mut stage)), (2, vec![(201, MAX_PAYLOAD), (200, 0)]));
    assert_eq!(stage.ledger().logged_successes(), 0);
}

fn save(stage: &mut Stage) {
    let through = stage.status(0).unwrap().committed;
    log_saving(stage, Saving::Through(through));
}

/// O1982.
#[test]
fn a_close_keeps_a_missed_rejection_until_a_save_holds_it() {
    let (mut stage, answer) = suspended_with_an_open_call(500);
    save(&mut stage);
    stage.close(false);
    stage.await_state(|state| matches!(state, State::Closing { .. }));
    stage.hosts[0].inbox.extend([answer]);
    stage.run(15_000);
    assert_eq!(stage.state(), Some(State::Unsaved));
    save(&mut stage);
    stage.run_until("it is deleted", |stage| stage.is_deleted());
}

/// O1982.
#[test]
fn a_close_keeps_a_failure_of_the_app_that_an_earlier_save_lacks() {
    let (mut stage, _, answer) = with_an_open_call(201);
    save(&mut stage);
    begin_close(&mut stage);
    let defect = Defect { on: |event| matches!(event, Event::Answer { .. }), depends_on_host: false };
    stage.hosts.iter_mut().for_each(|host| host.defect = Some(defect));
    stage.hosts[0].inbox.extend([answer]);
    expect_to_be_kept(&mut stage, &[], true);
}
