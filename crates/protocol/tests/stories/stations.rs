//! Stations note what is shown, and grant recoveries.

use std::time::Duration;

use statite_protocol::wire::{PeerBody, Request, Response, Resume, State};
use statite_protocol::{ClientId, End, Facts, Notice, SessionId, StationRecord, Term};

use crate::stage::{Disk, Fate, Stage};

/// Returns the crew's disks from before the client's last inputs. The client has gone, so it cannot object.
pub fn serve_and_leave(stage: &mut Stage) -> [Disk; 3] {
    let old = stage.disks();
    stage.run(100);
    stage.client_away = true;
    stage.run(50);
    old
}

#[track_caller]
fn expect_behind(stage: &mut Stage, station: usize) {
    stage.run(6000);
    let (state, id) = (stage.state(), stage.station_id(station));
    assert!(matches!(&state, Some(State::BehindStations(ahead)) if ahead.contains(&id)), "{state:?}");
}

#[track_caller]
pub fn expect_reopening(stage: &mut Stage) {
    let began = stage.now;
    stage.await_state(|it| *it == State::Serving);
    assert!(stage.now - began < 5000, "it took {} ms", stage.now - began);
}

#[track_caller]
pub fn give_word_that_disks_are_current(stage: &mut Stage) {
    stage.run(6000);
    assert_eq!(stage.state(), Some(State::Unmarked { has_stations: true }));
    assert_eq!(stage.seed_mark(), Response::Done);
}

pub fn accepting_loss() -> Resume {
    Resume { accept_loss: true, ..Resume::default() }
}

#[test]
fn without_a_note_no_client_service_or_operator_is_shown_anything() {
    let mut stage = Stage::serving();
    stage.run(200);
    (0..2).for_each(|station| stage.kill_station(station));
    stage.payload = "effect";
    let bar = Request::Bar { session: stage.spec.id(), client: ClientId(9) };
    stage.operate(0, bar.clone());
    stage.expect_no_service_for(400);
    assert_eq!((stage.applied.len(), stage.operate(0, bar.clone())), (0, Response::Pending));
    stage.await_state(|it| matches!(it, State::Unnoted(silent) if silent.len() == 2));

    stage.start_station(1);
    stage.expect_no_service_for(400);
    assert!(stage.applied.is_empty());
    stage.revoke_station(0);
    stage.discard_lost_records();
    stage.expect_service();
    stage.run_until("the operator is answered", |stage| {
        stage.source().is_some_and(|source| stage.operate(source, bar.clone()) == Response::Done)
    });
    assert!(!stage.applied.is_empty());
}

/// R140.
#[test]
fn a_source_that_no_station_has_ever_answered_does_not_hand_over_because_clients_complain() {
    let mut stage = Stage::serving();
    (0..2).for_each(|station| stage.kill_station(station));
    stage.run(2000);
    stage.move_to(1);
    stage.notices.clear();
    stage.run(5000);
    assert!(!stage.noticed(1, |it| matches!(it, Notice::Fencing { .. })));
    assert!(matches!(stage.state(), Some(State::Unnoted(_))));
}

#[test]
fn a_crew_that_has_set_says_what_the_stations_know_of_its_log() {
    let mut stage = Stage::serving();
    let old = serve_and_leave(&mut stage);
    stage.out_of_range = vec![0, 1, 2];
    stage.restart_with_disks(old);
    expect_behind(&mut stage, 0);
}

#[test]
fn a_creation_is_not_reported_until_the_stations_have_synced_its_first_mark() {
    let mut stage = Stage::founded_with_stations(2);
    stage.stations.iter_mut().for_each(|it| it.process.is_disk_stalled = true);
    stage.run(500);
    assert!(!stage.status(0).unwrap().is_noted && stage.acknowledged == 0);
    stage.stations[1].process.is_disk_stalled = false;
    stage.run(100);
    assert!(!stage.status(0).unwrap().is_noted && stage.mark(1).is_some());
    stage.stations[0].process.is_disk_stalled = false;
    stage.run(50);
    assert!(stage.status(0).unwrap().is_noted && stage.mark(0).is_some());
}

