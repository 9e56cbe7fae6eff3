//! Placement followed for a long time, and what the forecast makes of it.

use statite_sky::forecast::{Admission, Demand, Drain, Drained, Forecast, Resources, SessionDemand};
use statite_sky::{CellId, SiteId, Sky};

use crate::{REFERENCE_SHELL, secs, sky};

fn demand(sky: &Sky, per_site: usize, seconds: f64) -> Demand {
    let copy = Resources { cores: 0.05, memory_mib: 256.0, disk_mib: 512.0, ..Resources::default() };
    let sites = sky.sites().flat_map(|site| std::iter::repeat_n(site, per_site));
    let sessions = sites.zip(0..).map(|(site, salt)| SessionDemand {
        site,
        salt,
        cell: CellId::FIRST,
        copy,
        base_mib: 256.0,
        log_mbit: 8.0,
    });
    Demand { sessions: sessions.collect(), duration: secs(seconds), admission: None, drains: Vec::new() }
}

fn at_most(copies: usize) -> Option<Admission> {
    Some(std::sync::Arc::new(move |_, held| held.len() <= copies))
}

fn broken(forecast: &Forecast) -> Vec<&'static str> {
    forecast.verdicts().iter().filter(|verdict| !verdict.can_be_met).map(|verdict| verdict.promise).collect()
}

#[test]
fn the_reference_sky_gives_near_hops_and_a_standby() {
    let sky = sky(&format!("site_list = 'wind-farms'\n{REFERENCE_SHELL}"));
    let forecast = sky.forecast(&demand(&sky, 2, 1200.0));
    assert!(forecast.hops_ms(None).share_under(8.0).unwrap() >= 0.97);
    assert!(forecast.share(|site| site.standby_s) >= 0.99);
    assert!(forecast.share(|site| site.plane_s[2]) < 0.01);
    assert!(forecast.stays_s().quantile(0.05).unwrap() >= 60.0);
    assert_eq!(broken(&forecast), [""; 0]);
}

#[test]
fn a_far_handover_pauses_for_three_hops_or_one_or_for_the_way_through_the_site() {
    let pairs = (0..6).map(|pair| format!("{{ between = [{}, {}], delay_ms = 3 }}", 2 * pair, 2 * pair + 1));
    let links = pairs.collect::<Vec<_>>().join(", ");
    for (far_handovers, pause_ms) in [("plain", 144.0), ("prepared", 50.0), ("forwarded", 5.6)] {
        let sky = sky(&format!(
            "sites = ['a']\ntrain = {{ hosts = 12 }}\nhop_ms = 50\nlinks = [{links}]\nfar_handovers = '{far_handovers}'"
        ));
        let forecast = sky.forecast(&demand(&sky, 4, 1500.0));
        let found = forecast.pauses_ms().quantile(0.95).unwrap();
        assert!((found - pause_ms).abs() < 0.01, "{far_handovers}: {found} ms");
        assert_eq!(forecast.ground.is_some_and(|ground| ground.growth < 0.05), far_handovers == "forwarded");
        assert_eq!(broken(&forecast).is_empty(), far_handovers == "forwarded", "{forecast}");
    }
}

#[test]
fn a_chain_of_far_hops_is_better_than_a_gap_in_service() {
    for far_handovers in ["plain", "prepared"] {
        let sky = sky(&format!(
            "sites = ['a']\ntrain = {{ hosts = 12 }}\nhop_ms = 80\nfar_handovers = '{far_handovers}'"
        ));
        assert_eq!(broken(&sky.forecast(&demand(&sky, 4, 1500.0))), ["pause"]);
    }
}

#[test]
fn a_sparse_shell_keeps_the_pause_only_with_forwarders_and_room_on_the_ground() {
    let broken_with = |keys: &str| {
        let shell = "{ planes = 72, sats = 22, altitude_km = 550, inclination = 53, min_elevation = 25 }";
        let sky = sky(&format!(
            "sites = ['hornsea', 'vineyard-wind', 'greater-changhua']\nshells = [{shell}]\n{keys}"
        ));
        broken(&sky.forecast(&demand(&sky, 3, 2400.0)))
    };
    assert_eq!(broken_with(""), ["pause"]);
    assert_eq!(broken_with("far_handovers = 'forwarded'"), [""; 0]);
    assert!(broken_with("far_handovers = 'forwarded'\nground_mbit = 20").contains(&"ground"));
}

#[test]
fn no_host_of_a_train_is_seeded_twice_in_one_pass_at_any_speed() {
    for speedup in [1.0, 4.0, 8.0] {
        let sky = sky(&format!("sites = ['a']\nspeedup = {speedup}\ntrain = {{ hosts = 12 }}"));
        let forecast = sky.forecast(&demand(&sky, 4, 4000.0 / speedup));
        let passes = sky.windows(SiteId(0), secs(0.0), forecast.duration).len();
        assert!(forecast.bases <= 4 * passes, "{} bases for {passes} passes at {speedup}", forecast.bases);
        assert_eq!(broken(&forecast), [""; 0], "at {speedup}: {forecast}");
    }
}

#[test]
fn a_chain_that_visits_every_host_costs_one_base_per_handover() {
    let sky = sky("sites = ['a']\ntopology = 'ring'\ntrain = { window_s = [160, 242] }");
    let forecast = sky.forecast(&demand(&sky, 4, 4000.0));
    assert!(forecast.bases <= forecast.hops_ms(None).values().len() + 4, "{forecast}");
    assert_eq!(broken(&forecast), [""; 0]);
}

