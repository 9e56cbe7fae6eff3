//! A cluster on this machine: keys, emulated links, stations, and one process for each host and cell.

mod damage;
mod process;
mod scratch;
mod stations;
pub(crate) mod usage;

use std::collections::BTreeMap;
use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::Signal;
use statite_admin::Operator;
use statite_client::ClusterKey;
use statite_cluster::{Cluster, ClusterFile, write_secret};
use statite_emulator::{self as emulator, Emulator, Lane, Quality, Terminal, TerminalId};
use statite_host::HostConfig;
use statite_host::config::Bind;
use statite_net::{AddressBook, AddressRule};
use statite_protocol::{HostId, SiteId};
use statite_sky::{ProcessId, Sky};

pub(crate) use self::process::HostProcess;
use self::process::Launch;
pub(crate) use self::scratch::HostDisk;
use self::scratch::Scratch;
pub use self::stations::StationAccess;
pub(crate) use self::stations::StationProcess;
use self::stations::{Ground, StationPlace};
pub use self::usage::Usage;
use crate::clock::Clock;
use crate::cores::Cores;
use crate::error::{Doing, Error};
use crate::fault_injector::wire::Conditions;
use crate::feed::open_log;
use crate::fleet::Fleet;
use crate::scenario::{LinkQuality, Scenario, millis};
use crate::timing::START_TIMEOUT;

/// Dropping it ends every process and removes every file.
pub(crate) struct Testbed {
    pub clock: Clock,
    pub key: ClusterKey,
    pub cluster: Cluster,
    pub emulator: Emulator,
    pub hosts: BTreeMap<ProcessId, Arc<HostProcess>>,
    pub ground: Ground,
    /// Whether hosts keep unsynced writes where a power loss can drop them.
    pub volatile: bool,
    pub cores: Cores,
    scratch: Scratch,
}

pub(crate) struct ClusterSpec<'a> {
    pub scenario: &'a Scenario,
    pub sky: Arc<Sky>,
    pub clock: Clock,
    pub fleet: Arc<Fleet>,
    /// The terminals of all machines.
    pub terminals: Vec<Terminal>,
    pub gateways: Vec<Option<SiteId>>,
    /// The `statite` binary.
    pub program: &'a Path,
    /// The directory for what hosts print.
    pub output: &'a Path,
    pub services: &'a statite_cluster::Services,
    pub secrets: &'a Path,
}

impl Testbed {
    /// Returns once every host is listening.
    pub fn start(cluster_spec: &ClusterSpec) -> Result<Self, Error> {
        let ClusterSpec { scenario, sky, clock, .. } = cluster_spec;
        // Each host takes two descriptors here, and many systems have a soft limit of 1,024.
        let _ = getrlimit(Resource::RLIMIT_NOFILE)
            .and_then(|(_, most)| setrlimit(Resource::RLIMIT_NOFILE, most, most));

        let cores = Cores::reserve(scenario, sky);
        let mut settings = emulation(cluster_spec, &cores);
        let homes = &cluster_spec.fleet.layout.sessions;
        let stations = StationPlace::all(scenario, sky, homes, &mut settings.terminals);
        settings.pools = stations.iter().map(|station| station.pool.clone()).collect();
        settings.site_links = stations.iter().map(|station| station.link).collect();
        // The emulator cannot tell a station's own bytes from those of its headsets.
        let without_headsets =
            stations.iter().filter(|it| !it.is_separate || scenario.stations.websocket_share == 0.0);
        settings.forwarders = without_headsets.flat_map(StationPlace::terminals).collect();
        let emulator = Emulator::start(sky.clone(), settings).doing("start the link emulator")?;
        let key = cluster_spec.fleet.key.clone();
        let mut book = address_book(&emulator, sky, scenario.hosts.cells);
        book.stations = stations.iter().map(|station| station.id).collect();
        let mut file = ClusterFile::new(key.authority(), clock.wall_epoch, book, scenario.sky.clone());
        file.mtu = scenario.links.mtu as u16;
        file.services = cluster_spec.services.clone();
        let mut testbed = Self {
            clock: *clock,
            key,
            cluster: Cluster::new(file, sky.clone()),
            emulator,
            hosts: BTreeMap::new(),
            ground: Ground::default(),
            volatile: scenario.faults.iter().any(|fault| fault.cuts_hosts_power()),
            cores,
            scratch: Scratch::new(&scenario.lab, cluster_spec.fleet.run(), cluster_spec.fleet.place.this)?,
        };

        let cluster_path = testbed.scratch.directory().join("cluster.toml");
        testbed.cluster.file.save(&cluster_path).doing("describe the cluster")?;
        fs::create_dir_all(cluster_spec.output)
            .doing(format_args!("make {}", cluster_spec.output.display()))?;
        for host in cluster_spec.fleet.processes_here() {
            let process = testbed.prepare(host, &cluster_path, cluster_spec)?;
            process.start().doing(format_args!("start {}", cluster_spec.program.display()))?;
            testbed.hosts.insert(host, process);
        }
        let deadline = Instant::now() + START_TIMEOUT;
        if let Some(host) = testbed.hosts.values().find(|host| !host.await_listening(deadline)) {
            return Err(Error::failed(format_args!("start {}", host.id), host.log_tail()));
        }
        testbed.ground = Ground::start(stations, &testbed, cluster_spec)?;
        Ok(testbed)
    }

