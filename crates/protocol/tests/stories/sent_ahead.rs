//! What a source sends to a client's station ahead of the note's answers, and what it then need not send again.

use statite_protocol::{Start, Tracks};

use crate::stage::{NOTING, Pid, Stage};

/// A client that watches every track. The first station holds its connection.
fn watching_at_a_station() -> (Stage, Pid) {
    let mut stage = Stage::without_clients();
    let pid = stage.open_watching(1, Start::Fresh, Tracks::ALL);
    stage.processes[pid].station = Some(0);
    stage.settle(pid);
    stage.run(1000);
    (stage, pid)
}

/// Sends a frame every 3 ms, and returns the sum of what `measure` reads after each.
fn stream(stage: &mut Stage, pid: Pid, frames: usize, measure: fn(&Stage) -> usize) -> usize {
    let send = |_| {
        stage.send_many(pid, "frame", 1);
        stage.run(3);
        measure(stage)
    };
    (0..frames).map(send).sum()
}

#[test]
fn a_cut_link_does_not_double_what_the_ground_link_carries() {
    let (mut stage, pid) = watching_at_a_station();
    let linked = stream(&mut stage, pid, 500, Stage::going_ahead);
    stage.is_site_link_cut = true;
    let cut = stream(&mut stage, pid, 500, Stage::going_ahead);
    stage.is_site_link_cut = false;
    stream(&mut stage, pid, 120, Stage::going_ahead);
    let mended = stream(&mut stage, pid, 500, Stage::going_ahead);
    assert!(cut < linked / 5 && mended > linked * 9 / 10, "{linked}, {cut}, {mended}");
    stage.expect_exact_service(pid);
}

#[test]
fn a_live_output_saves_the_notes_round_trip_too() {
    let (mut stage, pid) = watching_at_a_station();
    let direct = stage.open_watching(2, Start::Fresh, Tracks::ALL);
    stage.settle(direct);
    stage.run(100);
    stage.send(pid, "frame 1");
    stage.run_until("it has been released", |stage| !stage.processes[pid].transients.is_empty());
    stage.run(NOTING / 2);
    assert_eq!(stage.processes[direct].transients, []);
    stage.run(NOTING);
    assert_eq!(stage.processes[direct].transients, stage.processes[pid].transients);
}

#[test]
fn what_a_station_releases_to_a_displaced_process_still_reaches_the_holder() {
    let (mut stage, displaced) = watching_at_a_station();
    let holder = stage.open_watching(1, Start::Afresh, Tracks::ALL);
    stage.settle(holder);
    stage.final_refusal(displaced);
    stream(&mut stage, holder, 200, Stage::going_ahead);
    stage.run(200);
    let process = &stage.processes[holder];
    assert_eq!((process.acknowledged, process.transients.len()), (200, 200));
}

#[test]
fn no_frame_is_missed_as_the_source_moves_and_the_link_comes_and_goes() {
    let (mut stage, pid) = watching_at_a_station();
    for (to, is_cut) in [(1, false), (2, true), (0, false), (1, true)] {
        (stage.wanted_source, stage.is_site_link_cut) = (Some(to), is_cut);
        stream(&mut stage, pid, 200, Stage::going_ahead);
        assert_eq!(stage.source(), Some(to));
    }
    stage.run(200);
    let numbers = Vec::from_iter(stage.processes[pid].transients.iter().map(|it| it.number.0));
    assert_eq!(numbers, Vec::from_iter(1..=800));
}

#[test]
fn a_fence_passes_on_only_what_no_station_is_about_to_release() {
    for is_cut in [false, true] {
        let (mut stage, pid) = watching_at_a_station();
        stage.is_site_link_cut = is_cut;
        stream(&mut stage, pid, 50, Stage::going_ahead);
        stage.wanted_source = Some(1);
        let passed_on = stream(&mut stage, pid, 200, Stage::being_passed_on);
        assert_eq!((stage.source(), passed_on > 0), (Some(1), is_cut));
        stage.expect_exact_service(pid);
    }
}

#[test]
fn a_source_is_spared_most_answers_while_the_station_releases() {
    let (mut stage, pid) = watching_at_a_station();
    let linked = stream(&mut stage, pid, 500, Stage::answers_from_stations);
    stage.is_site_link_cut = true;
    let cut = stream(&mut stage, pid, 500, Stage::answers_from_stations);
    assert!(linked < cut / 3, "{linked}, {cut}");
}