#[test]
fn what_was_held_is_not_sent_once_the_lease_has_ended() {
    let mut stage = Stage::serving();
    stage.run(200);
    stage.stations.iter_mut().for_each(|it| it.frozen = true);
    stage.run(50);
    stage.intercept(|_, _, _| Fate::Lose);
    stage.run(360);
    let emitted = stage.emissions.len();
    stage.stations.iter_mut().for_each(|it| it.frozen = false);
    stage.run(100);
    assert_eq!(stage.emissions.len(), emitted);
}

/// R901.
#[test]
fn what_is_acknowledged_is_on_the_disk_of_every_station_that_answers() {
    for slow in 0..2 {
        let mut stage = Stage::serving();
        stage.stations[slow].process.sync_time = Duration::from_millis(150);
        let old_station = stage.station_disks().remove(1 - slow);
        stage.run(1000);
        let (old, unacknowledged) = (stage.disks(), stage.acknowledged + stage.backlog() as u64);
        stage.run_until("more is acknowledged", |stage| stage.acknowledged > unacknowledged);
        stage.client_away = true;
        (0..2).for_each(|station| stage.kill_station(station));
        stage.restart_with_disks(old);
        stage.run(20);
        stage.start_station(slow);
        stage.restart_station_with(1 - slow, old_station);
        expect_behind(&mut stage, slow);
    }
}

#[test]
fn a_rollback_is_seen_although_only_one_station_was_up() {
    for down in 0..2 {
        let mut stage = Stage::serving();
        stage.run(200);
        stage.kill_station(down);
        let old = serve_and_leave(&mut stage);
        stage.restart_with_disks(old);
        stage.start_station(down);
        expect_behind(&mut stage, 1 - down);
        assert_eq!(
            stage.stations[down].process.disk[&stage.spec.id()].generation,
            Term(0),
            "it was asked to grant"
        );
        assert!(matches!(stage.seed_mark(), Response::Refused(_)));
        assert_eq!(stage.resume(accepting_loss()), Response::Done);
        expect_reopening(&mut stage);
    }
}

#[test]
fn a_fault_of_one_station_of_two_delays_a_client_once_and_no_handover() {
    let faults: [fn(&mut Stage, usize); 6] = [
        |stage, it| stage.kill_station(it),
        |stage, it| stage.stations[it].frozen = true,
        |stage, it| stage.stations[it].process.is_disk_stalled = true,
        |stage, it| stage.stations[it].cut_off_from = (0..6).collect(),
        |stage, it| stage.restart_station_with(it, Default::default()),
        |stage, it| {
            let old = stage.stations[it].process.disk.clone();
            stage.run(1500);
            stage.restart_station_with(it, old)
        },
    ];
    for (number, fault) in faults.into_iter().enumerate() {
        for victim in 0..2 {
            let mut stage = Stage::serving();
            stage.run(300);
            stage.worst_wait = 0;
            fault(&mut stage, victim);
            stage.run(300);
            assert!(std::mem::take(&mut stage.worst_wait) < 200 + 60, "fault {number} of station {victim}");
            stage.run(900);
            stage.move_to(1);
            stage.run(1200);
            assert!(stage.worst_wait < 60, "fault {number} of station {victim}: {} ms", stage.worst_wait);
            assert!(stage.refusals.is_empty() && stage.backlog() < 30);
        }
    }
}

#[test]
fn a_station_that_restarts_with_an_empty_disk_is_refilled_even_by_an_idle_session() {
    let mut stage = Stage::serving();
    let old = serve_and_leave(&mut stage);
    for station in 0..2 {
        stage.restart_station_with(station, Default::default());
        stage.run(1100);
    }
    stage.restart_with_disks(old);
    expect_behind(&mut stage, 0);
}

