//! An app that fails, and a close that must wait.

use serde_json::{Value, json};

use crate::fleet::{Fleet, HOSTS, eventually};
use crate::service::Service;

#[test]
fn an_app_that_keeps_failing_is_shown_saved_replayed_and_resumed() {
    let (fleet, service) = (Fleet::start(), Service::start());
    let client = fleet.client(&fleet.create_probe("job", &service), 0);
    client.ask("..");
    for input in ["T", ".", "T", "T!"] {
        client.0.send(input).unwrap();
    }
    let waiting = fleet.await_state("job", "suspended");
    assert!(waiting.contains("2 bytes from client 0") && waiting.contains("unreachable"), "{waiting}");
    assert!(fleet.text("session list").contains("job is suspended, and waits for an operator"));
    assert!(fleet.failure(1, "status").contains("0 of 1 open sessions are serving job is suspended"));
    eventually("its source counts it", || {
        (0..HOSTS).any(|host| fleet.metrics(host).contains("statite_session_states{state=\"suspended\"} 1"))
    });

    fleet.json("session save job --out saved");
    let replayed = fleet.json("replay saved --engine winch");
    assert_eq!(replayed["differs"], Value::Null);
    let last = replayed["failed_turns"].as_array().unwrap().last().unwrap();
    assert_eq!((&last["payload_hex"], &last["suspended"]), (&json!("5421"), &json!(true)), "{replayed}");
    assert_eq!(last["here"], last["why"]);
    assert_eq!(last["host_calls"][0].as_str().unwrap().len(), "random 01234567".len());
    assert!(fleet.text("replay saved").contains("payload: \"T!\""));

    assert_eq!(fleet.json("session resume job")["state"], "serving");
    // This is the answer to the input between the failures.
    assert_eq!(client.ask("?").count, 3);
    fleet.text("status");
}

#[test]
fn a_replay_runs_a_failed_input_and_carries_on_from_the_state_before_it() {
    let (fleet, service) = (Fleet::start(), Service::start());
    let client = fleet.client(&fleet.create_probe("job", &service), 0);
    client.0.send("T").unwrap();
    assert_eq!(client.ask("..").count, 2);
    fleet.json("session save job --out saved");
    let replayed = fleet.json("replay saved");
    let [turn] = &replayed["failed_turns"].as_array().unwrap()[..] else { panic!("{replayed}") };
    assert!(turn["here"].as_str().unwrap().contains("unreachable") && turn["suspended"] == false, "{turn}");
    assert_eq!(replayed["differs"], Value::Null);
}

#[test]
fn a_failed_timer_is_replayed_from_a_later_base_and_only_one_copy_of_the_session_may_run() {
    let (fleet, service) = (Fleet::start(), Service::start());
    let original = fleet.create_probe("job", &service);
    let client = fleet.client(&original, 0);
    client.ask(".");
    fleet.json("session save job --out before");
    client.ask(".A");
    assert!(fleet.await_state("job", "suspended").contains("timer 7"));

    // A host that joins now is given a base from after the failure.
    let crew = fleet.crew("job");
    let outsider = (0..HOSTS).find(|host| !crew.contains(host)).unwrap();
    fleet.json(&format!("session move job --to {outsider}"));
    fleet.json(&format!("session move job --to {}", crew[0]));
    let base = fleet.json("session save job --out after")["base"]["index"].as_u64().unwrap();
    let turn = &fleet.json("replay after")["failed_turns"][0];
    assert!(turn["entry"]["index"].as_u64().unwrap() <= base, "{turn} is after the base at {base}");
    assert!(turn["here"] == turn["why"] && turn["event"] == "timer 7", "{turn}");

    let restored = fleet.json("session restore copy --from before");
    assert_eq!(restored["after_the_save"]["clients"], json!({ "0": [2, 3] }));
    assert!(fleet.failure(2, "session resume job").contains("another session with this state"));
    fleet.json("session close copy");
    fleet.json("session resume job --drop-event");
    assert_eq!(client.ask("?").count, 3);
}

#[test]
fn a_close_succeeds_only_once_the_service_has_every_effect_unless_it_is_forced() {
    let (mut fleet, service) = (Fleet::start(), Service::start());
    let [graceful, forced] = ["graceful", "forced"].map(|name| fleet.create_probe(name, &service));
    service.fail_with(Some(503));
    let clients = [&graceful, &forced].map(|id| fleet.client(id, 0));
    clients.iter().for_each(|client| _ = client.ask("EEE"));

    let said = fleet.failure(1, "session close graceful --wait 1s");
    assert!(said.contains("is not closed"), "{said}");
    assert!(fleet.await_state("graceful", "closing").contains("service to answer 3 effects"));
    fleet.json("session save graceful --out saved");
    assert!(fleet.failure(2, "session restore copy --from saved").contains("is closing"));
    assert!(fleet.failure(2, "session resume graceful").contains("it is closing"));
    assert!(fleet.text("session close forced --force").contains("3 unanswered effects"));

    let source = fleet.crew("graceful")[0];
    fleet.restart(source);
    service.fail_with(None);
    assert_eq!(fleet.json("session close graceful --wait 60s")["closed"], true);
    assert_eq!(service.applied(&graceful), [1, 2, 3]);
}

#[test]
fn a_close_that_is_repeated_after_the_data_is_deleted_still_succeeds() {
    let (fleet, service) = (Fleet::start(), Service::start());
    let id = fleet.create_probe("job", &service);
    fleet.json("session close job");
    eventually("it is deleted", || fleet.json("session list").as_array().unwrap().is_empty());
    assert_eq!(fleet.json(&format!("session close {id}"))["closed"], true);
    assert!(fleet.failure(2, &format!("session close {}", "7".repeat(32))).contains("no host that answers"));
}
