//! Disks that are put back while the only client that saw more is away.

use statite_protocol::wire::{Response, Resume, State};
use statite_protocol::{ClientId, Position, Seq, Start};

use crate::stage::{Disk, Pid, Stage};

/// Client 1 stays. Client 2 has been served too, and is still connected.
fn with_two_clients() -> (Stage, Pid, Pid) {
    let mut stage = Stage::without_clients();
    let (present, other) = (stage.join(1), stage.join(2));
    stage.run(600);
    (stage, present, other)
}

fn write_and_leave(stage: &mut Stage, writer: Pid) {
    stage.send(writer, "acknowledged");
    stage.settle(writer);
    stage.quit(writer);
}

#[track_caller]
fn expect_no_service(stage: &mut Stage, present: Pid) {
    stage.send(present, "after");
    stage.run(5000);
    assert!(!stage.processes[present].is_saved(), "the session carried on without an acknowledged input");
}

fn accept_the_loss(stage: &mut Stage) {
    assert!(matches!(stage.resume(Resume::default()), Response::Refused(_)));
    assert_eq!(stage.resume(Resume { accept_loss: true, ..Resume::default() }), Response::Done);
}

/// R51.
#[test]
fn a_recovery_does_not_wait_for_a_connected_client_that_never_returns() {
    let (mut stage, present, other) = with_two_clients();
    stage.processes[other].cut_off = true;
    stage.cut_power();
    stage.send(present, "after");
    stage.expect_exact_service(present);
    stage.processes[other].cut_off = false;
    stage.send(other, "after all");
    stage.expect_exact_service(other);
}

#[test]
fn a_process_that_opens_the_token_afresh_does_not_stand_in_for_a_connected_client() {
    let (mut stage, present, other) = with_two_clients();
    let old = stage.disks();
    write_and_leave(&mut stage, other);
    stage.restart_with_disks(old);
    stage.open(2, Start::Fresh);
    expect_no_service(&mut stage, present);
}

#[test]
fn a_recovery_does_not_wait_for_a_client_that_had_left() {
    let (mut stage, present, other) = with_two_clients();
    write_and_leave(&mut stage, other);
    stage.run(3000);
    stage.cut_power();
    stage.send(present, "after");
    stage.expect_exact_service(present);
}

/// Every log is put back to before the writer joined, and one host keeps the base that it has made since.
#[test]
fn logs_that_are_put_back_behind_a_base_hold_the_session_for_an_operator() {
    for host in 0..3 {
        let (mut stage, present, _) = with_two_clients();
        stage.processes[present].cut_off = true;
        stage.quit(1);
        stage.run(3000);
        let mut disks = stage.disks();
        let writer = stage.join(3);
        stage.send_many(writer, &"long ".repeat(200), 150);
        stage.run_until("the host has a base", |stage| !stage.hosts[host].disk.bases.is_empty());
        write_and_leave(&mut stage, writer);
        assert_eq!(disks[host].start, Position::GENESIS);
        disks[host].bases = stage.hosts[host].disk.bases.clone();

        stage.restart_with_disks(disks);
        stage.processes[present].cut_off = false;
        expect_no_service(&mut stage, present);
        stage.await_being_behind_the_stations();
        accept_the_loss(&mut stage);
        stage.expect_exact_service(present);
    }
}

/// The copies run on while no log syncs, so a base that was begun in time ends beyond them all.
#[test]
fn a_base_that_a_power_cut_leaves_ahead_of_every_log_holds_nothing_up() {
    for has_begun in [true, false] {
        let mut stage = Stage::serving();
        stage.payload = "long ".repeat(200).leak();
        stage.hosts[0].transfers_stalled = has_begun;
        stage.run_until("a base is being saved", |stage| !has_begun || stage.hosts[0].save.is_some());
        stage.hosts.iter_mut().for_each(|host| host.disk_stalled = true);
        stage.run(400);
        stage.hosts[0].transfers_stalled = false;
        stage.run(10);
        let end = stage.disks().iter().map(|disk| disk.entries.last().unwrap().position).max();
        assert!(!has_begun || stage.hosts[0].disk.bases.keys().last().copied() > end);
        stage.cut_power();
        stage.expect_service();
    }
}

