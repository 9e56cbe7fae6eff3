//! A headset's token through a terminal, while the cluster's credentials change.

#[allow(dead_code, reason = "the terminal's own tests use the rest")]
#[path = "../headset/headset.rs"]
pub mod headset;

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::process::Stdio;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};
use statite_client::{ClientEvent, Cluster, Driver};

use self::headset::Connection;
use crate::clocks::FastClock;
use crate::fleet::{Fleet, HOSTS, Process, eventually};
use crate::service::Service;

impl Fleet {
    pub fn terminal(&self, cluster_file: &str) -> (Process, SocketAddr) {
        let log = fs::File::create(self.path("terminal.log")).unwrap();
        let command = &mut self.command(&format!("terminal --listen 127.0.0.1:0 --cluster {cluster_file}"));
        let mut terminal = Process(command.stdout(Stdio::piped()).stderr(log).spawn().unwrap());
        let greeting = BufReader::new(terminal.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        (terminal, greeting.split('/').nth(2).unwrap().parse().unwrap())
    }
}

#[test]
fn an_idle_terminal_takes_a_new_key_on_sighup_and_its_headsets_renew_expire_and_are_revoked() {
    let (fleet, service) = (Fleet::start(), Service::start());
    let (terminal, address) = fleet.terminal("cluster.toml");
    let token = |arguments| fleet.text(&format!("token job --key new.key {arguments}")).trim().to_owned();
    let open = |arguments| Connection::open(address, &token(arguments), Value::Null);

    fleet.json("cluster authority add new.key");
    // With no host to ask, it has only its file, which may be old.
    (0..HOSTS).for_each(|host| fleet.signal(host, Signal::SIGSTOP));
    let of_new_key = fleet.token(&format!("{:032} --key new.key", 1)).to_string();
    assert_eq!(Connection::open(address, &of_new_key, Value::Null).expect("error")["code"], "unavailable");
    kill(Pid::from_raw(terminal.0.id() as i32), Signal::SIGHUP).unwrap();
    eventually("it has reloaded", || {
        fs::read_to_string(fleet.path("terminal.log")).unwrap().contains("reloaded")
    });

    Connection::open(address, &of_new_key, Value::Null).expect("opened");
    (0..HOSTS).for_each(|host| fleet.signal(host, Signal::SIGCONT));
    fleet.create_probe("job", &service);

    let mut renewed = open("--client 0 --expires 7s");
    renewed.expect("moved");
    renewed.control(json!({ "type": "renew", "token": token("--client 0") }));
    // This one expires later than the first token did. Reading answers the terminal's pings.
    let lapse = std::thread::spawn({
        let mut lapsing = open("--client 1 --expires 8s");
        move || lapsing.expect("error")
    });
    let mut sent = 0;
    let mut ask = || {
        sent += 1;
        renewed.input(sent, b".");
        assert_eq!(renewed.output()[..8], sent.to_le_bytes());
    };
    eventually("the other token has expired", || {
        ask();
        lapse.is_finished()
    });
    assert!(lapse.join().unwrap()["message"].to_string().contains("expired at"));
    ask();

    fleet.json("cluster revoke client job 0");
    eventually("it is barred", || renewed.expect("refused")["reason"] == "barred");
}

#[test]
fn a_close_waits_until_outputs_have_reached_the_headset_and_not_just_its_terminal() {
    let (fleet, service) = (Fleet::start(), Service::start());
    fleet.create_probe("job", &service);
    let (_terminal, address) = fleet.terminal("cluster.toml");
    let mut headset = Connection::open(address, fleet.text("token job").trim(), Value::Null);
    headset.expect("moved");
    headset.input(1, b"E");
    // It reads nothing meanwhile, as on a slow link, and shows that it is still there.
    let mut stay_until = |what, holds: &mut dyn FnMut() -> bool| {
        eventually(what, || {
            headset.control(json!({ "type": "confirm", "through": 0 }));
            holds()
        })
    };
    let id = fleet.show("job")["id"].as_str().unwrap().to_owned();
    stay_until("the input has run", &mut || service.applied(&id) == [1]);
    let mut close =
        Process(fleet.command("session close job --wait 3s").stdout(Stdio::null()).spawn().unwrap());
    stay_until("the command has ended", &mut || close.0.try_wait().unwrap().is_some());
    assert_eq!(close.0.wait().unwrap().code(), Some(1));

    // It need not confirm them.
    let mut again = Process(
        fleet.command(&format!("session close {id} --wait 60s")).stdout(Stdio::null()).spawn().unwrap(),
    );
    assert_eq!(headset.output()[..8], 1u64.to_le_bytes());
    while headset.expect("refused")["reason"] != "closed" {}
    assert!(again.0.wait().unwrap().success());
}

/// Opens as a headset does, which tries again while the terminal is `unavailable`.
#[track_caller]
fn open_until_served(terminal: SocketAddr, token: &str) -> Connection {
    let mut served = None;
    eventually("the token is served", || {
        let mut connection = Connection::open(terminal, token, Value::Null);
        let first = connection.next_control();
        assert_ne!(first["code"], "bad_token", "{first}");
        served = (first["type"] == "opened").then_some(connection);
        served.is_some()
    });
    let mut connection = served.unwrap();
    connection.expect("moved");
    connection
}

#[test]
fn an_idle_terminal_whose_file_lacks_a_tokens_cell_gets_a_newer_one() {
    let (fleet, service) = (Fleet::with_cells(2), Service::start());
    fleet.create_probe("job --cell 1", &service);
    fleet.edit_cluster("old.toml", |file| file.book.hosts.retain(|it| it.cell.is_first()));
    fleet.json(&format!("cluster revoke credential {:032}", 1));
    let (_terminal, address) = fleet.terminal("old.toml");
    open_until_served(address, &fleet.token("job").to_string());
}

#[test]
fn a_headset_hears_that_its_key_is_retired_and_a_terminal_with_the_first_file_serves_the_new_key() {
    let (fleet, service) = (Fleet::start(), Service::start());
    fleet.create_probe("job", &service);
    let ((_first, busy), (_second, idle)) =
        (fleet.terminal("installed.toml"), fleet.terminal("installed.toml"));
    let old = fleet.token("job").to_string();
    fleet.json("cluster authority add new.key");
    let mut headset = open_until_served(busy, &old);
    // A token of the new key is served only once the terminal knows that key.
    open_until_served(busy, &fleet.token("job --client 2 --key new.key").to_string());
    let ending = std::thread::spawn(move || headset.expect("error"));
    fleet.renew_under_new_key(0..HOSTS);
    fleet.json("cluster authority retire --force --key new.key");
    assert_eq!(ending.join().unwrap()["code"], "bad_token");

    open_until_served(idle, &fleet.token("job --client 1 --key new.key").to_string());
    assert_eq!(Connection::open(idle, &old, Value::Null).expect("error")["code"], "bad_token");
}

#[test]
fn hosts_that_missed_a_new_key_do_not_end_its_tokens() {
    let mut fleet = Fleet::start();
    let (_terminal, address) = fleet.terminal("installed.toml");
    (1..HOSTS).for_each(|host| fleet.kill(host));
    fleet.json("cluster authority add new.key");
    fleet.kill(0);
    (1..HOSTS).for_each(|host| fleet.restart(host));
    eventually("they are up", || fleet.output("status").1.contains("3 of 4"));
    let token = fleet.token(&format!("{:032} --key new.key", 1)).to_string();
    assert_eq!(Connection::open(address, &token, Value::Null).expect("error")["code"], "unavailable");
}

#[test]
fn hosts_that_agree_on_a_wrong_time_do_not_end_a_token_that_is_good_by_the_clients_clock() {
    let (mut fleet, service) = (Fleet::start(), Service::start());
    let id = fleet.create_probe("job", &service);
    let (cluster, token) = (Cluster::load(&fleet.path("cluster.toml")).unwrap(), fleet.token(&id));
    (0..HOSTS).for_each(|host| fleet.kill(host));
    let clock = FastClock { days: 40.into() }.into();
    let _hosts: Vec<_> = (0..HOSTS).map(|host| fleet.start_with_clock(host, &clock)).collect();
    let end = token.certificate().expires.unwrap();
    // As at a terminal, the two share their time, and the second is let in to ask for it.
    let mut drivers = [token, fleet.token(&format!("{id} --client 1 --expires 90d"))]
        .map(|token| Driver::open(&cluster, token, <_>::default()).unwrap());
    let mut is_refused = false;
    eventually("the hosts have called it expired, and their time is followed", || {
        for driver in &mut drivers {
            driver.receive();
            driver.flush();
        }
        is_refused |= matches!(drivers[0].next_event(), Some(ClientEvent::Refused(_)));
        is_refused
            && drivers[0].rejection().is_some_and(|it| it.contains("expired at"))
            && cluster.time(std::time::Instant::now()) > end
    });
    assert!(!drivers[0].needs_new_token());
}

#[test]
fn one_host_with_a_fast_clock_does_not_end_a_good_token() {
    let (mut fleet, service) = (Fleet::start(), Service::start());
    let id = fleet.create_probe("job", &service);
    (0..HOSTS).for_each(|host| fleet.kill(host));
    let _host = fleet.start_with_clock(0, &FastClock { days: 40.into() }.into());
    let cluster = Cluster::load(&fleet.path("cluster.toml")).unwrap();
    let mut driver = Driver::open(&cluster, fleet.token(&id), <_>::default()).unwrap();
    let mut is_refused = false;
    eventually("the host has called it expired", || {
        driver.receive();
        driver.flush();
        is_refused |= matches!(driver.next_event(), Some(ClientEvent::Refused(_)));
        is_refused && driver.rejection().is_some_and(|it| it.contains("expired at"))
    });
    assert!(!driver.needs_new_token());
}
