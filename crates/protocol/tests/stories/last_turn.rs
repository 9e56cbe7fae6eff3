//! An app that asks for it is told once that its session is closing, and has a stated time to finish its calls.

use statite_protocol::wire::State;
use statite_protocol::{Event, Saving};

use crate::calls::{await_requests, end, status, told};
use crate::finishing::{begin_close, log_saving};
use crate::stage::{CLOSING_TIME, Stage, WITH_LAST_TURN};
use crate::upgrades::upgrade;

pub fn wanting_a_last_turn() -> Stage {
    let mut stage = Stage::without_clients();
    stage.join(1);
    upgrade(&mut stage, 1, WITH_LAST_TURN);
    stage
}

pub fn last_turns(stage: &mut Stage) -> usize {
    stage.history().iter().filter(|(it, _)| *it == Event::Closing { within: CLOSING_TIME }).count()
}

#[test]
fn the_close_ends_as_soon_as_the_call_of_the_last_turn_is_answered() {
    let mut stage = wanting_a_last_turn();
    begin_close(&mut stage);
    await_requests(&mut stage, 1);
    stage.move_to(1);
    stage.run(CLOSING_TIME.as_millis() as u64 - 1000);
    end(&mut stage, 0, status(201));
    assert_eq!(
        (stage.state(), told(&mut stage), last_turns(&mut stage)),
        (Some(State::Closed), "1: 201".into(), 1)
    );
}

#[test]
fn turns_stop_when_the_time_is_up_and_the_open_call_is_still_followed() {
    let mut stage = wanting_a_last_turn();
    begin_close(&mut stage);
    stage.run(CLOSING_TIME.as_millis() as u64 + 3000);
    assert!(matches!(stage.state(), Some(State::Closing { .. })));
    end(&mut stage, 0, status(201));
    assert_eq!((stage.state(), told(&mut stage)), (Some(State::Closed), String::new()));
}

#[test]
fn the_app_is_told_once_whatever_fault_meets_the_close() {
    for fault in [Stage::restart_source, Stage::cut_power, |stage: &mut Stage| stage.move_to(1)] {
        for delay in [0, 1, 2, 5, 10, 50] {
            let mut stage = wanting_a_last_turn();
            begin_close(&mut stage);
            stage.run(delay);
            fault(&mut stage);
            stage.run(4000);
            assert_eq!(last_turns(&mut stage), 1);
        }
    }
}

/// O2420.
#[test]
fn a_close_that_comes_during_a_recovery_waits_to_give_the_last_turn() {
    let mut stage = wanting_a_last_turn();
    stage.kill_station(1);
    stage.cut_power();
    stage.run(3000);
    stage.close(false);
    stage.run(10_000);
    assert_eq!(last_turns(&mut stage), 0);
    stage.start_station(1);
    stage.run(4000);
    assert_eq!(last_turns(&mut stage), 1);
}

/// O2420.
#[test]
fn a_close_keeps_a_session_whose_app_cannot_have_its_last_turn() {
    let mut stage = wanting_a_last_turn();
    let pid = stage.join(2);
    stage.send_many(pid, "trap", 3);
    stage.await_state(|state| matches!(state, State::Suspended { .. }));
    stage.close(false);
    stage.await_state(|state| *state == State::Unsaved);
    let source = stage.source().unwrap();
    assert!(stage.status(source).unwrap().untold.is_some_and(|it| it.has_missed_last_turn));
    log_saving(&mut stage, Saving::Unwanted);
    stage.run_until("it is deleted", |stage| stage.is_deleted());
}

/// Its app lives on in the restored session.
#[test]
fn a_close_for_a_save_has_no_last_turn() {
    let mut stage = wanting_a_last_turn();
    log_saving(&mut stage, Saving::Awaited);
    stage.close(false);
    stage.await_state(|state| *state == State::Unsaved);
    let source = stage.source().unwrap();
    assert_eq!((last_turns(&mut stage), stage.status(source).unwrap().untold), (0, None));
}
