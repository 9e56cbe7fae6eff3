//! Closes, owners and saves that stations have recorded, against old disks and hosts that are out of reach.

use statite_protocol::wire::*;
use statite_protocol::*;

use crate::stage::{Disk, Fate, Stage};
use crate::stations::give_word_that_disks_are_current;

const COPY: SessionId = SessionId([9; 16]);
const DISCARDED: Reason = Reason::Ended(Ending::Discarded);

fn accept_loss(stage: &mut Stage) -> Response {
    stage.resume(Resume { accept_loss: true, without_service: true, ..Resume::default() })
}

/// The session goes on after its backups are made, and its client then leaves.
fn backed_up() -> (Stage, [Disk; 3]) {
    let mut stage = Stage::serving_with_stations(2);
    stage.run(1000);
    let backups = stage.disks();
    stage.expect_service();
    stage.client_away = true;
    (stage, backups)
}

fn close_and_delete(stage: &mut Stage, force: bool) {
    stage.close(force);
    stage.await_state(|state| *state == State::Closed);
    stage.run(11_000);
    assert!(stage.is_deleted());
}

/// No host has a tombstone any longer.
#[track_caller]
fn expect_backups_to_be_kept_and_never_run(stage: &mut Stage, backups: [Disk; 3]) {
    stage.restart_with_disks(backups);
    stage.await_state(|state| *state == State::ClosedSince);
    assert!(matches!(accept_loss(stage), Response::Refused(why) if why.contains("a close is final")));
    let new = stage.open(7, Start::Fresh);
    stage.send(new, "input");
    assert_eq!(stage.final_refusal(new).reason, DISCARDED);
    stage.run(15_000);
    assert!(!stage.processes[new].is_saved() && !stage.is_deleted());
    assert_eq!(stage.state(), Some(State::ClosedSince));
}

/// R83: the session used to carry on, while its tombstones told new clients that it was closed.
#[test]
fn no_operator_can_resume_the_backups_of_a_closed_session() {
    for force in [false, true] {
        let (mut stage, backups) = backed_up();
        close_and_delete(&mut stage, force);
        expect_backups_to_be_kept_and_never_run(&mut stage, backups);
    }
}

#[test]
fn nor_by_accepting_the_loss_before_the_only_station_with_the_close_has_answered() {
    let (mut stage, backups) = backed_up();
    stage.kill_station(0);
    close_and_delete(&mut stage, false);
    stage.kill_station(1);
    stage.restart_with_disks(backups);
    stage.start_station(0);
    stage.await_state(State::is_unconfirmed);
    assert!(matches!(accept_loss(&mut stage), Response::Refused(_)));
    let new = stage.open(7, Start::Fresh);
    stage.send(new, "input");
    stage.run(5000);
    stage.start_station(1);
    assert_eq!(stage.final_refusal(new).reason, DISCARDED);
    assert!(!stage.processes[new].is_saved());
}

#[test]
fn a_station_that_has_missed_or_forgotten_a_close_learns_it_from_the_tombstones() {
    for (is_emptied, is_logged) in [(false, true), (true, true), (false, false), (true, false)] {
        let (mut stage, backups) = backed_up();
        let disks = if is_emptied { vec![Default::default(); 2] } else { stage.station_disks() };
        if is_logged {
            close_and_delete(&mut stage, false);
        }
        (0..3).for_each(|host| drop(stage.operate(host, Request::Discard(stage.spec.id()))));
        stage.restart_stations_with(disks);
        stage.run(1500);
        expect_backups_to_be_kept_and_never_run(&mut stage, backups);
    }
}

#[test]
fn a_station_does_not_take_one_hosts_tombstone_of_a_forced_close_for_the_sessions_end() {
    let mut stage = Stage::serving_with_stations(2);
    stage.isolate(2);
    stage.operate(2, Request::Discard(stage.spec.id()));
    stage.restart_stations_with(vec![Default::default(); 2]);
    give_word_that_disks_are_current(&mut stage);
    stage.expect_service();
}

