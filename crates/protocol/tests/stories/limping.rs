//! A host that is alive and much slower than the others is replaced. Hosts that are all slow stay as they are.

use std::time::Duration;

use raft::eraftpb::MessageType::MsgRequestPreVote;
use statite_protocol::wire::PeerBody;
use statite_protocol::{MoveCause, Notice};

use crate::stage::{Fate, Stage, is_raft};

#[derive(Clone, Copy, Debug)]
enum Limp {
    /// The process runs for 10 ms in every 50.
    Stutter,
    /// Its links to other hosts become 30 ms longer, too gradually for an election.
    Lag,
    /// It needs one and a half cores.
    Processor,
    Disk,
}

fn limp(stage: &mut Stage, hosts: &[usize], how: Limp, milliseconds: u64) {
    for elapsed in 0..milliseconds {
        for &host in hosts {
            match how {
                Limp::Stutter => stage.hosts[host].frozen = (elapsed + 17 * host as u64) % 50 >= 10,
                Limp::Lag => stage.mesh.lag[host] = stage.mesh.lag[host].max(30.min(elapsed / 4)),
                Limp::Processor => stage.hosts[host].turn_cost = Duration::from_millis(3),
                Limp::Disk => stage.hosts[host].sync_interval = 60,
            }
        }
        stage.run(1);
    }
    hosts.iter().for_each(|&host| stage.hosts[host].frozen = false);
}

fn fences(stage: &Stage) -> Vec<MoveCause> {
    let cause =
        |(_, it): &(usize, Notice)| if let Notice::Fencing { why, .. } = it { Some(*why) } else { None };
    stage.notices.iter().filter_map(cause).collect()
}

#[test]
fn a_source_that_limps_hands_over_within_a_second() {
    for how in [Limp::Stutter, Limp::Lag, Limp::Processor] {
        let mut stage = Stage::serving();
        limp(&mut stage, &[0], how, 1000);
        assert!(stage.source() != Some(0) && stage.worst_wait < 250, "{how:?}: {} ms", stage.worst_wait);
        limp(&mut stage, &[0], how, 300);
        stage.worst_wait = 0;
        limp(&mut stage, &[0], how, 3000);
        assert!(stage.worst_wait < 30, "{how:?}: inputs still wait for {} ms", stage.worst_wait);
    }
}

#[test]
fn a_source_whose_slow_disk_delays_nobody_stays() {
    let mut stage = Stage::serving();
    limp(&mut stage, &[0], Limp::Disk, 3000);
    assert!(fences(&stage).is_empty() && stage.worst_wait < 30);
}

#[test]
fn nothing_moves_when_every_host_limps() {
    for how in [Limp::Stutter, Limp::Lag, Limp::Disk] {
        let mut stage = Stage::serving();
        stage.wanted = vec![0, 1, 2, 3];
        limp(&mut stage, &[0, 1, 2, 3], how, 9000);
        assert_eq!((fences(&stage), stage.voters(0)), (vec![], Some(vec![0, 1, 2])), "{how:?}");
    }
}

#[test]
fn a_follower_that_limps_is_not_given_the_session_and_is_replaced_in_the_end() {
    for how in [Limp::Stutter, Limp::Lag, Limp::Disk] {
        let mut stage = Stage::serving();
        limp(&mut stage, &[1], how, 500);
        (stage.wanted, stage.wanted_source) = (vec![0, 1, 2, 3], Some(1));
        limp(&mut stage, &[1], how, 3000);
        assert_eq!((fences(&stage), stage.voters(0)), (vec![], Some(vec![0, 1, 2])), "{how:?}");
        limp(&mut stage, &[1], how, 5000);
        assert_eq!((fences(&stage), stage.voters(0)), (vec![], Some(vec![0, 2, 3])), "{how:?}");
        assert!(stage.worst_wait < 40, "{how:?}: {} ms", stage.worst_wait);
    }
}

#[test]
fn a_successor_that_has_recovered_is_given_the_session() {
    let mut stage = Stage::serving();
    limp(&mut stage, &[1], Limp::Stutter, 1000);
    stage.wanted_source = Some(1);
    stage.run(2500);
    assert_eq!(fences(&stage), [MoveCause::Planned]);
}

