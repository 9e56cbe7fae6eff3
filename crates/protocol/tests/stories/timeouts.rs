//! Election timeouts that fit the crew. A hop takes 4 ms here, to the ground as well.

use statite_protocol::Notice;
use statite_protocol::wire::{MemberMessage, PeerBody};

use crate::stage::{Fate, Stage};

/// Host 0 has been busy for long enough to ask for its shortest timeout.
fn steady() -> Stage {
    let mut stage = Stage::serving();
    stage.run(1000);
    stage
}

fn elections(stage: &Stage) -> usize {
    stage.notices.iter().filter(|it| matches!(it.1, Notice::TookOver { fenced_from: None, .. })).count() - 1
}

fn stall(stage: &mut Stage, hosts: &[usize], milliseconds: u64) {
    hosts.iter().for_each(|&host| stage.hosts[host].frozen = true);
    stage.run(milliseconds);
    hosts.iter().for_each(|&host| stage.hosts[host].frozen = false);
}

#[track_caller]
fn expect_service_within(stage: &mut Stage, milliseconds: u64) {
    stage.run(600);
    stage.expect_service();
    assert!(stage.worst_wait <= milliseconds, "an input waited for {} ms", stage.worst_wait);
    assert_eq!(elections(stage), 1);
}

#[test]
fn no_input_waits_90_ms_longer_than_usual_when_a_source_dies() {
    for phase in (0..25).step_by(4) {
        let mut stage = steady();
        stage.run(phase);
        let usual = stage.worst_wait;
        stage.kill(0);
        expect_service_within(&mut stage, usual + 89);
    }
}

#[test]
fn no_input_waits_250_ms_when_a_source_dies_just_after_it_took_over() {
    for milliseconds in [0, 3, 6, 12, 20, 30, 45, 70, 110, 200, 400] {
        let mut stage = steady();
        stage.wanted_source = Some(1);
        stage.run_until("host 1 leads", |stage| stage.source() == Some(1));
        stage.wanted_source = None;
        stage.run(milliseconds);
        stage.kill(1);
        stage.run(600);
        stage.expect_service();
        assert!(stage.worst_wait < 250, "{} ms, if it dies after {milliseconds} ms", stage.worst_wait);
    }
}

#[test]
fn a_voter_with_more_log_than_the_standby_does_not_wait_for_its_turn_to_stand() {
    let mut stage = steady();
    stage.intercept(|from, to, _| if (from, to) == (0, 1) { Fate::Lose } else { Fate::Deliver });
    stage.run(4);
    stage.kill(0);
    expect_service_within(&mut stage, 120);
}

#[test]
fn a_source_that_hears_no_member_is_replaced_after_two_timeouts() {
    let mut stage = steady();
    stage.intercept(|_, to, _| if to == 0 { Fate::Lose } else { Fate::Deliver });
    expect_service_within(&mut stage, 170);
}

#[test]
fn inputs_that_stop_and_start_cause_no_election_and_an_idle_source_sends_no_more_heartbeats() {
    let mut stage = steady();
    for phase in (0..50).step_by(3) {
        stage.client_idle = false;
        stage.run(1100 + phase);
        stage.client_idle = true;
        stage.run(300);
    }
    let sent = std::rc::Rc::new(std::cell::Cell::new(0));
    let count = sent.clone();
    stage.intercept(move |_, to, body| {
        let is_raft = matches!(body, PeerBody::Member { message: MemberMessage::Raft(_), .. });
        count.set(count.get() + usize::from(to == 1 && is_raft));
        Fate::Deliver
    });
    stage.run(1000);
    assert_eq!(elections(&stage), 0);
    assert!(sent.get() < 25, "{} messages in a second", sent.get());
}

#[test]
fn a_stall_of_every_host_or_of_both_followers_causes_no_election() {
    for hosts in [&[0, 1, 2][..], &[1, 2]] {
        for milliseconds in [45, 70, 110, 300] {
            let mut stage = steady();
            stall(&mut stage, hosts, milliseconds);
            stage.run(600);
            assert_eq!(elections(&stage), 0, "hosts {hosts:?} stalled for {milliseconds} ms");
        }
    }
}

#[test]
fn hosts_that_all_stall_in_turn_hold_one_election_and_then_no_more() {
    let mut stage = steady();
    for turn in 0..60 {
        stall(&mut stage, &[turn % 3], 100);
        stage.run(400);
    }
    assert_eq!(elections(&stage), 1);
}

/// The outages are too far apart for the crew's round trips to remember them.
#[test]
fn a_host_whose_links_keep_failing_briefly_backs_off() {
    let mut stage = steady();
    stage.wanted_source = Some(0);
    for _ in 0..5 {
        stage.intercept(|from, _, _| if from == 0 { Fate::Hold } else { Fate::Deliver });
        stage.run(100);
        stage.heal();
        stage.release();
        stage.run(11_000);
        assert_eq!(stage.source(), Some(0));
    }
    assert_eq!(elections(&stage), 2);
}

