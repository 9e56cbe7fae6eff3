//! Commands on many sessions.

use std::fs;
use std::time::Duration;

use serde_json::Value;
use statite_admin::{OperatorError, Upgraded};
use statite_membrane::Bundle;
use statite_protocol::wire::Request;

use crate::fleet::{Fleet, eventually};
use crate::service::Service;
use crate::upgrades::BROKEN;

/// Done, skipped, failed and untried.
fn totals(report: &Value) -> [u64; 4] {
    ["done", "skipped", "failed", "untried"].map(|it| report[it].as_u64().unwrap())
}

impl Fleet {
    /// Runs a command again until it succeeds, as an operator would, and returns what it said last.
    #[track_caller]
    fn carry_through(&self, line: &str) -> Value {
        let mut report = Value::Null;
        eventually(line, || {
            let (status, said) = self.report(line);
            report = said;
            status == Some(0)
        });
        report
    }

    fn report(&self, line: &str) -> (Option<i32>, Value) {
        let output = self.command(&format!("{line} --json")).output().unwrap();
        eprintln!("statite {line}\n{}", String::from_utf8_lossy(&output.stderr));
        (output.status.code(), serde_json::from_slice(&output.stdout).unwrap_or_default())
    }
}

#[test]
fn an_apps_sessions_are_upgraded_resumed_saved_and_closed_together() {
    let (fleet, service) = (Fleet::start(), Service::start());
    let [first, ..] = [1, 2, BROKEN].map(|version| fleet.write_version(version, &service));
    let clients = ["a", "b", "../c"].map(|name| {
        fleet.json(&format!("session create {name} --app v1"));
        fleet.client(name, 0)
    });
    let other = fleet.client(&fleet.create_probe("other", &service), 0);
    clients.iter().for_each(|client| assert_eq!(client.ask(".").count, 1));
    (0..3).for_each(|_| _ = clients[1].0.send("T").unwrap());
    fleet.await_state("b", "suspended");

    assert_eq!(
        totals(&fleet.carry_through(&format!("session close --running {first} --dry-run"))),
        [0, 0, 0, 3]
    );
    for (flag, expected) in [("--parallel=8", [0, 0, 1, 2]), ("--keep-going", [0, 0, 3, 0])] {
        let (status, report) = fleet.report(&format!("session upgrade --all --app v{BROKEN} {flag}"));
        assert_eq!((status, totals(&report)), (Some(1), expected));
    }
    fleet.json("session upgrade a --app v2");
    fleet.carry_through("session upgrade --site farm --app v2");
    eventually("nothing is left", || {
        totals(&fleet.carry_through("session upgrade --all --app v2")) == [0, 3, 0, 0]
    });
    fleet.carry_through("session resume --app versions");
    for client in &clients {
        let answer = client.ask(".");
        assert_eq!((answer.count, answer.last_answer), (2, 2));
    }

    fleet.carry_through("session save --app versions --out saves");
    assert!(fleet.failure(2, "session save --app versions --out saves").contains("choose a new directory"));
    // As a run leaves it that was cut short, if one of its saves has been damaged since.
    let index = fs::read_to_string(fleet.path("saves/index.tsv")).unwrap();
    fs::rename(fleet.path("saves/index.tsv"), fleet.path("saves/unfinished.tsv")).unwrap();
    let damaged = index.split('\t').nth(1).unwrap();
    fs::write(fleet.path(&format!("saves/{damaged}/state.base")), "").unwrap();
    assert!(totals(&fleet.carry_through("session save --app versions --out saves"))[1] >= 2);
    let index = fs::read_to_string(fleet.path("saves/index.tsv")).unwrap();
    let newest = index.lines().last().unwrap().split('\t').nth(1).unwrap();
    assert_eq!(newest, damaged, "{index}");
    let set_aside =
        fs::read_dir(fleet.path("saves")).unwrap().map(|it| it.unwrap().path().join("state.base"));
    assert_eq!(set_aside.filter(|it| fs::read(it).is_ok_and(|base| base.is_empty())).count(), 1);
    fleet.json(&format!("replay saves/{newest}"));

    assert_eq!(clients[2].ask(".").count, 3);
    fleet.carry_through("session close --app versions --save last");
    let mut saves = Vec::from_iter(fs::read_dir(fleet.path("last")).unwrap().map(|it| it.unwrap().path()));
    saves.sort();
    assert_eq!(saves.len(), 3);
    fleet.carry_through(&format!("session restore again --from {}", saves[0].display()));
    assert_eq!([fleet.client("again", 0).ask(".").count, other.ask(".").count], [4, 1]);

    for line in [
        "close",
        "close --all --force",
        "close --all --discard-unsaved",
        "upgrade --all --app v2 --fail-unfinished",
        "resume --all --bar 1",
        "resume --all --without-service",
        "close other --all",
        "resume --all --accept-loss",
        "close --site moon",
    ] {
        fleet.failure(2, &format!("session {line}"));
    }
}

/// O2684. The upgrade comes between the command's last look and its request.
#[test]
fn a_session_that_was_chosen_by_its_version_is_left_alone_once_it_runs_another() {
    let (fleet, service) = (Fleet::undisturbed(), Service::start());
    (1..=2).for_each(|version| _ = fleet.write_version(version, &service));
    fleet.json("session create a --app v1");
    let (client, mut operator) = (fleet.client("a", 0), fleet.operator());
    let first = Bundle::read_project(&fleet.path("v1")).unwrap();
    let mut seen = operator.find("a").unwrap();
    operator.require_version(first.hash());
    fleet.json("session upgrade a --app v2");

    eventually("the source refuses the close", || {
        let Ok((source, _)) = operator.source_of(seen.id()) else { return false };
        let close = Request::Close { session: seen.id(), force: false };
        let reply = operator.call_source(source, &seen, close);
        assert!(reply.is_err(), "{reply:?}");
        matches!(reply, Err(OperatorError::Refused { .. }))
    });
    let back = operator.upgrade(seen.id(), first.bytes(), Duration::from_secs(30)).unwrap();
    assert!(matches!(back, Upgraded::Refused(_)), "{back:?}");
    assert_eq!(client.ask(".").count, 1);
    eventually("the second version is confirmed", || {
        seen = operator.find("a").unwrap();
        seen.version().is_some_and(|it| it != first.hash())
    });
}
