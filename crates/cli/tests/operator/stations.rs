//! The fleet's ground stations.

use std::fs;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use statite_cluster::ClusterFile;
use statite_net::StationId;

use crate::fleet::{Fleet, Process, eventually};

/// The stations' own copy of the cluster file.
const INSTALLED: &str = "at-stations.toml";

impl Fleet {
    pub fn start_stations(&mut self) {
        fs::copy(self.path("cluster.toml"), self.path(INSTALLED)).unwrap();
        for StationId { site, number } in ClusterFile::load(&self.path(INSTALLED)).unwrap().stations() {
            let name = format!("station-{site}-{number}");
            let log = fs::File::create(self.path(&format!("{name}.log"))).unwrap();
            let mut command = self
                .command(&format!("station {name}.credential --cluster {INSTALLED} --listen 127.0.0.1:0"));
            command.stdout(log.try_clone().unwrap()).stderr(log);
            self.stations.push((name, Process(command.spawn().unwrap())));
        }
    }

    /// `arguments` are those of `keys renew`. The stations get the operator's cluster file too.
    pub fn renew_stations(&self, arguments: &str) {
        fs::copy(self.path("cluster.toml"), self.path(INSTALLED)).unwrap();
        for (name, Process(child)) in &self.stations {
            self.text(&format!("keys renew {name}.credential {arguments}"));
            let reloads =
                || fs::read_to_string(self.path(&format!("{name}.log"))).unwrap().matches("reloaded").count();
            let before = reloads();
            kill(Pid::from_raw(child.id() as i32), Signal::SIGHUP).unwrap();
            eventually("the station has its new credential", || reloads() > before);
        }
    }
}
