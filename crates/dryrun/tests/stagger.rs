//! Hosts rise and set at the same instant for all of a site's sessions.

use std::cell::RefCell;

use statite_dryrun::{Setup, run};
use statite_lab::scenario::Source;

const SESSIONS: usize = 16;

/// The most of these times, in seconds, that fall within a quarter of a second.
fn most_together(times: &[f64]) -> usize {
    let near = |&start: &f64| times.iter().filter(|&&it| (start..start + 0.25).contains(&it)).count();
    times.iter().map(near).max().unwrap_or_default()
}

#[test]
fn sessions_in_several_cells_change_their_crews_at_different_times() {
    let text = format!(
        r#"duration = "50s"
        load = {{ state_mib = 4, video_rate = 0, telemetry_rate = 2 }}
        hosts = {{ cells = 4 }}
        sessions = [{{ count = {SESSIONS} }}]
        [sky]
        sites = ["north"]
        speedup = 2
        train = {{ hosts = 8, window_s = [83, 242], in_range = 2, overlap_s = 30 }}"#
    );
    let setup = Setup::new(Source { name: "train".into(), text }.parse(&[]).unwrap()).unwrap();
    let (bases, swaps) = (RefCell::new(Vec::new()), RefCell::new(Vec::new()));
    let trace = |line: &str| {
        let time = || line.split_whitespace().next().unwrap().parse::<f64>().unwrap();
        if line.contains("Seeding") {
            bases.borrow_mut().push(time());
        } else if line.contains("CrewProposed") && !line.contains("outgoing: []") {
            swaps.borrow_mut().push(time());
        }
    };
    let report = run(&setup, Some(&trace)).unwrap();
    assert!(report.sessions.iter().all(|it| it.refusals.is_empty()));
    for times in [bases.take(), swaps.take()] {
        assert!(times.len() >= SESSIONS && most_together(&times) <= SESSIONS / 4, "{times:?}");
    }
}
