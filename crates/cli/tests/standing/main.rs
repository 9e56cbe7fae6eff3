//! `statite up` and `statite dev`, used as a person at a keyboard would use them.

mod console;
mod examples;
mod keyboard;
mod packages;
mod starting;
mod tutorial;

use std::io::{self, Write};
use std::net::TcpStream;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, thread};

use statite_client::{ClientEvent, Cluster, Options, Session};

use self::keyboard::{Keyboard, REPOSITORY, TIMEOUT};

#[test]
fn up_serves_many_clients_and_operators_at_once_and_leaves_no_key_behind() {
    let mut keyboard = Keyboard::new();
    let mut up = keyboard.start("statite up scenarios/dev.toml --dir fleet");
    let export = up.await_line("export STATITE_CLUSTER");
    keyboard.run(&export);
    let created = keyboard.run("statite session create job --app apps/maintenance --json");
    let created: serde_json::Value = serde_json::from_str(&created).unwrap();

    let fleet = keyboard.directory().join("fleet");
    let cluster = Cluster::load(&fleet.join("cluster.toml")).unwrap();
    thread::scope(|scope| {
        for client in 0..2 {
            let token = keyboard.run(&format!("statite token {} --client {client}", created["id"]));
            let session = Session::open(&cluster, token.trim().parse().unwrap(), Options::default()).unwrap();
            scope.spawn(move || {
                let events = std::iter::from_fn(|| session.next_event_within(TIMEOUT));
                let moves = events.filter(|event| matches!(event, ClientEvent::Moved { .. }));
                assert_eq!(moves.take(2).count(), 2, "client {client} did not follow a move");
            });
        }
        assert!(keyboard.run("statite session list").contains("job"));
    });

    assert_eq!(up.interrupt(), Some(0));
    assert!(!fleet.join("cluster.key").exists() && fleet.join("report.html").exists());
}

#[test]
fn up_serves_headsets_at_both_stations_and_at_a_terminal_beside_them() {
    let mut keyboard = Keyboard::new();
    let mut up = keyboard.start("statite up scenarios/dev.toml --dir fleet");
    keyboard.run(&up.await_line("export STATITE_CLUSTER"));
    let created = keyboard.run("statite session create job --app apps/maintenance --json");
    let created: serde_json::Value = serde_json::from_str(&created).unwrap();
    let mut terminal = keyboard.start("statite terminal --listen 127.0.0.1:0");
    keyboard.run("statite keys forwarder farm --key fleet/cluster.key --out farm.credential");
    keyboard.start("statite forwarder farm.credential").await_line("connected");

    let lines = [up.await_line("farm/1"), up.await_line("farm/2"), terminal.await_line("http://")];
    for (client, line) in lines.iter().enumerate() {
        let address = line.split("http://").nth(1).unwrap().split('/').next().unwrap();
        let token = keyboard.run(&format!("statite token {} --client {client}", created["id"]));
        let (mut socket, _) = tungstenite::connect(format!("ws://{address}/v1/session")).unwrap();
        socket.send(serde_json::json!({"type": "open", "token": token.trim()}).to_string().into()).unwrap();
        let give_up = Instant::now() + TIMEOUT;
        while !socket.read().unwrap().is_binary() {
            assert!(Instant::now() < give_up, "no output came from {line}");
        }
    }
    assert_eq!(up.interrupt(), Some(0));
}

#[test]
fn the_console_says_what_a_suspended_session_waits_for() {
    let mut keyboard = Keyboard::new();
    let mut up = keyboard.start("statite up scenarios/dev.toml --dir fleet --console 127.0.0.1:0");
    let announced = up.await_line("http://");
    let address = announced.split("http://").nth(1).unwrap().split('/').next().unwrap();
    let module = r#"(module (memory (export "memory") 1)
        (func (export "statite_input") (param i32 i32))
        (func (export "statite_start") (param i32) unreachable))"#;
    fs::write(keyboard.directory().join("bad.wasm"), wat::parse_str(module).unwrap()).unwrap();
    fs::write(keyboard.directory().join("statite.toml"), "name = 'bad'\nmodule = 'bad.wasm'").unwrap();
    keyboard.run("statite session create job --cluster fleet/cluster.toml");

    let give_up = Instant::now() + TIMEOUT;
    let halt = loop {
        let mut stream = TcpStream::connect(address).unwrap();
        write!(stream, "GET /view HTTP/1.0\r\nHost: {address}\r\n\r\n").unwrap();
        let answer = io::read_to_string(stream).unwrap();
        let view: serde_json::Value = serde_json::from_str(answer.split_once("\r\n\r\n").unwrap().1).unwrap();
        if view["sessions"][0]["halt"][0] == "suspended" {
            break view["sessions"][0]["halt"][1].to_string();
        }
        assert!(Instant::now() < give_up, "{view}");
        thread::sleep(Duration::from_millis(100));
    };
    assert!(halt.contains("the app failed on the start"), "{halt}");
    assert_eq!(up.interrupt(), Some(0));
}

#[test]
fn up_does_not_overwrite_a_real_clusters_key() {
    let mut keyboard = Keyboard::new();
    keyboard.run("statite keys new fleet --hosts 127.0.0.1:1,127.0.0.2:1,127.0.0.3:1,127.0.0.4:1");
    let key = fs::read(keyboard.directory().join("fleet/cluster.key")).unwrap();
    let mut up = keyboard.start("statite up scenarios/dev.toml --dir fleet");
    up.await_line("--dir");
    assert_eq!(up.wait(), Some(2));
    assert_eq!(fs::read(keyboard.directory().join("fleet/cluster.key")).unwrap(), key);
}

#[test]
fn dev_runs_a_built_app_through_handovers() {
    let keyboard = Keyboard::new();
    let mut dev = keyboard.start("statite dev apps/maintenance --no-build --dir dev");
    for expected in ["started", "moved", "moved"] {
        dev.await_line(expected);
    }
    assert_eq!(dev.interrupt(), Some(0));
    assert!(!Path::new(REPOSITORY).join("apps/maintenance/.statite").exists());
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_dev_is_a_terminal_for_a_command() {
    let keyboard = Keyboard::new();
    let mut dev = keyboard.start("statite dev apps/sqlite-shell --no-build --dir dev");
    dev.await_line("started");
    dev.type_line("create table t as values (41), (42);");
    dev.await_line("moved");
    dev.type_line(".quit");
    dev.await_line("exited with status 0");
    dev.type_line("select * from t;");
    dev.await_line("output  41");
    dev.await_line("output  42");
    assert_eq!(dev.interrupt(), Some(0));
}
