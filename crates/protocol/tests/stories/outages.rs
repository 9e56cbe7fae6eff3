//! Within two seconds of an abrupt loss, a client has had a new input served or has been refused.

use std::time::Duration;

use statite_protocol::wire::{ClientMessage, Hello, Reason, Refusal};
use statite_protocol::{Action, ClientId, Input, Time};

use crate::stage::Stage;

fn reasons(refusals: &[Refusal]) -> Vec<Reason> {
    refusals.iter().map(|it| it.reason.clone()).collect()
}

/// The inputs that wait take over three seconds to run.
fn behind_a_backlog() -> Stage {
    let mut stage = Stage::serving();
    stage.hosts.iter_mut().for_each(|host| host.turn_cost = Duration::from_micros(800));
    (0..4000).for_each(|_| stage.offer());
    stage.run(100);
    stage
}

#[test]
fn behind_a_backlog_the_loss_of_any_member_is_answered_with_a_refusal_that_ends() {
    for lost in [0, 1, 2] {
        let mut stage = behind_a_backlog();
        stage.kill(lost);
        stage.run(2000);
        assert_eq!(reasons(&stage.refusals), [Reason::Behind], "after the loss of host {lost}");
        stage.run(500);
        assert!(stage.is_refused(), "old inputs ended the refusal");
        stage.expect_service();
        assert_eq!((stage.is_refused(), stage.refusals.len()), (false, 1));
    }
}

/// Known issue T1950.
#[test]
#[should_panic(expected = "neither served nor refused")]
fn so_is_the_loss_of_a_voter_that_is_being_swapped_out() {
    let mut stage = Stage::serving();
    stage.hosts.iter_mut().for_each(|host| host.turn_cost = Duration::from_micros(800));
    stage.upcoming = vec![3];
    stage.run(1000);
    (0..4000).for_each(|_| stage.offer());
    stage.wanted = vec![0, 1, 3];
    stage.run_until("the swap has begun", |stage| stage.voters(0).is_none());
    stage.kill(2);
    let offered = stage.acknowledged + stage.backlog() as u64;
    stage.run(2000);
    assert!(stage.is_refused() || stage.acknowledged > offered, "the client was neither served nor refused");
}

/// The source would have replaced the follower after a second. The simulator found this.
#[test]
fn the_loss_of_a_follower_is_answered_though_the_source_is_lost_soon_after() {
    let mut stage = behind_a_backlog();
    stage.kill(2);
    stage.run(900);
    stage.kill(0);
    stage.run(1100);
    assert!(stage.is_refused());
}

#[test]
fn a_client_that_was_refused_as_behind_is_told_when_all_service_stops() {
    let mut stage = behind_a_backlog();
    stage.kill(0);
    stage.run(2000);
    (1..6).for_each(|host| stage.kill(host));
    stage.run(2000);
    assert_eq!(reasons(&stage.refusals), [Reason::Behind, Reason::Unreachable]);
}

/// A queue on the way down fills slowly, and then holds a second and a half of what the source has sent.
#[test]
fn what_was_on_its_way_at_a_loss_does_not_put_off_the_refusal() {
    let mut stage = Stage::serving();
    let mut queue = std::collections::VecDeque::new();
    let mut run = |stage: &mut Stage, delay: u64| {
        stage.delayed = Some(Vec::new());
        stage.run(1);
        queue.push_back((stage.now + delay, stage.delayed.take().unwrap()));
        while let Some((_, emissions)) = queue.pop_front_if(|(at, _)| *at <= stage.now) {
            stage.arrive_late(emissions);
        }
    };
    (0..3000).for_each(|elapsed| run(&mut stage, elapsed / 2));
    (0..6).for_each(|host| stage.kill(host));
    (0..2000).for_each(|_| run(&mut stage, 1500));
    assert!(stage.is_refused());
}

#[test]
fn a_client_that_leaves_its_outputs_unconfirmed_is_refused_after_a_loss_and_not_before() {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.processes[pid].hoards = true;
    stage.send_many(pid, "flood", 8);
    stage.run(4000);
    assert!(stage.processes[pid].congested && stage.processes[pid].refusals.is_empty());

    stage.kill(0);
    stage.run(10);
    stage.send_many(pid, "input", 1);
    stage.run(1990);
    assert_eq!(stage.processes[pid].reason(), Some(&Reason::Behind));
    stage.processes[pid].hoards = false;
    stage.expect_exact_service(pid);
    stage.run(200);
    assert_eq!(stage.processes[pid].reason(), None);
}

#[test]
fn a_client_that_was_told_unreachable_is_told_once_that_the_session_is_recovering() {
    let mut stage = Stage::serving();
    (0..3).for_each(|host| stage.kill(host));
    stage.run(3000);
    for _ in 0..2 {
        stage.start(0);
        stage.run(3000);
        stage.kill(0);
        stage.run(3000);
    }
    assert_eq!(reasons(&stage.refusals), [Reason::Unreachable, Reason::Recovering]);
    (0..3).for_each(|host| stage.start(host));
    stage.expect_service();
}

/// Simulator seed 120206110. The others have had a source all along.
#[test]
fn a_host_that_wakes_from_a_pause_asks_before_it_says_that_the_session_is_recovering() {
    let mut stage = Stage::serving();
    stage.restart_source();
    stage.run(1);
    stage.hosts[0].frozen = true;
    stage.run(1500);
    stage.hosts[0].inbox.clear();
    stage.hosts[0].frozen = false;
    stage.run(1);
    let (session, now) = (stage.spec.id(), Time::at(Duration::from_millis(stage.now)));
    let (node, mut actions) = (stage.hosts[0].node.as_mut().unwrap(), Vec::new());
    let message = ClientMessage::Hello(Hello::default());
    node.handle(now, Input::Client { site: stage.spec.site, session, client: ClientId(1), message });
    node.poll(now, &mut actions);
    assert!(!actions.iter().any(|it| matches!(it, Action::Reply { .. })), "{actions:?}");
}

/// H19. Otherwise other sessions could grow into its room before it has loaded.
#[test]
fn every_disk_that_has_a_turn_knows_how_far_that_grew_the_state() {
    let mut stage = Stage::without_clients();
    let client = stage.join(1);
    stage.hosts.iter_mut().for_each(|host| host.state_bytes = 1 << 20);
    stage.send(client, "small");
    stage.run(1000);
    stage.hosts.iter_mut().for_each(|host| host.state_bytes = 100 << 20);
    stage.hosts[1..].iter_mut().for_each(|host| host.copy_stalled = true);
    stage.send(client, "grow");
    stage.settle(client);
    stage.restart_with_disks(stage.disks());
    for host in &stage.hosts[..3] {
        let sizes = host.node.as_ref().unwrap().charges();
        assert_eq!(Vec::from_iter(sizes.into_values().map(|it| it.state_bytes >> 20)), [100]);
    }
}