/// Each host in turn restarts without its disks, and catches up. Returns those disks.
fn run_without_their_disks(stage: &mut Stage, hosts: &[usize]) -> [Disk; 3] {
    let mut disks = stage.disks();
    for &host in hosts {
        disks[host] = stage.hosts[host].disk.clone();
        let founder = stage.spec.founders[host];
        stage.restart_with(host, Disk::default());
        stage.run_until("it votes again", |stage| {
            let Some(source) = stage.source() else { return false };
            stage.voters(source) == Some(vec![0, 1, 2])
                && !stage.status(source).unwrap().crew.contains(founder)
        });
        stage.run(1000);
    }
    disks
}

/// The last of those disks knows of voters that the other two have never heard of.
#[test]
fn disks_that_are_mounted_again_after_their_hosts_ran_without_them_do_not_pass_for_whole() {
    let (mut stage, present, _) = with_two_clients();
    stage.processes[present].cut_off = true;
    stage.quit(1);
    stage.run(3000);
    let unmounted = run_without_their_disks(&mut stage, &[0, 1, 2]);
    let writer = stage.join(3);
    write_and_leave(&mut stage, writer);
    stage.run(3000);
    let current = stage.disks();

    stage.restart_with_disks(unmounted);
    stage.processes[present].cut_off = false;
    expect_no_service(&mut stage, present);
    assert_eq!(stage.status(2).unwrap().state, Some(State::Lost));

    stage.restart_with_disks(current);
    let back = stage.reopen(writer, 1, stage.processes[writer].outputs.len());
    stage.send(back, "again");
    stage.expect_exact_service(back);
}

#[test]
fn one_disk_that_is_mounted_again_stops_nothing() {
    let (mut stage, present, _) = with_two_clients();
    let [unmounted, ..] = run_without_their_disks(&mut stage, &[0, 1, 2]);
    let [_, second, third] = stage.disks();
    stage.restart_with_disks([unmounted, second, third]);
    stage.send(present, "after");
    stage.expect_exact_service(present);
}

/// R19: the disks are the very bytes that a power cut at the time of the copy would have left.
#[test]
fn a_rollback_to_before_the_only_client_that_saw_more_had_connected_is_not_carried_on_from() {
    let (mut stage, present, _) = with_two_clients();
    let old = stage.disks();
    let writer = stage.join(3);
    write_and_leave(&mut stage, writer);
    stage.restart_with_disks(old);
    expect_no_service(&mut stage, present);
}

/// Host 3 joined after the copy, so its log starts in the history that was lost.
#[test]
fn a_host_whose_log_starts_in_a_lost_history_catches_up_before_it_votes() {
    let (mut stage, present, other) = with_two_clients();
    let old = stage.disks();
    for _ in 0..10 {
        stage.send(other, "lost");
        stage.settle(other);
    }
    stage.quit(other);
    stage.wanted = vec![0, 1, 3];
    stage.run_until("host 3 votes", |stage| stage.voters(0) == Some(vec![0, 1, 3]));
    stage.kill(3);
    stage.wanted = vec![0, 1, 2];
    stage.restart_with_disks(old);
    stage.await_being_behind_the_stations();
    accept_the_loss(&mut stage);
    for _ in 0..30 {
        stage.send(present, "after the loss");
        stage.settle(present);
    }

    let source = stage.source().unwrap();
    let [first, second] = [1, 2].map(|it| (source + it) % 3);
    stage.kill(first);
    stage.run(1000);
    stage.wanted = vec![source, second, 3];
    stage.run(500);
    stage.start(3);
    stage.run_until("host 3 votes again", |stage| stage.voters(source).is_some_and(|it| it.contains(&3)));
    stage.run(3000);
    stage.kill(second);
    stage.send(present, "on two disks");
    stage.run(5000);
    assert!(stage.processes[present].is_saved(), "host 3 votes and has never caught up");
}

