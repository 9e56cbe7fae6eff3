//! One plane of three hosts gives way to another, across three links. Figures are checked against sums done by hand.

use statite_dryrun::{Cause, Load, Report, Setup, draw, run};
use statite_lab::scenario::Source;
use statite_sky::HostId;

/// Each of the two sessions' base and its log's bytes per second, on a link.
const BASE: f64 = 64.0 * 1_048_576.0 * (0.65 + 0.35 * 0.15) * 1.045;
const LOG: f64 = 1000.0 * (80.0 + 65.0);
/// From when the new plane is within reach until the old one sets.
const AVAILABLE_S: f64 = 30.0;

fn pass(mbit: f64, speeds: [f64; 3], more: &str) -> Setup {
    let hosts = (0..3).zip(speeds).map(|(old, speed)| {
        let new = old + 3;
        format!(
            "{{ host = {old}, plane = 0, rise_s = -60, set_s = 35 }},
             {{ host = {new}, plane = 1, rise_s = 15, set_s = 300, reach_before_s = 10, speed = {speed} }},"
        )
    });
    let text = format!(
        r#"duration = "45s"
        load = {{ state_mib = 64, video_rate = 0, telemetry_rate = 1000, compute_us = 200 }}
        sessions = [{{ count = 2 }}]
        {more}
        [sky]
        sites = ["farm"]
        topology = "listed"
        reach_after_s = 5
        passes = [{}]
        links = [
            {{ between = [0, 1] }}, {{ between = [1, 2] }}, {{ between = [2, 0] }},
            {{ between = [3, 4] }}, {{ between = [4, 5] }}, {{ between = [5, 3] }},
            {{ between = [0, 3], mbit = {mbit} }}, {{ between = [1, 4], mbit = {mbit} }}, {{ between = [2, 5], mbit = {mbit} }},
        ]"#,
        hosts.collect::<String>()
    );
    Setup::new(Source { name: "pass".into(), text }.parse(&[]).unwrap()).unwrap()
}

fn assert_load(load: f64, mbit: f64, available_s: f64) {
    let expected = 2.0 * BASE / (mbit * 1e6 / 8.0 - 2.0 * LOG) / available_s;
    assert!((load / expected - 1.0).abs() < 0.02, "the load is {load}, and should be {expected}");
}

fn between_planes(report: &Report) -> impl Iterator<Item = &statite_dryrun::LinkBytes> {
    report.links.iter().filter(|link| link.from.0 < 3 && link.to.0 >= 3)
}

#[test]
fn the_load_is_the_time_to_cross_over_the_time_available() {
    assert_load(Load::of(&pass(20.0, [1.0; 3], "")).planned, 60.0, AVAILABLE_S);
    assert_eq!(Load::of(&pass(0.5, [1.0; 3], "")).planned, f64::INFINITY, "the logs alone fill the links");
    assert_eq!(Load::of(&pass(20.0, [0.2; 3], "")).planned, f64::INFINITY, "no new host can keep up");
}

#[test]
fn after_a_loss_the_load_is_counted_from_that_instant_on_what_is_left() {
    let setup = pass(20.0, [1.0; 3], "links.down = [{ between = [1, 4], at = '15s' }]");
    let load = Load::of(&setup);
    assert_load(load.planned, 60.0, AVAILABLE_S);
    assert_load(load.after_loss.unwrap(), 40.0, 20.0);

    let kill = r#"faults = [{ kind = "kill", target = 3, at = "14s" }]"#;
    assert_eq!(Load::of(&pass(20.0, [1.0, 0.2, 0.2], kill)).after_loss, Some(f64::INFINITY));
}

#[test]
fn over_wide_links_nobody_is_refused_and_every_byte_is_counted() {
    let report = run(&pass(1000.0, [1.0; 3], ""), None).unwrap();
    assert_eq!((report.refusals(), report.sum(|it| it.late_successors)), (0, 0), "{report}");
    assert!(report.sessions.iter().all(|it| it.handovers == 1 && it.bases >= 2), "{report}");
    assert!(report.longest_wait_s() < 0.1, "{report}");
    let bases = report.bulk_bytes as f64 / BASE;
    assert!((bases - f64::from(report.sum(|it| it.bases))).abs() < 0.05, "{report}");
    // Each log has at least two followers and at most five, and acknowledgements come on top.
    assert!((2.0..5.5).contains(&(report.live_bytes as f64 / (2.0 * LOG * 45.0))), "{report}");
    assert!(between_planes(&report).map(|link| link.bulk).sum::<u64>() as f64 >= 2.0 * BASE, "{report}");
}

