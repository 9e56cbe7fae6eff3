//! An operator ends only the suspension that was shown, and is told so only once no fault can bring it back.

use statite_protocol::wire::{Request, Response, State};
use statite_protocol::{Event, Position};

use crate::stage::{Defect, Stage};

/// The app fails on the answer to each of its two effects.
fn suspended() -> (Stage, Position) {
    let mut stage = Stage::without_clients();
    let defect = || Defect { on: |event| matches!(event, Event::Answer { .. }), depends_on_host: false };
    stage.hosts.iter_mut().for_each(|host| host.defect = Some(defect()));
    let pid = stage.join(1);
    ["effect", "effect 2"].into_iter().for_each(|payload| stage.send(pid, payload));
    let position = suspension_after(&mut stage, Position::default());
    (stage, position)
}

#[track_caller]
fn suspension_after(stage: &mut Stage, earlier: Position) -> Position {
    match stage.await_state(|it| matches!(it, State::Suspended { position, .. } if *position > earlier)) {
        State::Suspended { position, .. } => position,
        _ => unreachable!(),
    }
}

/// O1791.
#[test]
fn a_rival_that_comes_late_learns_the_events_fate_and_leaves_the_next_suspension_alone() {
    let faults: [fn(&mut Stage); 3] = [|_| {}, Stage::restart_source, Stage::cut_power];
    for drops_event in [true, false] {
        let (mut stage, first) = suspended();
        assert_eq!(stage.end_suspension(first, drops_event), Response::Done);
        let second = suspension_after(&mut stage, first);
        for fault in faults {
            fault(&mut stage);
            assert_eq!(stage.end_suspension(first, drops_event), Response::Done);
            assert!(matches!(stage.end_suspension(first, !drops_event), Response::Refused(_)));
            stage.run(1000);
            assert_eq!(suspension_after(&mut stage, first), second);
        }
    }
}

/// O1792.
#[test]
fn a_drop_is_not_reported_before_it_is_committed_and_noted() {
    let delays: [[fn(&mut Stage); 2]; 2] = [
        [|stage| stage.stall_followers(true), |stage| stage.stall_followers(false)],
        [
            |stage| (0..2).for_each(|it| stage.kill_station(it)),
            |stage| (0..2).for_each(|it| stage.start_station(it)),
        ],
    ];
    for [begin, end] in delays {
        let (mut stage, position) = suspended();
        stage.move_to(0);
        begin(&mut stage);
        for _ in 0..50 {
            assert_eq!(stage.ask_to_end_suspension(position, true), Response::Pending);
            stage.run(10);
        }
        end(&mut stage);
        assert_eq!(stage.end_suspension(position, true), Response::Done);
    }
}

#[test]
fn a_recoverys_resumption_that_comes_late_ends_no_suspension() {
    let (mut stage, position) = suspended();
    stage.run(1000);
    let (source, session) = (stage.source().unwrap(), stage.spec.id());
    assert_eq!(stage.operate(source, Request::Resume { session, resume: <_>::default() }), Response::Done);
    stage.run(1000);
    assert_eq!(suspension_after(&mut stage, Position::default()), position);
}

#[test]
fn a_note_is_awaited_until_the_stations_have_that_commit() {
    let mut stage = Stage::serving();
    let (source, session) = (stage.source().unwrap(), stage.spec.id());
    (0..2).for_each(|it| stage.kill_station(it));
    let through = stage.status(source).unwrap().log_end.index.next();
    let ask = |stage: &mut Stage| stage.operate(source, Request::AwaitNote { session, through });
    for _ in 0..30 {
        assert_eq!(ask(&mut stage), Response::Pending);
        stage.run(10);
    }
    assert!(stage.status(source).unwrap().committed >= through);
    (0..2).for_each(|it| stage.start_station(it));
    stage.run_until("it is noted", |stage| ask(stage) == Response::Done);
}