#[test]
fn after_many_recoveries_a_host_with_an_early_base_is_still_released() {
    let mut stage = Stage::serving();
    stage.cut_power();
    stage.expect_service();
    let recovered = stage.emissions.last().unwrap().2;
    let has_a_base_since = |disk: &Disk| disk.bases.keys().any(|base| base.term >= recovered);
    stage.run_until("each has made a base since", |stage| stage.disks().iter().all(has_a_base_since));
    stage.client_idle = true;
    for _ in 0..18 {
        stage.cut_power();
        let before = stage.acknowledged;
        stage.offer();
        stage.run_until("it is served", |stage| stage.acknowledged > before);
    }
    stage.wanted = vec![3, 4, 5];
    stage.move_to(3);
    stage.run(10_000);
    assert!(stage.disks().iter().all(Disk::is_retired), "a former member is never released");
}

#[test]
fn after_many_recoveries_a_host_with_an_early_tombstone_can_join_again() {
    let mut stage = Stage::serving();
    stage.cut_power();
    stage.expect_service();
    stage.wanted = vec![0, 1, 3];
    stage.run_until("host 3 votes", |stage| stage.voters(0) == Some(vec![0, 1, 3]));
    stage.wanted = vec![0, 1, 2];
    stage.run_until("host 3 is released", |stage| stage.hosts[3].disk.is_retired());
    stage.client_idle = true;
    for _ in 0..18 {
        stage.cut_power();
        let before = stage.acknowledged;
        stage.offer();
        stage.run_until("it is served", |stage| stage.acknowledged > before);
    }
    // The stage never advises a source to leave, so host 2 would not invite host 3.
    stage.move_to(0);
    stage.wanted = vec![0, 1, 3];
    stage.run(10_000);
    assert_eq!(stage.voters(0), Some(vec![0, 1, 3]), "host 3 declines for ever");
}

#[test]
fn former_members_keep_their_old_state_until_a_recovery_is_confirmed_and_hold_up_no_drain() {
    let (mut stage, present, other) = with_two_clients();
    stage.processes[other].cut_off = true;
    stage.kill_station(1);
    stage.cut_power();
    stage.await_state(State::is_unconfirmed);
    stage.wanted = vec![3, 4, 5];
    stage.move_to(3);
    stage.run(10_000);
    assert!(!stage.disks().iter().any(Disk::is_retired), "the old state is deleted");
    assert!((0..3).all(|host| !stage.status(host).unwrap().needs_host()));

    stage.processes[other].cut_off = false;
    stage.start_station(1);
    stage.expect_exact_service(present);
    stage.run_until("they are released", |stage| stage.disks().iter().all(Disk::is_retired));
}

/// Host 2 is sent enough entries to outgrow its base.
#[test]
fn a_member_that_stays_keeps_its_old_base_until_a_recovery_is_confirmed() {
    let mut stage = Stage::serving();
    let (mut old, behind) = (stage.disks(), stage.hosts[2].disk.clone());
    stage.hosts.iter_mut().for_each(|host| host.transfers_stalled = true);
    let bytes = |disk: &Disk| disk.entries.iter().map(|entry| entry.data.len()).sum::<usize>();
    stage.run_until("the log is long", |stage| bytes(&stage.hosts[0].disk) > bytes(&old[0]) + 110_000);
    old = stage.disks();
    old[2] = behind;
    stage.client_away = true;
    stage.kill_station(1);
    stage.restart_with_disks(old.clone());
    stage.await_state(State::is_unconfirmed);
    stage.run(5000);
    assert!(stage.hosts[2].disk.bases.keys().eq(old[2].bases.keys()), "the old base is replaced");
}