#[test]
fn a_power_cut_of_everything_needs_no_client_bystander_or_service() {
    for (loses_a_disk, emptied) in [(false, None), (true, None), (true, Some(0)), (true, Some(1))] {
        let mut stage = Stage::serving();
        serve_and_leave(&mut stage);
        stage.sink_away = true;
        (3..6).for_each(|host| stage.kill(host));
        stage.cut_power();
        if loses_a_disk {
            stage.restart_with(2, Disk::default());
        }
        stage.restart_stations_with(stage.station_disks());
        emptied.into_iter().for_each(|station| stage.restart_station_with(station, Default::default()));
        if emptied.is_some() {
            give_word_that_disks_are_current(&mut stage);
        } else if loses_a_disk {
            crate::witnesses::give_word_without_a_witness(&mut stage);
        }
        expect_reopening(&mut stage);
        stage.client_away = false;
        stage.expect_service();
    }
}

#[test]
fn a_recovery_waits_for_every_station_whatever_an_operator_accepts_until_it_is_revoked() {
    for returns in [true, false] {
        let mut stage = Stage::serving();
        stage.kill_station(1);
        stage.cut_power();
        stage.run(3000);
        assert!(matches!(
            [stage.resume(accepting_loss()), stage.seed_mark()],
            [Response::Refused(_), Response::Refused(_)]
        ));
        stage.expect_no_service_for(3000);
        assert_eq!(stage.state(), Some(State::AwaitsStations(vec![stage.station_id(1)])));
        if returns {
            stage.start_station(1)
        } else {
            stage.revoke_station(1);
            give_word_that_disks_are_current(&mut stage);
        }
        stage.expect_service();
    }
}

#[test]
fn without_any_mark_a_recovery_needs_an_operator_who_need_accept_no_loss() {
    let mut stage = Stage::from_before_stations();
    (0..6).for_each(|host| stage.kill(host));
    (0..2).for_each(|_| stage.add_station());
    (0..6).for_each(|host| stage.start(host));
    stage.expect_no_service_for(6000);
    assert_eq!(stage.state(), Some(State::Unmarked { has_stations: true }));
    assert_eq!(stage.seed_mark(), Response::Done);
    stage.expect_service();
    let source = stage.source().unwrap();
    let crew = stage.status(source).unwrap().crew;
    assert!(crew.confirmed > Term::FIRST_GENERATION && crew.loss_accepted == Term(0));
    stage.cut_power();
    expect_reopening(&mut stage);
}

#[test]
fn a_client_still_objects_if_the_stations_have_gone_back_too() {
    let mut stage = Stage::serving();
    let (hosts, stations) = (stage.disks(), stage.station_disks());
    stage.run(100);
    stage.restart_with_disks(hosts);
    stage.run(20);
    stage.restart_stations_with(stations);
    stage.expect_no_service_for(6000);
    assert!(matches!(stage.state(), Some(State::Disputed(_))));
}

#[test]
fn hosts_with_an_old_configuration_ask_a_station_that_was_added() {
    let mut stage = Stage::serving_with_stations(1);
    let old_list = stage.station_list.clone();
    stage.add_station();
    stage.run(1200);
    stage.kill_station(0);
    stage.expect_service();
    let old = serve_and_leave(&mut stage);
    stage.station_list = old_list;
    stage.restart_with_disks(old);
    stage.run(20);
    stage.start_station(0);
    expect_behind(&mut stage, 1);
}

#[test]
fn a_station_that_was_added_is_not_relied_on_until_an_earlier_one_lists_it_or_is_revoked() {
    for returns in [true, false] {
        let mut stage = Stage::serving_with_stations(1);
        stage.kill_station(0);
        stage.add_station();
        stage.expect_no_service_for(3000);
        if returns {
            stage.start_station(0);
            stage.run(1200);
            stage.kill_station(0);
        } else {
            stage.revoke_station(0);
            stage.discard_lost_records();
        }
        stage.expect_service();
    }
}

