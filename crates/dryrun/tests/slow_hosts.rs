//! Hosts that are slow, that limp, or that are all starved at once.

use statite_dryrun::{Report, Setup, run};
use statite_lab::scenario::{Override, Source};

/// Three fast hosts give way to hosts 3 to 6, which `classes` describes. Each session takes 0.23 of a core at speed 1.
fn pass(classes: &str, more: &str) -> Report {
    let old = (0..3).map(|host| format!("{{ host = {host}, rise_s = -60, set_s = 35 }},"));
    let new = (3..7).map(|host| format!("{{ host = {host}, rise_s = 15, set_s = 300 }},"));
    let text = format!(
        r#"duration = "60s"
        load = {{ state_mib = 64, video_rate = 0, telemetry_rate = 1000, compute_us = 200 }}
        sessions = [{{ count = 6 }}]
        {more}
        [sky]
        sites = ["farm"]
        passes = [{}]
        classes = [{classes}]"#,
        old.chain(new).collect::<String>()
    );
    run(&Setup::new(Source { name: "pass".into(), text }.parse(&[]).unwrap()).unwrap(), None).unwrap()
}

fn assert_no_base_is_wasted(report: &Report) {
    assert_eq!((report.refusals(), report.sum(|it| it.bases_to_slow_hosts)), (0, 0), "{report}");
    assert!(report.sessions.iter().all(|it| it.handovers == 1 && it.handed_to_hopeless == 0), "{report}");
}

#[test]
fn a_host_that_cannot_keep_up_is_sent_no_base() {
    assert_no_base_is_wasted(&pass("{ hosts = [3, 5], speed = 0.2 }", ""));
    assert_no_base_is_wasted(&pass("{ hosts = [3, 5], engine = 'pulley' }", ""));
    assert_no_base_is_wasted(&pass("", "hosts.capped = [{ hosts = [3, 5], turns_per_s = 900 }]"));
}

#[test]
fn a_session_is_not_founded_on_a_host_that_cannot_keep_up() {
    let report = pass("{ hosts = [0, 1], speed = 0.2 }", "");
    assert_no_base_is_wasted(&report);
    assert!(report.longest_wait_s() < 0.1, "{report}");
}

#[test]
fn a_host_that_only_just_keeps_up_is_used_only_for_want_of_a_faster() {
    let delta_syncs = |classes| pass(classes, "").sum(|it| it.delta_syncs);
    assert_eq!(delta_syncs("{ hosts = [3], speed = 0.26 }"), 0);
    assert!(
        delta_syncs("{ hosts = [3, 4, 5, 6], speed = 0.26 }") > 0,
        "such a host would have shown by its delta syncs"
    );
}

/// A named scenario, made smaller by these `changes`.
fn named(name: &str, changes: &[&str]) -> Report {
    let path = format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let changes: Vec<Override> = changes.iter().map(|it| it.parse().unwrap()).collect();
    let setup = Setup::new(Source::read(path.as_ref()).unwrap().parse(&changes).unwrap()).unwrap();
    assert!(setup.left_out.is_empty());
    run(&setup, None).unwrap()
}

#[test]
fn hosts_that_are_all_starved_do_not_replace_each_other() {
    let small = ["sessions[0].count=2", "hosts.capped[0].turns_per_s=240", "hosts.capped[0].cores=1"];
    let report = named("starved-pass", &small);
    assert!(report.missed_latencies.is_empty() && report.sum(|it| it.bases) <= 5 * 8, "{report}");
}

#[test]
fn hosts_that_limp_in_turn_delay_few_inputs_and_refuse_none() {
    let sessions =
        "sessions=[{ site = 'north', count = 4, mix = { busy = 0.25, long-turns = 0.25, light = 0.25 } }]";
    let report = named("limping", &[sessions, "seed=19"]);
    assert!(report.refusals() == 0 && report.latency_ms.p99 <= Some(100.0), "{report}");
}

#[test]
fn hosts_that_limp_in_turn_delay_few_inputs_and_none_for_long() {
    let report = named("limping", &["sessions=[{ site = 'north', count = 3, mix = { long-turns = 0.34 } }]"]);
    assert!(report.refusals() == 0 && report.missed_latencies.is_empty(), "{report}");
}
