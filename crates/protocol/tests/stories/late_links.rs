//! Links that deliver everything, late. The session leaves a host whose own links are late, and stays if no move helps.

use statite_protocol::Notice;

use crate::stage::Stage;

/// The hosts that have taken over since the first, by a fence or an election.
pub fn moves(stage: &Stage) -> Vec<usize> {
    stage.notices.iter().filter(|it| matches!(it.1, Notice::TookOver { .. })).map(|it| it.0).skip(1).collect()
}

/// Runs for so long, with a delay that rises steadily to `lag` in `ramp` milliseconds.
fn run_late(stage: &mut Stage, milliseconds: u64, (lag, ramp): (u64, u64), impose: impl Fn(&mut Stage, u64)) {
    for elapsed in 1..=milliseconds {
        impose(stage, lag.min(lag * elapsed / ramp.max(1)));
        stage.run(1);
    }
}

/// T2741.
#[test]
fn a_client_that_is_late_to_every_host_soon_stops_moving_its_session() {
    for lag in [300, 500, 800, 1300, 2000] {
        let [(moved, served), (_, served_in_place)] = [vec![], vec![1, 2, 3, 4, 5]].map(|out_of_range| {
            let mut stage = Stage::serving();
            (stage.out_of_range, stage.ground_links.lag) = (out_of_range, [[lag; 2]; 6]);
            stage.run(25_000);
            (moves(&stage), stage.acknowledged)
        });
        println!("{lag} ms late: it moved to {moved:?} and served {served}, or {served_in_place} in place");
        assert!(moved.len() <= 3, "{lag} ms late, it moved to {moved:?}");
        assert!(
            10 * served >= 7 * served_in_place,
            "{lag} ms late: {served} served, or {served_in_place} in place"
        );
    }
}

/// T3382. It shows no progress, like one that gets nothing.
#[test]
fn so_does_an_idle_one() {
    for lag in [400, 800] {
        let mut stage = Stage::serving();
        (stage.client_idle, stage.ground_links.lag) = (true, [[lag; 2]; 6]);
        stage.run(50_000);
        assert!(moves(&stage).len() <= 2, "{lag} ms late, it moved to {:?}", moves(&stage));
    }
}

/// T2621 and T2622.
#[test]
fn a_source_whose_ground_link_is_late_is_left_once_and_nobody_is_refused() {
    for delay in [(700, 0), (800, 0), (1300, 0), (2000, 0), (2000, 4000), (800, 1000)] {
        for ways in [[1, 1], [1, 0], [0, 1]] {
            let mut stage = Stage::serving();
            stage.ground_links.delays_notes = true;
            run_late(&mut stage, 8000, delay, |stage, lag| {
                stage.ground_links.lag[0] = ways.map(|it| it * lag)
            });
            let story = format!("{delay:?} {ways:?}: {:?}, a wait of {} ms", moves(&stage), stage.worst_wait);
            assert!(stage.refusals.is_empty() && stage.worst_wait < 2000, "{story}");
            assert!(moves(&stage).len() <= 1, "{story}");
        }
    }
}

#[test]
fn futile_moves_do_not_hold_a_session_on_a_host_that_hears_nobody() {
    let mut stage = Stage::serving();
    stage.ground_links.lag = [[1300; 2]; 6];
    stage.run(15_000);
    let held_on = stage.source();
    stage.deaf = held_on;
    stage.run(2500);
    assert_ne!(stage.source(), held_on);
}

#[test]
fn nor_for_long_on_one_that_nobody_hears() {
    let mut stage = Stage::serving();
    stage.ground_links.lag = [[1300; 2]; 6];
    stage.run(15_000);
    let held_on = stage.source();
    (stage.mute, stage.ground_links.lag) = (held_on, [[0; 2]; 6]);
    stage.run(7000);
    assert_ne!(stage.source(), held_on);
}

/// T3041.
#[test]
fn moves_that_were_futile_for_a_far_client_do_not_hold_a_session_on_a_host_that_another_cannot_hear() {
    for far_for in [10_000, 36_000, 100_000] {
        let mut stage = Stage::serving();
        let near = stage.join(7);
        stage.ground_links.lag = [[400; 2]; 6];
        stage.run(far_for);
        let (held_on, before) = (stage.source(), moves(&stage).len());
        stage.processes[near].deaf_to = held_on;
        stage.run(1500);
        assert!(before > 0 && stage.source() != held_on, "after {far_for} ms and {before} moves");
        stage.run(10_000);
        assert_eq!((moves(&stage).len(), &stage.processes[near].refusals[..]), (before + 1, &[][..]));
    }
}

#[test]
fn a_move_that_helped_does_not_delay_the_next() {
    let mut stage = Stage::serving();
    for _ in 0..4 {
        let source = stage.source().unwrap();
        stage.ground_links.lag = std::array::from_fn(|host| [if host == source { 800 } else { 0 }; 2]);
        stage.run(7000);
    }
    assert_eq!((moves(&stage).len(), &stage.refusals[..]), (4, &[][..]));
}

/// T2623.
#[test]
fn a_queue_that_fills_between_the_source_and_its_crew_gets_nobody_refused() {
    for delay in [(1000, 1500), (1000, 700), (1000, 300), (380, 600), (500, 800), (1000, 4000), (2000, 1500)]
    {
        for (phase, is_idle) in (0..50).step_by(7).zip([false, true].into_iter().cycle()) {
            let mut stage = Stage::serving();
            stage.client_idle = is_idle;
            stage.run(1000 + phase);
            stage.client_idle = false;
            run_late(&mut stage, 5000, delay, |stage, lag| stage.mesh.lag_at[0] = lag);
            let story = format!("{delay:?} {phase}: {:?}, a wait of {} ms", moves(&stage), stage.worst_wait);
            let limit = if delay.0 < delay.1 { 1000 } else { 2000 };
            assert!(stage.refusals.is_empty() && stage.worst_wait < limit, "{story}");
        }
    }
}

/// T2473. The complaint is withdrawn only a round trip after the first turn.
#[test]
fn a_complaint_from_before_a_slow_start_moves_nothing() {
    let mut stage = Stage::founded();
    stage.ground_links.lag = [[250; 2]; 6];
    for is_compiling in [true, false] {
        stage.hosts.iter_mut().for_each(|host| host.copy_stalled = is_compiling);
        stage.run(3000);
    }
    stage.expect_service();
    assert_eq!(moves(&stage), [0; 0]);
}

#[test]
fn nor_does_one_from_before_the_source_rose() {
    let mut stage = Stage::serving();
    stage.out_of_range = vec![0, 1, 2, 3, 4, 5];
    stage.run(3000);
    stage.out_of_range.clear();
    stage.run(3000);
    assert_eq!((moves(&stage), stage.is_refused()), (vec![], false));
}
