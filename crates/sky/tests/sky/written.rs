//! Written passes, trains and their links.

use std::time::Duration;

use statite_sky::{Engine, HostId, HostTraits, SiteId, Sky, Window};

use crate::{REFERENCE_SHELL, config, secs, sky};

const TWO_PASSES: &str = r#"
    speedup = 10
    period_s = 1000
    reach_before_s = 50
    reach_after_s = 20
    sites = ["north", "south"]
    passes = [
        { host = 0, rise_s = -10, set_s = 100 },
        { host = 1, rise_s = 80, set_s = 200, sites = ["south"], ground_ms = 2, speed = 0.5, engine = "winch" },
    ]"#;

fn path(sky: &Sky, from: u32, to: u32) -> Option<Vec<u32>> {
    let route = sky.route(HostId(from), HostId(to), Duration::ZERO)?;
    assert_eq!(route.delay, route.links.iter().map(|link| link.delay).sum());
    Some(route.links.iter().map(|link| link.to.0).collect())
}

#[test]
fn windows_are_sped_up_and_come_round_again() {
    let sky = sky(TWO_PASSES);
    let (north, south, host) = (SiteId(0), SiteId(1), HostId(1));
    assert_eq!(
        sky.window(host, south, secs(109.0)),
        Some(Window { host, rise: secs(108.0), set: secs(120.0) })
    );
    assert_eq!(sky.ground_delay(host, south, secs(8.0)), Some(Duration::from_millis(2)));
    assert_eq!(sky.ground_delay(host, south, secs(20.0)), None);
    assert_eq!(sky.ground_delay(host, north, secs(9.0)), None);
    assert_eq!(
        sky.in_range(north, secs(0.0)),
        [Window { host: HostId(0), rise: secs(0.0), set: secs(10.0) }]
    );
    assert_eq!(sky.traits(host), HostTraits { speed: 0.5, engine: Engine::Winch });
}

#[test]
fn a_route_needs_both_ends_within_reach() {
    let sky = sky(TWO_PASSES);
    let routed = |t| sky.route(HostId(0), HostId(1), secs(t)).is_some();
    assert_eq!([2.9, 3.1, 11.9, 12.1, 103.1].map(routed), [false, true, true, false, true]);
}

#[test]
fn what_does_not_exist_is_never_there() {
    let sky = sky(TWO_PASSES);
    assert_eq!(sky.route(HostId(0), HostId(9), secs(5.0)), None);
    assert_eq!(sky.ground_delay(HostId(9), SiteId(0), secs(5.0)), None);
    assert_eq!(sky.in_range(SiteId(9), secs(5.0)), []);
}

#[test]
fn traffic_takes_the_quickest_links() {
    let train = "sites = ['a']\nreach_before_s = 1e6\ntrain = { hosts = 8 }\n";
    assert_eq!(path(&sky(train), 0, 5), Some(vec![5]));

    let ring = sky(&format!("{train}topology = 'ring'\nlinks = [{{ between = [1, 4], mbit = 100 }}]"));
    assert_eq!(path(&ring, 0, 6), Some(vec![7, 6]));
    assert_eq!(path(&ring, 0, 4), Some(vec![1, 4]));
    let links = ring.route(HostId(4), HostId(0), Duration::ZERO).unwrap().links;
    assert_eq!(
        links.iter().map(|link| link.bits_per_second).collect::<Vec<_>>(),
        [100_000_000, 2_500_000_000]
    );

    let listed = sky(&format!("{train}topology = 'listed'\nlinks = [{{ between = [1, 4] }}]"));
    assert_eq!((path(&listed, 4, 1), path(&listed, 4, 2)), (Some(vec![1]), None));
}