#[test]
fn a_source_that_no_station_hears_has_its_notes_and_grants_relayed() {
    let mut stage = Stage::serving();
    stage.stations.iter_mut().for_each(|it| it.cut_off_from = vec![0, 1, 2, 3]);
    stage.run(100);
    stage.expect_service();
    stage.cut_power();
    expect_reopening(&mut stage);
    stage.expect_service();
}

#[test]
fn a_crew_that_has_set_refills_a_station_through_a_host_in_range() {
    let mut stage = Stage::serving();
    stage.out_of_range = vec![0, 1, 2];
    stage.run(1000);
    stage.restart_station_with(1, Default::default());
    stage.run(2100);
    assert!(stage.mark(1).is_some());
}

/// Host 3 has entries that no voter had synced, and is the only one in range.
#[test]
fn a_crew_that_has_set_is_granted_through_the_host_that_would_not_join_it() {
    let mut stage = Stage::serving();
    stage.add_lasting_learner(3);
    stage.hosts[..3].iter_mut().for_each(|host| host.disk_stalled = true);
    stage.run(50);
    stage.out_of_range = vec![0, 1, 2, 4, 5];
    stage.restart_with(3, stage.hosts[3].disk.clone());
    stage.cut_power();
    stage.move_to(3);
    stage.expect_service();
}

/// Simulator seed 2221.
#[test]
fn a_crew_that_has_set_does_not_skip_the_service_after_a_loss() {
    let mut stage = Stage::serving();
    stage.add_lasting_learner(3);
    stage.payload = "effect";
    let old = serve_and_leave(&mut stage);
    stage.out_of_range = vec![0, 1, 2, 4, 5];
    stage.restart_with(3, stage.hosts[3].disk.clone());
    stage.restart_with_disks(old);
    stage.run(3000);
    assert_eq!(stage.resume(accepting_loss()), Response::Done);
    stage.run(5000);
    assert!(matches!(stage.state(), Some(State::Unconfirmed { awaits_service: true, .. })));
}

#[test]
fn without_stations_a_session_is_not_served_whatever_an_operator_says() {
    let mut stage = Stage::founded_with_stations(0);
    stage.run(3000);
    assert!(stage.emissions.is_empty());
    assert_eq!(stage.state(), Some(State::Unnoted(Vec::new())));

    let mut stage = Stage::from_before_stations();
    stage.expect_no_service_for(6000);
    assert!(matches!(stage.resume(accepting_loss()), Response::Refused(_)));
    stage.seed_mark();
    stage.expect_no_service_for(6000);
    assert_eq!(stage.state(), Some(State::Unmarked { has_stations: false }));
}

#[test]
fn handovers_do_not_begin_the_wait_for_objections_again() {
    let mut stage = Stage::serving();
    serve_and_leave(&mut stage);
    stage.cut_power();
    for host in [1, 2, 0] {
        stage.move_to(host);
        stage.run(1000);
    }
    assert_eq!(stage.state(), Some(State::Serving));
}

/// R141.
#[test]
fn nor_does_one_to_a_host_that_has_only_just_joined() {
    let mut stage = Stage::serving();
    serve_and_leave(&mut stage);
    stage.cut_power();
    stage.run(1300);
    stage.wanted = vec![0, 3, 1];
    stage.move_to(3);
    assert!(stage.state().is_none_or(|it| it.is_unconfirmed()));
    stage.run(700);
    assert_eq!(stage.state(), Some(State::Serving));
}

/// Each recovery draws its generation, so a later one from older disks often draws a lower one.
#[test]
fn a_recovery_from_old_disks_goes_beyond_every_generation_that_was_granted() {
    let mut stage = Stage::serving();
    let old = serve_and_leave(&mut stage);
    for _ in 0..4 {
        stage.cut_power();
        expect_reopening(&mut stage);
        stage.run(1100);
    }
    let granted = stage.mark(0).unwrap().generation;
    stage.restart_with_disks(old);
    expect_behind(&mut stage, 0);
    assert_eq!(stage.resume(accepting_loss()), Response::Done);
    expect_reopening(&mut stage);
    stage.run(1100);
    assert!(stage.mark(0).unwrap().generation > granted);
}

