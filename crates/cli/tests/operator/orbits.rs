//! Replacing the element sets of a cluster that is serving.

use std::fs;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde_json::{Value, json};

use crate::fleet::{Fleet, HOSTS, eventually};
use crate::load::Load;
use crate::service::Service;

/// An OMM record of now, for a geostationary satellite at this longitude.
fn geostationary(object: u32, longitude: f64) -> Value {
    let now = SystemTime::now();
    let days_since_j2000 = (now.duration_since(UNIX_EPOCH).unwrap().as_secs_f64() - 946_728_000.0) / 86_400.0;
    let sidereal_angle = 280.460_618 + 360.985_647_366 * days_since_j2000;
    json!({
        "NORAD_CAT_ID": object, "EPOCH": humantime::format_rfc3339_micros(now).to_string().trim_end_matches('Z'),
        "MEAN_MOTION": 1.0027, "MEAN_ANOMALY": (sidereal_angle + longitude).rem_euclid(360.0),
        "ECCENTRICITY": 0.0001, "INCLINATION": 5.0, "RA_OF_ASC_NODE": 0.0, "ARG_OF_PERICENTER": 0.0,
        "BSTAR": 0.0, "MEAN_MOTION_DOT": 0.0, "MEAN_MOTION_DDOT": 0.0,
        "EPHEMERIS_TYPE": 0, "CLASSIFICATION_TYPE": "U", "ELEMENT_SET_NO": 1, "REV_AT_EPOCH": 1,
    })
}

#[test]
fn a_newer_catalogue_in_another_order_moves_a_session_off_a_satellite_that_has_gone() {
    let overhead = |host: u32| geostationary(100 + host, f64::from(host));
    let catalogue = Value::from_iter((0..HOSTS).map(overhead));
    let sky = format!(
        "places = [{{ name = 'farm', latitude = 0, longitude = 0 }}]
         elements = {{ text = '{catalogue}', min_elevation = 80 }}"
    );
    let (fleet, service) = (Fleet::under(&sky, 1, ""), Service::start());
    let load = Load::start(fleet.client(&fleet.create_probe("job", &service), 0));
    let [source, ..] = fleet.crew("job");

    let staying = (0..HOSTS).rev().filter(|&host| host != source).map(overhead);
    let newer = [geostationary(7, 0.0), geostationary(100 + source, 30.0)].into_iter().chain(staying);
    fs::write(fleet.path("newer.json"), Value::from_iter(newer).to_string()).unwrap();
    fleet.edit_cluster("cluster.toml", |file| {
        let sets = file.sky.elements.as_mut().unwrap();
        (sets.text, sets.file) = (None, Some("newer.json".into()));
    });
    assert_eq!(fleet.json("cluster apply")["confirmed"], HOSTS);
    eventually("the session has left that satellite", || {
        fleet.show("job")["source"].as_u64().is_some_and(|host| host != u64::from(source))
    });
    load.finish();
}

#[test]
fn status_says_that_a_running_clusters_element_sets_are_old() {
    let then = humantime::format_rfc3339_seconds(SystemTime::now() - Duration::from_secs(9 * 86_400));
    let old = |host: u32| {
        let mut record = geostationary(100 + host, f64::from(host));
        record["EPOCH"] = json!(then.to_string());
        record
    };
    let catalogue = Value::from_iter((0..HOSTS).map(old));
    let sky = format!(
        "places = [{{ name = 'farm', latitude = 0, longitude = 0 }}]
         elements = {{ text = '{catalogue}', min_elevation = 30 }}"
    );
    let status = Fleet::under(&sky, 1, "").text("status");
    assert!(status.contains("element set is 9 days old"), "{status}");
}
