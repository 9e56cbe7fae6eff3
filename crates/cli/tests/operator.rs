//! docs/operating.md, followed step by step against hosts that run as processes with no emulation.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{self, Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use statite_client::{Cluster, Options, Session};
use tempfile::TempDir;

const HOSTS: u32 = 4;

struct Fleet {
    hosts: Vec<Process>,
    directory: TempDir,
}

/// Ends with the test, however that ends.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl Fleet {
    /// Every host is in range for a day.
    fn start() -> Self {
        let mut fleet = Self { hosts: Vec::new(), directory: tempfile::tempdir().unwrap() };
        let passes: String =
            (0..HOSTS).map(|host| format!("{{ host = {host}, rise_s = -99, set_s = 86400 }},")).collect();
        fs::write(fleet.path("sky.toml"), format!("[sky]\nsites = ['farm']\npasses = [{passes}]")).unwrap();
        let [low, high, ..] = process::id().to_le_bytes();
        let ip = |host| format!("127.{}.{low}.{}", high | 0x80, host + 1);
        let addresses: Vec<_> = (0..HOSTS).map(|host| format!("{}:7400", ip(host))).collect();
        fleet.text(&format!("keys new . --sky sky.toml --hosts {}", addresses.join(",")));

        for host in 0..HOSTS {
            let config = example_config()
                .replace("id = 0", &format!("id = {host}"))
                .replace("host-0", &format!("host-{host}"))
                .replace("/var/lib/statite", &format!("data-{host}"))
                .replace("0.0.0.0", &ip(host))
                .replace("127.0.0.1", &ip(host));
            fs::write(fleet.path(&format!("host-{host}.toml")), config).unwrap();
            let log = fs::File::create(fleet.path(&format!("host-{host}.log"))).unwrap();
            let command = &mut fleet.command(&format!("host host-{host}.toml --log-format json"));
            fleet.hosts.push(Process(command.stderr(log).spawn().unwrap()));
        }
        eventually("every host is up", || fleet.output("status").1.contains("4 of 4 hosts answer"));
        fleet
    }

    fn path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_statite"));
        command.args(line.split(' ')).current_dir(self.directory.path());
        for name in ["STATITE_CLUSTER", "STATITE_CREDENTIAL", "STATITE_KEY", "STATITE_LOG"] {
            command.env_remove(name);
        }
        command
    }

    fn output(&self, line: &str) -> (Option<i32>, String) {
        let output = self.command(line).output().unwrap();
        (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    }

    #[track_caller]
    fn text(&self, line: &str) -> String {
        let (code, text) = self.output(line);
        assert_eq!(code, Some(0), "statite {line}: {text}");
        text
    }

    #[track_caller]
    fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.text(&format!("{line} --json"))).unwrap()
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        for host in (0..HOSTS).filter(|_| thread::panicking()) {
            eprintln!("{}", fs::read_to_string(self.path(&format!("host-{host}.log"))).unwrap_or_default());
        }
    }
}

fn repository() -> &'static Path {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))
}

fn example_config() -> String {
    fs::read_to_string(repository().join("docs/examples/host.toml")).unwrap()
}

#[track_caller]
fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let give_up = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < give_up, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn an_operator_runs_a_session_from_deploying_to_closing() {
    let mut fleet = Fleet::start();
    std::os::unix::fs::symlink(repository().join("apps/maintenance"), fleet.path("app")).unwrap();
    let deployed = fleet.json("deploy app");
    assert_eq!(deployed["hosts"].as_array().unwrap().len(), HOSTS as usize);

    let mut follower = Process(fleet.command("logs -f --json").stdout(Stdio::piped()).spawn().unwrap());
    let create = format!("session create job --app {}", deployed["app"].as_str().unwrap());
    let created = fleet.json(&create);
    let id = created["id"].as_str().unwrap();
    assert!(fleet.output(&create).1.contains("already"));
    let line = BufReader::new(follower.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(line.contains(id) && line.contains("started with"), "{line}");

    let token = fleet.text(&format!("token {id}")).parse().unwrap();
    let client =
        Session::open(&Cluster::load(&fleet.path("cluster.toml")).unwrap(), token, Options::default())
            .unwrap();
    let is_served = || client.wait_until_saved(client.send("torque").unwrap()).is_ok();
    eventually("the client is served", is_served);

    assert!(fleet.output("session move job --to 9").1.contains("not in range"));
    // A move to the one host outside the crew has every phase to show.
    let outsider =
        (0..HOSTS).find(|&host| !created["crew"].as_array().unwrap().contains(&host.into())).unwrap();
    assert_eq!(fleet.json(&format!("session move job --to h{outsider}"))["to"], outsider);
    assert_eq!(fleet.json("session list")[0]["source"], outsider);
    let handover = &fleet.json(&format!("session show {} --handovers 1", &id[..6]))["handovers"][0];
    assert_eq!(handover["cause"], "an operator asked");
    let candidates = handover["candidates"].as_array().unwrap();
    assert!(candidates.iter().any(|it| it["host"] == outsider && it["pinned"] == true), "{handover}");
    assert!(handover["phases_ms"].as_object().unwrap().values().all(Value::is_number), "{handover}");

    fleet.json("session save job --out saved");
    assert_eq!(fleet.json("replay saved --engine winch")["differs"], Value::Null);

    fleet.json(&format!("host drain {outsider}"));
    let row = &fleet.json("status")["hosts"][outsider as usize];
    assert!(row["state"] == "draining" && row["source_of"] == 0 && row["follower_of"] == 0, "{row}");
    fleet.json(&format!("host drain {outsider} --undo"));

    let source = fleet.json("session show job")["source"].as_u64().unwrap() as usize;
    kill(Pid::from_raw(fleet.hosts[source].0.id() as i32), Signal::SIGTERM).unwrap();
    assert!(fleet.hosts[source].0.wait().unwrap().success());
    let log = fs::read_to_string(fleet.path(&format!("host-{source}.log"))).unwrap();
    let events: Vec<Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let is_handed_on =
        |event: &Value| event["message"] == "Fencing" && event["detail"].to_string().contains("Draining");
    assert!(
        events.iter().any(is_handed_on) && events.iter().any(|event| event["message"] == "Retired"),
        "{log}"
    );
    eventually("the client is served", is_served);

    assert_eq!(fleet.json("session close job")["closed"], true);
    eventually("the client is told", || client.refusal().is_some_and(|refusal| !refusal.can_reopen()));

    // Nothing but an operator's credential of this cluster will do.
    fleet.text("keys new other --hosts 127.0.0.1:1,127.0.0.1:3,127.0.0.1:5,127.0.0.1:7");
    for credential in ["host-0.credential", "other/operator.credential"] {
        assert_eq!(fleet.output(&format!("status --credential {credential}")).0, Some(2));
    }
    assert!(fleet.text("completions bash").contains("drain"));
}