#[test]
fn a_crew_that_one_station_has_shut_out_deletes_nothing_and_recovers_again() {
    for is_crew_told in [true, false] {
        let mut stage = Stage::serving();
        stage.intercept(move |_, _, body| match body {
            PeerBody::ShutOut(_) if !is_crew_told => Fate::Lose,
            _ => Fate::Deliver,
        });
        let mut disk = stage.stations[1].process.disk.clone();
        disk.values_mut().for_each(|record| record.generation = Term::FIRST_GENERATION + (1 << 40));
        stage.restart_station_with(1, disk);
        stage.run_until("the source stops", |stage| stage.noticed(0, |it| *it == Notice::Sealed));
        stage.run_until("the station notes again", |stage| stage.mark(1).unwrap().generation > Term(0));
        stage.expect_service();
    }
}

/// A dead log that lacks an earlier term's commit can have a later position, and so would seem to hold that mark.
#[test]
fn a_new_source_has_nothing_noted_until_all_that_it_inherited_is_committed() {
    let mut stage = Stage::serving();
    [0, 2].into_iter().for_each(|host| stage.hosts[host].disk_stalled = true);
    stage.run(20);
    stage.kill(0);
    stage.run(20);
    stage.restart_stations_with(vec![Default::default(); 2]);
    stage.run_until("host 1 leads", |stage| stage.source() == Some(1));
    stage.run(200);
    assert_eq!(stage.mark(0), None);
    stage.hosts[2].disk_stalled = false;
    give_word_that_disks_are_current(&mut stage);
    stage.expect_service();
}

#[test]
fn on_an_operators_word_a_session_is_served_once_its_site_has_stations() {
    let mut stage = Stage::from_before_stations();
    stage.cut_power();
    stage.await_state(|it| matches!(it, State::Unmarked { .. }));
    assert_eq!(stage.seed_mark(), Response::Done);
    (0..2).for_each(|_| stage.add_station());
    stage.expect_service();
    stage.run(1200);
    stage.cut_power();
    expect_reopening(&mut stage);
}

/// Host 0's log is up only while the stations are empty and no source runs.
#[test]
fn a_stopped_log_refills_a_mark_which_can_stop_a_recovery_and_cannot_vouch_for_one() {
    for is_put_back in [true, false] {
        let mut stage = Stage::serving();
        let old = serve_and_leave(&mut stage);
        stage.run(1000);
        (0..3).for_each(|host| stage.kill(host));
        stage.run(20);
        stage.restart_stations_with(vec![Default::default(); 2]);
        stage.start(0);
        stage.run(2000);
        stage.restart_with_disks(if is_put_back { old } else { stage.disks() });
        if is_put_back {
            expect_behind(&mut stage, 0);
        } else {
            stage.run(6000);
            assert_eq!(stage.state(), Some(State::Unmarked { has_stations: true }));
        }
    }
}

/// R224.
#[test]
fn accepting_a_loss_that_nothing_shows_does_not_make_a_recovery_wait_for_the_service() {
    let mut stage = Stage::serving();
    serve_and_leave(&mut stage);
    stage.sink_away = true;
    stage.cut_power();
    stage.run(800);
    assert_eq!(stage.resume(accepting_loss()), Response::Done);
    expect_reopening(&mut stage);
}

