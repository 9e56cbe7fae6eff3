//! Moving a session to a new version of its app, while its client offers 500 inputs a second.

use statite_protocol::wire::{Request, Response, Resume, State};
use statite_protocol::{BundleHash, EntryKind, Event, Notice, Upgrade};

use crate::stage::{BROKEN, Stage};

const FIRST: BundleHash = [0; 32];
const SECOND: BundleHash = [2; 32];
const THIRD: BundleHash = [3; 32];

/// Gives the source the bundle, and asks it once.
fn ask(stage: &mut Stage, number: u64, bundle: BundleHash) -> Response {
    let Some(source) = stage.source() else { return Response::Pending };
    stage.hosts[source].disk.bundles.push(bundle);
    stage.operate(source, Request::Upgrade { session: stage.spec.id(), upgrade: Upgrade { number, bundle } })
}

/// Asks again and again for this long, or until there is an outcome.
fn ask_for(stage: &mut Stage, milliseconds: u64, number: u64, bundle: BundleHash) -> Response {
    let until = stage.now + milliseconds;
    loop {
        match ask(stage, number, bundle) {
            Response::Pending if stage.now < until => stage.run(1),
            response => return response,
        }
    }
}

#[track_caller]
pub fn upgrade(stage: &mut Stage, number: u64, bundle: BundleHash) {
    assert_eq!(ask_for(stage, 10_000, number, bundle), Response::Done);
}

#[track_caller]
fn refusal(stage: &mut Stage, number: u64, bundle: BundleHash) -> String {
    match ask_for(stage, 10_000, number, bundle) {
        Response::Refused(why) => why,
        other => panic!("{other:?}"),
    }
}

fn upgrades(stage: &mut Stage) -> Vec<BundleHash> {
    let bundle = |(event, _)| if let Event::Upgrade { bundle } = event { Some(bundle) } else { None };
    stage.history().into_iter().filter_map(bundle).collect()
}

fn kept_by(stage: &Stage, host: usize) -> Vec<BundleHash> {
    stage.hosts[host].node.as_ref().unwrap().bundles().into_iter().collect()
}

#[test]
fn an_upgrade_is_run_once_whenever_a_fault_or_a_handover_meets_it() {
    let faults: [fn(&mut Stage); 4] = [
        |stage| stage.kill(0),
        |stage| stage.kill(1),
        Stage::cut_power,
        |stage| stage.wanted_source = Some(1),
    ];
    for (fault, delay) in faults.into_iter().flat_map(|fault| (0..180).step_by(7).map(move |it| (fault, it)))
    {
        let mut stage = Stage::serving();
        ask_for(&mut stage, delay, 1, SECOND);
        fault(&mut stage);
        upgrade(&mut stage, 1, SECOND);
        stage.expect_service();
        assert_eq!(upgrades(&mut stage), [SECOND]);
    }
}

#[test]
fn nothing_is_logged_until_a_majority_has_the_bundle() {
    let mut stage = Stage::serving();
    stage.hosts[1..].iter_mut().for_each(|host| host.transfers_stalled = true);
    assert_eq!(ask_for(&mut stage, 5000, 1, SECOND), Response::Pending);
    stage.hosts[2].transfers_stalled = false;
    assert_eq!(ask_for(&mut stage, 1500, 1, SECOND), Response::Pending, "the standby is waited for a while");
    upgrade(&mut stage, 1, SECOND);
    assert!(stage.worst_wait < 50, "{} ms", stage.worst_wait);
}

#[test]
fn nor_until_a_majority_of_a_crew_that_has_only_been_proposed_has_it() {
    let mut stage = Stage::serving();
    stage.wanted = vec![0, 2, 3];
    let changes =
        |stage: &Stage| stage.hosts[0].disk.entries.iter().filter(|it| it.kind == EntryKind::Crew).count();
    stage.run_until("host 3 is a learner", |stage| stage.status(3).is_some());
    let before = changes(&stage);
    stage.run_until("host 3 is proposed in place of host 1", |stage| changes(stage) > before);
    stage.stall_followers(true);

    // Hosts 0 and 1 get the bundle. They are a majority of the crew, but not of the next.
    stage.hosts[2..].iter_mut().for_each(|host| host.transfers_stalled = true);
    assert_eq!(ask_for(&mut stage, 2500, 1, SECOND), Response::Pending);
    assert_eq!(stage.voters(0), Some(vec![0, 1, 2]), "the change was committed");
    assert!(upgrades(&mut stage).is_empty());
}

