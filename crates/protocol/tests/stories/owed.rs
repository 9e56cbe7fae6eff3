//! A close finishes what a session owes, or keeps the session and says what is left.

use statite_protocol::wire::{Request, Response, State};
use statite_protocol::{CallStage, Event, Index, Owed, RequestEnd, Saving, Seq};

use crate::calls::{await_requests, calling, end, refused, stages, status, told};
use crate::finishing::{begin_close, log_saving};
use crate::last_turn::{last_turns, wanting_a_last_turn};
use crate::stage::Stage;

/// What a closing session owes, once it has stayed `unsaved` through a move and a power cut.
pub fn kept_for(stage: &mut Stage) -> Owed {
    stage.await_state(|state| *state == State::Unsaved);
    stage.move_to(2);
    stage.cut_power();
    stage.run(15_000);
    assert_eq!(stage.state(), Some(State::Unsaved));
    let source = stage.source().unwrap();
    stage.status(source).unwrap().owed()
}

fn with_three_jobs(milliseconds_each: u64) -> Stage {
    let mut stage = Stage::without_clients();
    stage.hosts.iter_mut().for_each(|host| host.job_time = (milliseconds_each, 0));
    let pid = stage.join(1);
    stage.send_many(pid, "job", 3);
    stage.settle(pid);
    stage
}

/// O2769.
#[test]
fn a_close_gives_the_app_the_results_of_its_jobs() {
    let mut stage = with_three_jobs(700);
    begin_close(&mut stage);
    stage.await_state(|state| *state == State::Closed);
    assert_eq!(stage.history().iter().filter(|(it, _)| matches!(it, Event::JobDone(_))).count(), 3);
}

/// O2769.
#[test]
fn a_close_keeps_the_jobs_that_it_had_no_time_for_until_they_are_saved() {
    let mut stage = with_three_jobs(4000);
    begin_close(&mut stage);
    assert_eq!(kept_for(&mut stage).jobs, 2);
    let through = stage.status(0).unwrap().committed;
    log_saving(&mut stage, Saving::Through(through));
    stage.run_until("it is deleted", |stage| stage.is_deleted());
}

/// O2645.
#[test]
fn a_close_ends_a_call_as_not_sent_only_once_no_request_can_write_a_byte() {
    for may_have_arrived in [false, true] {
        let (mut stage, _) = calling(&["call orders"]);
        end(&mut stage, 0, refused());
        await_requests(&mut stage, 2);
        stage.close(false);
        stage.run(8000);
        assert!(matches!(stages(&mut stage)[..], [CallStage::Sending(_)]));
        end(
            &mut stage,
            1,
            if may_have_arrived { RequestEnd::Lost("it was reset".into()) } else { refused() },
        );
        assert_eq!(kept_for(&mut stage).untold.unwrap().failed_calls, 1);
        assert_eq!(matches!(stages(&mut stage)[..], [CallStage::NotSent(_)]), !may_have_arrived);
        assert_eq!(stage.requests.len(), 2);
    }
}

/// O2776.
#[test]
fn the_last_turns_own_call_has_its_result_behind_an_unknown_one() {
    let mut stage = wanting_a_last_turn();
    let pid = stage.join(2);
    stage.send(pid, "call orders");
    await_requests(&mut stage, 1);
    end(&mut stage, 0, status(504));
    stage.close(false);
    assert_eq!(kept_for(&mut stage).unsent_calls, [Seq(2)]);
    assert_eq!((told(&mut stage), stage.requests.len()), ("1: unknown, 2: not sent".into(), 1));
}

/// O2683. The request is lost, or takes effect whole.
#[test]
fn no_fault_leaves_a_session_that_serves_and_awaits_a_save() {
    let mut outcomes = Vec::new();
    for delay in [0, 1, 2, 5, 50] {
        let mut stage = wanting_a_last_turn();
        log_saving(&mut stage, Saving::Through(Index(0)));
        let request = Request::CloseForSave { session: stage.spec.id(), as_announced: false };
        assert_eq!(stage.operate(0, request), Response::Done);
        stage.run(delay);
        stage.restart_source();
        stage.run(3000);
        let is_lost = stage.await_state(|it| matches!(it, State::Serving | State::Unsaved)) == State::Serving;
        assert_eq!(stage.ledger().saving == Saving::Awaited, !is_lost);
        stage.close(false);
        stage.run(4000);
        assert_eq!(last_turns(&mut stage), usize::from(is_lost));
        outcomes.push(is_lost);
    }
    assert!(outcomes.contains(&true) && outcomes.contains(&false));
}
