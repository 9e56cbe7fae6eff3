//! A dispute that a cache in front of the service has caused ends when the cache lets go (H918).

use statite_protocol::wire::State;
use statite_protocol::{Digest, Seq, ServicePosition, Term};

use crate::stage::Stage;

/// The power has been cut, and the cache holds a busier session's position.
fn disputed() -> Stage {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.send(pid, "effect");
    stage.run(500);
    stage.cached_position = Some(ServicePosition { effects: Seq(3), digest: Digest(7), term: Term(1) });
    stage.cut_power();
    stage.await_state(|state| matches!(state, State::Disputed(_)));
    stage
}

#[test]
fn the_session_serves_once_the_service_itself_has_answered() {
    for fault in [|_: &mut Stage| {}, Stage::restart_source, Stage::cut_power] {
        let mut stage = disputed();
        stage.run(1000);
        fault(&mut stage);
        stage.run(12_000);
        assert!(matches!(stage.state(), Some(State::Disputed(_))));
        stage.cached_position = None;
        stage.await_state(|state| *state == State::Serving);
        let pid = stage.join(2);
        stage.expect_exact_service(pid);
    }
}

#[test]
fn a_service_that_really_has_more_keeps_it_stopped_and_hears_of_no_later_term() {
    let mut stage = disputed();
    let source = stage.source().unwrap();
    let first = stage.status(source).unwrap().term;
    stage.applied.push("from a history that was lost".into());
    stage.run(1000);
    stage.restart_source();
    stage.cached_position = None;
    stage.run(20_000);
    let Some(State::Disputed(dispute)) = stage.state() else { panic!("{:?}", stage.state()) };
    assert_eq!((dispute.service, stage.sink_term, stage.position_calls), (Some((Seq(2), Seq(1))), first, 1));
}
