//! A few real hosts and stations in this process, with real sockets and disks, and a client that checks all it sees.

#![allow(dead_code, reason = "each test file uses its own share")]

mod sink;
mod technician;
mod terms;

use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use statite_admin::{NewSession, Operator, SessionSurvey};
use statite_client::ClusterKey;
use statite_cluster::{Cluster, ClusterFile, write_secret};
use statite_host::config::{Bind, Engine};
use statite_host::{Environment, Host, HostConfig};
use statite_net::{AddressBook, AddressRule, Plane};
use statite_protocol::{HostId, Notice, SessionId, SiteId};
use statite_reference::Settings;
use statite_sky::{SkyConfig, StationId, WrittenPass};
use statite_station::Station;
use statite_store::{Disk, MemoryDisk, RealDisk};
use tempfile::TempDir;

use self::sink::Sink;
pub use self::technician::Technician;

/// Long enough that only a stuck system exceeds it, however busy the machine is.
pub const TIMEOUT: Duration = Duration::from_secs(40);

pub struct Fleet {
    hosts: Vec<Option<Host>>,
    _stations: Vec<Station>,
    pub configs: Vec<HostConfig>,
    pub operator: Operator,
    pub watcher: Arc<Watcher>,
    pub directory: TempDir,
    pub key: ClusterKey,
}

#[derive(Default)]
pub struct Watcher {
    pub notices: Mutex<Vec<(HostId, Notice)>>,
    pub speeds: Mutex<Vec<(HostId, f64)>>,
    pub least_turn_times: Mutex<Vec<(HostId, Duration)>>,
    /// Hosts that do not start on the real disk.
    pub disks: Mutex<Vec<(HostId, MemoryDisk)>>,
}

struct Watched(HostId, Arc<Watcher>);

impl Environment for Watched {
    fn disk(&self) -> Arc<dyn Disk> {
        match self.1.disks.lock().iter().rfind(|(host, _)| *host == self.0) {
            Some((_, disk)) => Arc::new(disk.clone()),
            None => Arc::new(RealDisk),
        }
    }

    fn speed(&self) -> f64 {
        self.1.speeds.lock().iter().rfind(|(host, _)| *host == self.0).map_or(1.0, |(_, speed)| *speed)
    }

    fn least_turn_time(&self) -> Duration {
        let times = self.1.least_turn_times.lock();
        times.iter().rfind(|(host, _)| *host == self.0).map_or(Duration::ZERO, |(_, time)| *time)
    }

    fn observe(&self, _: SessionId, notice: &Notice) {
        self.1.notices.lock().push((self.0, notice.clone()));
    }
}

/// Every host is in range for a day, so sessions move only when something makes them.
pub fn still_sky(hosts: u32) -> SkyConfig {
    let pass = |host| WrittenPass { host, rise_s: -100.0, set_s: 86_400.0, ..WrittenPass::default() };
    SkyConfig { sites: vec!["farm".into()], passes: (0..hosts).map(pass).collect(), ..SkyConfig::default() }
}

impl Fleet {
    pub fn start(sky: SkyConfig) -> Self {
        Self::start_with(sky, |_| ())
    }

    pub fn start_with(sky: SkyConfig, adjust: impl Fn(&mut HostConfig)) -> Self {
        let (directory, key) = (tempfile::tempdir().unwrap(), ClusterKey::generate());
        let built = sky.build().unwrap();
        let count = built.host_count();
        // Each fleet has its own loopback addresses, so that a host can restart on the same ports.
        let base = Ipv4Addr::new(127, rand::random_range(128..255), rand::random(), 1);
        let live_port = rand::random_range(10_000..30_000);
        let mut book = AddressBook::following(AddressRule {
            base,
            count,
            cells: 1,
            live_port,
            bulk_port: live_port + 1,
        });
        let sites = built.sites().filter_map(|site| built.stable_name(site));
        book.stations.extend(sites.flat_map(|site| [1, 2].map(|number| StationId { site, number })));
        let cluster_path = directory.path().join("cluster.toml");
        ClusterFile::new(key.authority(), SystemTime::now(), book.clone(), sky).save(&cluster_path).unwrap();

        let config = |id: u32| {
            let credentials = directory.path().join(format!("{id}.credential"));
            write_secret(&credentials, &key.host(HostId(id))).unwrap();
            let [live, bulk] =
                [Plane::Live, Plane::Bulk].map(|plane| book.address(HostId(id), plane).unwrap());
            let bind = Bind { live, bulk, metrics: Some(SocketAddr::new(live.ip(), 0)) };
            let data = directory.path().join(id.to_string());
            let mut config = HostConfig::new(id, cluster_path.clone(), credentials, &data, bind);
            config.engine = Engine::ALL[id as usize % Engine::ALL.len()];
            adjust(&mut config);
            config
        };
        let station = |&id: &StationId| {
            let settings = statite_station::Settings {
                directory: directory.path().join(id.to_string()),
                bind: None,
                link: <_>::default(),
            };
            let cluster = Cluster::load(&cluster_path).unwrap();
            Station::init(&cluster, &key.station(id), &settings.directory, true).unwrap();
            Station::open(cluster, key.station(id), settings).unwrap()
        };
        let mut fleet = Self {
            _stations: book.stations.iter().map(station).collect(),
            hosts: (0..count).map(|_| None).collect(),
            configs: (0..count).map(config).collect(),
            operator: Operator::new(&Cluster::load(&cluster_path).unwrap(), key.operator(), None).unwrap(),
            watcher: Arc::default(),
            directory,
            key,
        };
        (0..count).for_each(|id| fleet.boot(HostId(id)));
        fleet
    }