#[test]
fn a_session_is_not_closed_until_a_station_has_that_on_disk() {
    let (mut stage, _) = backed_up();
    stage.kill_station(0);
    stage.stations[1].process.is_disk_stalled = true;
    stage.close(false);
    stage.run(15_000);
    assert!(matches!(stage.state(), Some(State::Closing { .. })));
    stage.stations[1].process.is_disk_stalled = false;
    stage.await_state(|state| *state == State::Closed);
    assert_eq!(stage.facts(1).end, End::Closed);
}

#[test]
fn a_forced_close_at_the_stations_ends_a_crew_that_the_operator_cannot_reach() {
    let mut stage = Stage::serving_with_stations(2);
    stage.record(Facts { end: End::Discarded, ..Facts::default() });
    let marks = [0, 1].map(|station| stage.mark(station));
    stage.run(4000);
    assert_eq!([0, 1].map(|station| stage.mark(station)), marks);
    assert!(stage.is_deleted());
    assert_eq!(stage.refusals.last().unwrap().reason, DISCARDED);
}

/// O122: the original used to serve beside its copy.
#[test]
fn accepting_a_loss_does_not_undo_a_change_of_owner() {
    let (mut stage, backups) = backed_up();
    let owner = Some(Owner { epoch: 1, session: COPY });
    stage.record(Facts { owner, ..Facts::default() });
    stage.await_state(|state| *state == State::Disputed(Dispute::default()));
    stage.run(1000);
    assert_eq!(stage.ledger().ownership.recorded, owner);

    stage.stations.iter_mut().for_each(|it| it.frozen = true);
    stage.restart_with_disks(backups);
    stage.await_state(State::is_unconfirmed);
    assert!(matches!(accept_loss(&mut stage), Response::Refused(_)));
    let new = stage.open(7, Start::Fresh);
    stage.send(new, "input");
    stage.stations.iter_mut().for_each(|it| it.frozen = false);
    for _ in 0..20 {
        accept_loss(&mut stage);
    }
    stage.run(10_000);
    assert!(!stage.processes[new].is_saved(), "it runs beside its copy");
    assert_eq!(stage.ledger().ownership.recorded, owner);
}

/// O901: the stations used to note it again once it had logged the owner, or was recorded as closed.
#[test]
fn an_input_that_was_logged_after_a_takeover_is_acknowledged_only_if_the_state_is_taken_back() {
    for end in [End::Open, End::Closed] {
        let (mut stage, _) = backed_up();
        let (client, session) = (stage.join(1), stage.spec.id());
        stage.stations.iter_mut().for_each(|it| it.cut_off_from = (0..6).collect());
        stage.record(Facts { owner: Some(Owner { epoch: 1, session: COPY }), end, ..Facts::default() });
        stage.send(client, "too late");
        stage.run(300);
        stage.stations.iter_mut().for_each(|it| it.cut_off_from.clear());
        stage.run(5000);
        assert!(!stage.processes[client].is_saved(), "the owner lacks it");
        if end == End::Open {
            stage.record(Facts { owner: Some(Owner { epoch: 2, session }), ..Facts::default() });
            stage.run(5000);
            assert!(stage.processes[client].is_saved());
        }
    }
}

#[test]
fn a_session_whose_state_was_taken_can_be_closed() {
    let mut stage = Stage::serving_with_stations(2);
    stage.record(Facts { owner: Some(Owner { epoch: 1, session: COPY }), ..Facts::default() });
    stage.run(3000);
    assert_eq!(stage.refusals.last().unwrap().reason, Reason::Suspended(TAKEN_OVER.into()));
    close_and_delete(&mut stage, false);
}

/// R12: clients used to hear only that no host was serving the session.
#[test]
fn a_session_with_no_disk_left_is_suspended_until_its_disks_return_or_it_is_closed_by_force() {
    for do_disks_return in [true, false] {
        let mut stage = Stage::serving_with_stations(2);
        stage.run(1000);
        let unmounted = stage.disks();
        stage.restart_with_disks(Default::default());
        stage.run(8000);
        assert_eq!(stage.refusals.last().unwrap().reason, Reason::Suspended(NO_DATA.into()));
        if do_disks_return {
            stage.restart_with_disks(unmounted);
            stage.expect_service();
        } else {
            stage.record(Facts { end: End::Discarded, ..Facts::default() });
            stage.run(4000);
            assert_eq!(stage.refusals.last().unwrap().reason, DISCARDED);
        }
    }
}

