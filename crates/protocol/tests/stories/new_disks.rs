//! Disks that a recovered log has never heard of. Their dates count for nothing.

use std::time::Duration;

use statite_protocol::wire::{self, Response, Resume, State};
use statite_protocol::{BaseMetadata, DiskId, HostId, KnownDisks};

use crate::former_crews::{REAL, Story, hosts, moved_on_from};
use crate::stage::{Disk, Stage};

const FIRST: [u64; 6] = [0, 1, 2, 3, 4, 5];
const REPLACED: [u64; 6] = [0, 1, 2, 3 << 32, 4 << 32, 5 << 32];
/// The same directories as at first, after a loss of records.
const DAMAGED: [u64; 6] = [0, 1, 2, 13, 14, 15];

/// The founders' old disks have logged `known`. The later crew's hosts get empty disks, whose dates are as old as any.
fn former_crew_beside_new_disks(known: &[u64], new: &[u64]) -> Story {
    let mut stage = Stage::without_clients();
    stage.announce_disks(known);
    let mut story = moved_on_from(stage);
    story.stage.quit(story.present);
    REAL.into_iter().for_each(|host| story.stage.restart_with(host, Disk::default()));
    story.stage.announce_disks(new);
    story.stage.wanted = vec![0, 1, 2];
    story.stage.applied.clear();
    story.bring_back_the_founders(story.old[2].clone());
    story
}

#[track_caller]
fn expect_a_wait_for_an_operator(mut story: Story) {
    story.return_and_send();
    story.stage.run(15_000);
    assert!(!story.stage.processes[story.away].is_saved(), "the former crew serves");
    assert_eq!(story.stage.state(), Some(State::NewDisks(hosts(&REAL))));
}

#[test]
fn a_former_crew_does_not_take_the_word_of_disks_that_its_log_does_not_know() {
    expect_a_wait_for_an_operator(former_crew_beside_new_disks(&FIRST, &REPLACED));
}

#[test]
fn nor_that_of_hosts_which_were_first_started_after_its_log_ended() {
    expect_a_wait_for_an_operator(former_crew_beside_new_disks(&FIRST[..3], &REPLACED));
}

#[test]
fn a_former_crew_does_not_come_to_know_new_disks_by_moving_to_them_or_being_recovered_again() {
    for new in [REPLACED, DAMAGED] {
        let mut story = former_crew_beside_new_disks(&FIRST, &new);
        story.stage.run_until("it is re-formed", |stage| stage.source().is_some());
        story.stage.wanted = REAL.into();
        story.stage.move_to(3);
        story.stage.run(3000);
        (0..6).for_each(|host| story.stage.restart_with(host, story.stage.hosts[host].disk.clone()));
        expect_a_wait_for_an_operator(story);
    }
}

#[test]
fn disks_that_have_lost_records_still_speak_for_a_session_that_they_have_kept() {
    let mut stage = Stage::serving();
    stage.announce_disks(&FIRST);
    stage.run(100);
    (0..3).for_each(|host| stage.kill(host));
    stage.announce_disks(&[10, 11, 12, 3, 4, 5]);
    stage.cut_power();
    stage.expect_service();
}

/// The power returns with one voter's disk empty, which holds the recovery up for 10 s.
fn waiting_for_one_new_disk() -> Stage {
    let mut stage = Stage::serving();
    stage.announce_disks(&FIRST);
    stage.run(100);
    (0..6).for_each(|host| stage.kill(host));
    stage.announce_disks(&[0, 1, 2 << 32, 3, 4, 5]);
    stage.hosts[2].disk = Disk::default();
    (0..6).for_each(|host| stage.start(host));
    stage.run(4000);
    assert_eq!(stage.state(), Some(State::NewDisks(hosts(&[2]))));
    stage
}

fn replace_a_second_disk(stage: &mut Stage) {
    stage.kill(5);
    stage.announce_disks(&[0, 1, 2 << 32, 3, 4, 5 << 32]);
    stage.restart_with(5, Disk::default());
}

#[test]
fn a_disk_that_is_replaced_after_it_has_answered_the_census_needs_no_operator() {
    let mut stage = waiting_for_one_new_disk();
    replace_a_second_disk(&mut stage);
    stage.run(15_000);
    assert!(!matches!(stage.state(), Some(State::NewDisks(_))), "it waits for an operator");
    stage.expect_service();
}

/// R81: the crew's disks may be copies from during the wait, after which the session went on to the two hosts.
#[test]
#[should_panic(expected = "it waits for an operator")]
fn nor_does_one_that_is_replaced_at_a_second_power_cut() {
    let mut stage = waiting_for_one_new_disk();
    replace_a_second_disk(&mut stage);
    stage.cut_power();
    stage.run(15_000);
    assert!(!matches!(stage.state(), Some(State::NewDisks(_))), "it waits for an operator");
}

#[test]
fn disks_that_are_replaced_after_they_have_shown_a_later_crew_still_count_as_new() {
    let mut stage = Stage::without_clients();
    stage.announce_disks(&FIRST);
    let mut story = moved_on_from(stage);
    story.stage.quit(story.present);
    REAL.into_iter().for_each(|host| story.stage.kill(host));
    story.stage.wanted = vec![0, 1, 2];
    story.stage.applied.clear();
    story.bring_back_the_founders(story.old[2].clone());
    story.stage.run_until("it is re-formed", |stage| stage.source().is_some());
    story.stage.start(3);
    story.stage.run(2000);
    story.stage.kill(3);
    story.stage.announce_disks(&[0, 1, 2, 3 << 32, 4 << 32, 5]);
    REAL.into_iter().for_each(|host| story.stage.restart_with(host, Disk::default()));
    story.return_and_send();
    story.stage.run(15_000);
    assert_eq!(story.stage.state(), Some(State::AwaitsHosts { silent: Vec::new(), ahead: hosts(&[3]) }));
}

