//! Hosts of two processes each. Host `n`'s second is number `HOSTS + n` of the fleet.

use std::fs;

use serde_json::{Value, json};
use statite_client::{Cluster, Options, Session};

use crate::fleet::{Fleet, HOSTS, eventually, repository};
use crate::service::Service;

#[test]
fn no_command_needs_to_be_told_a_sessions_cell() {
    let fleet = Fleet::with_cells(2);
    std::os::unix::fs::symlink(repository().join("apps/maintenance"), fleet.path("app")).unwrap();
    let app = fleet.json("deploy app")["app"].as_str().unwrap().to_owned();
    let create = |name: &str| fleet.json(&format!("session create {name} --app {app}"));

    // A cell that lacks a process is skipped, and the site's later sessions go to the same cell as its first.
    fleet.json("host drain 3.0");
    let created = create("job");
    fleet.json("host drain 3 --undo");
    assert_eq!((&created["cell"], &create("beside")["cell"]), (&json!(1), &json!(1)));
    assert_eq!(create("apart --cell 0")["cell"], 0);
    assert!(fleet.output(&format!("session create job --app {app} --cell 0")).1.contains("already"));
    assert_eq!(fleet.json("session list").as_array().unwrap().len(), 3);

    let id = created["id"].as_str().unwrap();
    let cluster = Cluster::load(&fleet.path("cluster.toml")).unwrap();
    let open = |line: String| Session::open(&cluster, fleet.text(&line).parse().unwrap(), Options::default());
    let client = open(format!("token {id}")).unwrap();
    let is_served = || client.wait_until_saved(client.send("torque").unwrap()).is_ok();
    eventually("the client is served", is_served);
    let astray = open(format!("token {id} --client 1 --cell 0")).unwrap();
    assert!(astray.wait_until_saved(astray.send("torque").unwrap()).is_err());

    assert!(fleet.text("logs job").contains("started with"));
    let moved = fleet.json("session move job");
    let shown = fleet.json("session show job --handovers 1");
    assert_eq!((&shown["cell"], &shown["handovers"][0]["to"]), (&json!(1), &moved["to"]));
    fleet.json("session save job --out saved");
    assert_eq!(fleet.json("replay saved")["differs"], Value::Null);

    let source = moved["to"].as_u64().unwrap() as u32;
    assert!(fleet.metrics(HOSTS + source).contains(&format!(r#"process_info{{host="{source}",cell="1"}}"#)));
    eventually("its other cell has heard from it", || {
        !fleet.metrics(source).contains("sibling_reports_total 0")
    });

    fleet.json(&format!("host drain {source}"));
    let status = fleet.json("status --all");
    let rows = status["hosts"].as_array().unwrap().iter().filter(|row| row["host"] == source);
    assert_eq!(rows.filter(|row| row["state"] == "draining" && row["follower_of"] == 0).count(), 2);
    eventually("the client is served", is_served);
    assert_eq!(fleet.json("session close job --discard-unsaved")["closed"], true);
}

#[test]
fn a_process_refuses_another_cells_credential_or_directories() {
    let mut fleet = Fleet::with_cells(2);
    std::os::unix::fs::symlink(repository().join("apps/maintenance"), fleet.path("app")).unwrap();
    fleet.json("deploy app");
    fleet.hosts.clear();
    for (process, right, wrong, complaint) in [
        (6, "data-6", "data-2", "files of cell 0, and this is cell 1"),
        (2, "data-2", "data-6", "files of cell 1, and this is cell 0"),
        (6, "host-2.1", "host-2", "this is host 2.1, but its credential is that of host 2;"),
    ] {
        let config = fs::read_to_string(fleet.path(&format!("host-{process}.toml"))).unwrap();
        fs::write(fleet.path("wrong.toml"), config.replace(right, wrong)).unwrap();
        let text = fleet.failure(2, "host wrong.toml");
        assert!(text.contains(complaint), "{text}");
    }
}

#[test]
fn a_restore_waits_for_the_originals_cell_and_may_go_to_another() {
    let mut fleet = Fleet::with_cells(2);
    std::os::unix::fs::symlink(repository().join("apps/maintenance"), fleet.path("app")).unwrap();
    fleet.json("session create job --app app --cell 1");
    fleet.crew("job");
    fleet.json("session save job --out saved");
    assert!(fleet.failure(2, "session restore again --from saved").contains("can still emit"));

    // Every host answers in cell 0, and none there has heard of it.
    (HOSTS..2 * HOSTS).for_each(|process| fleet.kill(process));
    let refusal = fleet.failure(2, "session restore again --from saved");
    assert!(refusal.contains("do not answer (h0.1, h1.1, h2.1, h3.1)"), "{refusal}");
    assert_eq!(fleet.json("session restore again --from saved --original-will-never-run")["cell"], 0);
}

#[test]
fn a_session_in_another_cell_is_resumed_and_discarded() {
    let (mut fleet, service) = (Fleet::with_cells(2), Service::start());
    fleet.json("host drain 0.0");
    let client = fleet.client(&fleet.create_probe("job", &service), 0);
    client.ask(".A");
    fleet.await_state("job", "suspended");
    assert_eq!(fleet.show("job")["cell"], 1);
    assert_eq!(fleet.json("session resume job --drop-event")["state"], "serving");
    client.suspend();
    fleet.await_state("job", "suspended");
    assert_eq!(fleet.json("session resume job")["state"], "serving");

    let [source, follower, _] = fleet.crew("job");
    [source, follower].into_iter().for_each(|host| fleet.kill(HOSTS + host));
    let closed = fleet.failed_json("session close job --force --wait 0s");
    assert_eq!(closed["unreached"].as_array().unwrap().len(), 2, "{closed}");
    assert!(fleet.json("session list").as_array().unwrap().iter().all(|it| it["state"] == "closed"));
}