#[test]
fn no_client_hears_that_the_data_is_gone_while_one_of_the_last_crew_is_silent() {
    let mut stage = Stage::serving_with_stations(2);
    stage.run(1000);
    stage.restart_with_disks(Default::default());
    stage.kill(2);
    stage.run(15_000);
    assert_eq!(stage.refusals.last().unwrap().reason, Reason::Unreachable);
}

/// O2: no host that the close could reach knew of the save.
#[test]
fn a_close_keeps_inputs_that_came_after_a_save_from_a_host_that_never_returns() {
    let mut stage = Stage::serving_with_stations(2);
    stage.isolate(2);
    stage.record(Facts { is_saved: true, ..Facts::default() });
    stage.kill(2);
    stage.kill_station(1);
    stage.wanted = vec![0, 1, 3];
    stage.expect_service();
    stage.close(false);
    stage.run(15_000);
    assert_eq!(stage.state(), Some(State::Unsaved), "inputs were deleted");
}

/// R72: the original was disputed unless a search could find which effects its copy had had rejected. Its question to the
/// service also shut the copy's calls out, which was O21.
#[test]
fn a_session_that_has_given_up_its_state_is_recovered_without_its_service() {
    let (mut stage, _) = backed_up();
    let pid = stage.join(1);
    stage.sink_away = true;
    stage.send_many(pid, "effect", 200);
    stage.settle(pid);
    stage.record(Facts { owner: Some(Owner { epoch: 1, session: COPY }), ..Facts::default() });
    let stopped = stage.await_state(|state| matches!(state, State::Disputed(_)));
    stage.run(1000);

    let ledger = stage.ledger().clone();
    let every_second = ledger.effects_to_call().skip(1).step_by(2);
    stage.applied.truncate(ledger.effects.settled().0 as usize);
    stage.applied.extend(every_second.map(|effect| ledger.effect(effect).unwrap().body));
    stage.sink_away = false;
    stage.cut_power();
    stage.run(6000);
    assert_eq!((stage.state(), stage.position_calls), (Some(stopped), 0));
}

/// R340.
#[test]
fn one_backup_of_a_closed_session_tells_no_client_that_it_was_lost() {
    let mut stage = Stage::serving();
    let backup = stage.hosts[0].disk.clone();
    stage.client_away = true;
    stage.run(3000);
    stage.close(false);
    stage.run_until("the deletion", |stage| (0..3).all(|host| stage.hosts[host].disk.is_retired()));
    stage.restart_with_disks([backup, Default::default(), Default::default()]);
    stage.run(1000);
    let guest = stage.open(1, Start::Fresh);
    assert_eq!(stage.final_refusal(guest).reason, DISCARDED);
}

/// R1525: a crew that has lost most of one half to a close can neither recover nor prove that it is closed.
#[test]
fn a_close_that_reached_most_of_one_half_of_a_joint_crew_is_not_taken_for_missing_disks() {
    for closed in [[0, 3], [0, 2]] {
        let mut stage = Stage::serving();
        stage.wanted = vec![0, 1, 3];
        stage.run_until("the crew is joint", |stage| stage.status(0).unwrap().crew.is_joint());
        stage.client_away = true;
        stage.intercept(|_, _, _| Fate::Lose);
        closed.into_iter().for_each(|host| drop(stage.operate(host, Request::Discard(stage.spec.id()))));
        stage.run(100);
        stage.heal();
        stage.run(5000);
        let guest = stage.open(1, Start::Fresh);
        stage.run(5000);
        assert_eq!(stage.processes[guest].reason(), Some(&DISCARDED));
        assert_eq!(stage.status(1).unwrap().state, Some(State::Lost), "that is no proof for a deletion");
    }
}

