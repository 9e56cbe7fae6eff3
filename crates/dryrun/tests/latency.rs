//! T1403: promise 9's limit on the median, free of a machine's noise.

use statite_dryrun::{Setup, run};
use statite_lab::scenario::Source;

const LIMIT_MS: f64 = 3.0;

/// Each session's median above the floor, and how many of its messages a station released.
fn smoke(site_delay_ms: Option<f64>) -> Vec<(f64, u32)> {
    let path = format!("{}/../../scenarios/smoke.toml", env!("CARGO_MANIFEST_DIR"));
    let mut scenario = Source::read(path.as_ref()).unwrap().parse(&[]).unwrap();
    scenario.links.site_delay_ms = site_delay_ms.unwrap_or(scenario.links.site_delay_ms);
    let report = run(&Setup::new(scenario).unwrap(), None).unwrap();
    report.sessions.iter().map(|it| (it.median_above_floor_ms.unwrap(), it.released_at_station)).collect()
}

#[test]
fn the_median_input_is_within_3_ms_of_the_floor() {
    let sessions = smoke(None);
    assert!(sessions.iter().all(|&(median, released)| median <= LIMIT_MS && released > 0), "{sessions:?}");
}

#[test]
fn it_is_not_if_the_link_between_the_stations_is_too_slow_to_release_anything() {
    let sessions = smoke(Some(60.0));
    assert!(sessions.iter().all(|&(median, released)| median > LIMIT_MS && released == 0), "{sessions:?}");
}