#[test]
fn a_limping_source_does_not_wait_for_its_turn_to_end() {
    let mut stage = Stage::serving();
    stage.hosts[0].is_in_a_turn = true;
    limp(&mut stage, &[0], Limp::Stutter, 1000);
    assert_eq!(fences(&stage), [MoveCause::TooSlow]);
    stage.hosts[0].is_in_a_turn = false;
    stage.expect_service();
    stage.wanted_source = Some(0);
    stage.run_until("the session is back", |stage| stage.source() == Some(0));
    stage.expect_service();
}

#[test]
fn a_stall_of_every_host_at_once_moves_nothing() {
    let mut stage = Stage::serving();
    stage.intercept(|_, _, body| {
        assert!(!matches!(body, PeerBody::Invite { .. }), "a follower was taken for silent");
        Fate::Deliver
    });
    stage.hosts.iter_mut().for_each(|host| host.frozen = true);
    stage.run(1500);
    for host in 0..3 {
        stage.hosts[host].frozen = false;
        stage.run(10);
    }
    stage.run(3000);
    assert_eq!((fences(&stage), stage.voters(0)), (vec![], Some(vec![0, 1, 2])));
}

#[test]
fn the_only_standby_is_kept_through_a_slow_spell() {
    let mut stage = Stage::serving();
    (stage.wanted, stage.out_of_range) = (vec![0, 1, 2, 3], vec![2, 3, 4, 5]);
    limp(&mut stage, &[0], Limp::Processor, 8000);
    (stage.hosts[0].turn_cost, stage.hosts[0].sync_interval) = (Duration::ZERO, 1100);
    stage.run(8000);
    assert_eq!(stage.source(), Some(1));
    assert!(!stage.noticed(1, |notice| matches!(notice, Notice::CrewProposed(_))));
}

#[test]
fn a_silent_voter_is_waited_for_longer_while_every_host_is_late() {
    let mut stage = Stage::serving();
    stage.wanted = vec![0, 1, 2, 3];
    for lag in 0..60 {
        stage.mesh.lag = [lag; 6];
        stage.run(150);
    }
    stage.isolate(2);
    stage.run(2000);
    stage.heal();
    stage.run(3000);
    assert!(!stage.noticed(0, |notice| matches!(notice, Notice::CrewProposed(_))));
    stage.isolate(2);
    stage.run_until("it is replaced", |stage| stage.voters(0) == Some(vec![0, 1, 3]));
}

#[test]
fn a_host_that_was_too_slow_is_not_given_the_session_straight_back() {
    let mut stage = Stage::serving();
    stage.wanted_source = Some(0);
    limp(&mut stage, &[0], Limp::Processor, 3000);
    assert_eq!(fences(&stage), [MoveCause::TooSlow]);
}

#[test]
fn a_backlog_does_not_hide_that_the_source_stutters() {
    let mut stage = Stage::serving();
    stage.hosts.iter_mut().for_each(|host| host.turn_cost = Duration::from_micros(500));
    stage.run(500);
    (0..4000).for_each(|_| stage.offer());
    limp(&mut stage, &[0], Limp::Stutter, 1000);
    assert_eq!(fences(&stage), [MoveCause::TooSlow]);
}

#[test]
fn a_source_that_suddenly_lags_fences_after_little_more_than_one_round_trip() {
    let mut stage = Stage::serving();
    stage.intercept(|_, _, body| if is_raft(body, MsgRequestPreVote) { Fate::Lose } else { Fate::Deliver });
    stage.mesh.lag[0] = 130;
    stage.run(450);
    assert_eq!(fences(&stage), [MoveCause::TooSlow]);
}

#[test]
fn one_stall_now_and_then_moves_nothing() {
    let mut stage = Stage::serving();
    stage.intercept(|_, _, body| if is_raft(body, MsgRequestPreVote) { Fate::Lose } else { Fate::Deliver });
    for milliseconds in [100, 300, 200] {
        stage.hosts[0].frozen = true;
        stage.run(milliseconds);
        stage.hosts[0].frozen = false;
        stage.run(300);
    }
    assert_eq!((fences(&stage), stage.source()), (vec![], Some(0)));
}
