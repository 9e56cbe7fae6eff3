//! Of a session and its restored copies only one may run, and the hosts of the one that may decide who is next.

use statite_protocol::wire::{OpenCaller, Request, Response, Resume, State, Trace};
use statite_protocol::{ClientId, Owner, Rejected, Seq, SessionId, Tenure};

use crate::stage::{Pid, Stage};

fn copy(epoch: u64, number: u8) -> Owner {
    Owner { epoch, session: SessionId([number; 16]) }
}

fn suspended() -> (Stage, Pid) {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.send_many(pid, "trap", 3);
    stage.await_state(|state| matches!(state, State::Suspended { .. }));
    stage.run(1000);
    (stage, pid)
}

fn ask_source(stage: &mut Stage, owner: Owner) -> Response {
    let session = stage.spec.id();
    stage
        .source()
        .map_or(Response::Pending, |source| stage.operate(source, Request::LogOwner { session, owner }))
}

fn resume_at_once(stage: &mut Stage) -> Response {
    let Some(State::Suspended { position, .. }) = stage.state() else { panic!("it is not suspended") };
    stage.ask_to_end_suspension(position, false)
}

#[track_caller]
fn log(stage: &mut Stage, owner: Owner) {
    stage.run_until("the owner is committed", |stage| ask_source(stage, owner) == Response::Done);
}

fn store(stage: &mut Stage, host: usize, owner: Owner) -> Response {
    stage.operate(host, Request::StoreOwner { session: stage.spec.id(), owner })
}

fn is_refused(response: Response) -> bool {
    matches!(response, Response::Refused(_))
}

fn close_and_delete(stage: &mut Stage) {
    stage.close(true);
    stage.run_until("every host has deleted the session", |stage| stage.is_deleted());
}

#[test]
fn of_a_resumption_and_two_restores_that_reach_the_source_at_once_only_the_first_succeeds() {
    let (mut stage, _) = suspended();
    assert_eq!(ask_source(&mut stage, copy(1, 1)), Response::Pending);
    assert!(is_refused(ask_source(&mut stage, copy(1, 2))));
    assert!(is_refused(resume_at_once(&mut stage)));

    let (mut stage, _) = suspended();
    assert_eq!(resume_at_once(&mut stage), Response::Pending);
    assert!(is_refused(ask_source(&mut stage, copy(1, 1))));
    stage.await_state(|state| *state == State::Serving);
    assert!(is_refused(ask_source(&mut stage, copy(1, 1))));
}

/// A client could still confirm an undisputed log, and an operator's resumption may be on its way to the log.
#[test]
fn a_recovered_session_gives_its_state_away_only_while_it_is_disputed() {
    for (is_disputed, is_resumed) in [(false, false), (true, false), (true, true)] {
        let mut stage = Stage::without_clients();
        let pid = stage.join(1);
        stage.send_many(pid, "input", 5);
        stage.run(600);
        let old = stage.disks();
        stage.send_many(pid, "input", 5);
        stage.expect_exact_service(pid);
        stage.processes[pid].cut_off = !is_disputed;
        stage.restart_with_disks(old);
        stage.await_state(|state| match state {
            State::Disputed(_) => true,
            state => !is_disputed && matches!(state, State::Unconfirmed { .. }),
        });
        stage.run(1000);
        if is_resumed {
            let resume =
                Resume { accept_loss: true, bar: vec![ClientId(1)], without_service: false, up_to: None };
            let (source, session) = (stage.source().unwrap(), stage.spec.id());
            assert_eq!(stage.operate(source, Request::Resume { session, resume }), Response::Done);
        }
        assert_eq!(is_refused(ask_source(&mut stage, copy(1, 1))), !is_disputed || is_resumed);
    }
}