    pub fn boot(&mut self, host: HostId) {
        let environment = Arc::new(Watched(host, self.watcher.clone()));
        // A host that was dropped closes its sockets when its last thread has ended.
        let start = || Host::start(&self.configs[host.0 as usize], environment.clone()).ok();
        self.hosts[host.0 as usize] = Some(eventually("the host starts", start));
    }

    pub fn host(&self, host: HostId) -> &Host {
        self.hosts[host.0 as usize].as_ref().unwrap()
    }

    /// The whole answer from a host's metrics port.
    pub fn get(&self, host: HostId, path: &str) -> String {
        let (mut stream, mut answer) =
            (TcpStream::connect(self.host(host).metrics_address().unwrap()).unwrap(), String::new());
        write!(stream, "GET {path} HTTP/1.1\r\nHost: here\r\n\r\n").unwrap();
        stream.read_to_string(&mut answer).unwrap();
        answer
    }

    /// Dropping the result crashes the host.
    pub fn take(&mut self, host: HostId) -> Host {
        self.hosts[host.0 as usize].take().unwrap()
    }

    pub fn wipe(&self, host: HostId) {
        let data = self.directory.path().join(host.0.to_string());
        eventually("the disk is wiped", || std::fs::remove_dir_all(&data).ok());
    }

    /// Founds a small session of the reference app, and attaches its one client.
    pub fn open_session(&mut self) -> Technician {
        self.open_session_with(|_| ())
    }

    pub fn open_session_with(&mut self, adjust: impl FnOnce(&mut Settings)) -> Technician {
        let mut settings =
            Settings { state_mib: 8, input_rate: 500.0, effect_rate: 20.0, ..Settings::default() };
        adjust(&mut settings);
        let sink = Sink::start();
        let bundle = statite_reference::bundle(&sink.address).unwrap();
        let new = NewSession {
            args: settings.encode(),
            ..NewSession::new("job", SiteId(0), bundle.bytes().clone())
        };
        let session = self.operator.create(&new).unwrap().id();
        Technician::attach(self.operator.cluster(), &self.key, session, &bundle, &settings, sink)
    }

    /// Waits until three live hosts vote, and each has a base and a copy.
    pub fn settled(&mut self) -> SessionSurvey {
        let running: Vec<_> =
            (0..).zip(&self.hosts).filter_map(|(id, host)| host.as_ref().map(|_| HostId(id))).collect();
        eventually("the crew settles", || {
            let hosts =
                running.iter().map(|&host| host.into()).zip(self.operator.status_of(&running)).collect();
            let session = statite_admin::Survey { hosts, ..Default::default() }.find("job").ok()?;
            let crew = &session.status().crew;
            let is_ready = |host| {
                let held = session.holders.iter().find(|(holder, _)| *holder == host).map(|(_, held)| held);
                held.is_some_and(|held| held.crew == *crew && held.base.is_some() && held.lag.is_some())
            };
            let settled =
                !crew.is_joint() && crew.learners.is_empty() && crew.hosts().into_iter().all(is_ready);
            (settled && session.source().is_some()).then_some(session)
        })
    }

    pub fn has_noticed(&self, wanted: impl Fn(&Notice) -> bool) -> bool {
        self.watcher.notices.lock().iter().any(|(_, notice)| wanted(notice))
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        if thread::panicking() {
            self.watcher.notices.lock().iter().for_each(|(host, notice)| eprintln!("{host}: {notice:?}"));
        } else {
            assert!(!self.has_noticed(|notice| matches!(notice, Notice::Diverged { .. })));
        }
    }
}

#[track_caller]
pub fn eventually<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let give_up = Instant::now() + TIMEOUT;
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(Instant::now() < give_up, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

pub fn metric(text: &str, name: &str) -> f64 {
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    value.and_then(|value| value.parse().ok()).unwrap_or_else(|| panic!("no {name} in {text}"))
}
