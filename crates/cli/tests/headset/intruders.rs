//! What someone without a token can do to a terminal.

use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpStream};

use serde_json::Value;

use crate::cluster::{Cluster, LISTED_ORIGIN};
use crate::headset::{Connection, Headset};

/// More than the terminal keeps of any kind.
const CROWD: usize = 300;

fn upgrade(host: &str, more: &str) -> String {
    let websocket =
        "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==";
    format!(
        "GET /v1/session HTTP/1.1\r\nHost: {host}\r\n{websocket}\r\nSec-WebSocket-Version: 13\r\n{more}\r\n"
    )
}

fn send(terminal: SocketAddr, text: &str) -> TcpStream {
    let mut stream = TcpStream::connect(terminal).unwrap();
    stream.write_all(text.as_bytes()).unwrap();
    stream
}

#[test]
fn a_page_from_elsewhere_cannot_open_a_websocket() {
    let cluster = Cluster::start();
    let own = cluster.terminal_address.to_string();
    for (host, origin, status) in [
        (&*own, &*format!("http://{own}"), "101"),
        (&own, LISTED_ORIGIN, "101"),
        (&own, "https://stranger.example", "403"),
        ("rebound.example:7300", "http://rebound.example:7300", "403"),
    ] {
        let stream = send(cluster.terminal_address, &upgrade(host, &format!("Origin: {origin}\r\n")));
        let answer = BufReader::new(stream).lines().next().unwrap().unwrap();
        assert!(answer.starts_with(&format!("HTTP/1.1 {status}")), "{origin}: {answer}");
    }
}

#[test]
fn a_request_that_cannot_be_served_is_told_what_would_be() {
    let cluster = Cluster::start();
    let good = upgrade(&cluster.terminal_address.to_string(), "");
    for (from, to, status, header) in [
        ("Version: 13", "Version: 8", 426, "sec-websocket-version: 13"),
        ("Upgrade: websocket", "Upgrade: h2c", 426, "upgrade: websocket"),
        ("Connection: Upgrade\r\n", "", 426, "upgrade: websocket"),
        ("GET", "HEAD", 426, "upgrade: websocket"),
        ("HTTP/1.1", "HTTP/1.0", 400, "connection: close"),
        ("dGhl", "", 400, "connection: close"),
        ("GET", "DELETE", 405, "allow: get, head"),
        ("GET /v1/session", "HEAD /", 200, "content-type: text/html"),
    ] {
        let lines = BufReader::new(send(cluster.terminal_address, &good.replace(from, to))).lines();
        let head: Vec<_> =
            lines.map(|it| it.unwrap().to_lowercase()).take_while(|it| !it.is_empty()).collect();
        assert!(head[0].contains(&format!(" {status} ")), "{to}: {head:?}");
        assert!(head.iter().any(|line| line.starts_with(header)), "{to}: {head:?}");
    }
}

#[test]
fn idle_connections_neither_keep_a_headset_out_nor_cut_one_off() {
    let cluster = Cluster::start();
    let terminal = cluster.terminal_address;
    let mut early = Headset::open(terminal, cluster.token(0));

    for (client, said) in (1..).zip(["", "GET / HTTP/1.1\r\nX-Slow: ", &upgrade(&terminal.to_string(), "")]) {
        let token = cluster.token(client);
        let _crowd: Vec<_> = (0..CROWD).map(|_| send(terminal, said)).collect();
        Connection::open(terminal, &token, Value::Null).expect("moved");
        let enough = early.receipts + 10;
        early.work(10, |headset| headset.receipts >= enough);
    }
}

/// Otherwise a forgery would hold a headset's place for as long as an outage lasts.
#[test]
fn a_forged_token_is_refused_even_when_no_host_can_be_asked() {
    let mut cluster = Cluster::start();
    let token = cluster.token(0).trim().to_owned();
    let grant = token.parse::<statite_client::Credential>().unwrap().grant().unwrap();
    (0..4).for_each(|host| cluster.kill_host(host));
    let answer = |token: &str| Connection::open(cluster.terminal_address, token, Value::Null).expect("error");
    // A token ends with its issuer's signature.
    let (mut forged, at) = (token.clone(), token.len() - 20);
    forged.replace_range(at..=at, if &token[at..=at] == "A" { "B" } else { "A" });
    assert_eq!(answer(&forged)["code"], "bad_token");
    // This one cannot be told from a good token of a key that has just been added.
    assert_eq!(
        answer(&statite_client::ClusterKey::generate().token(grant).to_string())["code"],
        "unavailable"
    );
}

#[test]
fn hosts_of_another_cluster_do_not_make_a_good_token_bad() {
    let (mut ours, theirs) = (Cluster::start(), Cluster::start());
    let (token, path) = (ours.token(0), ours.path("cluster.toml"));
    let [from, to] = [&ours, &theirs].map(|cluster| format!("{}:", cluster.terminal_address.ip()));
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace(&from, &to)).unwrap();
    ours.kill_terminal();
    ours.start_terminal();
    let refusal = Connection::open(ours.terminal_address, &token, Value::Null).expect("refused");
    assert_eq!(refusal["reason"], "unreachable");
}
