//! A session that has nothing to do is parked, and wakes when it is wanted or has lost a copy.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use statite_protocol::wire::*;
use statite_protocol::*;

use crate::stage::{Disk, EXPIRY, Fate, Stage};

/// It has never had a client, so none can expire.
fn idle() -> Stage {
    let mut stage = Stage::founded();
    (stage.client_away, stage.park_after) = (true, Duration::from_millis(500));
    stage.run(1000);
    (0..6).for_each(|host| stage.restart_with(host, stage.hosts[host].disk.clone()));
    stage
}

fn has_copy(stage: &Stage) -> bool {
    stage.hosts.iter().any(|host| host.copy().is_some())
}

#[track_caller]
fn await_parking(stage: &mut Stage) {
    stage.run_until("it is parked", |stage| stage.state() == Some(State::Parked) && !has_copy(stage));
}

/// Parked on hosts 0, 1 and 2, which have since set.
fn far_away() -> Stage {
    let mut stage = idle();
    await_parking(&mut stage);
    (stage.out_of_range, stage.wanted, stage.wanted_source) = (vec![0, 1, 2], vec![3, 4, 5], Some(3));
    stage.client_hears_only(&[3, 4, 5]);
    stage.run(2000);
    stage.notices.clear();
    stage
}

#[track_caller]
fn come_back(stage: &mut Stage) {
    stage.client_away = false;
    stage.run(100);
    stage.expect_service();
}

#[track_caller]
fn await_waking(stage: &mut Stage, cause: WakeCause) {
    stage.run_until("it wakes", |stage| stage.notices.iter().any(|(_, it)| *it == Notice::Waking(cause)));
}

#[track_caller]
fn expect_parking_at_the_site(stage: &mut Stage) {
    stage.run_until("it is back", |stage| stage.voters(3) == Some(vec![3, 4, 5]));
    await_parking(stage);
    assert!((3..6).all(|host| stage.hosts[host].disk.bases.len() == 1));
}

#[test]
fn a_parked_session_stays_where_it_is_and_sends_under_two_messages_a_second() {
    let (mut stage, sent) = (far_away(), Rc::new(Cell::new(0)));
    let counted = sent.clone();
    stage.intercept(move |_, _, _| {
        counted.set(counted.get() + 1);
        Fate::Deliver
    });
    stage.run(60_000);
    assert_eq!((stage.notices.len(), stage.voters(0)), (0, Some(vec![0, 1, 2])), "{:?}", stage.notices);
    assert!(sent.get() < 120, "{} messages", sent.get());
}

#[test]
fn a_client_wakes_a_session_out_of_its_range_whichever_member_is_dead() {
    for (dead, clients_at) in [(None, None), (Some(0), Some(0)), (Some(1), None), (Some(2), Some(1))] {
        let mut stage = far_away();
        dead.into_iter().for_each(|host| stage.kill(host));
        stage.clients_at = clients_at;
        come_back(&mut stage);
        assert!(stage.worst_wait < 2000, "{} ms without {dead:?}", stage.worst_wait);
    }
}

#[test]
fn a_client_is_told_that_the_session_is_waking_only_while_it_has_a_majority() {
    let mut stage = far_away();
    stage.hosts.iter_mut().for_each(|host| host.transfers_stalled = true);
    stage.client_away = false;
    let reason = |stage: &Stage| stage.refusals.last().map(|it| it.reason.clone());
    stage.run_until("it is told", |stage| reason(stage) == Some(Reason::Waking));
    (0..2).for_each(|host| stage.kill(host));
    stage.run_until("it is told otherwise", |stage| reason(stage) == Some(Reason::Unreachable));
}

#[test]
fn a_lost_copy_is_replaced_with_no_client() {
    let faults: [fn(&mut Stage, usize); 4] = [
        |stage, host| stage.kill(host),
        |stage, host| stage.restart_with(host, Disk::default()),
        |stage, host| _ = stage.operate(host, Request::Drain(true)),
        |stage, host| {
            let base = stage.status(host).unwrap().base.unwrap();
            stage.report_disk(host, DiskReport::BaseDamaged(stage.spec.id(), base));
        },
    ];
    for (fault, hits_source) in faults.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut stage = far_away();
        let source = stage.source().unwrap();
        fault(&mut stage, if hits_source { source } else { (source + 1) % 3 });
        await_waking(&mut stage, WakeCause::Crew);
        expect_parking_at_the_site(&mut stage);
    }
}

