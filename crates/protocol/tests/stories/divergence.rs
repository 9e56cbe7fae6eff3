//! When copies disagree, replay decides which is right.

use std::cell::Cell;
use std::rc::Rc;

use statite_protocol::wire::{MemberMessage, PeerBody, State};
use statite_protocol::{App, ClientId, Event, HostId, Notice, Position};

use crate::stage::{Fate, Stage, Tally};

/// Every host has a base, and nothing runs until the client that is returned sends an input.
fn at_rest() -> (Stage, usize) {
    let mut stage = Stage::without_clients();
    stage.may_diverge = true;
    let client = stage.join(1);
    while stage.hosts[..3].iter().any(|host| host.disk.start == Position::GENESIS) {
        stage.send_many(client, "a long input, so that the log soon outgrows its base", 20);
        stage.settle(client);
    }
    stage.run(1000);
    (stage, client)
}

fn corrupt(app: &mut Tally) {
    let stray = Event::Input { client: ClientId(1), payload: "not in the log".into() };
    app.replay(&stray, &[], &mut Vec::new()).unwrap();
}

fn corrupt_copy(stage: &mut Stage, host: usize) {
    let copy = stage.hosts[host].workers.copies.values_mut().next().unwrap();
    corrupt(&mut copy.runner.machine_mut().unwrap().app);
}

fn is_corrupt(app: &Tally) -> bool {
    let is_stray =
        |event: &Event| matches!(event, Event::Input { payload, .. } if payload == "not in the log");
    app.history.iter().any(|(event, _)| is_stray(event))
}

fn await_divergence(stage: &mut Stage, client: usize, hosts: &[usize]) {
    stage.send(client, "this shows it");
    stage.run_until("the copies disagree", |stage| {
        hosts.iter().all(|&host| stage.noticed(host, |notice| matches!(notice, Notice::Diverged { .. })))
    });
}

fn assert_only_host_0_is_corrupt(stage: &Stage) {
    for host in &stage.hosts[1..] {
        let copy = host.copy().and_then(|copy| copy.runner.machine()).map(|machine| &machine.app);
        assert!(!host.disk.bases.values().map(|(app, _)| app).chain(copy).any(is_corrupt));
    }
}

#[test]
fn a_source_that_no_replay_agrees_with_stops_and_its_state_reaches_no_other_host() {
    let (mut stage, client) = at_rest();
    corrupt_copy(&mut stage, 0);
    await_divergence(&mut stage, client, &[1, 2]);
    stage.run(100);
    let acknowledged = stage.processes[client].acknowledged;
    stage.send(client, "later");
    stage.upcoming = vec![3];
    stage.run(10_000);
    stage.wanted = vec![0, 3, 4];
    stage.run(60_000);

    assert_eq!(stage.processes[client].acknowledged, acknowledged, "the wrong copy serves");
    assert!(stage.processes[client].refusal().is_some());
    assert_only_host_0_is_corrupt(&stage);
    assert!(stage.hosts[..3].iter().all(|host| !host.disk.bases.is_empty()), "a state was given up");
}

#[test]
fn followers_whose_copies_were_wrong_find_that_out_by_replay() {
    let (mut stage, client) = at_rest();
    (1..3).for_each(|host| corrupt_copy(&mut stage, host));
    await_divergence(&mut stage, client, &[1, 2]);
    stage.send(client, "later");
    stage.expect_exact_service(client);
    stage.move_to(1);
    stage.send(client, "after the move");
    stage.expect_exact_service(client);
}

#[test]
fn a_follower_whose_base_is_wrong_takes_the_state_of_one_that_replayed_the_entry() {
    let (mut stage, client) = at_rest();
    corrupt_copy(&mut stage, 1);
    stage.hosts[1].disk.bases.values_mut().for_each(|(app, _)| corrupt(app));
    await_divergence(&mut stage, client, &[1]);
    stage.run(2000);
    stage.move_to(1);
    stage.send(client, "after the move");
    stage.expect_exact_service(client);
}

fn with_a_wrong_source() -> (Stage, usize) {
    let (mut stage, client) = at_rest();
    corrupt_copy(&mut stage, 0);
    await_divergence(&mut stage, client, &[1, 2]);
    stage.run(100);
    (stage, client)
}

