//! What stations that release their clients' messages save.

use statite_dryrun::{Setup, run};
use statite_lab::scenario::Source;

/// Light takes about 2.8 ms each way.
const GROUND_ROUND_TRIP_MS: f64 = 5.0;

/// Each session's median above the floor, and how many of its messages a station released.
fn smoke(site_delay_ms: Option<f64>) -> Vec<(f64, u32)> {
    let path = format!("{}/../../scenarios/smoke.toml", env!("CARGO_MANIFEST_DIR"));
    let mut scenario = Source::read(path.as_ref()).unwrap().parse(&[]).unwrap();
    scenario.links.site_delay_ms = site_delay_ms.unwrap_or(scenario.links.site_delay_ms);
    let report = run(&Setup::new(scenario).unwrap(), None).unwrap();
    report.sessions.iter().map(|it| (it.median_above_floor_ms.unwrap(), it.released_at_station)).collect()
}

/// Each session has 600 inputs.
#[test]
fn the_link_between_the_stations_saves_the_median_input_a_round_trip_to_the_ground() {
    for ((median, released), (without, in_vain)) in smoke(None).into_iter().zip(smoke(Some(60.0))) {
        assert!(released > 500 && in_vain < 10, "{released} and {in_vain} messages were released");
        assert!(median + GROUND_ROUND_TRIP_MS < without, "{median} ms against {without}");
    }
}
