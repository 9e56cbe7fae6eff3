//! Windows and routes that follow from orbits, against figures worked out by hand.

use std::collections::BTreeSet;
use std::time::Duration;

use serde_json::json;
use statite_sky::{ElementSets, HostId, SiteId, SiteList, Sky, SkyConfig};

use crate::{REFERENCE_SHELL, config, secs, sky};

fn reference() -> Sky {
    sky(&format!("sites = ['hornsea', 'bac-lieu']\n{REFERENCE_SHELL}"))
}

fn from_elements(text: String, place: &str) -> Sky {
    let elements = Some(ElementSets { text: Some(text), min_elevation: 29.0, ..<_>::default() });
    SkyConfig { elements, ..config(place) }.build().unwrap()
}

fn ms(delay: Duration) -> f64 {
    delay.as_secs_f64() * 1e3
}

fn direct_neighbours(sky: &Sky, host: HostId) -> Vec<u32> {
    let direct =
        |&to: &HostId| sky.route(host, to, Duration::ZERO).is_some_and(|route| route.links.len() == 1);
    sky.hosts().filter(direct).map(|to| to.0).collect()
}

#[test]
fn forty_wind_farms_are_built_in_and_most_are_in_northern_europe() {
    let places = SiteList::WindFarms.places("".as_ref()).unwrap();
    let northern =
        places.iter().filter(|place| place.latitude > 49.0 && (-11.0..30.0).contains(&place.longitude));
    assert_eq!((places.len(), northern.count()), (40, 28));
}

#[test]
fn the_reference_shell_has_the_expected_windows_and_delays() {
    let sky = reference();
    let windows = sky.windows(SiteId(0), secs(300.0), secs(3600.0));
    let longest = windows.iter().map(|window| window.set - window.rise).max().unwrap();
    assert!((secs(238.0)..secs(246.0)).contains(&longest), "{longest:?}");
    for window in windows {
        // At 29° a host 550 km up is 1,017 km away.
        let at_rise = sky.ground_delay(window.host, SiteId(0), window.rise).unwrap();
        assert!((3.37..3.41).contains(&ms(at_rise)), "{at_rise:?}");
    }
    // A fiftieth of a circle of 6,921 km.
    assert!((2.89..2.91).contains(&ms(sky.route(HostId(49), HostId(0), secs(77.0)).unwrap().delay)));
}

#[test]
fn the_search_for_windows_skips_none() {
    let eccentric = REFERENCE_SHELL.replace("planes = 32", "planes = 8, eccentricity = 0.03");
    for sky in [reference(), sky(&format!("sites = ['hornsea', 'bac-lieu']\n{eccentric}"))] {
        for (site, t) in sky.sites().flat_map(|site| (0..150).map(move |i| (site, secs(f64::from(i) * 13.7))))
        {
            let listed: BTreeSet<_> = sky.in_range(site, t).iter().map(|window| window.host).collect();
            let seen = sky.hosts().filter(|&host| sky.ground_delay(host, site, t).is_some()).collect();
            assert_eq!(listed, seen, "{site} at {t:?}");
        }
    }
}

#[test]
fn each_host_has_four_lasers_and_the_seam_allows_for_phasing() {
    assert_eq!(direct_neighbours(&reference(), HostId(1)), [0, 2, 51, 1550]);
    let polar = "sites = ['hornsea']
        shells = [{ planes = 6, sats = 11, altitude_km = 780, inclination = 86.4, arc_of_ascending_nodes = 180, min_elevation = 8 }]";
    assert_eq!(direct_neighbours(&sky(polar), HostId(1)), [0, 2, 12]);
}

#[test]
fn shells_are_not_linked_to_each_other() {
    let shell = "{ planes = 8, sats = 20, altitude_km = 900, inclination = 60, min_elevation = 10 }";
    let sky = sky(&format!("sites = ['hornsea']\nshells = [{shell}, {shell}]"));
    assert_eq!(sky.route(HostId(0), HostId(160), Duration::ZERO), None);
    assert_eq!(sky.plane(HostId(180)), Some(9));
    for salt in 0..20 {
        let crew = sky.first_crew(SiteId(0), salt, &[], Duration::ZERO).unwrap();
        assert!(crew.iter().all(|host| host.0 / 160 == crew[0].0 / 160), "{crew:?}");
    }
}

