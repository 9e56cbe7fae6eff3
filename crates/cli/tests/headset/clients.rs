//! Headsets whose inputs fail, that share a token, or that come and go.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use serde_json::{Value, json};
use tiny_http::{Response, Server};

use crate::cluster::Cluster;
use crate::headset::Connection;

/// The app is granted a service, which these tests never call.
fn with_probe() -> Cluster {
    let mut cluster = Cluster::start();
    cluster.use_probe("http://127.0.0.1:9");
    cluster
}

/// The app answers each input with how many it has run.
fn count(connection: &mut Connection) -> u64 {
    u64::from_le_bytes(connection.output()[..8].try_into().unwrap())
}

fn from_the_start() -> Value {
    json!({ "acknowledged": 0, "outputs": 0, "digest": "0000000000000000" })
}

/// A loaded machine may cause an outage first.
fn final_refusal(connection: &mut Connection) -> Value {
    std::iter::repeat_with(|| connection.expect("refused")).find(|it| it["can_reopen"] == false).unwrap()
}

#[test]
fn a_headset_is_told_which_input_failed_and_why_and_the_app_carries_on_from_before_it() {
    let cluster = with_probe();
    let mut headset = Connection::open(cluster.terminal_address, &cluster.token(0), Value::Null);
    headset.input(1, b".");
    assert_eq!(count(&mut headset), 1);
    headset.input(2, b"T");
    let failed = headset.expect("failed");
    assert!(failed["input"] == 2 && failed["message"].as_str().unwrap().contains("unreachable"), "{failed}");
    assert_eq!(failed["undone"], true);
    assert_eq!(headset.expect("acknowledged")["through"], 2);
    headset.input(3, b".");
    assert_eq!(count(&mut headset), 2);
}

#[test]
fn one_token_at_two_terminals_never_has_one_headsets_input_acknowledged_to_the_other() {
    let cluster = with_probe();
    let (token, here) = (cluster.token(0), cluster.terminal_address);
    let there = SocketAddr::new(here.ip(), here.port() + 1);
    let _terminal = cluster.terminal_at(there);
    let mut first = Connection::open(here, &token, Value::Null);
    first.input(1, b"first");
    assert_eq!(count(&mut first), 1);

    for resume in [Value::Null, from_the_start()] {
        let mut second = Connection::open(there, &token, resume);
        second.input(1, b"other");
        let refusal = final_refusal(&mut second);
        assert!(refusal["reason"] == "out_of_step" && refusal["saved_through"] == 0, "{refusal}");
    }

    let mut heir = Connection::open(there, &token, from_the_start());
    heir.input(1, b"first");
    heir.input(2, b"second");
    assert_eq!([count(&mut heir), count(&mut heir)], [1, 2]);
    let refusal = final_refusal(&mut first);
    assert!(refusal["reason"] == "displaced" && refusal["saved_through"] == 1, "{refusal}");
}

/// The terminal and the hosts race to tell it.
fn expect_displaced(connection: &mut Connection) {
    let last = connection.last_message();
    assert!(last["code"] == "displaced" || last["reason"] == "displaced", "{last}");
}

#[test]
fn a_connection_is_displaced_at_its_own_terminal_only_by_one_that_the_session_serves() {
    let cluster = with_probe();
    let token = cluster.token(0);
    let open = |resume| Connection::open(cluster.terminal_address, &token, resume);
    let mut first = open(Value::Null);
    first.input(1, b".");
    assert_eq!(count(&mut first), 1);

    assert_eq!(final_refusal(&mut open(Value::Null))["reason"], "out_of_step");
    first.input(2, b".");
    assert_eq!(count(&mut first), 2);

    open(from_the_start()).expect("moved");
    expect_displaced(&mut first);
}

/// A terminal that was stalled reads an `open` only after its headset has given up and gone elsewhere.
#[test]
fn a_connection_that_its_headset_has_left_displaces_nobody() {
    let cluster = with_probe();
    let (token, here) = (cluster.token(0), cluster.terminal_address);
    let there = SocketAddr::new(here.ip(), here.port() + 1);
    let _terminal = cluster.terminal_at(there);
    let mut live = Connection::open(here, &token, Value::Null);
    live.input(1, b".");
    assert_eq!(count(&mut live), 1);

    let mut left = Connection::open(there, &token, from_the_start());
    let heard = left.overhear_until(|heard| heard.contains("moved") || heard.contains("saved_through"));
    assert!(!heard.contains("moved"), "{heard}");
    live.input(2, b".");
    assert_eq!(count(&mut live), 2);
}

#[test]
fn three_times_as_many_clients_as_can_be_connected_are_served_in_turn() {
    let cluster = with_probe();
    for client in 1..=48 {
        let mut headset = Connection::open(cluster.terminal_address, &cluster.token(client), Value::Null);
        headset.input(1, b".");
        assert_eq!(count(&mut headset), u64::from(client));
    }
}

#[test]
fn a_recovery_does_not_wait_for_a_service_that_has_no_position_to_give() {
    let server = Arc::new(Server::http("127.0.0.1:0").unwrap());
    let was_asked = Arc::new(AtomicBool::new(false));
    let (serving, asked) = (server.clone(), was_asked.clone());
    thread::spawn(move || {
        for request in serving.incoming_requests() {
            asked.store(true, Ordering::SeqCst);
            let _ = request.respond(Response::empty(501));
        }
    });

    let mut cluster = Cluster::start();
    cluster.use_probe(&format!("http://{}", server.server_addr()));
    let mut headset = Connection::open(cluster.terminal_address, &cluster.token(0), Value::Null);
    headset.input(1, b".");
    assert_eq!(count(&mut headset), 1);
    cluster.restart_hosts();
    headset.input(2, b".");
    assert_eq!(count(&mut headset), 2);
    assert!(was_asked.load(Ordering::SeqCst));
    server.unblock();
}
