//! The terminal and the client library against real host processes.

mod clients;
mod cluster;
mod headset;
mod intruders;

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Stdio;

use serde_json::{Value, json};
use statite_client::{ClientEvent, ClusterKey, Credential, OfferError, Options, Session};
use statite_protocol::Ending;
use statite_protocol::wire::Reason;

use crate::cluster::Cluster;
use crate::headset::{Connection, Headset};

#[test]
fn killing_the_terminal_loses_nothing_even_together_with_the_source() {
    let mut cluster = Cluster::start();
    let terminal = cluster.terminal_address;
    let mut headset = Headset::open(terminal, cluster.token(0));

    let mut moving = cluster.command(&["session", "move", "job"]).stdout(Stdio::null()).spawn().unwrap();
    headset.work(10, |headset| headset.hosts.len() == 2);
    assert!(moving.wait().unwrap().success());

    for round in 0..6 {
        headset.confirm();
        let enough = headset.receipts + 200;
        headset.work(60, |headset| headset.receipts >= enough);
        headset.send(60);
        cluster.kill_terminal();
        if round == 3 {
            cluster.kill_host(*headset.hosts.last().unwrap());
        }
        cluster.start_terminal();
        headset.reopen(terminal);
    }
    headset.work(0, |headset| headset.receipts == headset.sent && headset.acknowledged == headset.sent);
    assert!(headset.hosts.len() >= 3, "{:?}", headset.hosts);
}

#[test]
fn unknown_types_and_fields_are_ignored() {
    let cluster = Cluster::start();
    let mut connection = Connection::open(cluster.terminal_address, &cluster.token(0), Value::Null);
    connection.expect("moved");
    connection.control(json!({ "type": "battery", "percent": 40 }));
    connection.control(json!({ "type": "confirm", "through": 0, "at": "noon" }));
    connection.input(1, b"still connected");
    assert_eq!(connection.expect("acknowledged")["through"], 1);
}

#[test]
fn the_terminal_says_why_it_turns_a_client_away() {
    let cluster = Cluster::start();
    let open = |token: &str| Connection::open(cluster.terminal_address, token, Value::Null);
    let (token, operator) =
        (cluster.token(0), std::fs::read_to_string(cluster.path("operator.credential")).unwrap());
    let forged = ClusterKey::generate().token(token.parse::<Credential>().unwrap().grant().unwrap());

    let mut first = open(&token);
    first.expect("moved");
    for bad in ["nonsense", &token[..200], &operator] {
        assert_eq!(open(bad).expect("error")["code"], "bad_token");
    }
    // A key that the terminal does not know is refused for good only once every host has answered in time.
    let mut codes = (0..20).map(|_| open(&forged.to_string()).expect("error")["code"].clone());
    assert_eq!(codes.find(|code| code != "unavailable"), Some("bad_token".into()));
    first.input(1, b"the forgery displaced nobody");
    assert_eq!(first.expect("acknowledged")["through"], 1);

    let refusal = open(&token).expect("refused");
    assert_eq!((&refusal["reason"], &refusal["can_reopen"]), (&json!("out_of_step"), &json!(false)));
    first.input(2, b"nor did the open that did not fit");
    assert_eq!(first.expect("acknowledged")["through"], 2);

    let breaches: [fn(&mut Connection); 5] = [
        |connection| connection.input(2, b"skips a number"),
        |connection| connection.input(1, &[0; 65_537]),
        |connection| connection.input(1, &[0; 170_000]),
        |connection| connection.control(json!({ "type": "confirm" })),
        |connection| connection.control(json!({ "type": "open", "token": "again" })),
    ];
    for breach in breaches {
        let mut connection = open(&cluster.token(1));
        breach(&mut connection);
        assert_eq!(connection.expect("error")["code"], "bad_message");
    }

    let nowhere = cluster.run(&["token", &"0".repeat(32)]);
    let refusal = open(&nowhere).expect("refused");
    assert_eq!((&refusal["reason"], &refusal["can_reopen"]), (&json!("unreachable"), &json!(true)));

    for (path, status) in
        [("/", "200"), ("/client.js", "200"), ("/../Cargo.toml", "404"), ("/v1/session", "426")]
    {
        let (mut stream, mut response) =
            (TcpStream::connect(cluster.terminal_address).unwrap(), String::new());
        stream.write_all(format!("GET {path} HTTP/1.1\r\n\r\n").as_bytes()).unwrap();
        stream.read_to_string(&mut response).unwrap();
        assert!(response.starts_with(&format!("HTTP/1.1 {status}")), "{path}");
    }
}

#[test]
fn the_library_blocks_until_there_is_room_and_reports_the_end() {
    let cluster = Cluster::start();
    let file = statite_client::Cluster::load(&cluster.path("cluster.toml")).unwrap();
    let mut options = Options::default();
    options.settings.buffer_bytes = 4000;
    let session = Session::open(&file, cluster.token(0).parse().unwrap(), options).unwrap();

    let last = (0..100).map(|_| session.send(vec![7; 1000]).unwrap()).max().unwrap();
    while let Err(refused) = session.wait_until_saved(last) {
        assert!(refused.0.can_reopen(), "{refused}");
    }
    cluster.run(&["session", "close", "job"]);

    let events: Vec<_> = std::iter::from_fn(|| session.next_event()).collect();
    let outputs: Vec<_> = (events.iter())
        .filter_map(
            |event| if let ClientEvent::Output { number, .. } = event { Some(number.0) } else { None },
        )
        .collect();
    assert!(outputs.len() > 100 && outputs.iter().copied().eq(1..=outputs.len() as u64));
    let Some(ClientEvent::Refused(refusal)) = events.last() else { panic!("{:?}", events.last()) };
    assert_eq!((&refusal.reason, refusal.saved_through), (&Reason::Ended(Ending::Closed), last));
    assert_eq!(session.send("too late"), Err(OfferError::Refused(refusal.clone())));
}
