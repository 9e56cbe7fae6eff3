//! Nothing is acknowledged until two disks can each rebuild it, and a third is brought in whatever the app is doing.

use std::time::Duration;

use raft::eraftpb::MessageType;
use statite_protocol::wire::{PeerBody, Reason, Request};
use statite_protocol::{Cores, DiskReport, Ending, HostId, Input, Notice, Position, Speed, Upgrade};
use statite_sky::{Crossing, QueuedRepair};

use crate::stage::{Disk, Fate, Link, Stage, is_raft};

/// Every log has been trimmed, so a newcomer needs a base.
pub fn trimmed() -> Stage {
    let mut stage = Stage::serving();
    stage.payload = "a long input, so that the log soon outgrows its base and is trimmed";
    stage.run_until("the logs are trimmed", |stage| {
        stage.hosts[..3].iter().all(|host| host.disk.start != Position::GENESIS)
    });
    stage
}

fn has_base(stage: &mut Stage, host: usize) -> bool {
    stage.status(host).is_some_and(|status| status.base.is_some())
}

/// The host comes back with an empty disk, and can fetch nothing.
pub fn empty(stage: &mut Stage, host: usize) {
    let before = stage.status(0).unwrap().crew.voters;
    stage.restart_with(host, Disk::default());
    stage.hosts[host].transfers_stalled = true;
    stage.run_until("it votes again", |stage| {
        stage.voters(0) == Some(vec![0, 1, 2]) && stage.status(0).unwrap().crew.voters != before
    });
}

#[test]
fn nothing_is_acknowledged_while_only_the_source_has_a_base() {
    let mut stage = trimmed();
    empty(&mut stage, 1);
    stage.expect_service();
    empty(&mut stage, 2);
    stage.expect_no_service_for(3000);
    stage.hosts[2].transfers_stalled = false;
    stage.expect_service();
}

#[test]
fn an_entry_that_a_voter_without_a_base_has_committed_waits_for_the_other_voters_disk() {
    let mut stage = trimmed();
    empty(&mut stage, 1);
    stage.hosts[2].disk_stalled = true;
    stage.expect_no_service_for(600);
    stage.hosts[2].disk_stalled = false;
    stage.expect_service();
}

/// Followers apply whatever is committed, so the winner's ledger is ahead of anything that may be emitted.
#[test]
fn nor_does_a_new_source_acknowledge_what_only_its_own_disk_can_rebuild() {
    let mut stage = trimmed();
    empty(&mut stage, 2);
    stage.hosts[0].disk_stalled = true;
    stage.expect_no_service_for(200);
    stage.kill(0);
    stage.expect_no_service_for(3000);
    assert_eq!(stage.source(), Some(1));
    stage.hosts[2].transfers_stalled = false;
    stage.expect_service();
}

#[test]
fn a_voter_that_lacks_an_upgrades_bundle_is_not_the_second_disk() {
    let (mut stage, bundle) = (Stage::serving(), [7; 32]);
    stage.hosts[0].disk.bundles.push(bundle);
    // It can neither fetch the bundle, nor find out by replaying that it is missing.
    (stage.hosts[2].transfers_stalled, stage.hosts[2].copy_stalled) = (true, true);
    let request = Request::Upgrade { session: stage.spec.id(), upgrade: Upgrade { number: 1, bundle } };
    stage.run_until("the app is upgraded", |stage| {
        stage.operate(0, request.clone());
        stage.status(0).unwrap().bundle == bundle
    });
    stage.kill(1);
    stage.expect_no_service_for(2000);
    stage.hosts[2].transfers_stalled = false;
    stage.expect_service();
}

#[test]
fn a_session_with_one_base_left_can_still_be_closed_by_force() {
    let mut stage = trimmed();
    [1, 2].into_iter().for_each(|host| empty(&mut stage, host));
    stage.operate(0, Request::Close { session: stage.spec.id(), force: true });
    stage.run_until("it is deleted", |stage| stage.hosts[..3].iter().all(|host| host.disk.is_retired()));
}

