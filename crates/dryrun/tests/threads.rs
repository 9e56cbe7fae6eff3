//! A run with enough sessions to be split over threads.

use statite_dryrun::{Setup, run};
use statite_lab::scenario::Source;

#[test]
fn a_large_run_is_the_same_on_any_number_of_threads() {
    let text = r#"duration = "4s"
        warm_up = "1s"
        load = { state_mib = 4, video_rate = 0, telemetry_rate = 5 }
        hosts = { cells = 2 }
        sessions = [{ count = 50 }]
        faults = [{ kind = "drain", target = "plane", session = "hornsea-1", at = "0s" }]
        [sky]
        sites = ["hornsea", "gemini"]
        shells = [{ planes = 32, sats = 50, altitude_km = 550, inclination = 53, min_elevation = 29 }]"#;
    let setup = Setup::new(Source { name: "large".into(), text: text.into() }.parse(&[]).unwrap()).unwrap();
    let [one, four] = [1, 4].map(|threads| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        pool.install(|| run(&setup, None)).unwrap()
    });
    assert!(one == four, "{one}\n{four}");
    assert!(one.sum(|it| it.handovers) > 0 && one.sum(|it| it.bases) > 0 && one.refusals() == 0, "{one}");
}
