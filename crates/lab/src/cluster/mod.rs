//! A cluster on this machine: keys, emulated links, stations, and one process for each host and cell.

mod bookings;
mod damage;
mod hosts;
mod process;
mod scratch;
mod stations;
pub(crate) mod usage;

use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::Signal;
use statite_admin::Operator;
use statite_client::ClusterKey;
use statite_cluster::{Cluster, ClusterFile};
use statite_emulator::{self as emulator, Emulator, Lane, Quality, Terminal, TerminalId};
use statite_net::{AddressBook, AddressRule};
use statite_protocol::{HostId, SiteId};
use statite_sky::Sky;

pub use self::bookings::BookingCounts;
use self::bookings::BookingRelay;
use self::hosts::Hosts;
pub(crate) use self::process::HostProcess;
pub(crate) use self::scratch::HostDisk;
use self::scratch::Scratch;
use self::stations::Ground;
pub use self::stations::StationAccess;
pub(crate) use self::stations::StationPlace;
pub(crate) use self::stations::StationProcess;
pub use self::usage::Usage;
use crate::clock::Clock;
use crate::cores::Cores;
use crate::error::{Doing, Error};
use crate::fleet::Fleet;
use crate::scenario::{LinkQuality, Scenario, millis};
use crate::timing::START_TIMEOUT;

/// The relay's beat where packets cross a real network. That adds far more than this to their delay, and takes cores.
const SPREAD_BEAT: Duration = Duration::from_micros(250);

/// Dropping it ends every process and removes every file.
pub(crate) struct Testbed {
    pub clock: Clock,
    pub key: ClusterKey,
    pub cluster: Cluster,
    pub emulator: Emulator,
    pub hosts: Arc<Hosts>,
    pub ground: Ground,
    /// Whether hosts keep unsynced writes where a power loss can drop them.
    pub volatile: bool,
    pub cores: Cores,
    scratch: Arc<Scratch>,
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

/// What the example units give to hosts and stations.
const NICENESS: i32 = -10;

impl Testbed {
    /// Returns once every host is listening.
    pub fn start(cluster_spec: &ClusterSpec) -> Result<Self, Error> {
        let ClusterSpec { scenario, sky, clock, .. } = cluster_spec;
        // Each host takes two descriptors here, and many systems have a soft limit of 1,024.
        let _ = getrlimit(Resource::RLIMIT_NOFILE)
            .and_then(|(_, most)| setrlimit(Resource::RLIMIT_NOFILE, most, most));

        let cores = Cores::reserve(scenario, sky);
        let mut settings = emulation(cluster_spec, &cores);
        if settings.goes_first {
            // Hosts and stations inherit it. Without the privilege they run as the relay does, at ordinary priority.
            let _ = rustix::process::setpriority_process(None, NICENESS);
        }
        let Fleet { layout, place, .. } = &*cluster_spec.fleet;
        let cell = layout.has_a_cell_per_machine().then_some(place.this);
        let stations = StationPlace::all(scenario, sky, (&layout.sessions, cell), &mut settings.terminals);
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
        let scratch = Arc::new(Scratch::new(&scenario.lab, cluster_spec.fleet.run(), place.this)?);
        let hosts = Arc::new(Hosts::new(cluster_spec, emulator.addresses(), scratch.clone())?);
        let mut testbed = Self {
            clock: *clock,
            key,
            cluster: Cluster::new(file, sky.clone()),
            emulator,
            hosts,
            ground: Ground::default(),
            volatile: scenario.faults.iter().any(|fault| fault.cuts_hosts_power()),
            cores,
            scratch,
        };

        let cluster_path = testbed.scratch.directory().join(Hosts::CLUSTER_FILE);
        testbed.cluster.file.save(&cluster_path).doing("describe the cluster")?;
        fs::create_dir_all(cluster_spec.output)
            .doing(format_args!("make {}", cluster_spec.output.display()))?;
        testbed.hosts.start(cluster_spec.fleet.processes_here())?;
        if cluster_spec.fleet.layout.has_a_cell_per_machine() {
            testbed.hosts.start_on_demand(testbed.emulator.addressed())?;
        }
        testbed.ground = Ground::start(stations, &testbed, cluster_spec)?;
        Ok(testbed)
    }

    pub fn operator(&self, wire: TerminalId) -> Result<Operator, Error> {
        let bind = self.emulator.addresses().bind_terminal(wire);
        // A terminal is one socket: the emulator sends every answer to the port that it last heard from.
        Operator::with_sockets(&self.cluster, self.key.operator(), Some(bind), 1).doing("act as an operator")
    }

    pub fn stop_hosts(&self) {
        self.ground.processes.iter().for_each(|station| station.signal(Signal::SIGKILL));
        self.hosts.start_no_more();
        self.hosts.all().iter().for_each(|host| host.signal(Signal::SIGKILL));
        self.hosts.all().iter().for_each(|host| _ = host.await_death(START_TIMEOUT));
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
        host_machines: fleet.homes_of_processes(),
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
        beat: if fleet.place.is_alone() || fleet.layout.has_a_cell_per_machine() {
            usual.beat
        } else {
            SPREAD_BEAT
        },
        goes_first: scenario.expect.timing && !fleet.place.is_alone(),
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
