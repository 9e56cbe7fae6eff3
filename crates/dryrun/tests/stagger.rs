//! Hosts rise, set and are drained at the same instant for all of a site's sessions.

use std::cell::RefCell;

use statite_dryrun::{Setup, run};
use statite_lab::scenario::Source;

const SESSIONS: usize = 16;

/// When each happened, in seconds.
#[derive(Default)]
struct Changes {
    bases: Vec<f64>,
    swaps: Vec<f64>,
    fences: Vec<f64>,
}

fn changes(keys: &str) -> Changes {
    let text = format!(
        r#"{keys}
        load = {{ state_mib = 4, video_rate = 0, telemetry_rate = 2 }}
        hosts = {{ cells = 4 }}
        sessions = [{{ count = {SESSIONS} }}]
        [sky]
        sites = ["north"]
        speedup = 2
        train = {{ hosts = 8, window_s = [83, 242], in_range = 2, overlap_s = 30 }}"#
    );
    let setup = Setup::new(Source { name: "train".into(), text }.parse(&[]).unwrap()).unwrap();
    let changes = RefCell::new(Changes::default());
    let trace = |line: &str| {
        let time = || line.split_whitespace().next().unwrap().parse::<f64>().unwrap();
        let mut changes = changes.borrow_mut();
        if line.contains("Seeding") {
            changes.bases.push(time());
        } else if line.contains("CrewProposed") && !line.contains("outgoing: []") {
            changes.swaps.push(time());
        } else if line.contains("Fencing") {
            changes.fences.push(time());
        }
    };
    let report = run(&setup, Some(&trace)).unwrap();
    assert!(report.sessions.iter().all(|it| it.refusals.is_empty()));
    changes.take()
}

/// No quarter of a second has over a quarter of the sessions.
#[track_caller]
fn assert_apart(times: &[f64]) {
    let near = |&start: &f64| times.iter().filter(|&&it| (start..start + 0.25).contains(&it)).count();
    assert!(times.len() >= SESSIONS && times.iter().all(|it| near(it) <= SESSIONS / 4), "{times:?}");
}

#[test]
fn sessions_in_several_cells_change_their_crews_at_different_times() {
    let Changes { bases, swaps, .. } = changes("duration = '50s'");
    assert_apart(&bases);
    assert_apart(&swaps);
}

#[test]
fn a_drain_moves_its_sessions_first_and_then_replaces_the_host_within_seconds() {
    let Changes { mut bases, swaps, fences } =
        changes("duration = '10s'\nfaults = [{ kind = 'drain', target = 0, at = '3s', for = '7s' }]");
    let (first, last) = (fences[0], fences[fences.len() - 1]);
    bases.retain(|&it| it > first - 0.25);
    assert!(last < first + 0.25 && bases[0] > last + 0.5, "{fences:?} {bases:?}");
    assert_apart(&bases);
    assert_eq!(swaps.iter().filter(|&&it| it < first + 6.0).count(), SESSIONS, "{swaps:?}");
}