#[test]
fn two_lost_disks_are_replaced_during_one_turn() {
    let mut stage = trimmed();
    stage.hosts[0].is_in_a_turn = true;
    stage.run(300);
    for host in [1, 2] {
        empty(&mut stage, host);
        stage.hosts[host].transfers_stalled = false;
        stage.run_until("it has a base", |stage| has_base(stage, host));
    }
    // The turn is logged after the changes of crew, and every copy agrees on where.
    stage.hosts[0].is_in_a_turn = false;
    stage.expect_service();
    stage.wanted_source = Some(1);
    stage.run_until("host 1 leads", |stage| stage.source() == Some(1));
    stage.expect_service();
    assert!(!stage.noticed(0, |notice| matches!(notice, Notice::CopyFailed(_))));
}

#[test]
fn a_replacement_gets_a_base_while_every_copy_is_in_a_long_turn() {
    let mut stage = trimmed();
    stage.wanted = vec![0, 1, 2, 3];
    stage.run(500);
    stage.hosts[..3].iter_mut().for_each(|host| host.is_in_a_turn = true);
    stage.run(300);
    stage.kill(2);
    stage.run_until("host 3 votes, with a base", |stage| {
        stage.voters(0) == Some(vec![0, 1, 3]) && has_base(stage, 3)
    });
    stage.hosts.iter_mut().for_each(|host| host.is_in_a_turn = false);
    stage.expect_service();
}

#[test]
fn so_does_a_learner_that_was_invited_before_the_loss() {
    let mut stage = trimmed();
    stage.run(500);
    stage.hosts[..3].iter_mut().for_each(|host| host.is_in_a_turn = true);
    stage.run(1500);
    stage.wanted = vec![0, 1, 3];
    stage.run_until("host 3 has asked for a cut", |stage| {
        stage.noticed(3, |it| matches!(it, Notice::Seeding { .. }))
    });
    stage.kill(2);
    stage.run_until("host 3 votes, with a base", |stage| {
        stage.voters(0) == Some(vec![0, 1, 3]) && has_base(stage, 3)
    });
}

#[test]
fn a_replacements_base_is_not_queued_behind_planned_ones() {
    let mut stage = trimmed();
    (stage.wanted, stage.notice_period) = (vec![0, 1, 3], Duration::from_secs(60));
    stage.queued = vec![HostId(3)];
    stage.kill(2);
    stage.run(2000);
    assert!(stage.voters(0) == Some(vec![0, 1, 3]) && has_base(&mut stage, 3));
}

#[test]
fn a_voter_whose_log_is_damaged_saves_a_base_although_its_copy_is_behind() {
    let mut stage = trimmed();
    stage.run(100);
    let damaged = stage.hosts[2].disk.entries.last().unwrap().position;
    stage.run(100);
    stage.hosts[2].turn_cost = Duration::from_millis(3);
    stage.run(500);
    stage.rot(2, damaged);
    stage.run(200);
    assert!(stage.status(2).unwrap().base.is_some_and(|base| base >= damaged));
}

#[test]
fn voters_that_can_get_no_base_are_replaced_by_hosts_that_can() {
    let mut stage = trimmed();
    [1, 2].into_iter().for_each(|host| empty(&mut stage, host));
    (stage.wanted, stage.client_idle) = (vec![0, 1, 2, 3, 4], true);
    stage.run(25_000);
    assert_eq!(stage.voters(0), Some(vec![0, 1, 2]), "their bases may only be queued");
    stage.run_until("both are replaced", |stage| stage.voters(0) == Some(vec![0, 3, 4]));
    stage.client_idle = false;
    stage.run(100);
    stage.expect_service();
}