#[test]
fn over_links_that_are_too_thin_the_state_flies_out_of_reach() {
    let report = run(&pass(4.0, [1.0; 3], ""), None).unwrap();
    assert!(report.load.planned > 2.0 && !report.contains_overload(), "{report}");
    // One session gets all of the links, and the other gets none.
    let causes = report.first_causes();
    assert!(causes[&Cause::LateBase] == 1 && causes[&Cause::NoSuccessor] == 1, "{report}");
    for session in &report.sessions {
        assert!(matches!(session.refusals[..], [(35.0..37.0, _)]), "{session:?}");
        assert!(
            session.never_reopened && session.out_of_reach && session.late_successors == 1,
            "{session:?}"
        );
    }
    let seconds = between_planes(&report).map(|link| (link.live + link.bulk) / link.bytes_per_second);
    assert!((15..=35).contains(&seconds.max().unwrap()), "the planes are in touch for 35 s: {report}");
}

#[test]
fn hosts_that_cannot_keep_up_are_found_out_and_their_bases_counted() {
    let report = run(&pass(1000.0, [0.1; 3], ""), None).unwrap();
    for session in &report.sessions {
        assert!(
            session.passed_over.contains_key("TooSlow") && session.bases_to_slow_hosts > 0,
            "{session:?}"
        );
        assert!(session.handed_to_hopeless > 0 && session.longest_wait_s > 2.0, "{session:?}");
    }
}

#[test]
fn a_lost_link_carries_nothing_more() {
    let setup = pass(1000.0, [1.0; 3], "links.down = [{ between = [0, 3], at = '5s' }]");
    let report = run(&setup, None).unwrap();
    assert!(report.refusals() == 0 && between_planes(&report).all(|link| link.from != HostId(0)), "{report}");
}

#[test]
fn a_seed_decides_the_whole_run() {
    let faulty =
        |seed| format!("seed = {seed}\nfaults = [{{ kind = \"kill\", target = [0, 4], at = \"9s\" }}]");
    let [first, again, other] =
        [1, 1, 2].map(|seed| run(&pass(30.0, [1.0; 3], &faulty(seed)), None).unwrap());
    assert!(first == again && first != other);
}

#[test]
fn a_fault_that_cannot_be_injected_is_named() {
    let faults =
        r#"faults = [{ kind = "kill", target = 1, at = "9s" }, { kind = "freeze", target = 1, at = "9s" }]"#;
    assert_eq!(pass(30.0, [1.0; 3], faults).left_out, [1]);
}

#[test]
fn drawn_setups_have_the_loads_that_their_seeds_stand_for() {
    for (seed, loads) in [(0, 0.0..0.3), (2, 0.49..0.7), (3, 0.49..0.7), (5, 0.99..1.5), (6, 1.49..2.5)] {
        let load = Load::of(&draw(seed).unwrap()).highest();
        assert!(loads.contains(&load), "seed {seed} has a load of {load}");
    }
}

#[test]
fn a_drawn_scenario_with_a_lost_link_can_be_written_down_and_read_back() {
    let drawn = (0..).map(|seed| draw(seed).unwrap()).find(|it| !it.scenario.links.down.is_empty()).unwrap();
    let source = Source { name: "drawn".into(), text: toml::to_string(&drawn.scenario).unwrap() };
    assert_eq!(Load::of(&Setup::new(source.parse(&[]).unwrap()).unwrap()), Load::of(&drawn));
}

/// The same pass, with some of its keys overridden.
fn changed(mbit: f64, sets: &[&str]) -> Setup {
    let source =
        Source { name: "pass".into(), text: toml::to_string(&pass(mbit, [1.0; 3], "").scenario).unwrap() };
    Setup::new(source.parse(&Vec::from_iter(sets.iter().map(|set| set.parse().unwrap()))).unwrap()).unwrap()
}

#[test]
fn only_the_sessions_that_are_open_at_a_pass_must_cross() {
    let groups = "sessions=[{count=2}, {count=3, closes='5s', every='10s'}, {count=2, opens='36s'}]";
    assert_load(Load::of(&changed(20.0, &[groups, "duration=55s"])).planned, 60.0, AVAILABLE_S);

    let report = run(&changed(1000.0, &[groups, "duration=55s"]), None).unwrap();
    assert_eq!((report.refusals(), report.sum(|it| it.declined)), (0, 0), "{report}");
    let endings: Vec<_> = report.sessions.iter().map(|it| it.left_behind).collect();
    assert_eq!(endings, [None, None, Some(0), Some(0), Some(0), None, None]);
    assert!(report.sessions[5..].iter().all(|it| it.handovers == 0 && it.longest_wait_s < 0.1), "{report}");
}

#[test]
fn state_that_grows_makes_larger_bases_and_a_quiet_client_a_shorter_log() {
    let [usual, growing, quiet] = ["seed=1", "load.growth_mib_per_s=16", "load.quiet=[{at='2s', for='40s'}]"]
        .map(|set| run(&changed(1000.0, &[set]), None).unwrap());
    assert!(
        (growing.load.planned / usual.load.planned - 2.0).abs() < 0.05,
        "it doubles in the 4 s before it can cross"
    );
    assert!(growing.bulk_bytes > 2 * usual.bulk_bytes && growing.refusals() == 0, "{growing}");
    assert!(quiet.live_bytes < usual.live_bytes / 3, "{quiet}");
    assert_eq!((quiet.refusals(), quiet.sum(|it| it.handovers)), (0, 2), "{quiet}");
}
