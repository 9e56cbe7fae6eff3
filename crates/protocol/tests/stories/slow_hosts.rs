//! Hosts that are slow, and copies that are far behind. The simulator found each of these once in
//! tens of thousands of seeds, and journal/simulation.md says which seed became which story.
//!
//! The client offers 500 inputs a second, so a host on which a turn takes 2 ms can just not keep up.

use std::time::Duration;

use statite_protocol::wire::{Duty, Request};
use statite_protocol::{Exclusion, HostId, Notice};

use crate::stage::Stage;

fn set_turn_micros<const N: usize>(stage: &mut Stage, costs: [u64; N]) {
    for (host, cost) in stage.hosts.iter_mut().zip(costs) {
        host.turn_cost = Duration::from_micros(cost);
    }
}

fn has_base(stage: &mut Stage, host: usize) -> bool {
    stage.status(host).is_some_and(|status| status.base.is_some())
}

fn has_caught_up_once(stage: &mut Stage, host: usize) -> bool {
    stage.status(host).is_some_and(|status| status.lag.is_some())
}

fn too_slow(stage: &Stage, host: u32) -> bool {
    let verdict = Notice::PassedOver { host: HostId(host), why: Exclusion::TooSlow };
    stage.notices.iter().any(|(_, notice)| *notice == verdict)
}

/// Hosts 0, 1 and 2 lose power, and come back to a backlog of inputs.
fn power_cut(stage: &mut Stage, milliseconds: u64) {
    (0..3).for_each(|host| stage.kill(host));
    stage.run(milliseconds);
    (0..3).for_each(|host| stage.start(host));
}

/// The newcomer has a base and replays steadily, but will never catch up, nor cut a newer base. With
/// such voters in place of the hot ones, the next power cut is followed by many seconds of replay.
#[test]
fn a_hot_voter_is_not_given_up_for_a_learner_that_cannot_catch_up() {
    let mut stage = Stage::serving();
    set_turn_micros(&mut stage, [0, 0, 0, 3000]);
    stage.hosts[3].transfer = 300;
    (stage.wanted, stage.out_of_range) = (vec![0, 3, 1], vec![2]);
    stage.run_until("host 3 has made up for its base's age", |stage| has_caught_up_once(stage, 3));
    stage.run_until("host 3 is passed over", |stage| too_slow(stage, 3));
    assert_eq!(stage.voters(0), Some(vec![0, 1, 2]));
}

/// The base took three seconds to come, so its host has three seconds of turns to replay. The voter
/// that it is to replace is behind too, but by far less.
#[test]
fn a_voter_that_is_behind_is_not_given_up_for_a_learner_that_has_only_an_old_base() {
    let mut stage = Stage::serving();
    set_turn_micros(&mut stage, [0, 0, 0, 1250]);
    stage.hosts[3].transfer = 3000;
    stage.wanted = vec![0, 1, 3];
    stage.run(2900);
    stage.hosts[2].copy_stalled = true;
    stage.run_until("host 3 has a base", |stage| has_base(stage, 3));
    stage.run(1000);
    assert_eq!(stage.voters(0), Some(vec![0, 1, 2]));
    stage.run_until("host 3 votes", |stage| stage.voters(0) == Some(vec![0, 1, 3]));
    assert!(has_caught_up_once(&mut stage, 3));
}

/// Both followers are a little behind, and the sky offers two hosts that are much further behind. A crew
/// that took each newcomer as soon as it had a base would have nobody left to take over.
#[test]
fn a_crew_that_moves_on_to_slow_hosts_keeps_a_copy_that_can_take_over() {
    let mut stage = Stage::serving();
    (1..5).for_each(|host| (stage.hosts[host].transfer, stage.hosts[host].copy_stalled) = (300, true));
    stage.wanted = vec![0, 3, 4];
    stage.run_until("both have bases", |stage| has_base(stage, 3) && has_base(stage, 4));
    stage.run(500);

    stage.kill(0);
    (1..3).for_each(|host| stage.hosts[host].copy_stalled = false);
    stage.expect_service();
    assert_eq!(stage.refusals, []);
}

/// A base that is cut before the backlog is run leaves the whole backlog for its host to replay.
#[test]
fn a_successor_with_time_to_spare_is_not_seeded_until_the_backlog_has_been_run() {
    let mut stage = Stage::serving();
    power_cut(&mut stage, 4000);
    set_turn_micros(&mut stage, [800; 3]);
    stage.run_until("the backlog is being served", |stage| stage.backlog() < 1900);
    let source = stage.source().unwrap();
    (stage.wanted, stage.wanted_source) = (vec![source, (source + 1) % 3, 3], Some(3));
    (stage.notice_period, stage.out_of_range) = (Duration::from_secs(20), vec![3]);
    stage.run_until("host 3 is the successor", |stage| {
        stage.noticed(3, |notice| matches!(notice, Notice::Duty(Duty::Successor { .. })))
    });
    assert!(stage.backlog() > 1000);
    stage.run_until("host 3 is being seeded", |stage| {
        stage.noticed(3, |notice| matches!(notice, Notice::Seeding { .. }))
    });
    assert!(stage.backlog() < 100, "{} inputs were still to be run", stage.backlog());
}