#[test]
fn a_voter_whose_base_waits_behind_other_sessions_is_not_replaced() {
    let mut stage = trimmed();
    empty(&mut stage, 2);
    (stage.wanted, stage.crowded, stage.client_idle) = (vec![0, 1, 2, 3], vec![HostId(2)], true);
    stage.run(40_000);
    assert_eq!(stage.voters(0), Some(vec![0, 1, 2]));
    stage.crowded.clear();
    stage.run(25_000);
    stage.run_until("it is replaced", |stage| stage.voters(0) == Some(vec![0, 1, 3]));
}

/// They may be stuck on the same host.
#[test]
fn a_voter_is_replaced_if_the_bases_that_it_waits_behind_never_end() {
    let mut stage = trimmed();
    empty(&mut stage, 2);
    (stage.wanted, stage.crowded, stage.client_idle) = (vec![0, 1, 2, 3], vec![HostId(2)], true);
    stage.run(65_000);
    stage.run_until("it is replaced", |stage| stage.voters(0) == Some(vec![0, 1, 3]));
}

#[test]
fn one_lost_voter_lets_only_one_base_jump_the_queue() {
    let mut stage = trimmed();
    (stage.wanted, stage.notice_period) = (vec![0, 3, 4], Duration::from_secs(60));
    stage.queued = vec![HostId(3), HostId(4)];
    stage.intercept(|_, to, body| {
        assert!(to != 4 || !matches!(body, PeerBody::Invite { .. }), "the second host was invited");
        Fate::Deliver
    });
    stage.kill(2);
    stage.run(3000);
    assert_eq!([3, 4].map(|host| has_base(&mut stage, host)), [true, false]);
}

/// Host 2 has been lost for this long, and all the while the repairs ahead of host 3's have been moving.
fn queued_repair(seconds: u64) -> Stage {
    let (mut stage, host) = (trimmed(), HostId(3));
    (stage.wanted, stage.queued) = (vec![0, 1, 2, 3], vec![host]);
    stage.kill(2);
    for bytes_ahead in (0..seconds).rev() {
        stage.queued_repair = Some(QueuedRepair { host, bytes_ahead });
        stage.run(1000);
    }
    stage
}

#[test]
fn a_repair_waits_behind_other_repairs_for_as_long_as_they_should_take() {
    let mut stage = queued_repair(12);
    stage.run(2000);
    assert!(!has_base(&mut stage, 3), "it was seeded out of turn");
    stage.expect_service();
    stage.run(3000);
    assert!(has_base(&mut stage, 3), "it waits for repairs that are stuck");
}

#[test]
fn a_crew_whose_repair_is_queued_outlives_a_restart() {
    let mut stage = queued_repair(3);
    stage.kill(1);
    stage.start(1);
    stage.run(2000);
    stage.expect_service();
}

#[test]
fn only_a_repair_uses_a_donor_that_the_advice_leaves_out() {
    let mut stage = trimmed();
    stage.hosts[1].copy_stalled = true;
    stage.run(500);
    (stage.wanted, stage.donors) = (vec![1, 3], vec![(HostId(3), vec![HostId(1)])]);
    stage.run(2000);
    assert!(!has_base(&mut stage, 3));
    stage.kill(2);
    stage.run_until("it has a base", |stage| has_base(stage, 3));
}

/// Host 3 has a base that it is still replaying from, and host 4 waits to be seeded from it.
#[test]
fn a_majority_moves_to_where_the_state_is_before_the_old_hosts_fly_out_of_reach() {
    let mut stage = trimmed();
    (stage.wanted, stage.queued, stage.hosts[3].copy_stalled) = (vec![3, 4], vec![HostId(4)], true);
    stage.run_until("host 3 has a base", |stage| has_base(stage, 3));
    stage.run(1000);
    assert_eq!(stage.voters(0), Some(vec![0, 1, 2]));
    stage.leaving = [0, 1, 2].map(HostId).into();
    stage.run(1000);
    assert!(!has_base(&mut stage, 4), "the state crossed twice");
    (0..3).for_each(|host| stage.kill(host));
    (stage.queued, stage.hosts[3].copy_stalled) = (Vec::new(), false);
    stage.run(2000);
    stage.expect_service();
}