#[test]
fn a_request_that_is_not_repeated_lapses() {
    let mut stage = Stage::serving();
    stage.hosts[1..].iter_mut().for_each(|host| host.transfers_stalled = true);
    ask(&mut stage, 1, SECOND);
    assert!(refusal(&mut stage, 1, THIRD).contains("under way"));
    stage.run(4000);
    stage.hosts.iter_mut().for_each(|host| host.transfers_stalled = false);
    stage.run(4000);
    assert!(upgrades(&mut stage).is_empty());
    assert_eq!(kept_by(&stage, 1), [FIRST]);
}

#[test]
fn an_upgrade_that_fails_costs_no_copy_and_does_not_count_towards_a_suspension() {
    let mut stage = Stage::serving();
    let copy = stage.hosts[0].copy_id;
    for number in 1..=4 {
        assert!(refusal(&mut stage, number, BROKEN).contains("it cannot read the data"));
    }
    stage.expect_service();
    assert_eq!((stage.hosts[0].copy_id, stage.status(0).unwrap().bundle), (copy, FIRST));
    upgrade(&mut stage, 5, SECOND);
}

#[test]
fn a_request_that_comes_late_does_not_undo_a_later_upgrade() {
    let mut stage = Stage::serving();
    upgrade(&mut stage, 1, SECOND);
    upgrade(&mut stage, 2, THIRD);
    assert!(refusal(&mut stage, 1, SECOND).contains("another upgrade"));
    assert!(refusal(&mut stage, 2, SECOND).contains("another upgrade"));
    assert_eq!(upgrades(&mut stage), [SECOND, THIRD]);
}

#[test]
fn a_suspended_session_can_be_upgraded_and_a_closing_one_cannot() {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.sink_away = true;
    stage.send(pid, "effect");
    stage.send_many(pid, "trap", 3);
    let suspended = stage.await_state(|state| matches!(state, State::Suspended { .. }));
    upgrade(&mut stage, 1, SECOND);
    assert_eq!(stage.state(), Some(suspended));
    stage.resume(Resume::default());
    stage.close(false);
    stage.await_state(|state| matches!(state, State::Closing { .. }));
    assert!(refusal(&mut stage, 2, THIRD).contains("closing"));
}

#[test]
fn a_host_keeps_the_old_bundle_for_as_long_as_its_base_is_of_that_version_even_across_a_restart() {
    let mut stage = Stage::serving();
    stage.hosts[2].disk.bundles.push(SECOND);
    stage.hosts[2].transfers_stalled = true;
    upgrade(&mut stage, 1, SECOND);
    stage.run_until("host 1 has no use for the old version", |stage| kept_by(stage, 1) == [SECOND]);
    stage.run(1000);
    assert_eq!(kept_by(&stage, 2), [FIRST, SECOND]);
    stage.restart_with(2, stage.hosts[2].disk.clone());
    assert_eq!(kept_by(&stage, 2), [FIRST, SECOND]);
    stage.run_until("nor has host 2", |stage| kept_by(stage, 2) == [SECOND]);
    assert!(stage.hosts[2].disk.start.index.0 > 0);
}

#[test]
fn a_follower_that_was_away_keeps_the_bundle_of_every_upgrade_that_it_replays() {
    let mut stage = Stage::serving();
    stage.hosts[2].transfers_stalled = true;
    stage.isolate(2);
    upgrade(&mut stage, 1, SECOND);
    upgrade(&mut stage, 2, THIRD);
    stage.heal();
    stage.run_until("it has replayed both", |stage| stage.status(2).is_some_and(|it| it.upgrades == Some(2)));
    assert_eq!(kept_by(&stage, 2), [FIRST, SECOND, THIRD]);
}

#[test]
fn a_former_member_is_kept_until_a_majority_of_the_voters_has_the_bundle() {
    let mut stage = Stage::serving();
    upgrade(&mut stage, 1, SECOND);
    stage.hosts[..3].iter_mut().for_each(|host| host.disk.bundles.clear());
    stage.wanted = vec![0, 3, 4];
    stage.run_until("the crew has moved", |stage| stage.voters(0) == Some(vec![0, 3, 4]));
    stage.run(3000);
    let retired =
        |stage: &mut Stage| [1, 2].iter().filter(|&&host| stage.hosts[host].disk.is_retired()).count();
    assert!(retired(&mut stage) < 2);
    stage.hosts[0].disk.bundles.push(SECOND);
    stage.run_until("both have retired", |stage| retired(stage) == 2);
}

#[test]
fn an_input_that_the_old_version_had_not_finished_is_reported_as_failed() {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    ["begin", "after"].into_iter().for_each(|payload| stage.send(pid, payload));
    stage.expect_exact_service(pid);
    upgrade(&mut stage, 1, SECOND);
    stage.run_until("the client is told", |stage| stage.processes[pid].failed == [1]);
}