#[test]
fn the_state_is_given_away_only_by_a_commit_and_stays_so_until_it_is_given_back() {
    let (mut stage, pid) = suspended();
    stage.move_to(0);
    stage.stall_followers(true);
    for _ in 0..10 {
        assert_eq!(ask_source(&mut stage, copy(1, 1)), Response::Pending);
        stage.run(10);
    }
    stage.stall_followers(false);
    log(&mut stage, copy(1, 1));
    stage.restart_source();
    assert!(is_refused(stage.resume(Resume::default())));
    assert!(is_refused(ask_source(&mut stage, copy(1, 2))));

    let own = Owner { epoch: 2, session: stage.spec.id() };
    log(&mut stage, own);
    // A slow operator's request does not take it away again.
    assert!(is_refused(ask_source(&mut stage, copy(1, 1))));
    assert_eq!(stage.resume(Resume::default()), Response::Done);
    stage.await_state(|state| *state == State::Serving);
    assert!(stage.processes[pid].refusal().is_none_or(|refusal| refusal.can_reopen()));
}

/// The stage founds no restored sessions, so this one's bases are made to say what a restored one's would.
#[test]
fn a_copy_runs_no_turn_until_it_has_been_made_the_owner() {
    let mut stage = Stage::serving();
    stage.run_until("the logs are trimmed", |stage| stage.disks().iter().all(|it| it.start.index.0 > 0));
    let mut disks = stage.disks();
    for (_, base) in disks.iter_mut().flat_map(|disk| disk.bases.values_mut()) {
        base.ledger.ownership.tenure = Tenure::Never;
    }
    stage.restart_with_disks(disks);
    stage.await_state(|state| *state == State::Restoring);
    let turns = stage.history().len();
    stage.run(2000);
    assert_eq!(stage.history().len(), turns);

    let own = Owner { epoch: 1, session: stage.spec.id() };
    log(&mut stage, own);
    stage.expect_service();
}

#[test]
fn an_owner_in_the_log_is_carried_into_every_tombstone() {
    let (mut stage, _) = suspended();
    log(&mut stage, copy(1, 1));
    close_and_delete(&mut stage);
    stage.cut_power();
    for host in 0..3 {
        let trace = stage.operate(host, Request::Inspect(stage.spec.id()));
        assert!(matches!(trace, Response::Trace(Trace::Retired(it)) if it.owner == Some(copy(1, 1))));
        assert!(is_refused(store(&mut stage, host, copy(1, 2))));
    }
}

#[test]
fn a_closed_log_takes_no_owner_and_makes_way_for_its_tombstones() {
    let mut stage = Stage::without_clients();
    stage.join(1);
    stage.close(true);
    stage.await_state(|state| *state == State::Closed);
    stage.run(10);
    assert!(is_refused(store(&mut stage, 0, copy(1, 1))));
    assert_eq!(ask_source(&mut stage, copy(1, 1)), Response::Pending);
    stage.run(200);
    assert!(stage.is_deleted());
    assert_eq!(store(&mut stage, 0, copy(1, 2)), Response::Pending);
}

#[test]
fn a_tombstone_takes_one_owner_and_says_so_only_once_that_is_on_disk() {
    let mut stage = Stage::without_clients();
    stage.join(1);
    close_and_delete(&mut stage);
    stage.hosts[0].disk_stalled = true;
    for _ in 0..10 {
        assert_eq!(store(&mut stage, 0, copy(1, 1)), Response::Pending);
        stage.run(10);
    }
    assert!(is_refused(store(&mut stage, 0, copy(1, 2))));
    stage.hosts[0].disk_stalled = false;
    stage.run_until("it is on disk", |stage| store(stage, 0, copy(1, 1)) == Response::Done);
    stage.cut_power();
    assert!(is_refused(store(&mut stage, 0, copy(1, 2))));

    // An empty disk has no vote.
    stage.restart_with(0, Default::default());
    assert!(is_refused(store(&mut stage, 0, copy(1, 2))));
}

