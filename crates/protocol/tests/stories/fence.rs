//! The fence, the lease, and the conditions for every acknowledgement.

use std::time::Duration;

use statite_protocol::Notice;

use crate::stage::{Fate, HOP, NOTING, Stage, is_fence};

fn fenced(stage: &mut Stage) -> bool {
    stage.noticed(0, |notice| matches!(notice, Notice::Fencing { .. }))
}

fn took_fence(stage: &Stage, host: usize) -> bool {
    stage.noticed(host, |notice| matches!(notice, Notice::TookOver { fenced_from: Some(_), .. }))
}

/// Raft's own transfer would cost seven hops here, and a vote without the released tail three.
#[test]
fn a_planned_handover_delays_no_input_by_two_hops() {
    let mut stage = Stage::serving();
    stage.run(500);
    let usual = stage.worst_wait;
    stage.wanted_source = Some(1);
    stage.run_until("host 1 has taken the fence", |stage| took_fence(stage, 1));
    stage.run(500);
    assert!(stage.worst_wait < usual + 2 * HOP, "{} ms against the usual {usual}", stage.worst_wait);
}

/// A ping makes a station sync without pauses, and the successor's first outputs wait for one of those syncs.
#[test]
fn stations_are_pinged_a_hop_before_a_successor_can_reach_them() {
    let mut stage = Stage::serving();
    stage.run(500);
    stage.stations.iter_mut().for_each(|it| it.pinged_at = None);
    stage.wanted_source = Some(1);
    stage.run_until("host 1 has taken the fence", |stage| took_fence(stage, 1));
    assert!(stage.stations.iter().all(|it| it.pinged_at.is_some()));
}

/// One to the source, one to a follower, and one to the stations. Each may also wait for a tick.
#[test]
fn an_input_waits_for_three_round_trips() {
    let mut stage = Stage::serving();
    stage.run(500);
    stage.worst_wait = 0;
    stage.run(500);
    assert!(stage.worst_wait <= 3 * (2 * HOP + 1), "{} ms", stage.worst_wait);
}

#[test]
fn a_handover_does_not_wait_for_the_ground_even_if_a_station_is_down() {
    for down in [None, Some(0), Some(1)] {
        let mut stage = Stage::serving();
        down.into_iter().for_each(|station| stage.kill_station(station));
        stage.run(500);
        stage.worst_wait = 0;
        stage.run(500);
        let usual = stage.worst_wait;
        stage.wanted_source = Some(1);
        stage.run_until("host 1 has taken the fence", |stage| took_fence(stage, 1));
        stage.run(500);
        assert!(stage.worst_wait <= usual + HOP + 1, "{} ms against the usual {usual}", stage.worst_wait);
    }
}

/// T1403. The input's message has one station's answer from before the fence, and gets the other's after it.
#[test]
fn a_handover_does_not_wait_for_the_ground_if_one_station_syncs_more_slowly() {
    let wait_of_one_input = |offered_at: u64, moves: bool| {
        let mut stage = Stage::serving();
        (stage.client_idle, stage.stations[1].process.sync_time) = (true, Duration::from_millis(20));
        stage.run(500);
        let (start, mut fenced_at) = (stage.now, 0);
        stage.worst_wait = 0;
        for now in 0..1500 {
            stage.wanted_source = (moves && now >= 100).then_some(1);
            if now == offered_at {
                stage.offer();
            }
            stage.run(1);
            if !fenced(&mut stage) {
                fenced_at = stage.now - start;
            }
        }
        (stage.worst_wait, fenced_at)
    };
    let ((usual, _), (_, fenced_at)) = (wait_of_one_input(0, false), wait_of_one_input(0, true));
    let (wait, _) = wait_of_one_input(fenced_at - 7 * HOP, true);
    assert!(wait <= usual + HOP + 1, "{wait} ms against the usual {usual}");
}

/// T1403.
#[test]
fn a_successor_uses_the_answers_that_came_while_it_synced_its_log() {
    let mut stage = Stage::serving();
    stage.run(500);
    let usual = stage.worst_wait;
    stage.wanted_source = Some(1);
    stage.run_until("host 0 has fenced", fenced);
    stage.hosts[1].disk_stalled = true;
    let stall = HOP + NOTING;
    stage.run(stall);
    stage.hosts[1].disk_stalled = false;
    stage.run(500);
    assert!(stage.worst_wait < usual + stall + HOP, "{} ms against the usual {usual}", stage.worst_wait);
}

#[test]
fn a_successor_that_hears_no_client_is_not_given_the_session_until_it_does() {
    let mut stage = Stage::serving();
    stage.deaf = Some(1);
    stage.run(1000);
    stage.wanted_source = Some(1);
    stage.run(5000);
    assert!(!fenced(&mut stage) && stage.worst_wait < 50);
    stage.deaf = None;
    stage.run_until("host 1 has taken the fence", |stage| took_fence(stage, 1));
}

/// The sky still prefers the old source, and that host hears the client well enough to look fit.
#[test]
fn a_source_that_the_client_cannot_hear_is_not_handed_the_session_straight_back() {
    let mut stage = Stage::serving();
    (stage.mute, stage.wanted_source) = (Some(0), Some(0));
    stage.run(3500);
    assert!(fenced(&mut stage) && !took_fence(&stage, 0));
    assert!(stage.refusals.is_empty() && stage.worst_wait < 1200, "waited {} ms", stage.worst_wait);
}

/// The source has the entry on its own disk, and has run it. If it acknowledged now and was then destroyed, the
/// input would be gone.
#[test]
fn nothing_is_acknowledged_until_a_second_disk_has_it() {
    let mut stage = Stage::serving();
    stage.hosts[1].disk_stalled = true;
    stage.hosts[2].disk_stalled = true;
    stage.expect_no_service_for(600);
    stage.hosts[2].disk_stalled = false;
    stage.expect_service();
}