#[test]
fn a_source_that_is_about_to_be_out_of_reach_serves_on_if_its_successor_keeps_up() {
    let mut stage = trimmed();
    (stage.wanted, stage.wanted_source, stage.notice_period) = (vec![3, 1], Some(3), Duration::from_secs(60));
    stage.run_until("host 3 has a base", |stage| has_base(stage, 3));
    stage.reach_ends = Some(stage.now + 2500);
    stage.run(2400);
    assert!(stage.refusals.is_empty() && stage.worst_wait < 500, "it waited for {} ms", stage.worst_wait);
}

#[test]
fn a_short_cut_of_the_successor_does_not_stop_its_source() {
    for cut in [1100, 1500, 2500] {
        let mut stage = Stage::serving();
        (stage.wanted_source, stage.notice_period) = (Some(1), Duration::from_secs(60));
        (stage.out_of_range, stage.reach_ends) = (vec![2], Some(stage.now + 25_000));
        stage.run(1000);
        // Its first answers after the cut cover only a few entries.
        stage.intercept(|from, _, _| if from == 1 { Fate::Hold } else { Fate::Deliver });
        stage.run(20);
        stage.intercept(|from, to, _| match (from, to) {
            (1, _) => Fate::Hold,
            (_, 1) => Fate::Lose,
            _ => Fate::Deliver,
        });
        stage.run(cut);
        stage.heal();
        stage.release();
        stage.run(4000);
        assert_eq!(stage.refusals, [], "after a cut of {cut} ms");
        stage.expect_service();
    }
}

/// Their votes would be of no use, and their logs would take room from the bases that can still cross.
#[test]
fn no_vote_moves_to_hosts_that_stay_until_one_of_them_has_a_base() {
    let mut stage = trimmed();
    (stage.wanted, stage.queued, stage.hosts[3].transfers_stalled) = (vec![3, 4], vec![HostId(4)], true);
    stage.leaving = [0, 1, 2].map(HostId).into();
    stage.run(2000);
    assert_eq!((stage.voters(0), stage.status(4).is_some()), (Some(vec![0, 1, 2]), false));
}

/// Otherwise it would go on fetching its base, over links on which that is no longer booked.
#[test]
fn a_removed_learner_is_released_if_it_must_wait_before_it_is_seeded_again() {
    let mut stage = trimmed();
    stage.hosts[3].transfers_stalled = true;
    stage.wanted = vec![0, 1, 3];
    stage.run_until("it has joined", |stage| stage.status(3).is_some());
    stage.intercept(
        |_, _, body| if matches!(body, PeerBody::Release { .. }) { Fate::Lose } else { Fate::Deliver },
    );
    stage.wanted = vec![0, 1, 2];
    stage.run_until("it is removed", |stage| stage.status(0).unwrap().crew.learners.is_empty());
    (stage.wanted_source, stage.notice_period) = (Some(1), Duration::from_secs(60));
    stage.crossing = Some(Crossing { voter: Some(HostId(3)), via_site: false });
    stage.queued = vec![HostId(3)];
    stage.run(500);
    stage.intercept(|_, _, _| Fate::Deliver);
    stage.run_until("it is released", |stage| stage.status(3).is_none());
}

/// A host whose base disk is full drains.
#[test]
fn the_base_of_a_host_that_replaces_a_draining_voter_without_one_is_not_queued() {
    let mut stage = trimmed();
    empty(&mut stage, 2);
    (stage.wanted, stage.notice_period) = (vec![0, 1, 2, 3], Duration::from_secs(60));
    stage.queued = vec![HostId(3)];
    stage.operate(2, Request::Drain(true));
    stage.run(2000);
    assert!(stage.voters(0) == Some(vec![0, 1, 3]) && has_base(&mut stage, 3));
}

