//! What the labs of a fleet do among themselves: they keep strangers out, measure the bare path, and take a lost machine back.

mod machines;

use std::path::Path;
use std::process::Command;

use serde_json::Value;

use self::machines::{MACHINES, Machine, await_line, report, start};

#[test]
fn a_lab_with_another_secret_gets_nothing_and_hinders_nothing() {
    let out = tempfile::tempdir().unwrap();
    let sets = ["--set=fleet.outages=[]", "--set=faults=[]", "--set=expect={timing=false}", "--duration=3s"];
    let mut machines = vec![start(7500, 0, out.path(), &sets)];
    let file = out.path().join("secret");
    for (secret, complaint) in
        [("short", "32"), ("long enough, and not what the others know", "another secret")]
    {
        std::fs::write(&file, secret).unwrap();
        let mut stranger =
            start(7500, 3, out.path(), &[&sets[..], &["--secret-file", file.to_str().unwrap()]].concat());
        await_line(&mut stranger, complaint);
        assert_eq!(stranger.0.wait().unwrap().code(), Some(2));
    }
    machines.extend((1..MACHINES).map(|machine| start(7500, machine, out.path(), &sets)));
    machines.iter_mut().for_each(|machine| assert_eq!(machine.0.wait().unwrap().code(), Some(0)));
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

/// Kills everything that a lab has started, before any of it can clean up.
fn cut_power(machine: Machine) {
    let lab = machine.0.id().to_string();
    let signal = |signal, pids: &str| {
        assert!(
            Command::new("sh").args(["-c", &format!("kill -{signal} {pids}")]).status().unwrap().success()
        );
    };
    signal("STOP", &lab);
    let is_child = |stat: &String| stat.rsplit(')').next().unwrap().split_whitespace().nth(1) == Some(&lab);
    let stats = std::fs::read_dir("/proc").unwrap().flatten();
    let stats = stats.filter_map(|process| std::fs::read_to_string(process.path().join("stat")).ok());
    let children: Vec<_> =
        stats.filter(is_child).map(|it| it.split(' ').next().unwrap().to_owned()).collect();
    signal("KILL", &children.join(" "));
}

/// Loses the last machine under load, starts it again, and returns the report of a run that served every input.
fn lose_and_rejoin(port: u16, out: &Path, sets: &[&str], lose: fn(Machine)) -> Value {
    let usual =
        ["--set=fleet.outages=[{what='lost'}]", "--set=faults=[]", "--set=expect={timing=false, faults=1}"];
    let start = |machine| start(port, machine, out, &[sets, &usual].concat());
    let mut machines: Vec<_> = (0..MACHINES).map(start).collect();
    await_line(&mut machines[0], "offering load");
    await_line(&mut start(MACHINES - 1), "another lab");

    lose(machines.pop().unwrap());
    machines.push(start(MACHINES - 1));
    machines.iter_mut().for_each(|machine| assert_eq!(machine.0.wait().unwrap().code(), Some(0)));

    let (code, whole) = report(out, 0..MACHINES);
    assert_eq!((code, &whole["violations"]), (Some(0), &Value::Array(vec![])));
    assert_eq!(whole["inputs"]["served"], whole["inputs"]["offered"]);
    whole
}

/// One machine has every host, so the sessions can go on only from its disk.
#[test]
fn a_machine_that_lost_power_rejoins_with_its_hosts_and_their_data() {
    let sets = ["--set=fleet.ground_machines=5", "--set=sky.speedup=1", "--duration=15s"];
    lose_and_rejoin(7470, tempfile::tempdir().unwrap().path(), &sets, cut_power);
}

#[test]
fn a_machine_whose_lab_was_killed_rejoins_with_empty_disks_and_runs_sessions_again() {
    let out = tempfile::tempdir().unwrap();
    // One host to a machine, so that no session loses two of its three disks.
    let hosts = ["--set=fleet.ground_machines=1", "--set=sky.train.hosts=5"];
    // With two in range a session leads on every second host. With one it needs each, once in 18 s.
    let sets = [hosts, ["--set=sky.train.in_range=1", "--duration=35s"]].concat();
    let whole = lose_and_rejoin(7480, out.path(), &sets, drop);
    let outage = &whole["faults"]["list"][0];
    let evidence: Value =
        serde_json::from_slice(&std::fs::read(out.path().join("evidence.json")).unwrap()).unwrap();
    let handovers = evidence["findings"]["handovers"].as_array().unwrap().iter();
    let mut later =
        handovers.filter(|it| it["at_s"].as_f64().unwrap() > outage["healed_s"].as_f64().unwrap());
    assert!(later.any(|it| outage["hosts"].as_array().unwrap().contains(&it["to"])), "{outage}");
}

#[test]
fn a_fault_that_began_while_a_machine_was_away_is_in_force_when_it_rejoins() {
    let out = tempfile::tempdir().unwrap();
    let sets = [
        "--set=duration=15s",
        "--set=faults=[{kind='kill', target='all', at='3s', for='9s'}]",
        "--set=expect={faults=2, timing=false}",
    ];
    let mut machines: Vec<_> = (0..MACHINES).map(|machine| start(7490, machine, out.path(), &sets)).collect();
    await_line(&mut machines[0], "offering load");
    cut_power(machines.remove(4));
    await_line(&mut machines[0], "kill");
    machines.push(start(7490, 4, out.path(), &sets));
    machines.iter_mut().for_each(|machine| assert_eq!(machine.0.wait().unwrap().code(), Some(0)));
    for log in std::fs::read_dir(out.path().join("4/hosts")).unwrap() {
        let log = std::fs::read_to_string(log.unwrap().path()).unwrap();
        assert_eq!(log.matches("started host=").count(), 3, "at first, on rejoining and on healing: {log}");
    }
}
