//! Where promise 16 applies, and what a dry run makes of it.

use std::time::Duration;

use statite_check::Resource;
use statite_dryrun::{Load, Report, Setup, overloads, run};
use statite_lab::scenario::{Scenario, Source};

fn named(name: &str) -> Scenario {
    let path = format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    Source::read(path.as_ref()).unwrap().parse(&[]).unwrap()
}

/// Six sessions at each of two sites, with 100 inputs a second each. Only those of `north` have capped hosts.
fn capped(cap: &str) -> Setup {
    let pass = |host, site| format!("{{ host = {host}, rise_s = -9, set_s = 99, sites = ['{site}'] }},");
    let passes: String = (0..6).map(|host| pass(host, ["north", "south"][host / 3])).collect();
    let text = format!(
        "duration = '10s'
        load = {{ state_mib = 1, video_rate = 0, telemetry_rate = 100 }}
        sessions = [{{ count = 6 }}]
        sky = {{ sites = ['north', 'south'], passes = [{passes}] }}
        hosts.capped = [{{ hosts = [0, 1, 2], {cap} }}]
        expect.kept_under_overload = 0.1"
    );
    Setup::new(Source { name: "capped".into(), text }.parse(&[]).unwrap()).unwrap()
}

#[test]
fn the_named_scenario_has_the_two_overloads_that_it_describes() {
    let [pass, spell] = &overloads(&named("overload")).unwrap()[..] else { panic!("there should be two") };
    for (overload, of, times, room_s) in
        [(pass, Resource::Links, [10, 70], 100.0), (spell, Resource::Processors, [210, 270], 270.0)]
    {
        assert_eq!((overload.of, overload.sessions.len()), (of, 100));
        assert_eq!([overload.from, overload.until], times.map(Duration::from_secs));
        assert!((overload.load.unwrap() - 1.5).abs() < 0.01, "{overload}");
        assert!((overload.room_s.unwrap() - room_s).abs() < 0.5, "{overload:?}");
    }
}

#[test]
fn there_is_never_room_if_the_old_hosts_go_out_of_reach_first() {
    let mut scenario = named("overload");
    scenario.sky.reach_after_s = 20.0;
    assert_eq!(overloads(&scenario).unwrap()[0].room_s, None);
}

#[test]
fn scenarios_that_are_older_than_the_promise_are_excused_nothing() {
    let older = "all-too-slow baseline cost crowded demo dev farm faults fleet-150 fleet-24 fleet-300 fleet idle \
        long-haul long-haul-ageing lossy plane-pass short-notice slow-successor smoke source-loss";
    for name in older.split_whitespace() {
        assert_eq!(overloads(&named(name)).unwrap(), [], "{name}");
    }
}

#[test]
fn only_the_sessions_that_are_short_of_processor_time_are_under_overload() {
    let short = capped("turns_per_s = 125, cores = 1");
    assert!((Load::of(&short).processors - 600.0 / 375.0).abs() < 0.01);
    assert_eq!(short.overloads()[0].sessions, [0, 1, 2, 3, 4, 5]);
    assert_eq!(capped("turns_per_s = 125, cores = 2").overloads(), []);
    assert_eq!(capped("turns_per_s = 125").overloads(), []);
    assert_eq!(capped("turns_per_s = 90, cores = 9").overloads()[0].load, None, "no copy can keep up");
}

#[test]
fn copies_that_share_too_few_cores_cannot_all_be_served() {
    let served_in_time = |cap| {
        let sessions = run(&capped(cap), None).unwrap().sessions;
        sessions.iter().filter(|it| it.refusals.is_empty() && it.longest_wait_s < 0.5).count()
    };
    assert_eq!(served_in_time("turns_per_s = 250, cores = 9"), 12);
    assert!((6..12).contains(&served_in_time("turns_per_s = 125, cores = 1")));
}

#[test]
fn a_scenario_that_expects_overload_and_has_none_fails() {
    assert!(!run(&capped("turns_per_s = 1000"), None).unwrap().contains_overload());
}

/// Hosts 3 to 5 are alone in range from 15 to 35 s, and can take 750 turns a second. Twelve sessions need 1,200, and
/// one more asks to open meanwhile.
fn spell() -> Report {
    let pass = |host: usize| {
        let [rise, set] = [[-9, 15], [5, 45], [35, 200]][host / 3];
        format!("{{ host = {host}, rise_s = {rise}, set_s = {set} }},")
    };
    let text = format!(
        "duration = '50s'
        load = {{ state_mib = 1, video_rate = 0, telemetry_rate = 100 }}
        profiles.large = {{ state_mib = 8 }}
        sessions = [{{ count = 9 }}, {{ count = 3, profile = 'large' }}, {{ count = 1, opens = '20s' }}]
        sky = {{ sites = ['north'], passes = [{}] }}
        hosts.capped = [{{ hosts = [3, 4, 5], turns_per_s = 250, cores = 1 }}]
        expect.kept_under_overload = 0.5",
        (0..9).map(pass).collect::<String>()
    );
    run(&Setup::new(Source { name: "spell".into(), text }.parse(&[]).unwrap()).unwrap(), None).unwrap()
}

#[test]
fn the_sessions_with_least_state_are_refused_while_processors_are_short_and_then_reopen() {
    let report = spell();
    assert!(report.contains_overload() && report.refusals() >= 5, "{report}");
    assert!(report.sessions.iter().all(|it| !it.never_reopened && it.handovers <= 3), "{report}");
    for large in &report.sessions[9..12] {
        assert!(large.refusals.is_empty() && large.longest_wait_s < 0.5, "{large:?}");
    }
    let new = &report.sessions[12];
    assert!(new.declined > 0 && new.refusals.is_empty(), "{new:?}");
}