#[test]
fn no_output_or_effect_leaves_while_one_disk_has_a_base_whoever_moves_or_restarts() {
    let mut stage = trimmed();
    [1, 2].into_iter().for_each(|host| empty(&mut stage, host));
    stage.payload = "effect";
    stage.run(100);
    let (acknowledged, worst_wait) = (stage.acknowledged, stage.worst_wait);
    stage.wanted_source = Some(1);
    stage.run(3000);
    stage.restart_with(2, stage.hosts[2].disk.clone());
    stage.hosts[2].transfers_stalled = true;
    stage.run(3000);
    let disk = stage.hosts[0].disk.clone();
    stage.restart_with(0, disk);
    stage.run(5000);
    assert_eq!((stage.acknowledged, stage.calls.len()), (acknowledged, 0));
    assert!(stage.worst_wait == worst_wait, "an output has left");
    stage.hosts.iter_mut().for_each(|it| it.transfers_stalled = false);
    stage.expect_service();
    assert!(!stage.calls.is_empty());
}

#[test]
fn a_voter_that_lacks_the_first_of_two_upgrades_bundles_is_not_the_second_disk() {
    let mut stage = Stage::serving();
    (stage.hosts[2].transfers_stalled, stage.hosts[2].copy_stalled) = (true, true);
    stage.hosts[2].disk.bundles.push([2; 32]);
    for number in [1, 2] {
        let bundle = [number as u8; 32];
        stage.hosts[0].disk.bundles.push(bundle);
        let request = Request::Upgrade { session: stage.spec.id(), upgrade: Upgrade { number, bundle } };
        stage.run_until("the app is upgraded", |stage| {
            stage.operate(0, request.clone());
            stage.status(0).unwrap().bundle == bundle
        });
    }
    stage.kill(1);
    stage.expect_no_service_for(2000);
}

/// Host 3 is invited, and then these hosts begin a long turn, and a voter is lost.
fn replace_by_an_earlier_learner(mut stage: Stage, in_a_turn: &[usize]) {
    stage.run(500);
    (stage.wanted, stage.hosts[3].transfers_stalled) = (vec![0, 1, 3], true);
    stage.run_until("host 3 has asked for a cut", |stage| {
        stage.noticed(3, |it| matches!(it, Notice::Seeding { .. }))
    });
    in_a_turn.iter().for_each(|&host| stage.hosts[host].is_in_a_turn = true);
    stage.run(300);
    stage.kill(2);
    stage.hosts[3].transfers_stalled = false;
    stage.run_until("host 3 votes, with a base", |stage| {
        stage.voters(0) == Some(vec![0, 1, 3]) && has_base(stage, 3)
    });
}

#[test]
fn a_learner_whose_log_began_before_the_first_long_turn_gets_a_cut_from_an_idle_copy() {
    replace_by_an_earlier_learner(trimmed(), &[0]);
}

/// On an overloaded host, such turns keep a cut waiting for seconds.
#[test]
fn after_a_turn_of_300_ms_a_learners_log_begins_at_a_stored_base() {
    let mut stage = trimmed();
    stage.client_idle = true;
    stage.run(100);
    stage.hosts[0].turn_cost = Duration::from_millis(300);
    stage.offer();
    stage.run(400);
    (stage.hosts[0].turn_cost, stage.client_idle) = (Duration::ZERO, false);
    replace_by_an_earlier_learner(stage, &[0, 1, 2]);
}

/// Its log does not continue from any stored base, so it has to begin again.
#[test]
fn a_learner_whose_log_began_before_the_first_long_turn_gets_a_base_while_no_copy_is_idle() {
    replace_by_an_earlier_learner(trimmed(), &[0, 1, 2]);
}

#[test]
fn so_does_a_host_that_got_its_vote_before_the_first_long_turn() {
    let mut stage = trimmed();
    stage.run(500);
    empty(&mut stage, 2);
    stage.hosts[..2].iter_mut().for_each(|host| host.is_in_a_turn = true);
    stage.run(300);
    stage.hosts[2].transfers_stalled = false;
    let began = stage.now;
    stage.run_until("it has a base", |stage| has_base(stage, 2) && stage.voters(0) == Some(vec![0, 1, 2]));
    assert!(stage.now - began < 4000);
    stage.hosts.iter_mut().for_each(|host| host.is_in_a_turn = false);
    stage.expect_service();
}

