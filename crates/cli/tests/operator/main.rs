//! docs/operating.md, followed step by step against hosts that run as processes with no emulation.

mod api_credential;
mod busy_client;
mod cells;
mod clocks;
mod commands;
mod company;
mod configuration;
mod credentials;
mod endings;
mod fleet;
mod leak;
mod live;
mod load;
mod many;
mod metrics;
mod orbits;
mod owners;
mod probe;
mod recovery;
mod restore;
mod saves;
mod service;
mod stations;
mod terminal;
mod upgrades;

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use statite_client::{Cluster, Options, Session};

use self::fleet::{Fleet, HOSTS, Process, eventually, repository};

#[test]
fn an_operator_runs_a_session_from_deploying_to_closing() {
    let mut fleet = Fleet::start();
    std::os::unix::fs::symlink(repository().join("apps/maintenance"), fleet.path("app")).unwrap();
    let deployed = fleet.json("deploy app");
    assert_eq!(deployed["hosts"].as_array().unwrap().len(), HOSTS as usize);

    let mut follower = Process(fleet.command("logs -f --json").stdout(Stdio::piped()).spawn().unwrap());
    let create = format!("session create job --app {}", deployed["app"].as_str().unwrap());
    let created = fleet.json(&create);
    let id = created["id"].as_str().unwrap();
    assert!(fleet.output(&create).1.contains("already"));
    let line = BufReader::new(follower.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(line.contains(id) && line.contains("started with"), "{line}");

    let token = fleet.text(&format!("token {id}")).parse().unwrap();
    let client =
        Session::open(&Cluster::load(&fleet.path("cluster.toml")).unwrap(), token, Options::default())
            .unwrap();
    let is_served = || client.wait_until_saved(client.send("torque").unwrap()).is_ok();
    eventually("the client is served", is_served);

    assert!(fleet.output("session move job --to 9").1.contains("not in range"));
    // A move to the one host outside the crew has every phase to show.
    let outsider =
        (0..HOSTS).find(|&host| !created["crew"].as_array().unwrap().contains(&host.into())).unwrap();
    assert_eq!(fleet.json(&format!("session move job --to h{outsider}"))["to"], outsider);
    assert_eq!(fleet.json("session list")[0]["source"], outsider);
    let handover = &fleet.json(&format!("session show {} --handovers 1", &id[..6]))["handovers"][0];
    assert_eq!(handover["cause"], "an operator asked");
    let candidates = handover["candidates"].as_array().unwrap();
    assert!(candidates.iter().any(|it| it["host"] == outsider && it["pinned"] == true), "{handover}");
    assert!(handover["phases_ms"].as_object().unwrap().values().all(Value::is_number), "{handover}");

    fleet.json("session save job --out saved");
    assert_eq!(fleet.json("replay saved --engine winch")["differs"], Value::Null);

    fleet.json(&format!("host drain {outsider}"));
    let row = &fleet.json("status")["hosts"][outsider as usize];
    assert!(row["state"] == "draining" && row["source_of"] == 0 && row["follower_of"] == 0, "{row}");
    fleet.json(&format!("host drain {outsider} --undo"));

    let source = fleet.json("session show job")["source"].as_u64().unwrap() as usize;
    kill(Pid::from_raw(fleet.hosts[source].0.id() as i32), Signal::SIGTERM).unwrap();
    assert!(fleet.hosts[source].0.wait().unwrap().success());
    let log = fs::read_to_string(fleet.path(&format!("host-{source}.log"))).unwrap();
    let events: Vec<Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let is_handed_on =
        |event: &Value| event["message"] == "Fencing" && event["detail"].to_string().contains("Draining");
    assert!(
        events.iter().any(is_handed_on) && events.iter().any(|event| event["message"] == "Retired"),
        "{log}"
    );
    eventually("the client is served", is_served);

    assert_eq!(fleet.json("session close job --discard-unsaved")["closed"], true);
    eventually("the client is told", || client.refusal().is_some_and(|refusal| !refusal.can_reopen()));

    // Nothing but an operator's credential of this cluster will do.
    fleet.text("keys new other --hosts 127.0.0.1:1,127.0.0.1:3,127.0.0.1:5,127.0.0.1:7");
    for credential in ["host-0.credential", "other/operator.credential"] {
        assert_eq!(fleet.output(&format!("status --credential {credential}")).0, Some(2));
    }
    assert!(fleet.text("completions bash").contains("drain"));
}