#[test]
fn planes_and_lasers_are_inferred_from_omm_records() {
    let record = |host: u32| {
        let (plane, slot) = (f64::from(host / 30), f64::from(host % 30));
        json!({
            "NORAD_CAT_ID": host + 1, "CLASSIFICATION_TYPE": "U", "EPOCH": "2026-01-01T00:00:00",
            "MEAN_MOTION": 15.05, "ECCENTRICITY": 0.0001, "INCLINATION": 53.0,
            "RA_OF_ASC_NODE": plane * 30.0, "ARG_OF_PERICENTER": 0.0, "MEAN_ANOMALY": slot * 12.0 + plane,
            "BSTAR": 0.0, "MEAN_MOTION_DOT": 0.0, "MEAN_MOTION_DDOT": 0.0,
            "ELEMENT_SET_NO": 1, "REV_AT_EPOCH": 1, "EPHEMERIS_TYPE": 0,
        })
    };
    let sky =
        from_elements(json!((0..360).map(record).collect::<Vec<_>>()).to_string(), "sites = ['hornsea']");
    assert_eq!(sky.hosts().map(|host| sky.plane(host)).collect::<BTreeSet<_>>().len(), 12);
    // The plane at 180° straddles the point where angles wrap.
    assert!((180..210).all(|host| sky.plane(HostId(host)) == sky.plane(HostId(180))));
    assert_eq!(direct_neighbours(&sky, HostId(65)), [35, 64, 66, 95]);
    assert!(sky.first_crew(SiteId(0), 1, &[], secs(100.0)).is_some());
}

/// At its epoch the station is 95.56° along an orbit whose node is at 247.46°, and the Earth has
/// turned 186.18°. That puts it about 350 km above 51.3° N, 160.2° E.
#[test]
fn a_two_line_set_puts_the_space_station_where_it_was() {
    let station = "ISS (ZARYA)
        1 25544U 98067A   08264.51782528 -.00002182  00000-0 -11606-4 0  2927
        2 25544  51.6416 247.4627 0006703 130.5360 325.0288 15.72125391563537";
    let places = "places = [{ name = 'below', latitude = 51.3, longitude = 160.2 },
                            { name = 'west', latitude = 51.3, longitude = 145 }]";
    let sky = from_elements(station.to_owned(), places);
    let overhead = sky.ground_delay(HostId(0), SiteId(0), Duration::ZERO).unwrap();
    assert!((1.1..1.25).contains(&ms(overhead)), "{overhead:?}");
    assert_eq!(sky.ground_delay(HostId(0), SiteId(1), Duration::ZERO), None);
}

#[test]
fn a_recovery_asks_the_hosts_that_took_over_from_its_crew_and_those_over_the_site_now() {
    let (sky, then, now) = (reference(), secs(600.0), secs(2400.0));
    let over = |time| sky.in_range(SiteId(0), time).iter().map(|window| window.host).collect::<Vec<_>>();
    let crew = &over(then)[..3];
    let left_at = sky.in_range(SiteId(0), then)[2].set;
    let asked = sky.possible_holders("hornsea", crew, now, now);
    assert!([left_at, now].into_iter().flat_map(over).all(|host| asked.contains(&host)));
    assert!(asked.len() < 100, "{} of 1,600 hosts are asked", asked.len());
}

#[test]
fn a_recovery_does_not_wait_for_another_shell() {
    let shell = "{ planes = 32, sats = 50, altitude_km = 550, inclination = 53, min_elevation = 29 }";
    let sky = sky(&format!("sites = ['hornsea']\nshells = [{shell}, {}]", shell.replace("550", "560")));
    let over: Vec<_> = sky.in_range(SiteId(0), secs(600.0)).iter().map(|window| window.host).collect();
    let (first, second): (Vec<_>, Vec<_>) = over.iter().partition(|host| host.0 < 1600);
    let asked = sky.possible_holders("hornsea", &first[..1], secs(600.0), secs(600.0));
    assert!(!second.is_empty() && first.iter().all(|host| asked.contains(host)));
    assert!(asked.iter().all(|host| host.0 < 1600), "no link leads to some of {asked:?}");
}

#[test]
fn a_recovery_from_disks_of_another_day_asks_the_hosts_that_took_over_then() {
    let (sky, then, now) = (reference(), secs(600.0), secs(90_000.0));
    let over = |time| sky.in_range(SiteId(0), time).iter().map(|window| window.host).collect::<Vec<_>>();
    let successors = over(sky.in_range(SiteId(0), then)[2].set);
    let asked = |stopped_at| sky.possible_holders("hornsea", &over(now)[..3], stopped_at, now);
    let asks_them = |stopped_at| successors.iter().all(|host| asked(stopped_at).contains(host));
    assert!(asks_them(then) && !asks_them(now));
    assert!(asked(then).len() < 100, "{} of 1,600 hosts are asked", asked(then).len());
}