/// O89. The inputs come faster than the service answers, so some are always unfinished unless new ones are held.
#[test]
fn an_upgrade_holds_new_inputs_until_those_that_await_an_answer_are_finished() {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.hosts.iter_mut().for_each(|host| host.disk.bundles.push(SECOND));
    for _ in 0..5 {
        stage.send_many(pid, "await", 1);
        stage.run(1);
    }
    stage.run_until("it is upgraded", |stage| {
        if stage.now % 4 == 0 {
            stage.send_many(pid, "await", 1);
        }
        ask(stage, 1, SECOND) == Response::Done
    });
    stage.expect_exact_service(pid);
    assert!(stage.processes[pid].failed.is_empty() && stage.processes[pid].refusals.is_empty());
}

#[test]
fn an_upgrade_waits_for_the_steps_of_an_event_unless_they_never_end() {
    for steps in [20_000, u64::MAX] {
        let mut stage = Stage::without_clients();
        let client = stage.join(1);
        stage.send(client, format!("steps {steps}"));
        stage.settle(client);
        assert_eq!(ask_for(&mut stage, 60_000, 1, SECOND), Response::Done);
        let run = stage.history().iter().filter(|(event, _)| matches!(event, Event::Timer { .. })).count();
        assert!(run >= 20_000, "it was upgraded after {run} of {steps} steps");
    }
}

#[test]
fn the_source_gives_notice_of_each_upgrade_and_of_why_one_failed() {
    let mut stage = Stage::serving();
    refusal(&mut stage, 1, BROKEN);
    upgrade(&mut stage, 2, SECOND);
    let failures = stage.notices.iter().filter_map(|(_, notice)| match notice {
        Notice::Upgraded { failure, .. } => Some(failure.is_some()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(failures), [true, false]);
}

#[test]
fn a_bundle_that_the_source_cannot_load_is_refused_after_two_seconds_and_holds_up_no_other() {
    let mut stage = Stage::serving();
    let (began, mut answer) = (stage.now, Response::Pending);
    stage.run_until("it is refused", |stage| {
        let upgrade = Upgrade { number: 1, bundle: SECOND };
        answer = stage.operate(0, Request::Upgrade { session: stage.spec.id(), upgrade });
        answer != Response::Pending
    });
    assert!(matches!(&answer, Response::Refused(why) if why.contains("cannot load")), "{answer:?}");
    assert!((2001..2500).contains(&(stage.now - began)), "after {} ms", stage.now - began);
    upgrade(&mut stage, 1, THIRD);
}

/// Members then report that bundle, and nobody could tell whether they have the one that runs.
#[test]
fn no_former_member_is_released_while_an_upgrade_is_asked_for() {
    let mut stage = Stage::serving();
    stage.wanted = vec![0, 1, 3];
    stage.run_until("the crew has changed", |stage| stage.voters(0) == Some(vec![0, 1, 3]));
    assert!(!stage.hosts[2].disk.is_retired());
    stage.hosts[..4].iter_mut().for_each(|host| host.disk.bundles.push(SECOND));
    stage.hosts[0].copy_stalled = true;
    assert_eq!(ask_for(&mut stage, 1000, 1, SECOND), Response::Pending);
    assert!(!stage.hosts[2].disk.is_retired());
}

#[test]
fn followers_fetch_the_first_version_again_if_a_session_has_gone_back_to_it() {
    let mut stage = Stage::serving();
    upgrade(&mut stage, 1, SECOND);
    stage.hosts[2].transfers_stalled = true;
    upgrade(&mut stage, 2, FIRST);
    stage.run(100);
    assert!(!stage.hosts[2].disk.bundles.contains(&FIRST));
    stage.hosts[2].transfers_stalled = false;
    stage.run_until("it has the bundle", |stage| stage.hosts[2].disk.bundles.contains(&FIRST));
}

/// An upgrade is a turn, which can make outputs and effects and fail inputs. The log may lack later ones.
#[test]
fn an_upgrade_waits_until_a_recovered_log_is_confirmed() {
    let mut stage = Stage::serving();
    stage.kill_station(1);
    stage.cut_power();
    assert_eq!(ask_for(&mut stage, 6000, 1, SECOND), Response::Pending);
    assert_eq!(stage.state(), Some(State::AwaitsStations(vec![stage.station_id(1)])));
    assert!(upgrades(&mut stage).is_empty());
    stage.start_station(1);
    upgrade(&mut stage, 1, SECOND);
    stage.expect_service();
    assert_eq!(upgrades(&mut stage), [SECOND]);
}
