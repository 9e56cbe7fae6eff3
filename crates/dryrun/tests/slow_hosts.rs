//! Three fast hosts give way to four of which some are slow.

use statite_dryrun::{Report, Setup, run};
use statite_lab::scenario::Source;

/// `classes` describes hosts 3 to 6. Each session takes 0.23 of a core at speed 1.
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