/// No new input can be served within two seconds, but there has been no fault: only a long turn and a planned move.
#[test]
fn a_client_whose_backlog_is_being_served_is_not_refused() {
    let mut stage = Stage::serving();
    set_turn_micros(&mut stage, [800; 3]);
    (0..4000).for_each(|_| stage.offer());
    stage.run(100);
    stage.hosts[0].is_in_a_turn = true;
    stage.run(400);
    (stage.hosts[0].is_in_a_turn, stage.wanted_source) = (false, Some(1));
    stage.expect_service();
    assert!(stage.worst_wait > 3000);
    assert_eq!(stage.refusals, []);
}

/// The source replays its log as fast as it can. That rate is no measure of what the session needs.
#[test]
fn no_host_is_judged_by_the_rate_at_which_the_source_replays() {
    let mut stage = Stage::serving();
    (0..3).for_each(|host| stage.hosts[host].transfers_stalled = true);
    stage.run(22_000);
    stage.client_idle = true;
    power_cut(&mut stage, 0);
    set_turn_micros(&mut stage, [1000; 3]);
    stage.run_until("there is a source", |stage| stage.source().is_some());
    let source = stage.source().unwrap();
    (0..3).filter(|&host| host != source).for_each(|host| stage.hosts[host].turn_cost *= 2);
    stage.run_until("the source has caught up", |stage| has_caught_up_once(stage, source));
    assert!((0..3).all(|host| !too_slow(&stage, host)));
}

/// A host is passed over for 20 s for being slow. That is too long if no other is in range.
#[test]
fn a_slow_host_serves_when_no_other_is_in_range() {
    let mut stage = Stage::serving();
    set_turn_micros(&mut stage, [0, 2200]);
    stage.wanted = vec![0, 1, 2, 3];
    stage.run_until("host 1 has retired", |stage| stage.hosts[1].disk.is_retired());
    assert!(too_slow(&stage, 1));
    (stage.wanted, stage.wanted_source, stage.out_of_range) = (vec![1, 2], Some(1), vec![0, 2, 3, 4, 5]);
    stage.run(500);
    stage.expect_service();
    assert_eq!(stage.refusals, []);
}

/// The source is out of range. The sky turns to a host that has just come back empty, while another in range is
/// most of the way through its transfer.
#[test]
fn a_source_that_has_set_keeps_every_learner_in_range() {
    let mut stage = Stage::serving();
    (stage.hosts[3].transfer, stage.hosts[4].transfers_stalled) = (4000, true);
    (stage.wanted, stage.out_of_range) = (vec![0, 1, 3], vec![0, 1, 2]);
    stage.run_until("host 3 is being seeded", |stage| stage.hosts[3].fetch().is_some());
    let learner = stage.status(0).unwrap().crew.learners[0];
    stage.wanted = vec![0, 1, 4];
    stage.run(3500);
    assert!(stage.status(0).unwrap().crew.contains(learner));
}

/// Slowness is excused while the source works off a backlog, but not for as long as any backlog lasts.
#[test]
fn a_copy_that_never_reaches_the_end_of_the_log_is_passed_over_even_during_a_backlog() {
    let mut stage = Stage::serving();
    set_turn_micros(&mut stage, [500, 500, 500, 20_000]);
    stage.hosts[3].transfer = 500;
    (0..12_000).for_each(|_| stage.offer());
    stage.wanted = vec![0, 3, 1];
    stage.run_until("host 3 is passed over", |stage| too_slow(stage, 3));
    assert!(stage.backlog() > 500);
}

/// Every host is fast enough for the session, and none for the rate at which a backlog is run.
#[test]
fn a_queue_that_shrinks_gets_no_host_passed_over() {
    let mut stage = Stage::serving();
    set_turn_micros(&mut stage, [800, 1200, 1200]);
    stage.run(2000);
    (0..2500).for_each(|_| stage.offer());
    stage.expect_service();
    stage.run(2000);
    assert!((0..3).all(|host| !too_slow(&stage, host)));
}

/// It runs turns faster than the session used to need them, as a source does that works off an outage's backlog.
/// Large inputs soon fill its queue, and then only the client sees that more and more are waiting.
#[test]
fn a_new_source_that_cannot_keep_up_with_a_rise_in_load_is_passed_over() {
    for payload in ["input", "x".repeat(8000).leak()] {
        let mut stage = Stage::serving();
        (stage.client_idle, stage.payload) = (true, payload);
        set_turn_micros(&mut stage, [0, 4000]);
        let trickle = |stage: &mut Stage, seconds| {
            for _ in 0..5 * seconds {
                stage.offer();
                stage.run(200);
            }
        };
        trickle(&mut stage, 10);
        stage.move_to(1);
        trickle(&mut stage, 1);
        stage.client_idle = false;
        stage.run(4000);
        assert!(too_slow(&stage, 1), "{} inputs of {} bytes wait", stage.backlog(), payload.len());
    }
}