/// Once nobody is told of it any more, a restored copy may have begun to call the service.
#[test]
fn a_close_is_taken_as_announced_only_for_as_long_as_other_sessions_are_told_of_it() {
    let (mut stage, _) = suspended();
    let (source, session) = (stage.source().unwrap(), stage.spec.id());
    let is_told = |stage: &mut Stage| match stage.operate(source, Request::Callers(session)) {
        Response::Callers(callers) => callers[0].open.as_ref().unwrap().is_about_to_close,
        other => panic!("{other:?}"),
    };
    assert!(!is_told(&mut stage));
    stage.operate(source, Request::AnnounceClose(session));
    stage.run(9999);
    assert!(is_told(&mut stage));
    stage.run(1);
    assert!(!is_told(&mut stage));
    assert!(matches!(stage.operate(source, Request::CloseAsAnnounced(session)), Response::Refused(_)));

    stage.operate(source, Request::AnnounceClose(session));
    assert_eq!(stage.operate(source, Request::CloseAsAnnounced(session)), Response::Done);
    stage.await_state(|state| !matches!(state, State::Suspended { .. }));
}

fn own_caller(stage: &mut Stage) -> OpenCaller {
    let (source, session) = (stage.source().unwrap(), stage.spec.id());
    let Response::Callers(mut callers) = stage.operate(source, Request::Callers(session)) else {
        panic!("it names no callers");
    };
    assert_eq!(callers.len(), 1);
    callers.remove(0).open.unwrap()
}

pub fn log_rejection(stage: &mut Stage, effect: u64) -> Response {
    let (source, session) = (stage.source().unwrap(), stage.spec.id());
    let rejections = vec![(Seq(effect), Rejected::whole(400, "no".into()))];
    stage.operate(source, Request::LogRejections { session, rejections })
}

/// The service has not answered either of two effects.
pub fn owing_two_effects() -> Stage {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.sink_away = true;
    stage.send_many(pid, "effect", 2);
    stage.settle(pid);
    stage
}

#[test]
fn a_rejection_that_another_session_has_had_is_confirmed_only_once_it_is_committed() {
    let mut stage = owing_two_effects();
    stage.stall_followers(true);
    stage.run_until("it is known that there is no such effect", |stage| {
        log_rejection(stage, 3) == Response::Done
    });
    for _ in 0..10 {
        assert_eq!(log_rejection(&mut stage, 2), Response::Pending);
        stage.run(10);
    }
    stage.stall_followers(false);
    stage.run_until("it is committed", |stage| log_rejection(stage, 2) == Response::Done);
    assert_eq!(own_caller(&mut stage).to_call, [Seq(1)]);
}

/// Otherwise two sessions could tell their apps different things of one effect.
#[test]
fn an_answer_that_a_source_has_had_stands_before_it_is_committed() {
    let mut stage = owing_two_effects();
    stage.stall_followers(true);
    stage.sink_away = false;
    stage.run_until("both are answered", |stage| own_caller(stage).answered == Seq(2));
    assert_eq!(own_caller(&mut stage).to_call, [Seq(1), Seq(2)], "the answers are committed");
    assert_eq!([1, 2].map(|effect| log_rejection(&mut stage, effect)), [Response::Done, Response::Done]);
}

/// A restore must learn of the rejection even if the log is lost, or it would have that effect applied after later ones.
#[test]
fn no_call_follows_a_rejection_until_a_station_has_synced_it() {
    let mut stage = owing_two_effects();
    stage.run(100);
    stage.stations.iter_mut().for_each(|it| it.process.is_disk_stalled = true);
    log_rejection(&mut stage, 1);
    stage.run(100);
    let calls = stage.calls.len();
    stage.run(3000);
    assert_eq!(stage.calls.len(), calls);
    stage.stations[1].process.is_disk_stalled = false;
    stage.run_until("the next effect is called", |stage| stage.calls.last().unwrap().1 == Seq(2));
    assert_eq!(stage.facts(1).last_rejected, Some(Seq(1)));
}
