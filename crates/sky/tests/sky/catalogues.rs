//! Real element sets: their windows against Skyfield's, which `skyfield/windows.py` wrote down.

use std::path::Path;

use serde::Deserialize;
use statite_sky::{ElementSets, HostId, Place, SiteId, SkyConfig};

use crate::secs;

#[derive(Deserialize)]
struct Expected {
    file: String,
    host: HostId,
    place: Place,
    min_elevation: f64,
    duration_s: f64,
    windows: Vec<(f64, f64)>,
}

#[test]
fn windows_agree_with_skyfield_within_a_second() {
    let cases: Vec<Expected> = serde_json::from_str(include_str!("skyfield/windows.json")).unwrap();
    let mut errors = Vec::new();
    for Expected { file, host, place, min_elevation, duration_s, windows } in cases {
        let case = format!("{host} of {file} over {}", place.name);
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/sky/skyfield").join(file);
        let elements = Some(ElementSets { file: Some(path), min_elevation, ..ElementSets::default() });
        let sky = SkyConfig { elements, places: vec![place], ..SkyConfig::default() }.build().unwrap();

        let mut found = sky.windows(SiteId(0), secs(0.0), secs(duration_s));
        found.retain(|window| window.host == host && !window.rise.is_zero() && window.set < secs(duration_s));
        assert_eq!(found.len(), windows.len(), "{case}");
        for (window, (rise, set)) in found.iter().zip(windows) {
            let error = window.rise.abs_diff(secs(rise)).max(window.set.abs_diff(secs(set)));
            errors.push((error, case.clone(), rise));
        }
    }
    errors.sort_by_key(|&(error, ..)| error);
    let [median, worst] = [errors.len() / 2, errors.len() - 1].map(|rank| &errors[rank]);
    println!("of {} windows, the median is {median:?} and the worst {worst:?}", errors.len());
    assert!(errors.len() > 100 && worst.0 < secs(1.0));
}
