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

use self::headset::Connection;
use crate::fleet::{Fleet, Process, eventually};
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
    fleet.create_probe("job", &service);
    let (terminal, address) = fleet.terminal("cluster.toml");
    let token = |arguments| fleet.text(&format!("token job --key new.key {arguments}")).trim().to_owned();
    let open = |arguments| Connection::open(address, &token(arguments), Value::Null);

    fleet.json("cluster authority add new.key");
    assert_eq!(open("--client 0").expect("error")["code"], "bad_token");
    kill(Pid::from_raw(terminal.0.id() as i32), Signal::SIGHUP).unwrap();
    eventually("it has reloaded", || {
        fs::read_to_string(fleet.path("terminal.log")).unwrap().contains("reloaded")
    });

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
    assert_eq!(headset.output()[..8], 1u64.to_le_bytes());
    while headset.expect("refused")["reason"] != "closed" {}
    fleet.json(&format!("session close {id}"));
}
