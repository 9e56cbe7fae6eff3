//! Transient outputs. Each frame depends on the one before it, so a watcher that misses one gets no more.

use std::time::Duration;

use statite_protocol::{ClientId, Seq, Start, Tracks};

use crate::late_links::moves;
use crate::stage::{EXPIRY, Stage};

#[test]
fn a_watcher_misses_nothing_at_planned_handovers_and_nobody_else_is_sent_anything() {
    let mut stage = Stage::without_clients();
    let (camera, watcher) = (stage.join(1), stage.open_watching(2, Start::Fresh, Tracks::ALL));
    stage.settle(watcher);
    for to in [1, 2, 0] {
        stage.wanted_source = Some(to);
        for _ in 0..200 {
            stage.send_many(camera, "frame", 1);
            stage.run(3);
        }
        assert_eq!(stage.source(), Some(to));
    }
    stage.run(200);
    let numbers = Vec::from_iter(stage.processes[watcher].transients.iter().map(|it| it.number.0));
    assert_eq!(numbers, Vec::from_iter(1..=600));
    assert_eq!(stage.processes[camera].transients, []);
}

#[test]
fn a_process_that_takes_over_is_not_sent_what_the_last_one_had() {
    let mut stage = Stage::without_clients();
    let first = stage.open_watching(1, Start::Fresh, Tracks::ALL);
    stage.send(first, "frame 1");
    stage.run_until("the frame has come", |stage| !stage.processes[first].transients.is_empty());
    let second = stage.open_watching(1, stage.processes[first].point(1, 1), Tracks::ALL);
    stage.run(500);
    assert!(stage.processes[second].admitted && stage.processes[second].transients.is_empty());
}

/// O1985.
#[test]
fn a_watcher_that_joins_between_key_frames_gets_nothing_until_the_next() {
    let mut stage = Stage::without_clients();
    let camera = stage.join(1);
    stage.send(camera, "frame 1");
    stage.settle(camera);
    let watcher = stage.open_watching(2, Start::Fresh, Tracks::ALL);
    stage.settle(watcher);
    ["frame 2", "frame 3", "frame 1", "frame 2"].into_iter().for_each(|it| stage.send(camera, it));
    stage.run(200);
    let got = stage.processes[watcher].transients.iter().map(|it| (it.number.0, it.missed));
    assert_eq!(Vec::from_iter(got), [(3, 2), (4, 0)]);
}

#[test]
fn a_frame_is_shown_only_once_a_station_has_noted_it() {
    let mut stage = Stage::without_clients();
    let watcher = stage.open_watching(1, Start::Fresh, Tracks::ALL);
    stage.settle(watcher);
    stage.stations.iter_mut().for_each(|it| it.frozen = true);
    stage.send(watcher, "frame 1");
    stage.run(100);
    assert_eq!(stage.ledger().clients.saved_through(ClientId(1)), Seq(1));
    assert_eq!(stage.processes[watcher].transients, []);
    stage.stations.iter_mut().for_each(|it| it.frozen = false);
    stage.run_until("the frame has come", |stage| !stage.processes[watcher].transients.is_empty());
}

/// As in T15. The stream's window would not grow, and frames would go stale behind it.
#[test]
fn the_wait_for_a_note_is_not_taken_for_a_queue() {
    let mut stage = Stage::without_clients();
    let (camera, watcher) = (stage.join(1), stage.open_watching(2, Start::Fresh, Tracks::ALL));
    stage.settle(watcher);
    stage.send_many(camera, "frame", 1);
    stage.run(500);
    stage.stations.iter_mut().for_each(|it| it.process.sync_time = Duration::from_millis(160));
    for _ in 0..100 {
        stage.send_many(camera, "frame", 1);
        stage.run(33);
    }
    stage.run(900);
    assert_eq!(stage.processes[watcher].transients.len(), 101);
}

/// O2662. A frame has 400 kB, and needs 320 ms on the link.
#[test]
fn a_frame_that_is_on_its_way_at_a_planned_handover_arrives() {
    let mut stage = Stage::without_clients();
    let (camera, watcher) = (stage.join(1), stage.open_watching(2, Start::Fresh, Tracks::ALL));
    stage.settle(watcher);
    stage.processes[watcher].downlink.kbit = Some(10_000);
    for frame in 1..=60 {
        stage.send(camera, if frame == 1 { "frame 1".into() } else { format!("frame {frame:0194}") });
        stage.run(frame as u64 * 3 % 100);
        stage.wanted_source = Some(frame / 2 % 3);
        stage.run(1000 - frame as u64 * 3 % 100);
    }
    let numbers = Vec::from_iter(stage.processes[watcher].transients.iter().map(|it| it.number.0));
    assert!(moves(&stage).len() >= 20, "{:?}", moves(&stage));
    assert_eq!(numbers, Vec::from_iter(1..=60));
}

/// O2604.
#[test]
fn what_was_sent_as_an_outage_began_is_not_shown_after_it() {
    let mut stage = Stage::without_clients();
    let (camera, watcher) = (stage.join(1), stage.open_watching(2, Start::Fresh, Tracks::ALL));
    stage.settle(watcher);
    for is_cut_off in [false, true, false] {
        stage.processes[watcher].cut_off = is_cut_off;
        stage.send(camera, "frame 1");
        stage.run(1500);
    }
    let got = stage.processes[watcher].transients.iter().map(|it| (it.number.0, it.payload.len()));
    assert_eq!(Vec::from_iter(got), [(1, 14_000), (3, 14_000)]);
}

#[test]
fn a_path_that_has_become_far_longer_is_not_taken_for_an_outage_for_long() {
    let mut stage = Stage::without_clients();
    let (camera, watcher) = (stage.join(1), stage.open_watching(2, Start::Fresh, Tracks::ALL));
    stage.settle(watcher);
    for delay in [1, 700, 700, 700] {
        stage.stations.iter_mut().for_each(|it| it.process.sync_time = Duration::from_millis(delay));
        stage.send(camera, "frame 1");
        stage.run(30_000);
    }
    let numbers = Vec::from_iter(stage.processes[watcher].transients.iter().map(|it| it.number.0));
    assert!(numbers.ends_with(&[3, 4]), "{numbers:?}");
}

/// O2921.
#[test]
fn a_tracks_numbers_go_on_for_a_client_that_joins_afresh_after_it_has_expired() {
    let mut stage = Stage::without_clients();
    let (camera, first) = (stage.join(1), stage.open_watching(2, Start::Fresh, Tracks::ALL));
    stage.settle(first);
    stage.send(camera, "frame 1");
    stage.run(200);
    stage.quit(first);
    stage.run(EXPIRY.as_millis() as u64);
    stage.run_until("it has expired", |stage| stage.ledger().clients.departed(ClientId(2)).is_some());
    stage.send(camera, "frame 1");
    stage.run(200);
    let second = stage.open_watching(2, Start::Afresh, Tracks::ALL);
    stage.settle(second);
    stage.send(camera, "frame 1");
    stage.run(200);
    let numbers = |pid: usize| Vec::from_iter(stage.processes[pid].transients.iter().map(|it| it.number.0));
    assert_eq!([first, second].map(numbers), [[1], [3]]);
}