/// A slow voter still keeps the log, and the host that drains is about to be stopped in any case.
#[test]
fn a_drain_ends_on_a_host_that_is_too_slow_only_if_there_is_no_other() {
    for (out_of_range, voters) in [(vec![4, 5], [0, 1, 3]), (vec![5], [0, 1, 4])] {
        let mut stage = Stage::serving();
        set_turn_micros(&mut stage, [0, 0, 0, 3000]);
        stage.wanted = (0..6).filter(|host| !out_of_range.contains(host)).collect();
        (stage.out_of_range, stage.hosts[3].transfer) = (out_of_range, 300);
        stage.operate(2, Request::Drain(true));
        stage.run_until("host 2 has retired", |stage| stage.hosts[2].disk.is_retired());
        assert_eq!(stage.voters(0), Some(voters.to_vec()));
    }
}

/// Each is passed over for less time than it takes to try the others.
#[test]
fn a_drain_ends_when_each_of_several_spare_hosts_is_too_slow() {
    let mut stage = Stage::serving();
    set_turn_micros(&mut stage, [0, 0, 0, 3000, 3000, 3000]);
    stage.wanted = (0..6).collect();
    stage.hosts[3..].iter_mut().for_each(|host| host.transfer = 10_000);
    stage.operate(2, Request::Drain(true));
    stage.run(30_000);
    stage.run_until("host 2 has retired", |stage| stage.hosts[2].disk.is_retired());
}

/// The crew cannot change while a batch runs, and a host that is kept waiting withdraws its offer.
#[test]
fn a_backlog_of_long_turns_does_not_hold_up_a_change_of_crew() {
    let mut stage = Stage::serving();
    set_turn_micros(&mut stage, [7000; 4]);
    (0..2000).for_each(|_| stage.offer());
    stage.run(100);
    stage.wanted = vec![0, 1, 3];
    stage.run(600);
    assert!(stage.source() == Some(0) && stage.status(3).is_some());
}

/// A new source usually lets clients settle for 600 ms before it changes the crew.
#[test]
fn a_new_source_that_is_out_of_range_invites_a_host_in_range_at_once() {
    let mut stage = Stage::serving();
    stage.wanted_source = Some(1);
    stage.run_until("host 1 leads", |stage| stage.source() == Some(1));
    (stage.wanted, stage.out_of_range) = (vec![3, 2], vec![0, 1, 2]);
    stage.run(500);
    assert!(stage.status(3).is_some());
}

/// The stage's hosts may not delta-sync. This one has 20 s of replay ahead of it, beside two hot copies.
#[test]
fn a_host_whose_own_base_is_very_old_fetches_a_new_one() {
    let mut stage = Stage::serving();
    (0..3).for_each(|host| stage.hosts[host].transfers_stalled = true);
    stage.run(10_000);
    stage.restart_with(2, stage.hosts[2].disk.clone());
    set_turn_micros(&mut stage, [0, 0, 1300]);
    stage.notices.clear();
    stage.run(4000);
    assert!(stage.noticed(2, |notice| matches!(notice, Notice::Hot { .. })));
}

#[test]
fn a_session_whose_every_turn_takes_400_ms_is_moved_without_a_refusal() {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.hosts.iter_mut().for_each(|host| host.turn_cost = Duration::from_millis(400));
    for count in 0..20 {
        stage.wanted_source = (count >= 8).then_some(1);
        stage.send(pid, "a frame");
        stage.run(450);
    }
    assert_eq!((stage.source(), &stage.processes[pid].refusals[..]), (Some(1), &[][..]));
}

#[test]
fn a_source_that_sets_during_a_backlog_hands_over_in_time_to_a_slower_successor() {
    for sets_after in [1200, 3000, 6000] {
        let mut stage = Stage::without_clients();
        let pid = stage.join(1);
        stage.hosts.iter_mut().for_each(|host| host.turn_cost = Duration::from_millis(2));
        stage.hosts[0].turn_cost = Duration::from_millis(1);
        (stage.wanted_source, stage.notice_period) = (Some(1), Duration::from_secs(1));
        stage.sets_at = Some((0, stage.now + 500 + sets_after));
        stage.send_many(pid, "so that the hosts learn what a turn costs", 20);
        stage.run(500);
        stage.send_many(pid, "backlog", 10_000);
        stage.run(sets_after - 700);
        stage.notice_period = Duration::ZERO;
        stage.run(700);
        assert_eq!(
            stage.source(),
            Some(1),
            "the source set {sets_after} ms into the backlog, and still leads"
        );
        stage.run(2000);
        assert_eq!(stage.processes[pid].refusals, []);
    }
}