#[test]
fn but_it_does_not_give_up_a_vote_that_the_crew_needs() {
    let mut stage = trimmed();
    stage.run(500);
    empty(&mut stage, 2);
    stage.hosts[0].is_in_a_turn = true;
    stage.kill(1);
    stage.run(8000);
    assert!(!stage.noticed(2, |it| matches!(it, Notice::Sealed)) && stage.source() == Some(0));
}

/// Host 2 is still a voter, but has begun a new log as a learner and has none of it yet, when the source's disk is
/// emptied. `is_put_back` gives host 1 the disk that it had before host 2 gave up its entries.
fn lose_the_source_as_a_voter_joins_again(is_put_back: bool) -> Stage {
    let mut stage = trimmed();
    stage.run(500);
    empty(&mut stage, 2);
    let (start, earlier) = (stage.hosts[2].disk.start, stage.hosts[1].disk.clone());
    stage.run(50);
    stage.hosts[..2].iter_mut().for_each(|host| host.is_in_a_turn = true);
    stage.run_until("host 2 gives up its vote", |stage| stage.noticed(2, |it| matches!(it, Notice::Sealed)));
    stage.intercept(|_, to, body| {
        if to == 2 && is_raft(body, MessageType::MsgAppend) { Fate::Lose } else { Fate::Deliver }
    });
    stage.run_until("its log begins earlier", |stage| stage.hosts[2].disk.start < start);
    stage.restart_with(0, Disk::default());
    if is_put_back {
        stage.restart_with(1, earlier);
    }
    stage.heal();
    stage.hosts.iter_mut().for_each(|host| (host.is_in_a_turn, host.transfers_stalled) = (false, false));
    stage
}

#[test]
fn one_emptied_disk_loses_no_session_while_a_voter_joins_again() {
    let mut stage = lose_the_source_as_a_voter_joins_again(false);
    stage.run(3000);
    let reasons: Vec<_> = stage.refusals.iter().map(|it| &it.reason).collect();
    assert!(!reasons.contains(&&Reason::Ended(Ending::Lost)), "the client was told {reasons:?}");
    stage.expect_service();
}

/// With no client to object, only host 2 knows how far the log was committed.
#[test]
fn nor_is_a_log_carried_on_that_lacks_what_that_voter_gave_up() {
    let mut stage = lose_the_source_as_a_voter_joins_again(true);
    stage.client_away = true;
    stage.run(8000);
    assert!(!(0..3).any(|host| stage.noticed(host, |it| matches!(it, Notice::Reformed { .. }))));
}

/// Whichever of the others is emptied, and however far the new log has got, across a restart too.
#[test]
fn a_recovery_that_counts_that_voter_keeps_every_commit() {
    for case in 0..64 {
        let (emptied, is_put_back, restarts, refill) = (case & 1, case & 2 > 0, case & 4 > 0, case >> 3);
        let mut stage = trimmed();
        stage.run(500);
        empty(&mut stage, 2);
        let (start, earlier) = (stage.hosts[2].disk.start, stage.hosts[1 - emptied].disk.clone());
        stage.run(50);
        stage.hosts[..2].iter_mut().for_each(|host| host.is_in_a_turn = true);
        stage.run_until("its log begins earlier", |stage| stage.hosts[2].disk.start < start);
        stage.run(refill as u64 * 3);
        let committed = stage.status(0).unwrap().committed;
        stage.client_away = true;
        stage.restart_with(emptied, Disk::default());
        if is_put_back {
            stage.restart_with(1 - emptied, earlier);
        }
        if restarts {
            stage.restart_with(2, stage.hosts[2].disk.clone());
        }
        stage.hosts.iter_mut().for_each(|host| (host.is_in_a_turn, host.transfers_stalled) = (false, false));
        stage.run(5000);
        let is_short = |it: &Notice| matches!(it, Notice::Reformed { log, .. } if log.index < committed);
        assert!(!(0..3).any(|host| stage.noticed(host, is_short)), "case {case} carries on without a commit");
        if !is_put_back {
            stage.client_away = false;
            stage.expect_service();
        }
    }
}

