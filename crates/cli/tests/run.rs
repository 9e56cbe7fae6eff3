//! `statite run` on real processes. These assert safety and clean-up, never speed.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tempfile::TempDir;

const SCENARIOS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios");

/// A run of the smoke scenario that keeps all its files in one directory.
struct Smoke(TempDir);

impl Smoke {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn data(&self) -> PathBuf {
        self.0.path().join("data")
    }

    fn command(&self, sets: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_statite"));
        command.arg("run").arg(Path::new(SCENARIOS).join("smoke.toml")).arg("--out").arg(self.0.path());
        command.arg(format!("--set=lab.log_dir={}", self.data().display()));
        command.args(sets.iter().map(|set| format!("--set={set}")));
        command
    }

    /// Returns the exit status and all that was printed.
    fn run(&self, sets: &[&str]) -> (Option<i32>, String) {
        let output = self.command(sets).output().unwrap();
        (output.status.code(), String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned())
    }

    fn start_and_await(&self, sets: &[&str], words: &str) -> Child {
        let mut lab = self.command(sets).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(lab.stderr.as_mut().unwrap()).lines().map_while(Result::ok);
        assert!(lines.any(|line| line.contains(words)), "the lab ended before saying {words}");
        lab
    }

    fn report(&self) -> Value {
        serde_json::from_slice(&fs::read(self.0.path().join("report.json")).unwrap()).unwrap()
    }

    /// Every process that the lab starts names its data directory.
    fn is_tidy(&self) -> bool {
        let data = format!("{}/", self.data().display());
        let commands =
            fs::read_dir("/proc").unwrap().flatten().flat_map(|it| fs::read(it.path().join("cmdline")));
        let running = commands.filter(|command| String::from_utf8_lossy(command).contains(&data)).count();
        running == 0 && fs::read_dir(self.data()).into_iter().flatten().count() == 0
    }
}

#[test]
fn sessions_move_and_lose_a_source_with_no_wrong_answer() {
    let smoke = Smoke::new();
    let (status, printed) = smoke.run(&[]);
    assert_eq!(status, Some(0), "{printed}");
    assert!(smoke.is_tidy());

    let report = smoke.report();
    assert_eq!(report["inputs"]["served"], report["inputs"]["offered"]);
    let promised = "passed violations seed duration_s machines hosts sites sessions state_mib \
        handovers/planned handovers/unplanned handovers/per_session_min handovers/per_session_max \
        pause_ms/p95 control_ms/p95 hop_ms/p95 latency_ms/floor latency_ms/p999 stalls_per_session_hour \
        output_gap_ms/max faults/injected faults/never_triggered resume_s/count refusals catch_up_s/max \
        cost_us_per_input link/peak_use link/bytes_per_handover growth/link_bytes growth/open_files \
        switch_ms/p95 bare_path_ms cells sessions_refused lab_us_per_input total_us_per_input disk_mib_per_copy";
    for key in promised.split_whitespace() {
        assert!(report.pointer(&format!("/{key}")).is_some(), "{key}");
    }
    for group in ["relay-live", "load", "check"] {
        assert!(report["lab"]["threads"][group]["busiest"].as_f64() > Some(0.0), "{group}");
    }
    assert_eq!(report["station_us_per_input"], Value::Null);
    let rows = fs::read_to_string(smoke.0.path().join("handovers.csv")).unwrap().lines().count() as u64;
    let handovers = ["planned", "unplanned"].map(|kind| report["handovers"][kind].as_u64().unwrap());
    assert_eq!(rows, 1 + handovers[0] + handovers[1]);
    assert!(report["pause_ms_by_cause"]["Planned"]["count"].as_u64() > Some(0));
}

