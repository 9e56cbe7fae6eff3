//! The fleet's ground stations.

use std::fs;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use statite_cluster::ClusterFile;
use statite_net::StationId;

use crate::fleet::{Fleet, HOSTS, Process, eventually, metrics_at};

/// The stations' own copy of the cluster file.
const INSTALLED: &str = "at-stations.toml";

impl Fleet {
    pub fn start_stations(&mut self) {
        fs::copy(self.path("cluster.toml"), self.path(INSTALLED)).unwrap();
        ClusterFile::load(&self.path(INSTALLED)).unwrap().stations().for_each(|it| self.start_station(it));
    }

    fn start_station(&mut self, StationId { site, number }: StationId) {
        let name = format!("station-{site}-{number}");
        let log = fs::File::create(self.path(&format!("{name}.log"))).unwrap();
        let mut command = self.command(&format!(
            "station {name}.credential --cluster {INSTALLED} --listen 127.0.0.1:0 --metrics 127.0.0.1:0"
        ));
        command.stdout(log.try_clone().unwrap()).stderr(log);
        self.stations.push((name, Process(command.spawn().unwrap())));
    }

    pub fn station_metrics(&self) -> String {
        let mut address = None;
        eventually("the station serves metrics", || {
            let log = fs::read_to_string(self.path(&format!("{}.log", self.stations[0].0))).unwrap();
            let url = log.lines().find_map(|line| line.strip_prefix("Metrics are at http://"));
            address = url.and_then(|it| it.strip_suffix("/metrics")).map(String::from);
            address.is_some()
        });
        metrics_at(&address.unwrap())
    }

    /// Gives a new site its two stations.
    pub fn add_stations(&mut self, site: &str) {
        self.failure(1, "cluster add-stations --wait 0s");
        fs::copy(self.path("cluster.toml"), self.path(INSTALLED)).unwrap();
        (1..=2).for_each(|number| self.start_station(StationId { site: site.parse().unwrap(), number }));
        self.text("cluster add-stations");
    }

    /// Cuts all power, and empties so many stations' disks.
    pub fn cut_power_and_empty_stations(&mut self, count: usize) {
        (0..HOSTS).for_each(|host| self.kill(host));
        let names = Vec::from_iter(self.stations.drain(..).map(|(name, _)| name));
        for name in &names[..count] {
            fs::remove_dir_all(self.path(&format!("{name}.data"))).unwrap();
            self.text(&format!("station {name}.credential --cluster {INSTALLED} --init"));
        }
        self.start_stations();
        (0..HOSTS).for_each(|host| self.restart(host));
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
