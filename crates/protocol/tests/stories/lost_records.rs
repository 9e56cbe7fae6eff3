//! A station's record is lost, and the others cannot show that they have all that it had.

use statite_protocol::wire::{Response, Resume, State};

use crate::stage::Stage;
use crate::stations::{accepting_loss, expect_reopening, give_word_that_disks_are_current, serve_and_leave};

/// R1365.
#[test]
fn a_recovery_waits_for_a_revoked_or_emptied_station_that_no_record_lists() {
    for is_revoked in [true, false] {
        let mut stage = Stage::serving();
        stage.kill_station(1);
        let before_the_addition = stage.station_disks();
        stage.add_station();
        stage.run(3000);
        let old = serve_and_leave(&mut stage);
        stage.restart_with_disks(old);
        stage.run(20);
        if is_revoked {
            stage.revoke_station(2);
        } else {
            stage.restart_station_with(2, Default::default());
        }
        stage.restart_stations_with(before_the_addition);
        stage.run(6000);
        assert_eq!(stage.state(), Some(State::Unmarked { has_stations: true }), "the rollback went unseen");
    }
}

#[test]
fn a_station_that_is_added_during_a_power_cut_makes_no_session_wait() {
    let mut stage = Stage::serving();
    (0..6).for_each(|host| stage.kill(host));
    stage.add_station();
    for station in 0..3 {
        stage.kill_station(station);
        stage.start_station(station);
    }
    (0..6).for_each(|host| stage.start(host));
    expect_reopening(&mut stage);
    stage.expect_service();
}

/// O1405. A station that has only restarted cannot tell that its disk is not from before a forced close.
#[test]
fn a_running_session_waits_for_an_operator_if_every_station_has_restarted_and_one_is_empty() {
    for emptied in [&[0, 1][..], &[0], &[1]] {
        let mut stage = Stage::serving();
        let mut disks = stage.station_disks();
        emptied.iter().for_each(|&station| disks[station].clear());
        stage.restart_stations_with(disks.clone());
        stage.run(20);
        stage.expect_no_service_for(3000);
        give_word_that_disks_are_current(&mut stage);
        stage.expect_service();

        stage.restart_stations_with(disks);
        stage.run(20);
        stage.expect_no_service_for(3000);
        assert!(matches!(stage.resume(Resume::default()), Response::Refused(_)));
        assert_eq!(stage.resume(accepting_loss()), Response::Done);
        stage.expect_service();
    }
}

#[test]
fn a_power_cut_of_any_number_of_stations_needs_nobody() {
    for count in 1..=3 {
        let mut stage = Stage::serving_with_stations(count);
        stage.restart_stations_with(stage.station_disks());
        stage.run(3000);
        assert!(stage.refusals.is_empty() && stage.state() == Some(State::Serving));
    }
}