#[test]
fn a_power_cut_while_parked_needs_nobody_and_the_time_before_it_counts() {
    let mut stage = far_away();
    stage.run(60_000);
    stage.cut_power();
    stage.restart_stations_with(stage.station_disks());
    stage.await_state(|state| *state == State::Serving);
    assert!((50..stage.now / 1000).contains(&stage.ledger().uptime.as_secs()));
    expect_parking_at_the_site(&mut stage);
}

#[test]
fn stations_that_have_forgotten_a_parked_session_are_refilled() {
    let mut stage = far_away();
    stage.restart_stations_with(vec![Default::default(); 2]);
    await_waking(&mut stage, WakeCause::Stations);
    expect_parking_at_the_site(&mut stage);
    assert!((0..2).all(|station| stage.mark(station).is_some() && stage.facts(station).label.is_some()));
}

#[test]
fn a_parked_session_survives_two_emptied_disks_although_its_stations_have_restarted() {
    let mut stage = far_away();
    stage.restart_stations_with(stage.station_disks());
    await_waking(&mut stage, WakeCause::Stations);
    expect_parking_at_the_site(&mut stage);
    (3..5).for_each(|host| stage.restart_with(host, Disk::default()));
    come_back(&mut stage);
}

#[test]
fn a_session_that_no_client_could_find_does_not_stay_parked() {
    let mut stage = far_away();
    stage.kill_station(0);
    stage.run(40_000);
    assert!(stage.notices.is_empty(), "one station is enough: {:?}", stage.notices);
    stage.kill_station(1);
    stage.run(30_000);
    assert_eq!((stage.source(), has_copy(&stage)), (Some(3), true));
}

#[test]
fn a_session_wakes_before_its_crew_is_out_of_reach() {
    let mut stage = idle();
    stage.reach_ends = Some(15_000);
    await_parking(&mut stage);
    await_waking(&mut stage, WakeCause::Sky);
    assert!(stage.now < 15_100);
    stage.run(5000);
    assert_eq!(stage.state(), Some(State::Serving));
}

#[test]
fn a_silent_client_or_an_unanswered_effect_keeps_a_session_awake() {
    let mut stage = idle();
    stage.payload = "effect";
    come_back(&mut stage);
    stage.client_idle = true;
    stage.run(5000);
    stage.sink_away = true;
    stage.offer();
    stage.run(100);
    stage.client_away = true;
    stage.run(8000);
    assert!(!stage.notices.iter().any(|(_, it)| *it == Notice::Parked));
    stage.sink_away = false;
    await_parking(&mut stage);
}

#[test]
fn a_client_keeps_its_place_while_the_session_is_parked_and_expires_on_time() {
    let mut stage = idle();
    for _ in 0..2 {
        come_back(&mut stage);
        stage.client_away = true;
        await_parking(&mut stage);
    }
    stage.run(EXPIRY.as_millis() as u64);
    stage.client_away = false;
    let has_expired = |it: &Refusal| it.reason == Reason::Removed(Removal::Expired);
    stage.run_until("it is told", |stage| stage.refusals.last().is_some_and(has_expired));
}

#[test]
fn disks_from_an_earlier_parking_are_not_carried_on_from() {
    let mut stage = idle();
    await_parking(&mut stage);
    stage.run(100);
    let disks = stage.disks();
    come_back(&mut stage);
    stage.client_away = true;
    await_parking(&mut stage);
    stage.restart_with_disks(disks);
    stage.await_being_behind_the_stations();
}

#[test]
fn a_parked_session_is_closed() {
    let mut stage = far_away();
    stage.close(false);
    stage.await_state(|state| *state == State::Closed);
}
