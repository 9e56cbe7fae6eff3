//! Real hosts, stations and a terminal, set up by the same commands that an operator would type.

use std::io::{BufRead, BufReader};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use serde_json::Value;
use tempfile::TempDir;

pub const LISTED_ORIGIN: &str = "https://headsets.example";
const HOSTS: u16 = 4;
const APP: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../apps/maintenance");

/// Killed without warning when dropped.
pub struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// A cluster with one session of the reference app, called `job`.
pub struct Cluster {
    hosts: Vec<Option<Process>>,
    terminal: Option<Process>,
    stations: Vec<Process>,
    pub terminal_address: SocketAddr,
    session: String,
    directory: TempDir,
}

impl Cluster {
    pub fn start() -> Self {
        // A loopback address of its own lets each cluster use fixed ports.
        let ip = Ipv4Addr::new(127, rand::random_range(200..250), rand::random(), rand::random_range(1..255));
        let mut cluster = Self {
            hosts: Vec::new(),
            terminal: None,
            stations: Vec::new(),
            terminal_address: (ip, 7300).into(),
            session: String::new(),
            directory: tempfile::tempdir().unwrap(),
        };
        let ports = (0..HOSTS).map(|host| 7400 + 2 * host);
        let addresses: Vec<_> = ports.clone().map(|port| format!("{ip}:{port}")).collect();
        cluster.run(&["keys", "new", ".", "--hosts", &addresses.join(",")]);
        for (host, port) in ports.enumerate() {
            let config = format!(
                "id = {host}\ncluster = 'cluster.toml'\ncredentials = 'host-{host}.credential'\n\
                 log_directory = '{host}/log'\nbase_directory = '{host}/bases'\n\
                 bind = {{ live = '{ip}:{port}', bulk = '{ip}:{}' }}",
                port + 1
            );
            std::fs::write(cluster.path(&format!("host-{host}.toml")), config).unwrap();
        }
        cluster.restart_hosts();
        for credential in ["station-farm-1.credential", "station-farm-2.credential"] {
            let mut command = cluster.command(&["station", credential, "--listen", &format!("{ip}:0")]);
            cluster
                .stations
                .push(Process(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()));
        }
        while cluster.json(&["deploy", APP])["hosts"].as_array().unwrap().len() < HOSTS.into() {
            let mut hosts = cluster.hosts.iter_mut().flatten();
            assert!(hosts.all(|host| host.0.try_wait().unwrap().is_none()), "a host failed to start");
        }
        cluster.session =
            cluster.json(&["session", "create", "job", "--app", APP])["id"].as_str().unwrap().into();
        cluster.start_terminal();
        cluster
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn token(&self, client: u32) -> String {
        self.run(&["token", &self.session, "--client", &client.to_string()]).trim().into()
    }

    /// Kills every host before any starts again.
    pub fn restart_hosts(&mut self) {
        self.hosts.clear();
        for host in 0..HOSTS {
            let mut command = self.command(&["host", &format!("host-{host}.toml")]);
            self.hosts
                .push(Some(Process(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())));
        }
    }

    /// From here on, tokens are for a new session of the app that does what each input's first byte says.
    pub fn use_probe(&mut self, service: &str) {
        std::fs::create_dir(self.path("probe")).unwrap();
        let module = wat::parse_str(include_str!("../operator/probe.wat")).unwrap();
        std::fs::write(self.path("probe/probe.wasm"), module).unwrap();
        let manifest = format!(
            "name = 'probe'\nmodule = 'probe.wasm'\n\
             capabilities = {{ output = true, clock = true, timers = true, random = true, service = '{service}' }}"
        );
        std::fs::write(self.path("probe/statite.toml"), manifest).unwrap();
        self.session =
            self.json(&["session", "create", "probe", "--app", "probe"])["id"].as_str().unwrap().into();
    }

    pub fn start_terminal(&mut self) {
        self.terminal = Some(self.terminal_at(self.terminal_address));
    }

    pub fn terminal_at(&self, address: SocketAddr) -> Process {
        let mut command = self.command(&["terminal", "--listen", &address.to_string()]);
        command.args(["--allow-origin", LISTED_ORIGIN]);
        let mut terminal = Process(command.stdout(Stdio::piped()).spawn().unwrap());
        let announcement = BufReader::new(terminal.0.stdout.as_mut().unwrap()).lines().next();
        assert!(announcement.is_some(), "the terminal failed to start");
        terminal
    }

    pub fn kill_terminal(&mut self) {
        self.terminal = None;
    }

    pub fn kill_host(&mut self, host: usize) {
        self.hosts[host] = None;
    }

    pub fn json(&self, args: &[&str]) -> Value {
        serde_json::from_str(&self.run(&[args, &["--json"]].concat())).unwrap()
    }

    pub fn run(&self, args: &[&str]) -> String {
        let output = self.command(args).output().unwrap();
        assert!(output.status.success(), "statite {args:?}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    pub fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_statite"));
        command.args(args).current_dir(self.directory.path()).env_clear();
        command
    }
}
