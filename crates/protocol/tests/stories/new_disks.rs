//! Empty disks, which answer a census as if they had never held the session.

use statite_protocol::wire::{Response, Resume, State};

use crate::former_crews::{REAL, Story, hosts, moved_on};
use crate::stage::{Disk, Stage};
use crate::stations::serve_and_leave;

/// The founders are back on old disks. These hosts of the later crew have empty ones, and the others are down.
fn former_crew_beside_new_disks(emptied: &[usize]) -> Story {
    let mut story = moved_on();
    story.stage.quit(story.present);
    REAL.into_iter().for_each(|host| story.stage.kill(host));
    emptied.iter().for_each(|&host| story.stage.restart_with(host, Disk::default()));
    story.stage.wanted = vec![0, 1, 2];
    story.stage.applied.clear();
    story.bring_back_the_founders(story.old[2].clone());
    story
}

#[test]
fn a_former_crew_gains_no_rank_by_moving_to_new_disks_or_being_recovered_again() {
    let mut story = former_crew_beside_new_disks(&REAL);
    story.stage.run_until("it is re-formed", |stage| stage.source().is_some());
    story.stage.wanted = REAL.into();
    story.stage.move_to(3);
    story.stage.run(3000);
    (0..6).for_each(|host| story.stage.restart_with(host, story.stage.hosts[host].disk.clone()));
    story.return_and_send();
    story.stage.run(15_000);
    assert!(!story.stage.processes[story.away].is_saved(), "the former crew serves");
    story.stage.await_being_behind_the_stations();
}

/// R81. The second fault comes during the wait for objections, or after it.
#[test]
fn a_power_cut_with_one_empty_disk_needs_no_operator_whatever_befalls_another_host() {
    let faults: [fn(&mut Stage); 6] = [
        |_| {},
        |stage| stage.restart_with(5, Disk::default()),
        |stage| stage.restart_with(0, Disk::default()),
        |stage| {
            stage.restart_with(5, Disk::default());
            stage.cut_power();
        },
        |stage| REAL.into_iter().for_each(|host| stage.restart_with(host, Disk::default())),
        |stage| {
            stage.kill(2);
            stage.wanted = vec![0, 1, 3];
            stage.revoke(2);
        },
    ];
    for (fault, delay) in faults.into_iter().flat_map(|fault| [(fault, 1500), (fault, 4000)]) {
        let mut stage = Stage::serving();
        (0..6).for_each(|host| stage.kill(host));
        (stage.hosts[2].disk, stage.client_away) = (Disk::default(), true);
        (0..6).for_each(|host| stage.start(host));
        stage.run(delay);
        fault(&mut stage);
        stage.run(5000);
        assert_eq!(stage.state(), Some(State::Serving), "it waits for an operator");
        stage.client_away = false;
        stage.expect_service();
    }
}

/// Host 3 has the only disk of the later crew that has not been put back, and the stations' have been too.
#[test]
fn a_proof_that_the_session_went_on_outlasts_the_disk_that_showed_it() {
    let nothing_more: fn(&mut Stage) = |_| {};
    for then in [nothing_more, Stage::restart_source, Stage::cut_power] {
        let mut story = former_crew_beside_new_disks(&[4, 5]);
        story.stage.put_stations_back();
        story.stage.run_until("it is re-formed", |stage| stage.source().is_some());
        story.stage.start(3);
        story.stage.run(2000);

        story.stage.restart_with(3, Disk::default());
        then(&mut story.stage);
        story.return_and_send();
        let Story { mut stage, away, .. } = story;
        stage.run(15_000);
        assert!(!stage.processes[away].is_saved(), "the former crew serves");
        assert_eq!(stage.state(), Some(State::AwaitsHosts { silent: Vec::new(), ahead: hosts(&[3]) }));
        assert_eq!(stage.resume(Resume { accept_loss: true, ..Resume::default() }), Response::Done);
        stage.settle(away);
        stage.cut_power();
        stage.send(away, "after the next recovery");
        stage.settle(away);
    }
}

#[test]
fn a_recovery_without_a_revoked_voter_needs_no_operator() {
    let mut stage = Stage::serving();
    stage.cut_power();
    stage.kill(2);
    stage.restart_with(3, Disk::default());
    stage.wanted = vec![0, 1, 4];
    stage.expect_no_service_for(3000);
    stage.revoke(2);
    stage.expect_service();
}

/// R1243. The newest disks may not know that their last entries were committed, and the third host may have left too.
#[test]
fn the_newest_disks_reopen_a_session_whose_stopped_crew_has_moved_on() {
    for wanted in [[2, 3, 4], [3, 4, 5], [2, 3, 1]] {
        for idle in [0, 1100] {
            let mut stage = Stage::serving();
            stage.run(600);
            let old = serve_and_leave(&mut stage);
            stage.run(idle);
            let newest = stage.disks();
            stage.restart_with_disks(old);
            stage.await_being_behind_the_stations();
            stage.wanted = wanted.into();
            stage.move_to(wanted[0]);
            stage.run(5000);
            (0..2).for_each(|host| stage.restart_with(host, newest[host].clone()));
            stage.run(8000);
            assert_eq!(stage.state(), Some(State::Serving), "it moved to {wanted:?}, after {idle} ms");
            stage.client_away = false;
            stage.expect_service();
        }
    }
}
