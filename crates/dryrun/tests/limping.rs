//! Twelve sessions on four hosts that stay in range, so that no move is planned.

use statite_dryrun::{Report, Setup, run};
use statite_lab::scenario::Source;

/// Each session takes 0.23 of a core at speed 1.
fn stay(more: &str) -> Report {
    let passes = (0..4).map(|host| format!("{{ host = {host}, rise_s = -60, set_s = 600 }},"));
    let text = format!(
        r#"duration = "60s"
        load = {{ state_mib = 64, video_rate = 0, telemetry_rate = 1000, compute_us = 200 }}
        sessions = [{{ count = 12 }}]
        {more}
        [sky]
        sites = ["farm"]
        passes = [{}]"#,
        passes.collect::<String>()
    );
    run(&Setup::new(Source { name: "stay".into(), text }.parse(&[]).unwrap()).unwrap(), None).unwrap()
}

/// Each host has 7 to 11 copies, which take turns on these cores. All hosts have this speed for 40 s.
fn busy(cores: u32, speed: f64) -> Report {
    stay(&format!(
        "hosts.capped = [{{ hosts = [0, 1, 2, 3], turns_per_s = 100000, cores = {cores} }}]
        faults = [{{ kind = 'speed', speed = {speed}, target = [0, 1, 2, 3], at = '10s', for = '40s' }}]"
    ))
}

#[test]
fn no_session_moves_between_hosts_that_are_only_busy() {
    for report in [busy(3, 1.0), busy(3, 0.8), busy(4, 0.6)] {
        assert_eq!((report.refusals(), report.sum(|it| it.handovers)), (0, 0), "{report}");
    }
}

#[test]
fn none_moves_twice_among_hosts_that_are_all_overloaded() {
    for report in [busy(2, 1.0), busy(3, 0.6), busy(3, 0.4)] {
        assert!(
            report.sum(|it| it.handovers) <= 3 && report.sessions.iter().all(|it| it.handovers <= 1),
            "{report}"
        );
        assert_eq!(report.refusals(), 0, "{report}");
    }
}

#[test]
fn sessions_leave_a_throttled_host_once_and_soon() {
    let report = stay("faults = [{ kind = 'speed', speed = 0.1, target = 0, at = '10s', for = '40s' }]");
    assert!(
        report.sum(|it| it.handovers) > 0 && report.sessions.iter().all(|it| it.handovers <= 1),
        "{report}"
    );
    assert!(report.refusals() == 0 && report.longest_wait_s() < 0.5, "{report}");
}