#[test]
fn a_restarted_member_does_not_count_as_agreeing_with_the_source() {
    let (mut stage, client) = with_a_wrong_source();
    let acknowledged = stage.processes[client].acknowledged;
    stage.send(client, "later");
    for host in [1, 2] {
        stage.restart_with(host, stage.hosts[host].disk.clone());
        stage.run(10_000);
    }
    assert_eq!(stage.processes[client].acknowledged, acknowledged, "the wrong copy serves");
    assert_only_host_0_is_corrupt(&stage);
}

#[test]
fn a_power_cut_does_not_let_a_wrong_base_serve() {
    let (mut stage, client) = with_a_wrong_source();
    let machine = stage.hosts[0].copy().and_then(|copy| copy.runner.machine()).unwrap();
    let base = (machine.app.clone(), machine.base_metadata.clone());
    let mut disks = stage.disks();
    disks[0].bases.insert(base.1.position, base);
    stage.restart_with_disks(disks);
    let acknowledged = stage.processes[client].acknowledged;
    stage.send(client, "later");
    stage.run(20_000);
    assert_eq!(stage.processes[client].acknowledged, acknowledged, "the wrong copy serves");
    assert_only_host_0_is_corrupt(&stage);
}

#[test]
fn an_objection_stands_while_its_host_is_cut_off_and_ends_when_its_disk_is_emptied() {
    let (mut stage, client) = with_a_wrong_source();
    stage.restart_with(2, Default::default());
    stage.run(5000);
    stage.isolate(1);
    stage.run(10_000);
    assert_only_host_0_is_corrupt(&stage);

    stage.heal();
    stage.restart_with(1, Default::default());
    stage.send(client, "later");
    stage.run(20_000);
    stage.settle(client);
}

#[test]
fn a_dead_hosts_objection_ends_once_a_third_member_has_replayed_the_entry() {
    for moves in [false, true] {
        let (mut stage, client) = at_rest();
        corrupt_copy(&mut stage, 2);
        stage.hosts[2].disk.bases.values_mut().for_each(|(app, _)| corrupt(app));
        let has_objected = Rc::new(Cell::new(false));
        let flag = has_objected.clone();
        stage.intercept(move |_, _, body| {
            flag.set(
                flag.get() || matches!(body, PeerBody::Member { message: MemberMessage::Diverged(_), .. }),
            );
            Fate::Deliver
        });
        await_divergence(&mut stage, client, &[2]);
        stage.run_until("host 2 objects", |_| has_objected.get());
        stage.run(5);
        stage.kill(2);
        stage.wanted = vec![0, 1, 3];
        if moves {
            stage.move_to(1);
        }
        stage.run(10_000);
        assert_eq!(stage.voters(0), Some(vec![0, 1, 3]));

        for host in [0, 1, 3] {
            let mut disk = stage.hosts[host].disk.clone();
            disk.bases.retain(|_, _| host == 0);
            stage.restart_with(host, disk);
        }
        stage.send(client, "later");
        stage.run(20_000);
        stage.settle(client);
    }
}

/// The source's state is wrong before it seeds host 3, and no turn shows that until afterwards.
fn seeded_by_a_wrong_source(wanted: Vec<usize>) -> (Stage, usize) {
    let (mut stage, client) = at_rest();
    corrupt_copy(&mut stage, 0);
    (stage.wanted, stage.upcoming, stage.donors) = (wanted, vec![3], vec![(HostId(3), vec![HostId(0)])]);
    stage.run(5000);
    assert!(stage.hosts[3].disk.bases.values().any(|(app, _)| is_corrupt(app)));
    (stage, client)
}

#[test]
fn a_learner_that_a_wrong_source_has_seeded_does_not_outvote_the_other_voters() {
    let (mut stage, client) = seeded_by_a_wrong_source(vec![0, 1, 2]);
    await_divergence(&mut stage, client, &[1, 2]);
    stage.run(100);
    let acknowledged = stage.processes[client].acknowledged;
    stage.send(client, "later");
    stage.run(5000);
    stage.wanted = vec![0, 3, 4];
    stage.run(60_000);
    assert_eq!(stage.processes[client].acknowledged, acknowledged, "the wrong copy serves");
    assert!(
        !stage.hosts[1..3].iter().flat_map(|host| host.disk.bases.values()).any(|(app, _)| is_corrupt(app))
    );
}