/// The source still holds a valid lease when it fences. Only the fence itself stops it.
#[test]
fn the_old_source_is_silent_from_the_fence_on() {
    let mut stage = Stage::serving_with_long_timeouts();
    stage.intercept(|_, _, body| if is_fence(body) { Fate::Hold } else { Fate::Deliver });
    stage.wanted_source = Some(1);
    stage.run_until("host 0 has fenced", fenced);
    let emitted = stage.emissions.len();
    stage.run(200);
    assert_eq!(stage.emissions.len(), emitted);
    stage.release();
    stage.expect_service();
    assert!(took_fence(&stage, 1));
}

/// The successor's disk is the second one for the tail, so it may not release the tail unsynced.
#[test]
fn a_fence_waits_for_the_successors_disk() {
    let mut stage = Stage::serving();
    stage.wanted_source = Some(1);
    stage.run_until("host 0 has fenced", fenced);
    stage.hosts[1].disk_stalled = true;
    stage.expect_no_service_for(200);
    assert!(!took_fence(&stage, 1));
    stage.hosts[1].disk_stalled = false;
    stage.expect_service();
    assert!(took_fence(&stage, 1));
}

/// A transfer is abandoned, and its message then arrives (raft-rs issue 234). By then the crew has
/// elected someone, and the old fence must not depose them.
#[test]
fn a_fence_that_arrives_after_an_election_does_nothing() {
    let mut stage = Stage::serving();
    stage.intercept(|_, _, body| if is_fence(body) { Fate::Hold } else { Fate::Deliver });
    stage.wanted_source = Some(1);
    stage.run_until("host 0 has fenced", fenced);
    stage.wanted_source = None;
    stage.expect_service();
    let elected = stage.emissions.last().map(|&(_, host, term)| (host, term));

    stage.release();
    stage.run(500);
    assert!(!took_fence(&stage, 1));
    assert_eq!(stage.emissions.last().map(|&(_, host, term)| (host, term)), elected);
    assert_eq!(stage.refusals, []);
}

/// The successor is cut off and frozen while the others move on. Waking, it finds the fence, and
/// for all it can tell it now leads. The stamp in the fence is too old to give it a lease.
#[test]
fn a_late_fence_carries_no_lease() {
    let mut stage = Stage::serving();
    stage.wanted_source = Some(1);
    stage.run_until("host 0 has fenced", fenced);
    stage.isolate(1);
    stage.hosts[1].frozen = true;
    stage.wanted_source = None;
    stage.expect_service();

    stage.hosts[1].frozen = false;
    stage.run(500);
    assert!(took_fence(&stage, 1));
    assert!(stage.emissions.iter().all(|&(_, host, _)| host != 1));
}

/// A frozen source wakes up still believing that it leads, with acknowledgements to give.
#[test]
fn a_source_that_was_frozen_emits_nothing_on_waking() {
    let mut stage = Stage::serving();
    stage.isolate(0);
    stage.hosts[0].frozen = true;
    stage.expect_service();
    let emitted = stage.emissions.len();
    stage.hosts[0].frozen = false;
    stage.run(300);
    assert!(stage.emissions[emitted..].iter().all(|&(_, host, _)| host != 0));
}

/// A source that is cut off goes on running inputs that will never commit. Its copy then holds a
/// history that never happened, and must not be used when it becomes the source again.
#[test]
fn a_deposed_sources_copy_is_rebuilt() {
    let mut stage = Stage::serving();
    let copy = stage.hosts[0].copy_id;
    stage.isolate(0);
    stage.run_until("another host leads", |stage| stage.source().is_some_and(|source| source != 0));
    stage.heal();
    stage.wanted_source = Some(0);
    stage.run_until("host 0 has taken a fence", |stage| took_fence(stage, 0));
    stage.expect_service();
    assert_ne!(stage.hosts[0].copy_id, copy);
}

/// The only member with every entry has no hot copy. It must win, and must not keep the session.
#[test]
fn a_winner_that_is_not_hot_fences_on_to_one_that_is() {
    let mut stage = Stage::serving();
    stage.hosts[2].copy_stalled = true;
    stage.intercept(|from, to, _| if (from, to) == (0, 1) { Fate::Lose } else { Fate::Deliver });
    stage.run(100);
    stage.kill(0);
    stage.expect_service();
    assert!(stage.noticed(2, |notice| matches!(notice, Notice::TookOver { fenced_from: None, .. })));
    assert!(took_fence(&stage, 1));
    assert_eq!(stage.refusals, []);
}

/// The client complains of a source that is still building its state. The followers have yet to
/// build theirs, so a move would only make it wait as long again.
#[test]
fn a_slow_first_turn_moves_nothing() {
    let mut stage = Stage::founded();
    stage.hosts[0].copy_stalled = true;
    stage.run(1200);
    stage.hosts[0].copy_stalled = false;
    stage.expect_service();
    stage.run(1000);
    assert!(!fenced(&mut stage));
}

/// T223.
#[test]
fn a_successor_whose_copy_stalls_at_the_fence_hands_the_session_back_only_if_that_lasts() {
    for (stall, source_stays) in [(150, true), (600, false)] {
        let mut stage = Stage::serving();
        stage.wanted_source = Some(1);
        stage.run_until("host 0 has fenced", fenced);
        (stage.wanted_source, stage.hosts[1].copy_stalled) = (None, true);
        stage.run(stall);
        stage.hosts[1].copy_stalled = false;
        stage.expect_service();
        assert_eq!(stage.source() == Some(1), source_stays);
    }
}
