//! Hosts that run as processes with no emulation, and the commands that an operator gives them.

use std::io::{self, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{self, Child, Command};
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use statite_admin::Operator;
use statite_client::{Cluster, ProcessId};
use tempfile::TempDir;

use crate::company::{Company, Place};

pub const HOSTS: u32 = 4;

pub struct Fleet {
    pub hosts: Vec<Process>,
    /// Each with the name of its files.
    pub stations: Vec<(String, Process)>,
    directory: TempDir,
    _place: Place,
}

/// Killed when the test ends, even by a panic.
pub struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl Fleet {
    /// Every host is in range for a day.
    pub fn start() -> Self {
        Self::with_cells(1)
    }

    /// Each process has an address to itself, as if on a machine of its own. Methods that take a host's
    /// number take [`ProcessId::index`] for the other cells.
    pub fn with_cells(cells: u16) -> Self {
        Self::configured(cells, "")
    }

    /// `keys` are added to the top of every host's configuration.
    pub fn configured(cells: u16, keys: &str) -> Self {
        Self::under(&still_sky(), cells, keys)
    }

    /// As [`start`](Self::start), for a test that allows no refusal.
    pub fn undisturbed() -> Self {
        Self::among(Company::Quiet, &still_sky(), 1, "")
    }

    /// `sky` is the body of a `[sky]` table.
    pub fn under(sky: &str, cells: u16, keys: &str) -> Self {
        Self::among(Company::Any, sky, cells, keys)
    }

    fn among(company: Company, sky: &str, cells: u16, keys: &str) -> Self {
        let mut fleet = Self {
            _place: company.join(),
            hosts: Vec::new(),
            stations: Vec::new(),
            directory: tempfile::tempdir().unwrap(),
        };
        fs::write(fleet.path("sky.toml"), format!("[sky]\n{sky}")).unwrap();
        let count = HOSTS * u32::from(cells);
        static STARTED: AtomicU32 = AtomicU32::new(0);
        let first = STARTED.fetch_add(count, Ordering::Relaxed);
        // Each test process has 1,024 addresses of its own, in the upper half of the loopback range.
        let own = 0x7f80_0000 | (process::id() % 0x1fff) << 10;
        let ip = |host| Ipv4Addr::from(own + first + host).to_string();
        let of_host =
            |host| Vec::from_iter((host..count).step_by(HOSTS as usize).map(|it| ip(it) + ":7400")).join("+");
        let addresses: Vec<_> = (0..HOSTS).map(of_host).collect();
        fleet.text(&format!("keys new . --sky sky.toml --hosts {}", addresses.join(",")));
        // As on machines of their own, hosts do not see what the operator does to the original.
        fs::copy(fleet.path("cluster.toml"), fleet.path("installed.toml")).unwrap();

        for host in 0..count {
            let process = ProcessId::at_index(host as usize, HOSTS);
            let cell =
                if process.cell.is_first() { String::new() } else { format!("\ncell = {}", process.cell) };
            let config = example_config()
                .replace("cluster.toml", "installed.toml")
                .replace("id = 0", &format!("{keys}\nid = {}{cell}", process.host.0))
                .replace("host-0", &format!("host-{}", process.number()))
                .replace("/var/lib/statite", &format!("data-{host}"))
                .replace("0.0.0.0", &ip(host))
                .replace("127.0.0.1", &ip(host));
            fs::write(fleet.path(&format!("host-{host}.toml")), config).unwrap();
            fleet.hosts.push(fleet.spawn(host));
        }
        fleet.start_stations();
        let all = format!("{count} of {count} {} answer", if cells == 1 { "hosts" } else { "processes" });
        eventually("every host is up", || fleet.output("status").1.contains(&all));
        let all = format!("{0} of {0} stations answer", fleet.stations.len());
        eventually("every station is up", || fleet.output("status").1.contains(&all));
        fleet
    }

    pub fn spawn(&self, host: u32) -> Process {
        let log = fs::File::options().create(true).append(true).open(self.path(&format!("host-{host}.log")));
        let command = &mut self.command(&format!("host host-{host}.toml --log-format json"));
        Process(command.stderr(log.unwrap()).spawn().unwrap())
    }

    pub fn signal(&self, host: u32, signal: Signal) {
        kill(Pid::from_raw(self.hosts[host as usize].0.id() as i32), signal).unwrap();
    }

    pub fn kill(&mut self, host: u32) {
        let Process(child) = &mut self.hosts[host as usize];
        child.kill().and_then(|()| child.wait()).unwrap();
    }

    /// Does what a host that has started alone asks for.
    pub fn vouch_for(&self, host: u32) {
        eventually("it asks for SIGHUP", || self.output("status").1.contains("SIGHUP"));
        self.signal(host, Signal::SIGHUP);
    }

    /// Kills a host and empties its disk.
    pub fn wipe(&mut self, host: u32) {
        self.kill(host);
        fs::remove_dir_all(self.path(&format!("data-{host}"))).unwrap();
    }

    pub fn restart(&mut self, host: u32) {
        self.kill(host);
        self.hosts[host as usize] = self.spawn(host);
    }

    /// Kills every host before any starts again.
    pub fn cut_power(&mut self) {
        (0..HOSTS).for_each(|host| self.kill(host));
        (0..HOSTS).for_each(|host| self.restart(host));
    }

    /// What `session show` says, or null if it fails.
    pub fn show(&self, session: &str) -> Value {
        serde_json::from_str(&self.output(&format!("session show {session} --json")).1).unwrap_or_default()
    }

    /// Waits until `session show` reports a state, and returns what the session waits for.
    #[track_caller]
    pub fn await_state(&self, session: &str, state: &str) -> String {
        let mut shown = Value::Null;
        eventually(&format!("{session} is {state}"), || {
            shown = self.show(session);
            shown["state"] == state
        });
        shown["waits_for"].as_str().unwrap_or_default().into()
    }

    pub fn metrics(&self, host: u32) -> String {
        let config: toml::Table =
            fs::read_to_string(self.path(&format!("host-{host}.toml"))).unwrap().parse().unwrap();
        metrics_at(config["bind"]["metrics"].as_str().unwrap())
    }

    /// The hosts that hold a session with a base, once there are three and one is its source, which is first.
    pub fn crew(&self, session: &str) -> [u32; 3] {
        let mut crew = Vec::new();
        eventually("the crew is whole", || {
            let shown = self.show(session);
            let holders = shown["holders"].as_array().map_or(&[][..], Vec::as_slice);
            crew = holders.iter().map(|it| it["host"].as_u64().unwrap() as u32).collect();
            let is_ready = |it: &Value| it["role"] != "recovered" && !it["base"].is_null();
            crew.len() == 3 && holders.iter().all(is_ready) && !shown["source"].is_null()
        });
        crew.try_into().unwrap()
    }

    /// Runs a command that must exit with `status`, and returns what it said, on one line.
    #[track_caller]
    pub fn failure(&self, status: i32, line: &str) -> String {
        let (code, text) = self.output(line);
        assert_eq!(code, Some(status), "statite {line}: {text}");
        text.split_whitespace().filter(|word| !["│", "|"].contains(word)).collect::<Vec<_>>().join(" ")
    }

    /// Runs a command that must exit with 1.
    #[track_caller]
    pub fn failed_json(&self, line: &str) -> Value {
        serde_json::from_str(&self.failure(1, &format!("{line} --json"))).unwrap()
    }

    /// For a test that does part of a command's work itself.
    pub fn operator(&self) -> Operator {
        let credential = fs::read_to_string(self.path("operator.credential")).unwrap().parse().unwrap();
        Operator::new(&Cluster::load(&self.path("cluster.toml")).unwrap(), credential, None).unwrap()
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_statite"));
        command.args(line.split(' ')).current_dir(self.directory.path());
        for name in ["STATITE_CLUSTER", "STATITE_CREDENTIAL", "STATITE_KEY", "STATITE_LOG"] {
            command.env_remove(name);
        }
        command
    }

    pub fn output(&self, line: &str) -> (Option<i32>, String) {
        let output = self.command(line).output().unwrap();
        (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    }

    #[track_caller]
    pub fn text(&self, line: &str) -> String {
        let (code, text) = self.output(line);
        assert_eq!(code, Some(0), "statite {line}: {text}");
        text
    }

    #[track_caller]
    pub fn json(&self, line: &str) -> Value {
        let output = self.command(&format!("{line} --json")).output().unwrap();
        let [json, errors] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
        assert_eq!(output.status.code(), Some(0), "statite {line}: {json}{errors}");
        let is_expected = |it: &str| line.contains("session restore") && it.starts_with("Warning: ");
        assert!(errors.lines().all(is_expected), "statite {line}: {errors}");
        serde_json::from_str(&json).unwrap()
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        for host in (0..HOSTS).filter(|_| thread::panicking()) {
            eprintln!("{}", fs::read_to_string(self.path(&format!("host-{host}.log"))).unwrap_or_default());
        }
    }
}

fn still_sky() -> String {
    let passes: String =
        (0..HOSTS).map(|host| format!("{{ host = {host}, rise_s = -99, set_s = 86400 }},")).collect();
    format!("sites = ['farm']\npasses = [{passes}]")
}

pub fn repository() -> &'static Path {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))
}

fn example_config() -> String {
    fs::read_to_string(repository().join("docs/examples/host.toml")).unwrap()
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let give_up = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < give_up, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(50));
    }
}

pub fn metrics_at(address: &str) -> String {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.1\r\n\r\n").unwrap();
    io::read_to_string(stream).unwrap()
}
