//! Runs on a fleet: its faults, its outages and its report.

mod machines;

use std::time::Duration;

use serde_json::Value;

use self::machines::{MACHINES, await_line, report, start, start_among};

/// The latest line in which one of a machine's hosts logged that it became a source. Lines begin with the time.
fn last_takeover(machine: &std::path::Path) -> Option<String> {
    let logs = std::fs::read_dir(machine.join("hosts")).ok()?;
    let logs = logs.filter_map(|log| std::fs::read_to_string(log.ok()?.path()).ok());
    logs.filter_map(|log| log.lines().rfind(|line| line.contains("TookOver")).map(str::to_owned)).max()
}

#[test]
fn a_machine_that_dies_takes_its_hosts_with_it_and_no_more() {
    // The ground, and a machine for each host. On fewer, some machine holds two members of a crew at times, and a
    // session that loses two of its three disks for good is rightly refused.
    const MACHINES: usize = 10;
    let out = tempfile::tempdir().unwrap();
    let sets = ["--record", "--set=fleet.outages=[{what='power cut'}]"];
    let mut machines: Vec<_> =
        (0..MACHINES).map(|machine| start_among(MACHINES, 7420, machine, out.path(), &sets)).collect();
    await_line(&mut machines[0], "offering load");
    std::thread::sleep(Duration::from_secs(16));
    let victim =
        (0..MACHINES).max_by_key(|machine| last_takeover(&out.path().join(machine.to_string()))).unwrap();
    drop(machines.remove(victim));
    for machine in &mut machines {
        assert_eq!(machine.0.wait().unwrap().code(), Some(0));
    }

    let (code, whole) = report(out.path(), 0..MACHINES);
    assert_eq!((code, &whole["violations"]), (Some(0), &Value::Array(vec![])));
    assert_eq!((whole["machines"].as_u64(), whole["faults"]["injected"].as_u64()), (Some(10), Some(3)));
    assert_eq!(whole["inputs"]["served"], whole["inputs"]["offered"]);
    let outage =
        whole["faults"]["list"].as_array().unwrap().iter().find(|it| it["machine"] == victim).unwrap();
    assert_ne!(outage["sessions"], Value::Array(vec![]), "{outage}");
    assert!(whole["saturation"]["datagrams_per_s"]["p50"].as_f64() > Some(20.0));

    // Promise 1 is judged by departures, so arrivals from other machines must have them.
    let record = std::fs::read_dir(out.path().join("0/record")).unwrap().next().unwrap().unwrap().path();
    let record = std::fs::read_to_string(record).unwrap();
    let events = record.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let arrivals: Vec<_> = events.filter(|event| event["event"] == "arrived").collect();
    let is_dated = |it: &&Value| {
        it["sent"]["earliest_us"].as_u64().is_some_and(|sent| Some(sent) <= it["at_us"].as_u64())
    };
    assert!(arrivals.iter().filter(is_dated).count() > arrivals.len() * 9 / 10);

    for missing in [1, if victim == 4 { 3 } else { 4 }] {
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
fn machines_that_disagree_on_the_scenario_do_not_start() {
    let out = tempfile::tempdir().unwrap();
    let mut machines = [start(7430, 0, out.path(), &[]), start(7430, 1, out.path(), &["--seed", "2"])];
    await_line(&mut machines[0], "another scenario");
    for machine in &mut machines {
        assert_eq!(machine.0.wait().unwrap().code(), Some(2));
    }
}

const CELL_PER_MACHINE: &str = "--set=fleet={layout='cell-per-machine', bare_path_lead='4s'}";

#[test]
fn cells_on_their_own_machines_share_bookings_and_faults_and_start_only_the_hosts_that_they_need() {
    const MACHINES: usize = 3;
    let out = tempfile::tempdir().unwrap();
    let sets = [
        CELL_PER_MACHINE,
        "--set=sky={sites=['hornsea'], shells=[{planes=32, sats=50, altitude_km=550, inclination=53, min_elevation=29}]}",
        "--set=sessions=[{count=3}]",
        "--set=load={state_mib=2, video_rate=5, telemetry_rate=35}",
        "--set=faults=[{kind='drain', target='source', session='hornsea-3', at='2s', for='12s'}, \
         {kind='kill', target=700, at='3s', for='1s'}]",
        "--set=expect={timing=false, faults=1, handovers=1}",
        "--duration=15s",
    ];
    let mut machines: Vec<_> =
        (0..MACHINES).map(|machine| start_among(MACHINES, 7460, machine, out.path(), &sets)).collect();
    machines.iter_mut().for_each(|machine| assert_eq!(machine.0.wait().unwrap().code(), Some(0)));
    let (code, whole) = report(out.path(), 0..MACHINES);
    assert_eq!((code, &whole["sessions_by_cell"]), (Some(0), &serde_json::json!([1, 1, 1])));
    assert_eq!(whole["inputs"]["served"], whole["inputs"]["offered"]);
    assert_eq!(whole["bare_path"]["paths"].as_array().unwrap().len(), MACHINES);
    assert!(whole["bare_path"]["under_load_ms"]["count"].as_u64() > Some(0));

    let layout = &whole["cell_per_machine"];
    assert!(layout["bookings"]["delivered"].as_u64() > Some(0), "{layout}");
    assert!(layout["processes"].as_u64() < Some(300), "{layout}");
    for machine in 0..MACHINES {
        // It is nowhere near the site, so only the fault can have started it.
        let log = std::fs::read_to_string(out.path().join(format!("{machine}/hosts/700.log"))).unwrap();
        assert_eq!(log.matches("started host=").count(), 2);
    }
    // The first machine aimed the drain by another's reports, and that one's operator carried it out.
    let drained = &whole["faults"]["list"][0]["hosts"][0];
    let handovers = std::fs::read_to_string(out.path().join("handovers.csv")).unwrap();
    let left = |row: Vec<&str>| row[1] == "2" && row[4].parse().ok() == drained.as_u64() && row[13] == "2";
    assert!(handovers.lines().map(|line| line.split(',').collect()).any(left), "{drained}\n{handovers}");
}

#[test]
fn a_cell_for_each_machine_refuses_what_it_cannot_show() {
    let out = tempfile::tempdir().unwrap();
    for (set, why) in [
        ("--set=fleet.outages=[{what='power cut'}]", "an outage would take whole sessions"),
        ("--set=hosts.cells=2", "the number of machines sets the number of cells"),
        ("--set=faults=[{kind='kill', target='station', at='1s', for='1s'}]", "stations are not shared"),
        ("--set=sessions=[{count=2}]", "2 sessions leave some of 6 cells empty"),
    ] {
        let mut machine = start(7470, 0, out.path(), &[CELL_PER_MACHINE, set]);
        await_line(&mut machine, why);
        assert_eq!(machine.0.wait().unwrap().code(), Some(2));
    }
}