    fn prepare(
        &self,
        host: ProcessId,
        cluster: &Path,
        cluster_spec: &ClusterSpec,
    ) -> Result<Arc<HostProcess>, Error> {
        let file = |extension| self.scratch.directory().join(format!("host-{}.{extension}", host.number()));
        let (addresses, traits) = (self.emulator.addresses(), cluster_spec.sky.traits(host.host));
        let [live, bulk] = Lane::ALL.map(|lane| addresses.bind_host(host, lane));
        let (disk, bind) = (self.scratch.disk(host), Bind { live, bulk, metrics: None });
        let mut config = HostConfig {
            log_directory: disk.log.clone(),
            base_directory: disk.bases.clone(),
            cell: host.cell.0,
            secrets: cluster_spec.secrets.to_owned(),
            share_file_pool: true,
            release_mib_s: cluster_spec.scenario.lab.release_mib_s,
            engine: traits.engine.to_string().parse().doing("choose an engine")?,
            limits: cluster_spec.scenario.hosts.limits,
            protocol: cluster_spec.scenario.hosts.protocol.clone(),
            ..HostConfig::new(host.host.0, cluster.to_owned(), file("key"), self.scratch.directory(), bind)
        };
        config.file_pool_mib = cluster_spec.scenario.lab.file_pool_mib.unwrap_or(config.file_pool_mib);
        write_secret(&config.credentials, &self.key.host(host)).doing("give a host its key")?;
        config.save(&file("toml")).doing("configure a host")?;

        let output = cluster_spec.output.join(format!("{}.log", host.number()));
        open_log(&output, cluster_spec.fleet.missed.is_some())
            .doing(format_args!("write {}", output.display()))?;
        let launch = Launch {
            program: cluster_spec.program.to_owned(),
            config: file("toml"),
            output,
            process_group: self.scratch.process_group(),
            volatile: self.volatile,
            watcher: cluster_spec.fleet.clone(),
        };
        let least_turn_time = cluster_spec.scenario.hosts.least_turn_time(host.host);
        let cores = cluster_spec.scenario.hosts.cores(host.host);
        let calibrated = cluster_spec.scenario.hosts.calibrated;
        let conditions =
            Conditions { speed: traits.speed, calibrated, least_turn_time, cores, ..Conditions::default() };
        Ok(HostProcess::new(host, disk, conditions, launch))
    }

    pub fn operator(&self, wire: TerminalId) -> Result<Operator, Error> {
        let bind = self.emulator.addresses().bind_terminal(wire);
        Operator::new(&self.cluster, self.key.operator(), Some(bind)).doing("act as an operator")
    }

    pub fn stop_hosts(&self) {
        self.ground.processes.iter().for_each(|station| station.signal(Signal::SIGKILL));
        self.hosts.values().for_each(|host| host.signal(Signal::SIGKILL));
        self.hosts.values().for_each(|host| _ = host.await_death(START_TIMEOUT));
    }
}

impl Drop for Testbed {
    fn drop(&mut self) {
        self.stop_hosts();
    }
}

fn emulation(
    ClusterSpec { scenario, sky, clock, fleet, terminals, gateways, .. }: &ClusterSpec,
    cores: &Cores,
) -> emulator::Settings {
    let quality = |link: &LinkQuality| Quality { jitter: millis(link.jitter_ms), loss: link.loss };
    let trunks = || emulator::Fleet {
        machines: fleet.place.machines.clone(),
        this: fleet.place.this,
        host_machines: fleet.layout.processes.clone(),
        datagram_bytes: scenario.fleet.datagram_bytes,
        linger: millis(scenario.fleet.linger_ms),
        pair_bytes_per_second: (scenario.fleet.pair_mbit * 1e6 / 8.0) as u64,
        key: fleet.key_for("trunks"),
        muted: fleet.missed.is_some(),
    };
    let usual = emulator::Settings::new(scenario.seed, clock.epoch, terminals.clone());
    emulator::Settings {
        cells: scenario.hosts.cells,
        gateways: gateways.clone(),
        ground: quality(&scenario.links.ground),
        laser: quality(&scenario.links.laser),
        impairments: scenario.links.impairments(),
        site_delay: millis(scenario.links.site_delay_ms),
        queue: millis(scenario.links.queue_ms),
        mtu: scenario.links.mtu,
        live_threads: cores.relay_threads(scenario, sky, usual.live_threads),
        live_cores: cores.relay.clone(),
        bulk_threads: scenario.lab.bulk_threads.unwrap_or(usual.bulk_threads),
        fleet: (!fleet.place.is_alone()).then(trunks),
        ..usual
    }
}

fn address_book(emulator: &Emulator, sky: &Sky, cells: u16) -> AddressBook {
    let [live, bulk]: [SocketAddr; 2] = Lane::ALL.map(|lane| emulator.addresses().reach(HostId(0), lane));
    let IpAddr::V4(base) = live.ip() else { unreachable!("the emulator's addresses are IPv4") };
    let count = sky.host_count();
    AddressBook::following(AddressRule { base, count, cells, live_port: live.port(), bulk_port: bulk.port() })
}