#[test]
fn limits_are_of_one_process_and_every_copy_is_placed() {
    let sky = sky(&format!("sites = ['hornsea']\n{REFERENCE_SHELL}"));
    let mut demand = Demand { admission: at_most(12), ..demand(&sky, 24, 900.0) };
    demand.sessions[12..].iter_mut().for_each(|session| session.cell = CellId(1));
    let forecast = sky.forecast(&demand);
    assert!(forecast.declined == 0 && forecast.host_needs().memory_mib > 12.0 * 256.0);
    let busiest = &forecast.hosts[0];
    let there = forecast.placements.iter().filter(|it| it.host == busiest.host);
    assert_eq!(there.filter(|it| (it.from..it.until).contains(&busiest.at)).count(), busiest.copies);
}

#[test]
fn hosts_are_never_filled_past_their_limit() {
    let sky = sky(&format!("sites = ['hornsea']\n{REFERENCE_SHELL}"));
    let free = demand(&sky, 24, 900.0);
    assert!(sky.forecast(&free).host_needs().memory_mib > 12.0 * 256.0);
    let forecast = sky.forecast(&Demand { admission: at_most(12), ..free });
    assert!(forecast.host_needs().memory_mib <= 12.0 * 256.0 && forecast.declined > 0);
    assert!(forecast.share(|site| site.served_s) > 0.99, "{forecast}");
}

/// K902.
#[test]
fn one_session_among_many_that_no_host_takes_breaks_a_promise() {
    let sky = sky(&format!("sites = ['hornsea']\n{REFERENCE_SHELL}"));
    let admission: Admission = std::sync::Arc::new(|_, held| !held.contains(&0));
    let forecast = sky.forecast(&Demand { admission: Some(admission), ..demand(&sky, 200, 10.0) });
    assert!(broken(&forecast).contains(&"overhead"), "{forecast}");
}

#[test]
fn sessions_leave_a_drained_plane_and_stay_served() {
    let sky = sky(&format!("sites = ['hornsea']\n{REFERENCE_SHELL}"));
    let drains = vec![Drain { hosts: Drained::PlaneOf(0), during: secs(180.0)..secs(300.0) }];
    let forecast = sky.forecast(&Demand { drains, ..demand(&sky, 12, 400.0) });
    let planes_at = |at: f64| -> Vec<_> {
        let stays = forecast.stays.iter().filter(|stay| (stay.from..stay.until).contains(&secs(at)));
        stays.map(|stay| sky.plane(stay.host)).collect()
    };
    let drained = planes_at(179.0)[0];
    assert!(!planes_at(200.0).contains(&drained) && !planes_at(299.0).contains(&drained), "{forecast}");
    assert!(forecast.share(|site| site.served_s) > 0.999, "{forecast}");
}

#[test]
fn each_verdict_fails_under_a_sky_that_breaks_its_promise() {
    let gap = "period_s = 400\npasses = [{ host = 0, rise_s = 0, set_s = 100 },
        { host = 1, rise_s = 120, set_s = 300 }, { host = 2, rise_s = 250, set_s = 430 }]";
    let cases = [
        ("pause", "train = {}\nhop_ms = 11"),
        ("coverage", gap),
        ("overhead", "train = {}\nclasses = [{ hosts = [3, 4, 5], speed = 0.01 }]"),
        ("standby", "train = { in_range = 1 }"),
        ("moves", "train = {}\nspeedup = 60"),
        ("links", "train = {}\nlink_mbit = 9"),
        ("seeding", "train = {}\nlink_mbit = 30"),
    ];
    for (promise, text) in cases {
        let sky = sky(&format!("sites = ['a']\n{text}"));
        let forecast = sky.forecast(&demand(&sky, 4, 900.0 / sky.speedup()));
        assert!(broken(&forecast).contains(&promise), "{text}: {forecast}");
    }
}

#[test]
fn seeding_fails_only_on_links_that_are_too_thin() {
    let is_late = |mbit| {
        let sky = sky(&format!("sites = ['a']\ntrain = {{}}\nlink_mbit = {mbit}"));
        broken(&sky.forecast(&demand(&sky, 4, 900.0))).contains(&"seeding")
    };
    assert_eq!([30, 35, 60].map(is_late), [true, false, false]);
}

#[test]
fn gaps_are_listed_and_names_are_escaped() {
    let sky = sky(
        "sites = ['a, <b>']\npasses = [{ host = 0, rise_s = 0, set_s = 100 }, { host = 2, rise_s = 120, set_s = 300 }]",
    );
    let forecast = sky.forecast(&demand(&sky, 1, 310.0));
    let (_, gaps) = forecast.csv_files(&sky).into_iter().find(|(name, _)| *name == "gaps.csv").unwrap();
    assert_eq!(gaps, "site,from_s,until_s\n\"a, <b>\",100.000,120.000\n\"a, <b>\",300.000,310.000\n");
    assert!(forecast.picture(&sky, "").contains("a, &lt;b>"));
}

#[test]
fn spare_routes_carry_the_bases_that_one_route_cannot() {
    let [one, four] = [false, true].map(|priority| {
        let sky = sky(&format!(
            "sites = ['hornsea']\nlink_mbit = 100\nlink_priority = {priority}\n{REFERENCE_SHELL}"
        ));
        let mut demand = demand(&sky, 1, 1800.0);
        (demand.sessions[0].base_mib, demand.sessions[0].log_mbit) = (1500.0, 1.0);
        sky.forecast(&demand).share(|site| site.standby_s)
    });
    assert!(four > one + 0.1, "a standby for {one} of the time with one route, and for {four} with four");
}