#[test]
fn a_voter_whose_base_rots_during_its_own_long_turn_gets_a_stored_one() {
    let mut stage = trimmed();
    stage.run(500);
    stage.hosts[..3].iter_mut().for_each(|host| host.is_in_a_turn = true);
    stage.run(1500);
    let (session, base) = (stage.spec.id(), stage.status(2).unwrap().base.unwrap());
    stage.report_disk(2, DiskReport::BaseDamaged(session, base));
    assert!(!has_base(&mut stage, 2));
    stage.run_until("it has a base again", |stage| has_base(stage, 2));
}

/// Its log grows all the time, so it is never lost, but ever further behind.
#[test]
fn a_member_behind_a_thin_link_does_not_stop_the_others_trimming() {
    let mut stage = trimmed();
    (stage.payload, stage.link) = ("x".repeat(200).leak(), Some(Link::new(2, 40)));
    for _ in 0..100 {
        stage.run(1000);
        let length = stage.hosts[0].disk.entries.len();
        assert!(length < 25_000, "the source's log has grown to {length} entries, at 500 a second");
    }
    assert_eq!(stage.voters(0), Some(vec![0, 1, 2]));
    stage.link = None;
    stage.run_until("it has caught up", |stage| {
        let end = stage.status(0).unwrap().log_end.index;
        stage.status(2).is_some_and(|it| it.base.is_some() && it.log_end.index + 50 > end)
    });
}

/// A request for a cut can wait for seconds behind other bases, only to be refused.
#[test]
fn a_learner_that_becomes_a_replacement_asks_a_follower_for_a_stored_base_at_once() {
    let mut stage = trimmed();
    stage.run(500);
    stage.hosts[..3].iter_mut().for_each(|host| host.is_in_a_turn = true);
    stage.run(1500);
    (stage.wanted, stage.hosts[3].transfers_stalled) = (vec![0, 1, 3], true);
    stage.run_until("host 3 has asked for a cut", |stage| stage.hosts[3].fetch().is_some());
    stage.kill(2);
    stage.run(2000);
    let fetch = stage.hosts[3].fetch().unwrap();
    assert_eq!((fetch.donor, fetch.base.may_be_stored()), (HostId(1), true));
}

/// Runs two turns a second, while `host` has this many cores.
fn run_turns(stage: &mut Stage, turns: u32, (host, total): (usize, f32)) {
    for _ in 0..turns {
        stage.offer();
        for _ in 0..50 {
            stage.hosts[host].inbox.push_back(Input::Trial(Speed::REFERENCE, Cores { total, idle: 0.0 }));
            stage.run(10);
        }
    }
}

/// Turns take 300 ms, and host 2 has just lost its disk.
fn stalled_repair(cores: (usize, f32)) -> Stage {
    let mut stage = trimmed();
    stage.client_idle = true;
    stage.run(100);
    stage.hosts[0].turn_cost = Duration::from_millis(300);
    run_turns(&mut stage, 10, cores);
    empty(&mut stage, 2);
    stage
}

#[test]
fn a_repair_beside_long_turns_is_sent_at_full_speed() {
    let mut stage = stalled_repair((0, 16.0));
    (stage.notice_period, stage.hosts[2].fetch_within) = (Duration::from_secs(60), Duration::MAX);
    stage.run(500);
    empty(&mut stage, 2);
    stage.run(500);
    assert_eq!(stage.hosts[2].fetch_within, Duration::ZERO);
}