/// R1731: the close deleted what the recovery lacks, and clients were told to look for missing disks.
#[test]
fn a_close_that_reached_one_voter_is_named_if_the_others_cannot_do_without_it() {
    for is_log_lost in [false, true] {
        let mut stage = Stage::serving();
        stage.run_until("the logs are trimmed", |stage| {
            (0..3).all(|host| stage.hosts[host].disk.start > Position::GENESIS)
        });
        stage.client_away = true;
        stage.run(100);
        (1..3).for_each(|host| stage.kill(host));
        stage.operate(0, Request::Discard(stage.spec.id()));
        stage.run(100);
        let whole = stage.disks();
        let mut disks = whole.clone();
        if is_log_lost {
            disks[1] = Disk::default();
        } else {
            disks.iter_mut().for_each(|disk| disk.bases.clear());
        }
        stage.restart_with_disks(disks);
        let guest = stage.open(1, Start::Fresh);
        stage.send(guest, "input");
        stage.run(5000);
        assert_eq!(stage.processes[guest].reason(), Some(&Reason::Suspended(PARTLY_CLOSED.into())));

        stage.restart_with_disks(whole);
        stage.run_until("the guest is served", |stage| stage.processes[guest].is_saved());
    }
}

/// R1732: a source out of range confirms only the crew, so the log of a closing session may still wait.
#[test]
fn a_closing_session_is_said_to_be_recovering_only_until_its_log_is_confirmed() {
    let (mut stage, _) = backed_up();
    (stage.out_of_range, stage.sink_away) = (vec![0, 1, 2], true);
    stage.cut_power();
    stage.run_until("the crew is confirmed", |stage| {
        stage.source().and_then(|host| stage.status(host)).is_some_and(|it| it.crew.is_confirmed())
    });
    stage.close(false);
    let guest = stage.open(1, Start::Fresh);
    stage.run(1500);
    stage.out_of_range.clear();
    stage.run(600);
    assert_eq!(stage.processes[guest].reason(), Some(&Reason::Recovering));
    assert!(matches!(stage.state(), Some(State::Closing { unconfirmed: true, .. })));

    stage.await_state(|state| !state.is_unconfirmed());
    assert!(matches!(stage.final_refusal(guest).reason, Reason::Ended(_)));
}

/// R1940: a client was told for good that the session was discarded, and the other two voters then served it.
#[test]
fn a_forced_close_is_told_to_a_client_only_once_the_stations_or_most_voters_have_it() {
    for (closed_on, is_recorded) in [(1, false), (1, true), (2, false)] {
        let mut stage = Stage::without_clients();
        if is_recorded {
            stage.record(Facts { end: End::Forced, ..Facts::default() });
        } else {
            (0..2).for_each(|station| stage.kill_station(station));
        }
        (closed_on..3).for_each(|host| stage.kill(host));
        (0..closed_on).for_each(|host| drop(stage.operate(host, Request::Discard(stage.spec.id()))));
        // A station stops telling hosts of a close once one has its tombstone.
        stage.run(10_000);
        let guest = stage.open(1, Start::Fresh);
        stage.send(guest, "input");
        stage.run(5000);
        if is_recorded || closed_on == 2 {
            assert_eq!(stage.processes[guest].reason(), Some(&DISCARDED));
        } else {
            assert_eq!(stage.processes[guest].reason(), Some(&Reason::Unreachable));
            (0..2).for_each(|station| stage.start_station(station));
            (1..3).for_each(|host| stage.start(host));
            // T3060. The close has left host 0 with nothing, and its tombstone shows that the others lack none of that.
            stage.run_until("the guest is served", |stage| stage.processes[guest].is_saved());
        }
    }
}

/// R1941: the other two voters can serve on with the other station.
#[test]
fn one_station_proves_a_forced_close_only_if_it_was_told_that_the_close_succeeded() {
    for (end, reason) in [(End::Closed, Reason::Unreachable), (End::Discarded, DISCARDED)] {
        let mut stage = Stage::without_clients();
        (1..3).for_each(|host| stage.kill(host));
        stage.kill_station(0);
        stage.operate(0, Request::Discard(stage.spec.id()));
        stage.record_at(1, &Facts { end, has_tombstone: true, ..Facts::default() });
        stage.run(10_000);
        let guest = stage.open(1, Start::Fresh);
        stage.run(5000);
        assert_eq!(stage.processes[guest].reason(), Some(&reason), "{end:?}");

        stage.start_station(0);
        stage.record_at(0, &Facts { end, has_tombstone: true, ..Facts::default() });
        assert_eq!(stage.final_refusal(guest).reason, DISCARDED);
    }
}