/// R904. Host 3 declines to join, and is the only one in range.
#[test]
fn a_crew_that_has_set_runs_no_turn_until_a_source_in_range_has_asked_the_service() {
    let mut stage = Stage::serving();
    stage.add_lasting_learner(3);
    stage.hosts[..3].iter_mut().for_each(|host| host.disk_stalled = true);
    stage.run(50);
    stage.out_of_range = vec![0, 1, 2, 4, 5];
    stage.restart_with(3, stage.hosts[3].disk.clone());
    stage.cut_power();
    stage.move_to(3);
    stage.expect_service();
    assert!(stage.position_calls > 0);
}

/// R902.
#[test]
fn a_station_that_did_not_grant_a_recovery_stops_it_unless_the_log_holds_its_mark() {
    for is_put_back in [true, false] {
        let mut stage = Stage::serving();
        let old = serve_and_leave(&mut stage);
        stage.run(1100);
        let unaware = stage.station_disks();
        stage.restart_with_disks(if is_put_back { old } else { stage.disks() });
        stage.put_stations_back();
        expect_reopening(&mut stage);
        stage.run(1100);
        stage.restart_stations_with(unaware);
        if is_put_back {
            expect_behind(&mut stage, 0);
            assert_eq!(stage.resume(accepting_loss()), Response::Done);
        }
        expect_reopening(&mut stage);
        stage.run(2100);
        assert!(stage.mark(0).unwrap().generation > Term(0) && stage.state() == Some(State::Serving));
    }
}

/// R901.
#[test]
fn a_station_that_was_down_does_not_speak_for_one_that_is_emptied_or_revoked() {
    for is_revoked in [false, true] {
        let mut stage = Stage::serving();
        stage.kill_station(1);
        let old = serve_and_leave(&mut stage);
        stage.restart_with_disks(old);
        stage.run(20);
        stage.start_station(1);
        if is_revoked {
            stage.revoke_station(0)
        } else {
            stage.restart_station_with(0, Default::default())
        }
        stage.run(6000);
        assert_eq!(stage.state(), Some(State::Unmarked { has_stations: true }));
    }
}

/// O902.
#[test]
fn a_restarted_station_lets_nothing_be_shown_until_the_other_has_been_heard_or_revoked() {
    for (is_emptied, is_revoked) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut stage = Stage::serving();
        stage.kill_station(1);
        let disk = if is_emptied { Default::default() } else { stage.station_disks().remove(0) };
        stage.restart_station_with(0, disk);
        stage.run(3000);
        assert!(matches!(stage.state(), Some(State::Unnoted(_))));
        if is_revoked {
            stage.revoke_station(1);
            stage.discard_lost_records();
        } else {
            stage.start_station(1)
        }
        if is_emptied && !is_revoked {
            give_word_that_disks_are_current(&mut stage);
        }
        stage.expect_service();
    }
}

/// O902 and O903.
#[test]
fn a_station_on_an_old_disk_and_a_new_one_copy_closes_that_no_host_knows() {
    let mut stage = Stage::serving();
    let closed =
        StationRecord { facts: Facts { end: End::Discarded, ..Facts::default() }, ..Default::default() };
    let sessions = (0..200).map(|it| SessionId([it; 16]));
    let mut disks = stage.station_disks();
    disks[1].extend(sessions.clone().map(|it| (it, closed.clone())));
    stage.restart_stations_with(disks);
    stage.add_station();
    stage.run(2000);
    for disk in stage.station_disks() {
        assert!(sessions.clone().all(|it| disk.get(&it) == Some(&closed)));
    }
}

#[test]
fn a_power_cut_needs_nobody_once_a_source_has_heard_of_a_revocation() {
    let mut stage = Stage::serving();
    stage.revoke_station(1);
    stage.run(1100);
    stage.cut_power();
    expect_reopening(&mut stage);
}

/// T1364.
#[test]
fn a_source_without_clients_does_not_wait_for_good_for_a_dead_station() {
    let mut stage = Stage::without_clients();
    stage.kill_station(1);
    stage.run(600);
    stage.kill(0);
    stage.run(2000);
    let source = stage.source().unwrap();
    assert!(stage.status(source).unwrap().is_noted);
}