#[test]
fn far_handovers_go_through_a_forwarder_that_may_die_at_a_fence() {
    let smoke = Smoke::new();
    let (status, printed) = smoke.run(&[
        "sky.far_handovers=forwarded",
        "sky.speedup=12",
        "sky.hop_ms=30",
        "sky.links=[{between=[0,1], delay_ms=3}, {between=[2,3], delay_ms=3}, {between=[4,5], delay_ms=3}]",
        "duration=20s",
        "faults=[{kind='kill', target='forwarder', phase='fence', at='1s', for='1s'}]",
        "expect={timing=false, faults=1, no_refusal=true, handovers_per_session=2}",
    ]);
    assert_eq!(status, Some(0), "{printed}");
    let report = smoke.report();
    assert_eq!(report["inputs"]["served"], report["inputs"]["offered"]);
    // Keeping its connections alive takes far less than this.
    assert!(report["link"]["ground_growth"].as_f64() > Some(0.02), "{printed}");
    assert!(report["station_us_per_input"].as_f64() > Some(0.0) && smoke.is_tidy());
}

#[test]
fn headsets_lose_nothing_and_are_never_refused_while_one_station_of_two_fails() {
    let smoke = Smoke::new();
    let faults = [
        "kind='freeze', at='1s', for='3s'",
        "kind='partition', at='6s', for='3s'",
        "kind='kill', disk='older', at='9s', for='500ms'",
        "kind='kill', disk='emptied', at='16s', for='500ms'",
        "kind='power-loss', at='20s'",
    ]
    .map(|keys| format!("{{target='station', session='north-1', {keys}}}"));
    let (status, printed) = smoke.run(&[
        "stations.websocket_share=1",
        "sky.speedup=10",
        "duration=23s",
        &format!("faults=[{}]", faults.join(",")),
        "expect={timing=false, faults=5, no_refusal=true, handovers_per_session=1}",
    ]);
    assert_eq!(status, Some(0), "{printed}");
    let report = smoke.report();
    assert_eq!(report["inputs"]["served"], report["inputs"]["offered"]);
    assert!(report["station_us_per_input"].as_f64() > Some(0.0) && smoke.is_tidy());
}

/// A fault that meets no packet is not counted, so the link must run beneath the emulator.
#[test]
fn nothing_is_lost_or_refused_while_the_link_between_stations_fails() {
    let smoke = Smoke::new();
    let faults = ["kind='partition', at='1s', for='2s'", "kind='lose', chance=0.3, at='5s', for='2s'"];
    let (status, printed) = smoke.run(&[
        "stations.websocket_share=0.5",
        &format!("faults=[{}]", faults.map(|keys| format!("{{target='site-link', {keys}}}")).join(",")),
        "expect={timing=false, faults=2, no_refusal=true, handovers_per_session=1}",
    ]);
    assert_eq!(status, Some(0), "{printed}");
    let report = smoke.report();
    assert_eq!(report["inputs"]["served"], report["inputs"]["offered"]);
}

#[test]
fn only_a_session_in_the_labs_own_station_is_served_while_the_separate_ones_are_down() {
    for (shares, refused) in [("websocket_share=0.5", 1), ("websocket_share=0.5, plain_share=0.5", 2)] {
        let smoke = Smoke::new();
        let (status, printed) = smoke.run(&[
            &format!("stations={{{shares}}}"),
            "sky.speedup=1",
            "duration=6s",
            "faults=[{kind='kill', target='stations', at='1s', for='4s'}]",
            "expect={timing=false, faults=1}",
        ]);
        assert_eq!(status, Some(0), "{printed}");
        let report = smoke.report();
        assert_eq!(report["inputs"]["served"], report["inputs"]["offered"]);
        assert_eq!(report["sessions_refused"], refused, "{printed}");
    }
}

