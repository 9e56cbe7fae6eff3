//! `statite plan`, against runs that were really made.

use std::path::Path;
use std::process::Command;

use serde_json::Value;

fn repository() -> &'static Path {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))
}

fn read(path: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

fn sizing(line: &str) -> Value {
    let (out, mut plan) = (tempfile::tempdir().unwrap(), Command::new(env!("CARGO_BIN_EXE_statite")));
    plan.current_dir(repository()).arg("plan").args(line.split(' ')).arg("--out").arg(out.path());
    let output = plan.output().unwrap();
    assert_ne!(output.status.code(), Some(2), "{}", String::from_utf8_lossy(&output.stderr));
    read(&out.path().join("sizing.json"))
}

/// `line` must have the same arguments as the run in `docs/results/{name}`.
fn assert_within_a_quarter(name: &str, line: &str) {
    let report = read(&repository().join("docs/results").join(name).join("report.json"));
    let planned = &sizing(line)["run"];
    let usage = ["cores", "mean_memory_mib", "peak_memory_mib", "peak_disk_mib"]
        .map(|key| (key, &report["usage"][key]));
    for (key, measured) in usage.into_iter().chain([("lab_cores", &report["lab"]["cores"])]) {
        let ratio = planned[key].as_f64().unwrap() / measured.as_f64().unwrap();
        assert!((0.75..=1.25).contains(&ratio), "{key} is planned at {ratio:.2} of what was measured");
    }
}

#[test]
fn its_figures_are_within_a_quarter_of_the_run_that_they_were_fitted_to() {
    let line = "scenarios/fleet-24.toml --set hosts.cells=2 --set fleet.ground_machines=1 --machines 6";
    assert_within_a_quarter("fleet-24-cells", line);
}

#[test]
fn its_figures_are_within_a_quarter_of_a_larger_run_that_they_were_not_fitted_to() {
    let line = "scenarios/fleet-150.toml --set duration=10m --set fleet.ground_machines=5 --machines 43";
    assert_within_a_quarter("fleet-150-cells", line);
}

#[test]
fn smaller_machines_take_more_cells_and_more_machines() {
    let on = |machine| {
        let sizing = sizing(&format!("scenarios/dense.toml --set hosts.cells=1 --machine {machine}"));
        (sizing["least_cells"].as_u64(), sizing["run"]["machines"].as_u64())
    };
    assert_eq!(on("cores=128"), (Some(2), Some(1)));
    for machine in ["cores=128,memory_gib=9", "cores=128,log_disk_gib=3.5"] {
        let (cells, machines) = on(machine);
        assert!(cells > Some(2) && machines > Some(4), "{machine}: {cells:?} cells on {machines:?} machines");
    }
    assert_eq!(on("cores=128,memory_gib=0.2"), (None, None));
}

#[test]
fn it_names_a_machine_with_hosts_for_each_minute_and_follows_the_sessions_as_they_move() {
    let run = &sizing("scenarios/fleet-24.toml --set fleet.ground_machines=2 --machines 12")["run"];
    let fullest: Vec<u64> = serde_json::from_value(run["fullest_by_minute"].clone()).unwrap();
    assert_eq!(fullest.len(), 6);
    assert!(fullest.iter().all(|machine| (2..12).contains(machine)), "{fullest:?}");
    assert!(fullest.iter().any(|&machine| machine != fullest[0]), "{fullest:?}");
}

/// Stations took 15 cores in such a run.
#[test]
fn it_counts_stations_and_the_ground_grows_to_hold_them() {
    let line = "scenarios/fleet-150.toml --set duration=330s --set fleet.ground_machines=11 --machines 54";
    let cores = sizing(line)["run"]["station_cores"].as_f64().unwrap();
    assert!((0.75..=1.25).contains(&(cores / 15.0)), "{cores}");

    // And 3.7 in this one, mostly for headsets.
    let cores = sizing("scenarios/full-station.toml")["run"]["station_cores"].as_f64().unwrap();
    assert!((0.75..=1.25).contains(&(cores / 3.7)), "{cores}");

    let ground = |per_site| {
        let line = format!("scenarios/fleet-24.toml --set stations.per_site={per_site} --machine cores=4");
        sizing(&line)["run"]["ground_machines"].as_u64().unwrap()
    };
    assert!(ground(2) > ground(0));
}