/// It goes on running turns while it is cut off, and the new source's log replaces those.
#[test]
fn a_deposed_source_stays_a_voter_and_takes_the_session_back() {
    let mut stage = steady();
    stage.notices.clear();
    stage.isolate(0);
    stage.run(500);
    assert_eq!(stage.source(), Some(1));
    stage.heal();
    stage.wanted_source = Some(0);
    stage.run_until("host 0 leads again", |stage| stage.source() == Some(0));
    stage.expect_service();
    let is_dear = |it: &Notice| matches!(it, Notice::Seeding { .. } | Notice::CrewProposed(_));
    assert!(!stage.notices.iter().any(|(_, it)| is_dear(it)), "{:?}", stage.notices);
}

/// As on a saturated machine, where no other member would do better.
#[test]
fn a_crew_whose_round_trips_grow_to_600_ms_keeps_its_source_and_serves() {
    let mut stage = Stage::serving();
    (stage.mesh.far, stage.wanted) = (Some(10), vec![0, 3, 4]);
    stage.run_until("the crew has changed", |stage| stage.voters(0) == Some(vec![0, 3, 4]));
    for hop in (20..=300).step_by(20) {
        stage.mesh.far = Some(hop);
        stage.run(300);
    }
    stage.run(2000);
    stage.expect_service();
    assert_eq!((elections(&stage), &stage.refusals[..]), (0, &[][..]));
}

#[test]
fn a_source_cannot_stretch_its_timeout_far_by_stalls_that_only_it_has() {
    let mut stage = steady();
    // Otherwise it would hand over by itself.
    stage.out_of_range = vec![1, 2, 3, 4, 5];
    stage.run(300);
    for milliseconds in [30, 30, 30, 45, 60, 100, 140, 140] {
        stall(&mut stage, &[0], milliseconds);
        stage.run(97);
    }
    assert_eq!(stage.source(), Some(0));
    stage.out_of_range.clear();
    stage.kill(0);
    expect_service_within(&mut stage, 230);
}

/// T424.
#[test]
fn a_source_with_the_only_hot_copy_rides_out_a_short_outage() {
    let mut stage = steady();
    (1..3).for_each(|host| stage.hosts[host].copy_stalled = true);
    stage.run(1000);
    stage.isolate(0);
    stage.run(250);
    stage.heal();
    stage.expect_service();
    assert_eq!(elections(&stage), 0);
}

#[test]
fn a_source_whose_messages_come_back_at_any_point_of_an_election_costs_no_second_one() {
    for milliseconds in (44..72).step_by(2) {
        let mut stage = steady();
        stage.intercept(|from, _, _| if from == 0 { Fate::Hold } else { Fate::Deliver });
        stage.run(milliseconds);
        stage.heal();
        stage.release();
        stage.run(1000);
        assert!(stage.worst_wait < 130, "{} ms, after {milliseconds} ms of silence", stage.worst_wait);
    }
}

#[test]
fn a_station_that_dies_costs_no_more_than_a_source_does() {
    for (station, phase) in [(0, 0), (1, 0), (0, 7), (1, 13)] {
        let mut stage = steady();
        stage.run(phase);
        stage.kill_station(station);
        stage.run(600);
        stage.expect_service();
        assert!(stage.worst_wait <= 100, "an input waited for {} ms", stage.worst_wait);
    }
}

#[test]
fn an_elected_source_does_not_wait_for_a_station_that_was_known_to_be_dead() {
    let [both, one] = [false, true].map(|is_dead| {
        let mut stage = steady();
        is_dead.then(|| stage.kill_station(1));
        stage.run(500);
        stage.worst_wait = 0;
        stage.kill(0);
        expect_service_within(&mut stage, 120);
        stage.worst_wait
    });
    assert!(one <= both, "{one} ms with one station, and {both} with both");
}

/// R901: while both stations answer, nothing rests on one station's disk alone.
#[test]
fn a_station_that_answers_pings_is_waited_for_through_a_slow_sync() {
    for cut_off_from in [vec![], vec![0]] {
        let mut stage = steady();
        stage.stations[1].cut_off_from = cut_off_from;
        stage.run(1000);
        stage.worst_wait = 0;
        stage.stations[1].process.is_disk_stalled = true;
        stage.run(170);
        stage.stations[1].process.is_disk_stalled = false;
        stage.run(600);
        assert!(stage.worst_wait > 170, "no input waited for more than {} ms", stage.worst_wait);
    }
}

#[test]
fn messages_that_wait_for_a_note_outlast_a_lapse_of_the_lease() {
    let mut stage = steady();
    stage.client_idle = true;
    stage.run(20);
    stage.stations.iter_mut().for_each(|it| it.frozen = true);
    stage.offer();
    stage.run(20);
    stall(&mut stage, &[1, 2], 110);
    stage.worst_wait = 0;
    stage.run(12);
    stage.stations.iter_mut().for_each(|it| it.frozen = false);
    stage.run(300);
    assert_eq!(elections(&stage), 0);
    assert!((130..=155).contains(&stage.worst_wait), "the input waited for {} ms", stage.worst_wait);
}
