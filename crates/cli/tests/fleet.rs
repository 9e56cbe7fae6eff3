//! A fleet of several "machines" on loopback, each a `statite run` of its own.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use serde_json::Value;

const MACHINES: usize = 6;

/// Ends the machine with the test, however that ends.
struct Machine(Child);

impl Drop for Machine {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn statite() -> Command {
    Command::new(env!("CARGO_BIN_EXE_statite"))
}

/// The addresses differ between tests, and between runs of the suite.
fn start(port: u16, machine: usize, out: &Path, more: &[&str]) -> Machine {
    let [.., high, low] = std::process::id().to_be_bytes();
    let list: Vec<_> = (1..=MACHINES).map(|n| format!("127.{}.{low}.{n}:{port}", 248 + high % 7)).collect();
    let mut command = statite();
    command.args([
        "run",
        concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fleet.toml"),
        "--machines",
        &list.join(","),
    ]);
    command.args(["--machine", &machine.to_string(), "--out"]).arg(out.join(machine.to_string())).args(more);
    Machine(command.stderr(Stdio::piped()).spawn().unwrap())
}

fn await_line(machine: &mut Machine, wanted: &str) {
    let mut lines = BufReader::new(machine.0.stderr.as_mut().unwrap()).lines().map(Result::unwrap);
    assert!(
        lines.any(|line| {
            eprintln!("{line}");
            line.contains(wanted)
        }),
        "it never said \"{wanted}\""
    );
}

fn report(out: &Path, machines: impl Iterator<Item = usize>) -> (Option<i32>, Value) {
    let directories = machines.map(|machine| out.join(machine.to_string()));
    let status = statite().arg("report").args(directories).arg("--out").arg(out).status().unwrap();
    (status.code(), serde_json::from_slice(&std::fs::read(out.join("report.json")).unwrap()).unwrap())
}

#[test]
fn a_machine_that_dies_takes_its_hosts_with_it_and_no_more() {
    let out = tempfile::tempdir().unwrap();
    let mut machines: Vec<_> = (0..MACHINES).map(|machine| start(7420, machine, out.path(), &[])).collect();
    await_line(&mut machines[0], "offering load");
    std::thread::sleep(Duration::from_secs(16));
    drop(machines.remove(4));
    for machine in &mut machines {
        assert_eq!(machine.0.wait().unwrap().code(), Some(0));
    }

    let (code, whole) = report(out.path(), 0..MACHINES);
    assert_eq!((code, &whole["violations"]), (Some(0), &Value::Array(vec![])));
    assert_eq!((whole["machines"].as_u64(), whole["faults"]["injected"].as_u64()), (Some(6), Some(3)));
    assert_eq!(whole["inputs"]["served"], whole["inputs"]["offered"]);

    for missing in [1, 3] {
        assert_eq!(report(out.path(), (0..MACHINES).filter(|&machine| machine != missing)).0, Some(1));
    }
}

#[test]
fn a_fault_has_fired_even_if_the_only_machine_that_it_hit_dies_later() {
    let out = tempfile::tempdir().unwrap();
    let sets = [
        "--set=duration=10s",
        "--set=faults=[{kind='kill', target=3, at='1s', for='1s'}]",
        "--set=expect={faults=2, timing=false}",
    ];
    let mut machines: Vec<_> = (0..MACHINES).map(|machine| start(7450, machine, out.path(), &sets)).collect();
    await_line(&mut machines[4], "is healed");
    std::thread::sleep(Duration::from_secs(2));
    drop(machines.remove(4));
    machines.iter_mut().for_each(|machine| _ = machine.0.wait().unwrap());

    assert!(out.path().join("4/hosts/3.log").exists(), "the victim must live on the machine that died");
    let (code, whole) = report(out.path(), 0..MACHINES);
    assert_eq!((code, &whole["violations"]), (Some(0), &Value::Array(vec![])));
}

#[test]
fn a_hosts_cells_on_different_machines_share_its_faults() {
    let out = tempfile::tempdir().unwrap();
    let sets = [
        "--set=hosts.cells=2",
        "--set=sessions=[{count=18}]",
        "--set=load={state_mib=2, video_rate=5, telemetry_rate=35}",
        "--set=faults=[{kind='kill', target='all', at='3s', for='1s'}]",
        "--set=fleet.outages=[]",
        "--set=expect={timing=false, faults=1}",
        "--set=sky.speedup=1",
        "--duration=10s",
    ];
    let mut machines: Vec<_> = (0..MACHINES).map(|machine| start(7440, machine, out.path(), &sets)).collect();
    machines.iter_mut().for_each(|machine| assert_eq!(machine.0.wait().unwrap().code(), Some(0)));
    let (code, whole) = report(out.path(), 0..MACHINES);
    assert_eq!((code, &whole["sessions_by_cell"]), (Some(0), &serde_json::json!([16, 2])));
    assert_eq!(whole["inputs"]["served"], whole["inputs"]["offered"]);

    let home_and_starts = |process: String| {
        let log =
            |machine| std::fs::read_to_string(out.path().join(format!("{machine}/hosts/{process}.log")));
        (0..MACHINES).find_map(|machine| Some((machine, log(machine).ok()?.matches("started host=").count())))
    };
    let hosts =
        (0..8).map(|host| [format!("{host}"), format!("{host}.1")].map(home_and_starts).map(Option::unwrap));
    let hosts: Vec<_> = hosts.collect();
    assert!(hosts.iter().flatten().all(|&(_, starts)| starts == 2), "{hosts:?}");
    assert!(hosts.iter().any(|[first, second]| first.0 != second.0), "{hosts:?}");
}

#[test]
fn the_bare_path_is_measured_before_the_load_and_under_it() {
    let out = tempfile::tempdir().unwrap();
    let sets = [
        "--set=fleet={ground_machines=2, bare_path_lead='5s', outages=[]}",
        "--set=faults=[]",
        "--set=expect={timing=false}",
        "--duration=5s",
    ];
    let mut machines: Vec<_> = (0..MACHINES).map(|machine| start(7460, machine, out.path(), &sets)).collect();
    machines.iter_mut().for_each(|machine| assert_eq!(machine.0.wait().unwrap().code(), Some(0)));
    let (_, whole) = report(out.path(), 0..MACHINES);

    let (bare, figures) = (&whole["bare_path"], ["before_load_ms", "under_load_ms"]);
    let paths = bare["paths"].as_array().unwrap();
    assert_eq!(paths.len(), 3);
    assert!(paths.iter().all(|path| figures.iter().all(|it| path[it]["count"].as_u64() > Some(0))), "{bare}");
    let [before, under] = figures.map(|it| bare[it]["p95"].as_f64().unwrap());
    assert_eq!(whole["bare_path_ms"]["p95"].as_f64(), Some(before.min(under)));
}

#[test]
fn machines_that_disagree_on_the_scenario_do_not_start() {
    let out = tempfile::tempdir().unwrap();
    let mut machines = [start(7430, 0, out.path(), &[]), start(7430, 1, out.path(), &["--seed", "2"])];
    await_line(&mut machines[0], "another scenario");
    for machine in &mut machines {
        assert_eq!(machine.0.wait().unwrap().code(), Some(2));
    }
}