#[test]
fn a_fault_hits_one_process_or_a_whole_host() {
    let smoke = Smoke::new();
    // With three hosts, every session is on each of them.
    let passes: String = (0..3).map(|host| format!("{{host={host}, rise_s=-9, set_s=999}},")).collect();
    let (status, printed) = smoke.run(&[
        &format!("sky={{sites=['north'], passes=[{passes}]}}"),
        "hosts.cells=2",
        "sessions=[{count=18}]",
        "load={state_mib=2, video_rate=5, telemetry_rate=35}",
        "duration=16s",
        "faults=[{kind='kill', disk='emptied', session='north-18', cell='session', at='1s', for='1s'}, \
                 {kind='kill', session='north-18', at='9s', for='1s'}]",
        "expect={timing=false, faults=2}",
    ]);
    assert_eq!(status, Some(0), "{printed}");
    let report = smoke.report();
    assert_eq!(report["inputs"]["served"], report["inputs"]["offered"]);
    assert_eq!(report["sessions_by_cell"], json!([16, 2]));
    assert!(report["disk_mib_per_copy"].as_f64() > Some(0.0) && report["usage"]["most_copies"] == 16);

    // Each start of a process is a line in its log.
    let starts = |name: String| {
        fs::read_to_string(smoke.0.path().join("hosts").join(name)).unwrap().matches("started host=").count()
    };
    let restarts = |cell: &str| (0..3).map(|host| starts(format!("{host}{cell}.log")) - 1).sum::<usize>();
    assert_eq!((restarts(""), restarts(".1")), (1, 2));
    assert_eq!(report["faults"]["list"][0]["sessions"], json!([16, 17]));
    assert_eq!(report["faults"]["list"][1]["sessions"].as_array().unwrap().len(), 18);
}

#[test]
fn hosts_with_too_few_cores_make_an_overload_in_which_not_all_are_served_in_time() {
    let smoke = Smoke::new();
    // Hosts decline a session that would overload them, so the sessions begin on quick hosts, which then set.
    let passes = [(0..3, -9, 6), (3..6, 3, 99), (6..8, 11, 99)].map(|(hosts, rise, set)| {
        hosts.map(|host| format!("{{host={host}, rise_s={rise}, set_s={set}}},")).collect::<String>()
    });
    let (status, printed) = smoke.run(&[
        &format!("sky={{sites=['north'], passes=[{}]}}", passes.concat()),
        "hosts.capped=[{hosts=[3, 4, 5], turns_per_s=125, cores=1}]",
        "sessions=[{count=6}]",
        "load={state_mib=1, video_rate=0, telemetry_rate=100}",
        "duration=10s",
        "faults=[]",
        "expect={timing=false, kept_under_overload=0.0}",
    ]);
    assert_eq!(status, Some(0), "{printed}");
    let report = smoke.report();
    assert_eq!(report["overloads"][0]["of"], "processors", "{printed}");
    assert!(report["latency_ms"]["max"].as_f64() > Some(500.0), "{printed}");
    assert_eq!(report["violations"], json!([]), "{printed}");
}

#[test]
fn sessions_open_grow_fall_quiet_and_close_over_imperfect_links() {
    let smoke = Smoke::new();
    let (status, printed) = smoke.run(&[
        "duration=36s",
        "sky.speedup=10",
        "links.ground={bursts={every_s=1, lasts_ms=20, loss=1}, duplicate={chance=0.05, within_ms=5}, \
                       delay_trace={file='traces/busy-machine.csv'}}",
        "links.laser={reorder={chance=0.05, within_ms=3}, delay_trace={samples=[[0, 0], [0.1, 10], [9, 10]]}}",
        "links.down=[{between=[0, 1], at='3s', for='9s'}]",
        "profiles={growing={growth_mib_per_s=32}, quiet={quiet=[{at='1s', for='34s'}], state_mib=1}}",
        "sessions=[{count=1, profile='quiet'}, {count=1, profile='growing', opens='1s', closes='6s'}]",
        "faults=[]",
        "expect={timing=false}",
    ]);
    assert_eq!(status, Some(0), "{printed}");
    let report = smoke.report();
    let figure =
        |key: &str| report.pointer(key).and_then(Value::as_f64).unwrap_or_else(|| panic!("no {key}"));
    // At 400 a second, one session has inputs for 2 s and the other for at most 4.
    assert!((801.0..2500.0).contains(&figure("/inputs/offered")), "{printed}");
    assert_eq!(report["inputs"]["served"], report["inputs"]["offered"]);
    assert_eq!(["open_s", "close_s"].map(|key| figure(&format!("/lifetimes/{key}/count"))), [1.0, 1.0]);
    assert!(figure("/lifetimes/reclaimed/0/most_memory_mib") > 0.0);
    assert!(figure("/link/drops/lost") > 0.0 && figure("/coverage/samples/one_value") > 0.0);
    assert!(figure("/above_floor_ms/p50") > 15.0, "an entry and its acknowledgement are each 10 ms late");
    assert!(
        figure("/compute_us_per_input/measured") > 0.0 && figure("/compute_us_per_input/nominal") == 10.0
    );
}