/// The service has applied one effect of what the disks hold, and one more. No client is left to say so.
fn put_back_behind_the_service(keeps_position: bool) -> Stage {
    let mut stage = Stage::without_clients();
    stage.sink_keeps_position = keeps_position;
    let writer = stage.join(1);
    stage.send(writer, "effect 1");
    stage.run(600);
    let old = stage.disks();
    stage.send(writer, "effect 2");
    stage.run_until("it is applied", |stage| stage.applied.len() == 2);
    stage.quit(writer);
    stage.restart_with_disks(old);
    stage.run(2000);
    stage
}

/// Harsh simulator seed 120245340, but for its service.
#[test]
fn an_accepted_loss_does_not_let_a_closing_session_go_back_behind_its_service() {
    let mut stage = put_back_behind_the_service(true);
    stage.close(false);
    accept_the_loss(&mut stage);
    stage.run(5000);
    let source = stage.source().unwrap();
    assert!(!stage.status(source).unwrap().crew.is_confirmed());
}

/// R19: disks, clients and service all say what they would after a power cut at the time of the copy.
#[test]
fn no_key_is_used_again_for_a_service_that_keeps_no_position() {
    let mut stage = put_back_behind_the_service(false);
    accept_the_loss(&mut stage);
    let next = stage.open(2, Start::Fresh);
    stage.send(next, "effect of another history");
    stage.run(10_000);
    assert!(matches!(stage.state(), Some(State::Unconfirmed { awaits_service: true, .. })));
    assert!(!stage.processes[next].is_saved());
}

/// R91, from simulator seed 120209838.
#[test]
fn one_log_that_is_put_back_behind_its_base_holds_up_no_recovery() {
    let mut stage = Stage::serving();
    let mut old = stage.hosts[0].disk.clone();
    stage.payload = "long ".repeat(200).leak();
    stage.hosts[0].transfers_stalled = true;
    stage.run_until("a base is being saved", |stage| stage.hosts[0].save.is_some());
    (1..3).for_each(|host| stage.kill(host));
    stage.run(100);
    stage.hosts[0].transfers_stalled = false;
    stage.run(10);
    old.bases = stage.hosts[0].disk.bases.clone();
    let [_, second, third] = stage.disks();
    stage.restart_with_disks([old, second, third]);
    stage.run(5000);
    assert_eq!(stage.state(), Some(State::Serving), "it waits for an operator");
    stage.expect_service();
}

/// R92, from harsh simulator seed 120242814.
#[test]
fn a_learner_with_entries_that_no_voter_had_synced_joins_the_recovered_crew() {
    let mut stage = Stage::serving();
    stage.add_lasting_learner(3);
    stage.hosts[..3].iter_mut().for_each(|host| host.disk_stalled = true);
    stage.run(50);
    stage.restart_with(3, stage.hosts[3].disk.clone());
    stage.cut_power();
    stage.expect_service();
    stage.run(10_000);
    let source = stage.source().unwrap();
    assert_eq!(stage.voters(source), Some(vec![0, 1, 3]), "it stays out");
}

/// The third host's log is of the attempt from old disks, and so has the highest term.
#[test]
fn a_recovery_that_the_stations_have_stopped_goes_on_once_two_of_the_newer_disks_are_back() {
    for stale in 0..3 {
        let (mut stage, present, other) = with_two_clients();
        let old = stage.disks();
        write_and_leave(&mut stage, other);
        stage.run(600);
        let newer = stage.disks();
        stage.restart_with_disks(old);
        stage.await_being_behind_the_stations();
        (0..3).filter(|&host| host != stale).for_each(|host| stage.restart_with(host, newer[host].clone()));
        stage.send(present, "after");
        stage.expect_exact_service(present);
        assert_eq!(stage.ledger().clients.saved_through(ClientId(2)), Seq(1));
        stage.run_until("the third host has joined", |stage| {
            stage.status(stale).is_some_and(|it| it.hears_source && it.crew.is_confirmed())
        });
    }
}
