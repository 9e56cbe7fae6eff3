//! What the driver does between its node and its host.

use std::sync::Arc;

use super::*;
use crate::fixtures::{member, ms, spec};
use crate::{Ancestor, CopyId, CopySpec, DiskReport, Fetch, Needs, Origin, Seq, Term, TransferId};

fn empty() -> Driver {
    Driver::new(HostId(0), Settings::default(), 0, Vec::new(), ms(0))
}

fn poll(driver: &mut Driver, now: u64) -> Vec<Action> {
    let mut actions = Vec::new();
    driver.poll(ms(now), &mut actions);
    actions
}

/// What it does at once about a need of its node's, and what at the next poll.
fn meet(driver: &mut Driver, need: Need) -> Vec<Action> {
    let mut actions = Vec::new();
    driver.meet(ms(0), need, &mut actions);
    driver.transfers.poll(&mut actions);
    actions
}

fn build(driver: &mut Driver, spec: &SessionSpec) {
    let (session, bundle, spec) = (spec.id(), spec.bundle, Arc::new(spec.clone()));
    meet(
        driver,
        Need::Build(CopySpec {
            tag: 0,
            session,
            copy: CopyId::default(),
            spec,
            from: Origin::Genesis,
            bundle,
            peers: Vec::new(),
        }),
    );
}

fn deleted(actions: &[Action]) -> Vec<Position> {
    actions
        .iter()
        .filter_map(|it| if let Action::DropBase { base, .. } = it { Some(*base) } else { None })
        .collect()
}

fn restored() -> SessionSpec {
    SessionSpec {
        ancestors: vec![Ancestor { session: spec().id(), effects: Seq(0), term: Term(1) }],
        ..spec()
    }
}

/// With a restored session that it has just founded.
fn founded() -> (Driver, SessionSpec) {
    let mut driver = empty();
    let Response::Reserved(me) = driver.operate(ms(0), Request::Reserve(Needs::default())) else {
        panic!("it declines");
    };
    let spec = SessionSpec { founders: [me, member(1), member(2)], ..restored() };
    assert_eq!(driver.found_from_base(ms(0), spec.clone()), Response::Done);
    (driver, spec)
}

#[test]
fn an_uploaded_base_is_kept_until_its_session_goes_however_often_that_is_founded() {
    let (mut driver, spec) = founded();
    assert_eq!(driver.found_from_base(ms(0), spec.clone()), Response::Done);
    assert_eq!(deleted(&poll(&mut driver, 0)), []);
    assert_eq!(driver.held_bases(), [(spec.id(), Position::RESTORED)]);
    build(&mut driver, &spec);
    let actions = meet(&mut driver, Need::Forget(spec.id()));
    assert_eq!(deleted(&actions), [Position::RESTORED]);
    assert!(actions.iter().any(|it| matches!(it, Action::DropCopy { .. })), "{actions:?}");
    assert!(actions.iter().any(|it| matches!(it, Action::Forget { .. })), "{actions:?}");
}

#[test]
fn an_uploaded_base_is_deleted_if_its_founding_is_refused() {
    let mut driver = empty();
    assert!(matches!(driver.found_from_base(ms(0), restored()), Response::Refused(_)));
    assert_eq!(deleted(&poll(&mut driver, 0)), [Position::RESTORED]);
}

#[test]
fn a_base_that_the_node_gives_up_is_deleted_before_the_next_is_saved() {
    let (mut driver, spec) = founded();
    let (session, mut actions) = (spec.id(), Vec::new());
    driver.meet(ms(0), Need::DropBase(session, Position::RESTORED), &mut actions);
    driver.meet(ms(0), Need::SaveBase(session, crate::Priority::Spare), &mut actions);
    assert_eq!(deleted(&actions), [Position::RESTORED]);
}

/// It could hold turns that the log has since replaced.
#[test]
fn a_base_that_was_cut_from_a_copy_which_has_been_replaced_is_deleted() {
    let (mut driver, spec) = founded();
    let (session, base) = (spec.id(), crate::fixtures::at(2, 9));
    let [Action::SaveBase { transfer, .. }] =
        meet(&mut driver, Need::SaveBase(session, crate::Priority::Spare))[..]
    else {
        panic!("nothing is saved");
    };
    build(&mut driver, &spec);
    assert!(!driver.transfers.on_end(session, transfer, Some(base)), "the node is told of it");
    assert_eq!(deleted(&poll(&mut driver, 0)), [base]);
}

#[test]
fn a_fetch_is_ended_once_whether_it_arrives_is_replaced_or_loses_its_session() {
    let session = spec().id();
    let fetch = |donor| {
        Need::FetchBase(Fetch {
            session,
            donor: HostId(donor),
            base: <_>::default(),
            urgency: <_>::default(),
        })
    };
    let ends =
        |actions: Vec<Action>| actions.iter().filter(|it| matches!(it, Action::EndFetch { .. })).count();
    let mut driver = empty();
    assert_eq!([1, 2].map(|donor| ends(meet(&mut driver, fetch(donor)))), [0, 1]);
    driver.transfers.on_end(session, TransferId(2), None);
    assert_eq!([0, 0].map(|now| ends(poll(&mut driver, now))), [1, 0]);
    meet(&mut driver, fetch(1));
    driver.transfers.on_end(session, TransferId(3), None);
    let next = meet(&mut driver, fetch(2));
    assert!(matches!(next[..], [Action::EndFetch { .. }, Action::FetchBase(..)]), "{next:?}");
    assert_eq!(ends(meet(&mut driver, Need::Forget(session))), 1);
}

#[test]
fn the_host_is_told_which_bundle_a_session_runs() {
    let (driver, spec) = founded();
    assert_eq!([spec.id(), restored().id()].map(|it| driver.bundle_of(it)), [Some(spec.bundle), None]);
}

#[test]
fn a_host_takes_no_session_while_either_disk_is_unfit() {
    let causes = [DiskReport::LogFailing, DiskReport::LogNearlyFull, DiskReport::BasesUnfit];
    for (number, report) in causes.into_iter().enumerate() {
        let mut driver = empty();
        for is_unfit in [true, false] {
            driver.handle(ms(0), Input::Disk(report(is_unfit)));
            let answer = driver.operate(ms(0), Request::Reserve(Needs::default()));
            assert_eq!(matches!(answer, Response::Refused(_)), is_unfit, "cause {number}");
            assert_eq!(driver.is_base_disk_unfit(), is_unfit && number == 2);
        }
    }
}

#[test]
fn a_host_that_is_given_time_to_leave_drains_and_cannot_be_told_to_stay() {
    let (mut driver, _) = founded();
    poll(&mut driver, 0);
    driver.leave_within(ms(0), Duration::from_secs(5));
    for request in [Request::Drain(false), Request::Reserve(Needs::default())] {
        assert!(matches!(driver.operate(ms(0), request), Response::Refused(_)));
    }
    assert_eq!(driver.has_left(ms(0)), None);
    assert!(driver.deadline() > ms(0), "it would never sleep");
    assert_eq!(driver.has_left(ms(5000)), Some(1));
}
