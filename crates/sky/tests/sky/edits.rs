//! A pinned sky survives the edits that an operator makes, or refuses them.

use std::time::{Duration, SystemTime};

use statite_sky::{ElementSets, HostId, SkyConfig, Window};

use crate::{config, secs};

const TWO_OBJECTS: &str = include_str!("skyfield/2018.tle");
const LATER_OBJECT: &str = include_str!("skyfield/2024.tle");

fn pinned(mut config: SkyConfig) -> SkyConfig {
    let before = windows(&config);
    config.pin().unwrap();
    assert_eq!(windows(&config), before);
    toml::from_str(&toml::to_string(&config).unwrap()).unwrap()
}

fn windows(config: &SkyConfig) -> Vec<Window> {
    let sky = config.build().unwrap();
    let windows = sky.windows(sky.site_named("hornsea").unwrap(), Duration::ZERO, secs(86_400.0));
    assert!(!windows.is_empty());
    windows
}

fn catalogue(text: &str) -> SkyConfig {
    let elements = Some(ElementSets { text: Some(text.into()), min_elevation: 25.0, ..<_>::default() });
    SkyConfig { elements, ..config("sites = ['hornsea']") }
}

fn with_text(mut config: SkyConfig, text: String) -> SkyConfig {
    config.elements.as_mut().unwrap().text = Some(text);
    config
}

#[test]
fn a_catalogue_in_another_order_with_a_newer_object_moves_no_host() {
    let before = pinned(catalogue(TWO_OBJECTS));
    let (station, other) = TWO_OBJECTS.split_at(TWO_OBJECTS.find("FLOCK").unwrap());
    let after = with_text(before.clone(), [LATER_OBJECT, other, station].concat());
    assert_eq!(windows(&after), windows(&before));
}

#[test]
fn a_host_that_drops_out_of_the_catalogue_must_be_retired_and_leaves_its_number_unused() {
    let before = pinned(catalogue(TWO_OBJECTS));
    let mut after = with_text(before.clone(), TWO_OBJECTS[TWO_OBJECTS.find("FLOCK").unwrap()..].into());
    let error = after.build().unwrap_err().to_string();
    assert!(error.contains("host 0 is object 25544, which has no element set"), "{error}");

    let mut unlisted = after.clone();
    unlisted.elements.as_mut().unwrap().hosts.remove(0);
    assert_eq!(unlisted.build().unwrap_err().key, "elements.hosts");

    after.elements.as_mut().unwrap().hosts[0].object = None;
    let mut expected = windows(&before);
    expected.retain(|window| window.host == HostId(1));
    assert_eq!(windows(&after), expected);
}

#[test]
fn a_site_keeps_its_lag_behind_a_train_when_sites_are_reordered() {
    let before = pinned(config("sites = ['a', 'hornsea']\ntrain = { site_lag_s = 20 }"));
    let after = SkyConfig { sites: ["hornsea", "b", "a"].map(String::from).into(), ..before.clone() };
    assert_eq!(windows(&after), windows(&before));
}

#[test]
fn shells_cannot_change_places() {
    let shell =
        |km| format!("{{ planes = 2, sats = 20, altitude_km = {km}, inclination = 60, min_elevation = 10 }}");
    let mut config =
        pinned(config(&format!("sites = ['hornsea']\nshells = [{}, {}]", shell(900), shell(1200))));
    config.shells.reverse();
    assert_eq!(config.build().unwrap_err().key, "shells[0].first_host");
}

/// The station's set is the newest, at 2018-05-15T14:50:33.547Z.
#[test]
fn real_satellites_rise_at_the_same_instant_whenever_the_cluster_was_set_up() {
    let newest = SystemTime::UNIX_EPOCH + secs(1_526_395_833.547);
    let last_rise = |epoch: SystemTime, config: &SkyConfig| {
        let until = (newest + secs(86_400.0)).duration_since(epoch).unwrap();
        let sky = config.build().unwrap();
        epoch + sky.windows(sky.site_named("hornsea").unwrap(), Duration::ZERO, until).last().unwrap().rise
    };
    let truth = last_rise(newest, &catalogue(TWO_OBJECTS));
    for now in [newest + secs(40_000.0), newest - secs(5_000.0)] {
        let mut config = SkyConfig { start_s: 300.0, ..pinned(catalogue(TWO_OBJECTS)) };
        let epoch = config.align_with_real_time(now).unwrap().unwrap();
        let error = last_rise(epoch, &config).duration_since(truth).unwrap_or_else(|early| early.duration());
        assert!(epoch <= now && error < secs(0.02), "{error:?}");
    }
}