/// Host 1 alone is right, and objects. Whatever `follows`, it keeps its state and nothing more is served.
fn expect_host_1_to_stop_the_session(stage: &mut Stage, client: usize, follows: impl Fn(&mut Stage)) {
    await_divergence(stage, client, &[1]);
    stage.run(100);
    let acknowledged = stage.processes[client].acknowledged;
    stage.send(client, "later");
    follows(stage);
    stage.run(20_000);
    let bases = &stage.hosts[1].disk.bases;
    assert!(
        !bases.is_empty() && !bases.values().any(|(app, _)| is_corrupt(app)),
        "the only right state was replaced"
    );
    assert_eq!(stage.processes[client].acknowledged, acknowledged, "the wrong copy serves");
    assert!(stage.processes[client].refusal().is_some());
    let state = stage.state();
    assert!(matches!(&state, Some(State::Diverged(hosts)) if hosts.contains(&HostId(1))), "{state:?}");
}

#[test]
fn nor_does_a_voter_that_it_has_seeded() {
    let sequels: [fn(&mut Stage); 6] = [
        |_| {},
        |stage| stage.restart_with(0, stage.hosts[0].disk.clone()),
        |stage| stage.restart_with(1, stage.hosts[1].disk.clone()),
        |stage| stage.restart_with_disks(stage.disks()),
        |stage| {
            stage.kill(1);
            stage.wanted = vec![0, 3, 4];
        },
        |stage| {
            stage.isolate(1);
            stage.run(3000);
            stage.move_to(3);
        },
    ];
    for follows in sequels {
        let (mut stage, client) = seeded_by_a_wrong_source(vec![0, 1, 3]);
        expect_host_1_to_stop_the_session(&mut stage, client, follows);
    }
}

#[test]
fn an_operator_can_end_an_objection_by_revoking_its_host_or_emptying_its_disk() {
    for is_revoked in [true, false] {
        let (mut stage, client) = seeded_by_a_wrong_source(vec![0, 1, 3]);
        expect_host_1_to_stop_the_session(&mut stage, client, |stage| stage.kill(1));
        if is_revoked {
            stage.revoke(1)
        } else {
            stage.restart_with(1, Default::default())
        }
        stage.settle(client);
    }
}

/// Host 3 takes the place of host 0, with the state of host 2, and becomes the source.
fn move_to_a_host_that_2_seeds(stage: &mut Stage) {
    stage.move_to(1);
    (stage.wanted, stage.donors) = (vec![1, 2, 3], vec![(HostId(3), vec![HostId(2)])]);
    stage.run(5000);
    stage.move_to(3);
    stage.run(1000);
}

/// O2774. No turn shows the damage, and the donor's base is from before it.
#[test]
fn a_wrong_follower_is_found_when_it_seeds_another_and_both_are_mended() {
    let (mut stage, client) = at_rest();
    corrupt_copy(&mut stage, 2);
    move_to_a_host_that_2_seeds(&mut stage);
    assert!([2, 3].iter().all(|&host| stage.noticed(host, |it| matches!(it, Notice::Diverged { .. }))));
    assert_only_host_0_is_corrupt(&stage);
    stage.send(client, "after the move");
    stage.expect_exact_service(client);
}

#[test]
fn a_wrong_follower_and_the_host_that_it_has_seeded_do_not_outvote_the_only_right_state() {
    let (mut stage, client) = at_rest();
    corrupt_copy(&mut stage, 2);
    stage.hosts[2].disk.bases.values_mut().for_each(|(app, _)| corrupt(app));
    stage.move_to(1);
    (stage.wanted, stage.donors) = (vec![1, 2, 3], vec![(HostId(3), vec![HostId(2)])]);
    stage.run(5000);
    assert!(stage.noticed(2, |it| matches!(it, Notice::Diverged { .. })));
    let acknowledged = stage.processes[client].acknowledged;
    stage.send(client, "later");
    stage.run(20_000);
    let bases = &stage.hosts[1].disk.bases;
    assert!(!bases.is_empty() && !bases.values().any(|(app, _)| is_corrupt(app)));
    assert_eq!(stage.processes[client].acknowledged, acknowledged, "a wrong copy serves");
    assert!(stage.processes[client].refusal().is_some());
    assert!(matches!(stage.state(), Some(State::Diverged(_))));
}

