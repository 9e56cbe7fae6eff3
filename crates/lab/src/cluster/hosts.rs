//! This machine's host processes, and how another is started.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use statite_cluster::write_secret;
use statite_emulator::{Addressed, Addresses, Lane};
use statite_host::HostConfig;
use statite_host::config::Bind;
use statite_sky::{ProcessId, Sky};

use super::process::Launch;
use super::{BookingRelay, ClusterSpec, HostProcess, Scratch};
use crate::error::{Doing, Error};
use crate::fault_injector::wire::Conditions;
use crate::feed::open_log;
use crate::fleet::Fleet;
use crate::host_reports::Watcher;
use crate::scenario::Scenario;
use crate::timing::START_TIMEOUT;

const LOOK_EVERY: Duration = Duration::from_millis(10);

pub(crate) struct Hosts {
    started: RwLock<BTreeMap<ProcessId, Arc<HostProcess>>>,
    /// Held while a process is started on demand. False once the run has ended.
    may_start: Mutex<bool>,
    /// Those that were started because a packet was sent to them. It is cleared when the load begins.
    pub started_late: Mutex<Vec<ProcessId>>,
    pub bookings: Option<Arc<BookingRelay>>,
    scenario: Scenario,
    sky: Arc<Sky>,
    fleet: Arc<Fleet>,
    addresses: Addresses,
    scratch: Arc<Scratch>,
    program: PathBuf,
    output: PathBuf,
    secrets: PathBuf,
}

impl Hosts {
    pub const CLUSTER_FILE: &str = "cluster.toml";

    pub(super) fn new(
        spec: &ClusterSpec,
        addresses: Addresses,
        scratch: Arc<Scratch>,
    ) -> Result<Self, Error> {
        let fleet = spec.fleet.clone();
        let has_cells_elsewhere = fleet.layout.has_a_cell_per_machine() && !fleet.place.is_alone();
        let bookings = has_cells_elsewhere.then(|| BookingRelay::start(&fleet));
        Ok(Self {
            started: RwLock::default(),
            may_start: Mutex::new(true),
            started_late: Mutex::default(),
            bookings: bookings.transpose().doing("listen for the other cells' bookings")?,
            scenario: spec.scenario.clone(),
            sky: spec.sky.clone(),
            fleet,
            addresses,
            scratch,
            program: spec.program.to_owned(),
            output: spec.output.to_owned(),
            secrets: spec.secrets.to_owned(),
        })
    }

    pub fn all(&self) -> Vec<Arc<HostProcess>> {
        self.started.read().values().cloned().collect()
    }

    pub fn get(&self, id: &ProcessId) -> Option<Arc<HostProcess>> {
        self.started.read().get(id).cloned()
    }

    /// Starts them side by side, and returns once all are listening.
    pub(super) fn start(&self, ids: impl IntoIterator<Item = ProcessId>) -> Result<(), Error> {
        let mut starting = Vec::new();
        for id in ids {
            let process = self.prepare(id)?;
            process.start().doing(format_args!("start {}", self.program.display()))?;
            self.started.write().insert(id, process.clone());
            starting.push(process);
        }
        let deadline = Instant::now() + START_TIMEOUT;
        let failed = starting.iter().find(|host| !host.await_listening(deadline));
        failed.map_or(Ok(()), |host| Err(Error::failed(format_args!("start {}", host.id), host.log_tail())))
    }

    /// Starts the process unless it has been started before, and returns whether it did. A failure fails the run.
    pub fn start_if_absent(&self, id: ProcessId) -> bool {
        let may_start = self.may_start.lock();
        let starts = *may_start && self.get(&id).is_none();
        if starts && let Err(error) = self.start([id]) {
            self.fleet.crashed(id, error.to_string());
        }
        starts
    }

    /// From now on, starts each process to which a packet is sent. Its caller has to send that packet again.
    pub(super) fn start_on_demand(self: &Arc<Self>, addressed: Addressed) -> Result<(), Error> {
        let weak = Arc::downgrade(self);
        let watch = move || {
            while let Some(hosts) = weak.upgrade() {
                for id in addressed.take_new().into_iter().filter(|&id| hosts.start_if_absent(id)) {
                    hosts.started_late.lock().push(id);
                }
                drop(hosts);
                thread::sleep(LOOK_EVERY);
            }
        };
        thread::Builder::new().name("start-hosts".into()).spawn(watch).map(drop).doing("start a thread")
    }

    pub(super) fn start_no_more(&self) {
        *self.may_start.lock() = false;
    }

    fn prepare(&self, host: ProcessId) -> Result<Arc<HostProcess>, Error> {
        let Self { scenario, scratch, fleet, .. } = self;
        let file = |extension| scratch.directory().join(format!("host-{}.{extension}", host.number()));
        let (cluster, traits) = (scratch.directory().join(Self::CLUSTER_FILE), self.sky.traits(host.host));
        let [live, bulk] = Lane::ALL.map(|lane| self.addresses.bind_host(host, lane));
        let (disk, bind) = (scratch.disk(host), Bind { live, bulk, metrics: None });
        let mut config = HostConfig {
            log_directory: disk.log.clone(),
            base_directory: disk.bases.clone(),
            cell: host.cell.0,
            secrets: self.secrets.clone(),
            share_file_pool: true,
            release_mib_s: scenario.lab.release_mib_s,
            engine: traits.engine.to_string().parse().doing("choose an engine")?,
            limits: scenario.hosts.limits,
            protocol: scenario.hosts.protocol.clone(),
            ..HostConfig::new(host.host.0, cluster, file("key"), scratch.directory(), bind)
        };
        config.file_pool_mib = scenario.lab.file_pool_mib.unwrap_or(config.file_pool_mib);
        write_secret(&config.credentials, &fleet.key.host(host)).doing("give a host its key")?;
        config.save(&file("toml")).doing("configure a host")?;

        let output = self.output.join(format!("{}.log", host.number()));
        open_log(&output, fleet.missed.is_some()).doing(format_args!("write {}", output.display()))?;
        let launch = Launch {
            program: self.program.clone(),
            config: file("toml"),
            output,
            process_group: scratch.process_group(),
            volatile: scenario.faults.iter().any(|fault| fault.cuts_hosts_power()),
            watcher: fleet.clone(),
            bookings: self.bookings.clone(),
        };
        let least_turn_time = scenario.hosts.least_turn_time(host.host);
        let (cores, calibrated) = (scenario.hosts.cores(host.host), scenario.hosts.calibrated);
        let conditions =
            Conditions { speed: traits.speed, calibrated, least_turn_time, cores, ..Conditions::default() };
        Ok(HostProcess::new(host, disk, conditions, launch))
    }
}