#[test]
fn no_fault_excuses_an_input_from_a_limit_on_latency() {
    let smoke = Smoke::new();
    let (status, printed) = smoke.run(&[
        "duration=5s",
        "faults=[{kind='stutter', runs_ms=50, period_ms=400, target='all', at='1s', for='2s'}]",
        "expect={timing=false, faults=1, latency_max='300ms'}",
    ]);
    assert_eq!(status, Some(1), "{printed}");
    let report = smoke.report();
    assert_eq!(report["inputs"]["served"], report["inputs"]["offered"]);
    assert_eq!(report["violations"].as_array().unwrap().len(), 1, "{printed}");
    assert!(printed.contains("at worst, and the scenario allows 300ms"), "{printed}");
}

#[test]
fn a_fault_that_never_fires_fails_the_run() {
    let smoke = Smoke::new();
    let (status, printed) = smoke.run(&["duration=1s", "expect={timing=false}"]);
    assert_eq!(status, Some(1), "{printed}");
    assert_eq!(smoke.report()["faults"]["never_triggered"], 1);
    assert_eq!(smoke.report()["violations"].as_array().unwrap().len(), 1, "{printed}");
}

#[test]
fn an_interrupted_lab_tidies_up_and_does_not_pass() {
    let smoke = Smoke::new();
    let mut lab = smoke.start_and_await(&["duration=10m"], "offering load");
    assert!(!smoke.is_tidy());
    assert!(Command::new("sh").arg("-c").arg(format!("kill -INT {}", lab.id())).status().unwrap().success());
    assert_eq!(lab.wait().unwrap().code(), Some(2));
    assert!(smoke.is_tidy());
    assert_eq!(smoke.report()["passed"], false);
}

#[test]
fn a_killed_lab_leaves_nothing_behind_not_even_a_frozen_host() {
    let smoke = Smoke::new();
    let mut lab = smoke.start_and_await(&["duration=10m", "faults=[{kind='freeze',at='0s'}]"], "fault 0");
    lab.kill().unwrap();
    lab.wait().unwrap();
    let give_up = Instant::now() + Duration::from_secs(30);
    while !smoke.is_tidy() {
        assert!(Instant::now() < give_up, "a process or a file was left behind");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn a_scenario_too_large_for_the_machine_starts_nothing() {
    let smoke = Smoke::new();
    let (status, printed) = smoke.run(&["load.state_mib=4000", "sessions[0].count=5000"]);
    assert_eq!(status, Some(2));
    assert!(printed.contains("MiB of memory"), "{printed}");
    assert!(!smoke.data().exists());
}

#[test]
fn every_scenario_is_well_formed() {
    for entry in fs::read_dir(SCENARIOS).unwrap().flatten() {
        if entry.path().extension().is_some_and(|extension| extension == "toml") {
            let mut show = Command::new(env!("CARGO_BIN_EXE_statite"));
            let output = show.args(["scenario", "show"]).arg(entry.path()).output().unwrap();
            assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        }
    }
}