/// Its log may be the most advanced that a later recovery finds.
#[test]
fn a_source_that_wakes_from_a_pause_logs_no_disks() {
    let mut stage = Stage::without_clients();
    stage.announce_disks(&FIRST);
    stage.run(1000);
    stage.hosts[0].frozen = true;
    stage.isolate(0);
    stage.run(3000);
    let before = stage.hosts[0].disk.entries.clone();
    stage.announce_disks(&REPLACED);
    stage.hosts[0].frozen = false;
    stage.run(1000);
    assert_eq!(stage.hosts[0].disk.entries, before);
}

#[test]
fn disks_that_were_replaced_while_it_served_hold_up_no_recovery_whatever_their_dates() {
    let mut stage = Stage::serving();
    for disks in [FIRST, REPLACED] {
        stage.announce_disks(&disks);
        stage.run(100);
    }
    let logged = stage.disks()[0].entries.last().unwrap().position;
    stage.run_until("only bases have them", |stage| stage.disks().iter().all(|disk| disk.start > logged));
    stage.cut_power();
    for node in stage.hosts.iter_mut().filter_map(|host| host.node.as_mut()) {
        node.set_disk_since(Duration::from_secs(3600));
    }
    stage.worst_wait = 0;
    stage.expect_service();
    assert!(stage.worst_wait < 2000, "{} ms", stage.worst_wait);
}

#[test]
fn a_base_keeps_its_disks_and_one_from_an_earlier_build_has_none() {
    let mut metadata = BaseMetadata::default();
    let encoded = wire::encode(&metadata);
    let without_a_count = encoded.strip_suffix(&[0, 0]).unwrap();
    assert_eq!(wire::decode::<BaseMetadata>(without_a_count).unwrap(), metadata);

    metadata.ledger.disks = KnownDisks::from_iter([(HostId(7), DiskId(u64::MAX))]);
    assert!(wire::encode(&metadata).starts_with(without_a_count));
    assert_eq!(wire::decode::<BaseMetadata>(&wire::encode(&metadata)).unwrap(), metadata);
    let encoded = wire::encode(&metadata);
    let without_input_ages = encoded.strip_suffix(&[0]).unwrap();
    assert_eq!(wire::decode::<BaseMetadata>(without_input_ages).unwrap(), metadata);
}

#[test]
fn a_source_whose_disk_is_replaced_after_it_has_taken_the_census_needs_no_operator() {
    let mut stage = waiting_for_one_new_disk();
    stage.move_to(0);
    stage.run(500);
    stage.kill(0);
    stage.announce_disks(&[9 << 32, 1, 2 << 32, 3, 4, 5]);
    stage.restart_with(0, Disk::default());
    stage.run(15_000);
    assert!(!matches!(stage.state(), Some(State::NewDisks(_))), "it waits for an operator");
    stage.expect_service();
}

/// Host 3 has the only disk of the later crew that has not been put back.
#[test]
fn a_proof_that_the_session_went_on_outlasts_the_disk_that_showed_it() {
    let nothing_more: fn(&mut Stage) = |_| {};
    for (disk, then) in [(3 << 32, nothing_more), (3, Stage::restart_source), (3 << 32, Stage::cut_power)] {
        let mut stage = Stage::without_clients();
        stage.announce_disks(&FIRST);
        let mut story = moved_on_from(stage);
        story.stage.quit(story.present);
        story.stage.kill(3);
        [4, 5].into_iter().for_each(|host| story.stage.restart_with(host, Disk::default()));
        story.stage.wanted = vec![0, 1, 2];
        story.stage.applied.clear();
        story.bring_back_the_founders(story.old[2].clone());
        story.stage.run_until("it is re-formed", |stage| stage.source().is_some());
        story.stage.start(3);
        story.stage.run(2000);

        story.stage.kill(3);
        story.stage.announce_disks(&[0, 1, 2, disk, 4, 5]);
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
fn a_host_with_a_new_disk_that_dies_during_the_wait_is_not_waited_for_once_it_is_revoked() {
    let mut stage = waiting_for_one_new_disk();
    stage.move_to(0);
    stage.run(500);
    stage.kill(2);
    stage.wanted = vec![0, 1, 3];
    stage.expect_no_service_for(12_000);
    stage.revoke(2);
    stage.expect_service();
}

/// A later crew may have been on hosts 2 and 3, and one that has been put back.
#[test]
fn a_revoked_voter_counts_among_the_two_new_disks_whether_or_not_it_has_answered() {
    for has_answered in [false, true] {
        let mut stage = Stage::serving();
        stage.announce_disks(&FIRST);
        stage.run(100);
        (0..6).for_each(|host| stage.kill(host));
        stage.announce_disks(&[0, 1, 2 << 32, 3 << 32, 4, 5]);
        stage.hosts[2].disk = Disk::default();
        stage.wanted = vec![0, 1, 4];
        (0..6).filter(|&host| has_answered || host != 2).for_each(|host| stage.start(host));
        stage.run(3000);
        stage.kill(2);
        stage.revoke(2);
        stage.expect_no_service_for(12_000);
        assert_eq!(stage.voters(0), Some(vec![0, 1, 4]));
        [0, 1, 4].into_iter().for_each(|host| stage.restart_with(host, stage.hosts[host].disk.clone()));
        stage.revoke(2);
        stage.expect_no_service_for(12_000);
        assert_eq!(stage.state(), Some(State::NewDisks(hosts(&[2, 3]))));
    }
}