/// T3301. No turn shows the damage, and the source's base is from before it.
#[test]
fn a_check_that_a_wrong_source_has_logged_stops_nothing_now_or_at_a_later_replay() {
    for donor in [1, 2] {
        let (mut stage, client) = at_rest();
        corrupt_copy(&mut stage, 0);
        (stage.wanted, stage.donors) = (vec![0, 1, 3], vec![(HostId(3), vec![HostId(donor)])]);
        stage.run(5000);
        assert!(
            [0, 1, 3].iter().all(|&host| stage.noticed(host, |it| matches!(it, Notice::Diverged { .. })))
        );
        stage.send(client, "after the check");
        stage.expect_exact_service(client);

        for host in [0, 1, 3] {
            stage.restart_with(host, stage.hosts[host].disk.clone());
        }
        stage.run(10_000);
        stage.send(client, "after the power cut");
        stage.expect_exact_service(client);
    }
}

#[test]
fn a_void_check_is_made_again() {
    let (mut stage, client) = at_rest();
    corrupt_copy(&mut stage, 0);
    (stage.wanted, stage.donors) = (vec![0, 1, 3], vec![(HostId(3), vec![HostId(1)])]);
    stage.run_until("host 1 fails the check", |it| it.noticed(1, |it| matches!(it, Notice::Diverged { .. })));
    stage.hosts[1].disk.bases.values_mut().for_each(|(app, _)| corrupt(app));
    stage.run(10_000);
    let copy = stage.hosts[1].copy().and_then(|copy| copy.runner.machine()).unwrap();
    assert!(!is_corrupt(&copy.app), "the damage has not been found");
    stage.send(client, "later");
    stage.expect_exact_service(client);
}

#[test]
fn one_wrong_copy_in_a_seeded_crew_is_mended_by_its_own_base_or_by_the_others() {
    for wrong in [1, 2] {
        let (mut stage, client) = at_rest();
        move_to_a_host_that_2_seeds(&mut stage);
        corrupt_copy(&mut stage, wrong);
        if wrong == 2 {
            stage.hosts[2].disk.bases.values_mut().for_each(|(app, _)| corrupt(app));
        }
        await_divergence(&mut stage, client, &[wrong]);
        stage.run(100);
        stage.send(client, "later");
        stage.run(2000);
        stage.move_to(wrong);
        stage.send(client, "after the move");
        stage.expect_exact_service(client);
    }
}

#[test]
fn nothing_is_served_while_the_right_member_replays_a_long_log() {
    let (mut stage, client) = seeded_by_a_wrong_source(vec![0, 1, 3]);
    await_divergence(&mut stage, client, &[1]);
    stage.hosts[1].copy_stalled = true;
    stage.run(100);
    stage.send(client, "meanwhile");
    stage.run(3000);
    let was_served = stage.processes[client].is_saved();
    stage.hosts[1].copy_stalled = false;
    stage.run(200);
    expect_host_1_to_stop_the_session(&mut stage, client, |_| {});
    assert!(!was_served, "the wrong copy served during the second replay");
}

/// T1635. This follower has passed a check since host 2 seeded the source, so it cannot be the only one that is right.
#[test]
fn no_client_is_refused_while_a_wrong_follower_replays_a_long_log() {
    let (mut stage, client) = at_rest();
    move_to_a_host_that_2_seeds(&mut stage);
    corrupt_copy(&mut stage, 1);
    await_divergence(&mut stage, client, &[1]);
    stage.hosts[1].copy_stalled = true;
    stage.run(100);
    stage.send(client, "meanwhile");
    stage.run(3000);
    let was_refused = stage.processes[client].refusal().is_some();
    stage.hosts[1].copy_stalled = false;
    stage.settle(client);
    assert!(!was_refused, "one wrong follower got a client refused");
}
