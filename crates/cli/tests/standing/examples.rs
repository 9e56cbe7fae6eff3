//! SQLite, its shell, a solver and a JPEG decoder, which know nothing of Statite, on real hosts that move them and are killed.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread;
use std::time::{Duration, Instant};

use jpeg_encoder::{ColorType, Encoder};
use serde_json::{Value, json};
use statite_client::{ClientEvent, Cluster, Options, Session};

use crate::keyboard::{Keyboard, Running, TIMEOUT};

struct Job {
    session: Session,
    /// Every host that has served it, in order.
    hosts: Vec<String>,
    console: String,
    _cluster: Running,
    _keyboard: Keyboard,
}

impl Job {
    fn start(example: &str) -> Self {
        let mut keyboard = Keyboard::new();
        let mut up = keyboard
            .start("statite up scenarios/dev.toml --set sky.speedup=10 --dir fleet --console 127.0.0.1:0");
        let announcement = up.await_line("http://");
        let console = announcement.split("http://").nth(1).unwrap().trim_end_matches(['/', '.']).to_owned();
        keyboard.run(&up.await_line("export STATITE_CLUSTER"));
        let created = keyboard.run(&format!("statite session create job --app apps/{example} --json"));
        let created: Value = serde_json::from_str(&created).unwrap();
        let token = keyboard.run(&format!("statite token {} --client 0", created["id"]));
        let cluster = Cluster::load(&keyboard.directory().join("fleet/cluster.toml")).unwrap();
        let session = Session::open(&cluster, token.trim().parse().unwrap(), Options::default()).unwrap();
        Self { session, hosts: Vec::new(), console, _cluster: up, _keyboard: keyboard }
    }

    fn ask(&mut self, payload: impl Into<Vec<u8>>) -> Value {
        serde_json::from_str(&self.ask_text(payload)).unwrap()
    }

    fn ask_text(&mut self, payload: impl Into<Vec<u8>>) -> String {
        self.session.send(payload.into()).unwrap();
        loop {
            match self.session.next_event_within(TIMEOUT).expect("the session has gone silent") {
                ClientEvent::Output { payload, .. } => return String::from_utf8(payload.into()).unwrap(),
                ClientEvent::Moved { host, .. } => self.hosts.push(host.to_string()),
                _ => {}
            }
        }
    }

    /// Presses the console's button. A handover may have come first, so another host may be hit.
    fn kill_source(&self) -> bool {
        let (mut stream, mut answer) = (TcpStream::connect(&self.console).unwrap(), String::new());
        let headers = format!("Host: {}\r\nStatite-Console: kill\r\nContent-Length: 0", self.console);
        write!(stream, "POST /kill HTTP/1.0\r\n{headers}\r\n\r\n").unwrap();
        stream.read_to_string(&mut answer).unwrap();
        answer.contains(&format!("Killed {} ", self.hosts.last().unwrap()))
    }

    /// Repeats `work` through two handovers, the loss of the source with its disk, and two more moves.
    fn endure(&mut self, mut work: impl FnMut(&mut Self)) {
        let (began, mut killed_after) = (Instant::now(), None);
        while killed_after.is_none_or(|moves| self.hosts.len() < moves + 2) {
            assert!(began.elapsed() < 3 * TIMEOUT, "it was only ever on {:?}", self.hosts);
            work(self);
            if killed_after.is_none() && self.hosts.len() >= 3 && self.kill_source() {
                killed_after = Some(self.hosts.len());
            }
            thread::sleep(Duration::from_millis(20));
        }
    }
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_sqlite_keeps_its_database_on_a_running_cluster() {
    let (mut job, mut entries) = (Job::start("logbook"), 0);
    job.endure(|job| {
        entries += 1;
        assert_eq!(job.ask(format!("add T{} bolt {entries} tightened", entries % 7))["number"], entries);
    });
    assert_eq!(job.ask("check"), json!({ "entries": entries, "integrity": "ok" }));
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_a_jpeg_decoder_keeps_counting_frames_on_a_running_cluster() {
    let mut grey = Vec::new();
    Encoder::new(&mut grey, 85).encode(&[60; 320 * 240 * 3], 320, 240, ColorType::Rgb).unwrap();
    let (mut job, mut frames) = (Job::start("camera"), 0);
    job.endure(|job| {
        frames += 1;
        let seen = job.ask(grey.clone());
        assert_eq!((&seen["frame"], &seen["brightness"]), (&json!(frames), &json!(60)));
    });
}

/// Each input ends in the middle of a statement, so every move finds the shell blocked with half of one read.
#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_the_sqlite_shell_keeps_an_open_transaction_on_a_running_cluster() {
    let (mut job, mut rows) = (Job::start("sqlite-shell"), 0);
    assert_eq!(job.ask_text("create table t(n, r); begin; select 'ready';\ninsert into t val"), "ready\n");
    job.endure(|job| {
        rows += 1;
        let sql = format!("ues ({rows}, random());\nselect count(*), sum(n) from t;\ninsert into t val");
        assert_eq!(job.ask_text(sql), format!("{rows}|{}\n", rows * (rows + 1) / 2));
    });
    assert_eq!(job.ask_text("ues (0, 0); pragma integrity_check;\n"), "ok\n");
    assert_eq!(job.ask_text("rollback; select count(*) from t;\n"), "0\n");
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_a_prebuilt_solver_keeps_its_assertions_on_a_running_cluster() {
    let (mut job, mut bound) = (Job::start("solver"), 0);
    let declare = "(set-logic QF_BV) (declare-const x (_ BitVec 32)) (check-sat)\n";
    assert_eq!(job.ask_text(declare), "sat\n");
    job.endure(|job| {
        let could_be = |value| format!("(push 1) (assert (= x (_ bv{value} 32))) (check-sat) (pop 1)");
        let exclude = format!("(assert (distinct x (_ bv{bound} 32)))");
        let questions = format!("{exclude} {} {}\n", could_be(bound / 2), could_be(bound + 1));
        assert_eq!(job.ask_text(questions), "unsat\nsat\n");
        bound += 1;
    });
}