/// After a restart nobody has read the crew's bases. The simulator had all of them rot, and the former member that held the
/// last sound state was released meanwhile.
#[test]
fn a_former_member_is_kept_until_a_restarted_crew_has_rebuilt_the_session() {
    let mut stage = Stage::serving();
    stage.kill(2);
    stage.wanted = vec![0, 1, 3];
    stage.run_until("host 3 votes", |stage| stage.voters(0) == Some(vec![0, 1, 3]));
    stage.run(1000);
    [0, 1, 3].into_iter().for_each(|host| stage.kill(host));
    for host in 0..4 {
        stage.start(host);
        stage.hosts[host].copy_stalled = true;
    }
    stage.run_until("there is a source", |stage| stage.source().is_some());
    stage.run(1000);
    assert!(!stage.hosts[2].disk.is_retired(), "it was released before any base had been used");
    stage.hosts.iter_mut().for_each(|host| host.copy_stalled = false);
    stage.run_until("host 2 is released", |stage| stage.hosts[2].disk.is_retired());
}

#[test]
fn a_voter_whose_bundle_has_gone_is_not_the_second_disk_until_it_is_back() {
    let mut stage = Stage::serving();
    let bundle = stage.spec.bundle;
    stage.report_disk(2, DiskReport::MissingBundles([bundle].into()));
    stage.expect_service();
    stage.kill(1);
    stage.run(500);
    stage.expect_no_service_for(2000);
    stage.report_disk(2, DiskReport::MissingBundles([].into()));
    stage.expect_service();
}

/// The disks before the bases that the newest have replaced are deleted. So many of the two have rotted, newest first.
fn disks_with_two_bases(stage: &mut Stage, rotten: usize) -> [Disk; 3] {
    stage.hosts.iter_mut().for_each(|host| host.transfers_stalled = true);
    stage.run_until("each saves a base", |stage| stage.hosts[..3].iter().all(|host| host.save.is_some()));
    stage.client_idle = true;
    stage.run(100);
    stage.hosts.iter_mut().for_each(|host| host.transfers_stalled = false);
    stage.run(1);
    stage.disks().map(|mut disk| {
        assert_eq!(disk.bases.len(), 2);
        disk.rotten_bases = disk.bases.keys().rev().take(rotten).copied().collect();
        disk
    })
}

/// Simulator seed 120103189.
#[test]
fn a_base_that_has_not_been_read_since_a_restart_replaces_no_older_state() {
    let mut stage = trimmed();
    let disks = disks_with_two_bases(&mut stage, 1);
    let older = disks.clone().map(|disk| *disk.bases.keys().next().unwrap());
    stage.restart_with_disks(disks);
    stage.run_until("it is re-formed", |stage| stage.source().is_some());
    stage.run(400);
    for (disk, older) in stage.disks().iter().zip(older) {
        assert!(disk.bases.contains_key(&older) && disk.start <= older, "the last sound state was deleted");
    }
    stage.client_idle = false;
    stage.expect_service();
}

/// Harsh simulator seed 132050955, in which each failure made it trust the other base again.
#[test]
fn a_member_whose_two_bases_have_both_rotted_fetches_another() {
    let mut stage = trimmed();
    let [_, disk, _] = disks_with_two_bases(&mut stage, 2);
    stage.restart_with(1, disk);
    stage.client_idle = false;
    stage.run(4000);
    assert!(stage.status(1).unwrap().lag.is_some(), "it has no copy");
}

#[test]
fn a_base_that_has_not_been_read_since_a_restart_is_not_the_second_disk() {
    for sound in 0..3 {
        let mut stage = trimmed();
        let (mut disks, harmed) = (stage.disks(), [(sound + 1) % 3, (sound + 2) % 3]);
        harmed.iter().for_each(|&it| disks[it].rotten_bases = disks[it].bases.keys().copied().collect());
        stage.restart_with_disks(disks);
        harmed.iter().for_each(|&it| stage.hosts[it].transfers_stalled = true);
        stage.expect_no_service_for(6000);
        stage.hosts[harmed[0]].transfers_stalled = false;
        stage.expect_service();
    }
}