#[test]
fn a_train_keeps_its_windows_and_its_depth_across_rounds() {
    for depth in 1..=3 {
        let sky = sky(&format!("sites = ['a']\ntrain = {{ hosts = 7, in_range = {depth}, seed = {depth} }}"));
        for window in sky.windows(SiteId(0), secs(300.0), secs(5000.0)) {
            assert!((secs(83.0)..=secs(242.0)).contains(&(window.set - window.rise)), "{window:?}");
            assert!(sky.in_range(SiteId(0), window.set + secs(0.001)).len() >= depth);
            assert!(sky.in_range(SiteId(0), window.set - secs(29.9)).len() > depth);
        }
    }
}

#[test]
fn classes_are_dealt_in_turn_unless_they_list_hosts() {
    let sky = sky(
        "sites = ['a']\ntrain = {}\nclasses = [{ speed = 1.3 }, { speed = 0.5 }, { hosts = [2], speed = 0.1 }]",
    );
    assert_eq!([0, 1, 2, 3, 4].map(|host| sky.traits(HostId(host)).speed), [1.3, 0.5, 0.1, 0.5, 1.3]);
}

#[test]
fn a_wrong_value_is_an_error_that_names_its_key() {
    let pass = "{ host = 0, rise_s = 0, set_s = 10 }";
    let cases = [
        ("passes", String::new()),
        ("passes", format!("train = {{}}\n{REFERENCE_SHELL}")),
        ("speedup", "train = {}\nspeedup = nan".to_owned()),
        ("train.hosts", "train = { hosts = 2 }".to_owned()),
        ("train.overlap_s", "train = { overlap_s = 100 }".to_owned()),
        ("links[0].between", "train = {}\nlinks = [{ between = [0, 12] }]".to_owned()),
        ("classes[0].speed", "train = {}\nclasses = [{ speed = 0 }]".to_owned()),
        ("passes[1].set_s", format!("passes = [{pass}, {{ host = 1, rise_s = 5, set_s = 5 }}]")),
        ("passes[1].rise_s", format!("passes = [{pass}, {pass}]")),
        ("passes[0].set_s", format!("passes = [{pass}]\nperiod_s = 10")),
        ("passes[0].host", "passes = [{ host = 4294967295, rise_s = 0, set_s = 1 }]".to_owned()),
        ("passes[0].sites", "passes = [{ host = 0, rise_s = 0, set_s = 1, sites = ['b'] }]".to_owned()),
        ("hop_ms", format!("{REFERENCE_SHELL}\nhop_ms = 2")),
        ("shells[0].sats", REFERENCE_SHELL.replace("sats = 50", "sats = 5")),
        ("elements.text", "elements = { min_elevation = 25, text = \"1 2\\n2 3\" }".to_owned()),
        ("elements.file", "elements = { min_elevation = 25, file = 'no-such-file' }".to_owned()),
    ];
    for (key, text) in cases {
        let error = config(&format!("sites = ['gemini']\n{text}")).build().unwrap_err();
        assert_eq!(error.key, key, "{text}: {error}");
    }
    assert_eq!(config(&format!("sites = ['atlantis']\n{REFERENCE_SHELL}")).build().unwrap_err().key, "sites");
}

#[test]
fn a_recovery_asks_every_host_that_rose_while_its_crew_could_be_reached() {
    let sky = sky("sites = ['farm']
        passes = [
            { host = 0, rise_s = 0, set_s = 100, reach_after_s = 200 },
            { host = 1, rise_s = 110, set_s = 200, reach_after_s = 1 },
            { host = 2, rise_s = 250, set_s = 400, reach_after_s = 1 },
            { host = 3, rise_s = 500, set_s = 600, reach_before_s = 1, reach_after_s = 1 },
            { host = 0, rise_s = 2000, set_s = 3000 },
        ]");
    let asked = |stopped_at| sky.possible_holders("farm", &[HostId(0)], secs(stopped_at), secs(2100.0));
    assert_eq!(asked(50.0), [0, 1, 2].map(HostId));
    assert_eq!(asked(2099.0), [HostId(0)]);
}
