//! A recovery that lacks one disk believes the stations' marks only if they cannot be old.

use statite_protocol::wire::{Response, State};

use crate::stage::{Disk, Stage};
use crate::stations::expect_reopening;

#[track_caller]
pub fn give_word_without_a_witness(stage: &mut Stage) {
    expect_wait_for_a_witness(stage);
    assert_eq!(stage.seed_mark(), Response::Done);
}

#[track_caller]
fn expect_wait_for_a_witness(stage: &mut Stage) {
    stage.run(6000);
    let state = stage.state();
    assert!(matches!(state, Some(State::Unwitnessed(_))), "{state:?}");
}

/// Host 0 loses its disk.
fn cut_power(stage: &mut Stage, stations: &[usize]) {
    let [_, second, third] = stage.disks();
    (0..6).for_each(|host| stage.kill(host));
    for &station in stations {
        stage.kill_station(station);
        stage.start_station(station);
    }
    stage.restart_with_disks([Disk::default(), second, third]);
    (3..6).for_each(|host| stage.start(host));
}

/// R1560. Host 1 lost power first, host 2 is put back, and host 0 is emptied or revoked.
#[test]
fn a_lagging_disk_and_an_old_one_do_not_pass_for_current_beside_old_stations() {
    for is_revoked in [false, true] {
        let mut stage = Stage::serving();
        stage.run(200);
        let (stations, [.., old]) = (stage.station_disks(), stage.disks());
        stage.run(50);
        stage.kill(1);
        let [_, lagging, _] = stage.disks();
        stage.run(50);
        stage.client_away = true;
        stage.run(50);
        (0..6).for_each(|host| stage.kill(host));
        stage.run(20);
        stage.restart_stations_with(stations);
        stage.restart_with(1, lagging);
        stage.restart_with(2, old);
        (3..6).for_each(|host| stage.start(host));
        if is_revoked {
            stage.revoke(0)
        } else {
            stage.restart_with(0, Disk::default())
        }
        expect_wait_for_a_witness(&mut stage);

        // By now the log is on three whole disks.
        (0..6).filter(|&host| host > 0 || !is_revoked).for_each(|host| {
            stage.kill(host);
            stage.start(host);
        });
        if is_revoked {
            stage.revoke(0);
        }
        expect_wait_for_a_witness(&mut stage);
    }
}

#[test]
fn a_power_cut_that_costs_a_disk_needs_one_word_if_any_station_has_restarted() {
    for stations in [&[0][..], &[1], &[0, 1]] {
        let mut stage = Stage::serving();
        cut_power(&mut stage, stations);
        stage.run(6000);
        let restarted = stations.iter().map(|&it| stage.station_id(it)).collect();
        assert_eq!(stage.state(), Some(State::Unwitnessed(restarted)));
        assert_eq!(stage.seed_mark(), Response::Done);
        expect_reopening(&mut stage);
        stage.expect_service();

        // That word has settled it.
        stage.run(3000);
        stage.restart_stations_with(stage.station_disks());
        stage.cut_power();
        expect_reopening(&mut stage);
    }
}

#[test]
fn it_needs_nobody_if_the_stations_have_run_since_the_session_began_or_refilled_them() {
    for have_restarted in [false, true] {
        let mut stage = Stage::serving();
        if have_restarted {
            stage.restart_stations_with(stage.station_disks());
            stage.run(2000);
        }
        cut_power(&mut stage, &[]);
        expect_reopening(&mut stage);
        stage.expect_service();
    }
}

/// Its grant ends a station's doubt, and no refill was needed for that.
#[test]
fn stations_that_restarted_during_one_recovery_are_witnesses_of_the_next() {
    let mut stage = Stage::serving();
    stage.restart_stations_with(stage.station_disks());
    stage.cut_power();
    expect_reopening(&mut stage);
    stage.run(2000);
    cut_power(&mut stage, &[]);
    expect_reopening(&mut stage);
}

/// A source that was paused with its clock would have its lease too.
#[test]
fn a_lease_alone_refills_no_station() {
    let mut stage = Stage::serving_with_long_timeouts();
    stage.isolate(0);
    stage.run(5);
    stage.restart_station_with(1, <_>::default());
    let is_whole =
        |stage: &Stage| stage.station_disks()[1].get(&stage.spec.id()).is_some_and(|it| it.is_whole());
    stage.run(150);
    assert!(stage.status(0).unwrap().has_lease && !is_whole(&stage));
    stage.heal();
    stage.run_until("it is refilled", |stage| is_whole(stage));
}
