//! Starting a lab, and the handle by which other threads watch and steer it.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender, bounded};
use parking_lot::Mutex;
use statite_check::{Limits, Overload};
use statite_client::{Cluster, ClusterKey};
use statite_emulator::{Terminal, TerminalId};
use statite_protocol::SiteId;
use statite_sky::{Sky, StationId};

use crate::bare_path::Probe;
use crate::clock::Clock;
use crate::cluster::{ClusterSpec, StationAccess, Testbed};
use crate::error::{Doing, Error};
use crate::feed::{EVENTS_FILE, Event, Feed, Stage, Stamped};
use crate::fleet::{Fleet, Layout, Milestone, Place, Rendezvous};
use crate::host_reports::HostReports;
use crate::period::Period;
use crate::report::{Evidence, Report, Share};
use crate::scenario::{Fault, FleetLayout, Scenario, SessionPlan};
use crate::sink::Sink;
use crate::world::World;
use crate::{preflight, run};

const MOST_INJECTIONS_WAITING: usize = 16;

#[derive(Clone, Debug)]
pub struct Options {
    /// What the report calls the scenario.
    pub name: String,
    /// The `statite` binary, which hosts are started from.
    pub program: PathBuf,
    /// The directory for the report and all else that is kept.
    pub out: PathBuf,
    /// Also keep the clients' raw record, which is large.
    pub record: bool,
    /// Gateways for clients and operators outside the lab. Each is at a site, or with `None` has a direct link to every
    /// host. See [`Lab::gateway`].
    pub gateways: Vec<Option<SiteId>>,
    /// The machines that share the run, if this is not the only one. See [`Lab::run_share`].
    pub place: Option<Place>,
    /// The periods in which the scenario's load exceeds capacity, as computed by the dry-run crate.
    pub overloads: Vec<Overload>,
    /// The cluster file's named services, and the directory of their secrets.
    pub services: statite_cluster::Services,
    pub secrets: PathBuf,
}

/// A scenario whose hosts are running. Dropping it ends them and removes their data.
pub struct Lab {
    world: World,
    options: Options,
    plans: Vec<SessionPlan>,
    handle: Handle,
    injected: Receiver<Fault>,
    probe: Option<Probe>,
}

/// Watches and steers a lab from any thread.
#[derive(Clone)]
pub struct Handle {
    pub scenario: Arc<Scenario>,
    pub sky: Arc<Sky>,
    pub sessions: Arc<[SessionPlan]>,
    pub clock: Clock,
    /// How many hosts were started before any session.
    pub hosts_up: usize,
    volatile: bool,
    feed: Arc<Feed>,
    fleet: Arc<Fleet>,
    period: Arc<Period>,
    injected: Sender<Fault>,
}

impl Options {
    pub fn new(name: impl Into<String>, out: impl Into<PathBuf>) -> Result<Self, Error> {
        let program = std::env::current_exe().doing("find this program's own file")?;
        Ok(Self {
            name: name.into(),
            program,
            out: out.into(),
            record: false,
            gateways: Vec::new(),
            place: None,
            overloads: Vec::new(),
            services: Default::default(),
            secrets: PathBuf::new(),
        })
    }

    /// Creates the output directory and removes any earlier report. Returns the directory for raw records, if they are
    /// wanted.
    fn prepare_out(&self) -> Result<Option<PathBuf>, Error> {
        let records = self.record.then(|| self.out.join("record"));
        fs::create_dir_all(records.as_ref().unwrap_or(&self.out)).doing(self.writing())?;
        Report::remove_from(&self.out);
        Ok(records)
    }

    fn writing(&self) -> String {
        format!("write to {}", self.out.display())
    }
}

impl Lab {
    /// Checks that the machine is large enough, and returns once every host is listening. The sky
    /// begins to move by itself soon after, so call [`run`](Self::run) promptly.
    pub fn start(scenario: Scenario, options: Options) -> Result<Self, Error> {
        scenario.validate().doing("use the scenario")?;
        let sky = Arc::new(scenario.sky.build().doing("build the sky")?);
        let plans = scenario.session_plans(&sky);
        let place = options.place.clone().unwrap_or_else(Place::alone);
        let (out, records) = (&options.out, options.prepare_out()?);
        let rendezvous = rendezvous_with_fleet(place, &scenario, &sky, &plans)?;
        let rejoins = rendezvous.missed.is_some();
        let (clock, period) = (rendezvous.clock, Arc::new(Period::new()));
        let feed = Arc::new(Feed::new(clock, &out.join(EVENTS_FILE), rejoins).doing(options.writing())?);
        let host_reports = Arc::new(HostReports::new(clock, feed.clone()));
        let fleet = Fleet::start(rendezvous, host_reports.clone(), period.clone())?;
        let probe = Probe::start(&fleet, &scenario)?;
        if !rejoins {
            fleet.wait(Probe::lead(&fleet.layout, &scenario))?;
        }
        probe.iter().for_each(|probe| probe.end_lead(&fleet));

        let testbed = Testbed::start(&ClusterSpec {
            scenario: &scenario,
            sky: sky.clone(),
            clock,
            fleet: fleet.clone(),
            terminals: terminals(&fleet, &plans),
            gateways: options.gateways.clone(),
            program: &options.program,
            services: &options.services,
            secrets: &options.secrets,
            output: &out.join("hosts"),
        })?;
        let sink = Sink::start(fleet.place.listen_at(fleet.place.sink()), clock, host_reports.clone())
            .doing("start the sink")?;
        let bundle = statite_reference::bundle(&sink.url(fleet.place.sink().ip()))
            .doing("bundle the reference app")?;
        let operator = Mutex::new(testbed.operator(TerminalId(fleet.place.this as u32))?);
        fleet.pass(Milestone::HostsListening, Duration::ZERO)?;

        let (inject, injected) = bounded(MOST_INJECTIONS_WAITING);
        let handle = Handle {
            scenario: Arc::new(scenario.clone()),
            hosts_up: if fleet.layout.has_a_cell_per_machine() {
                testbed.hosts.all().len()
            } else {
                sky.host_count() as usize
            },
            sky,
            sessions: plans.clone().into(),
            clock,
            volatile: testbed.volatile,
            feed: feed.clone(),
            fleet: fleet.clone(),
            period: period.clone(),
            injected: inject,
        };
        let sessions = Vec::new();
        let world = World {
            limits: Limits { overloads: options.overloads.clone(), ..scenario.limits() },
            scenario,
            testbed,
            sink,
            operator,
            bundle,
            fleet,
            sessions,
            period,
            host_reports,
            feed,
            records,
        };
        Ok(Self { world, options, plans, handle, injected, probe })
    }

    pub fn handle(&self) -> Handle {
        self.handle.clone()
    }

    /// All that a client or an operator needs in order to reach the hosts.
    pub fn cluster(&self) -> (&Cluster, &ClusterKey) {
        (&self.world.testbed.cluster, &self.world.testbed.key)
    }

    /// The address that callers bind in order to use the gateway at `index` in [`Options::gateways`].
    pub fn gateway(&self, index: usize) -> SocketAddr {
        self.world.testbed.emulator.gateway(index)
    }

    /// The stations on this machine.
    pub fn stations(&self) -> BTreeMap<StationId, StationAccess> {
        self.world.testbed.ground.access().collect()
    }

    /// Creates the sessions, offers the load, fires the faults, and writes the report.
    pub fn run(mut self) -> Result<Report, Error> {
        let evidence = self.gather_evidence()?;
        let report = Report::new(&self.options.name, &self.world.scenario, &self.handle.sky, &evidence);
        report.write(&evidence, &self.handle.sky, &self.options.out).doing(self.options.writing())?;
        self.finish().map(|()| report)
    }

    /// Does this machine's part of a fleet's run, and saves what it found for [`Share::report`].
    pub fn run_share(mut self) -> Result<Share, Error> {
        let fleet = self.world.fleet.clone();
        let share = Share {
            evidence: self.gather_evidence().inspect_err(|error| fleet.stop(error))?,
            name: self.options.name.clone(),
            scenario: self.world.scenario.clone(),
            run: fleet.run(),
            machine: fleet.place.this,
            machines: fleet.place.machines.len(),
            last_heard_cpu_s: fleet.cpu_s_by_machine(),
        };
        share.save(&self.options.out)?;
        self.finish().map(|()| share)
    }

    fn gather_evidence(&mut self) -> Result<Evidence, Error> {
        let fleet = self.world.fleet.clone();
        self.world.feed.publish(Event::Stage { stage: Stage::CreatingSessions });
        let idle = self.world.testbed.hosts.all().iter().map(|host| host.usage()).sum();
        let first_client = fleet.place.machines.len();
        let mut terminals = (first_client as u32..).map(TerminalId);
        for ((number, plan), &machine) in
            (0..).zip(std::mem::take(&mut self.plans)).zip(&fleet.layout.sessions)
        {
            if self.world.period.was_stopped() {
                break;
            }
            let terminals = terminals.by_ref().take(plan.load.clients as usize).collect();
            if machine == fleet.place.this {
                self.world.add(number, plan, terminals)?;
            }
        }
        fleet.pass(Milestone::SessionsCreated, Duration::ZERO)?;
        let mut evidence = Evidence { idle, ..run::run(&self.world, &self.injected)? };
        if let Some(probe) = self.probe.take() {
            evidence.bare_paths =
                probe.records(&self.world.scenario, self.handle.clock, evidence.start_s, evidence.duration_s);
        }
        Ok(evidence)
    }

    fn finish(&self) -> Result<(), Error> {
        self.world.feed.publish(Event::Stage { stage: Stage::Finished });
        self.world.feed.close().doing(self.options.writing())
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        // After an error, this is what ends the subscriptions.
        let _ = self.world.feed.close();
    }
}

impl Handle {
    /// Events from now on. The channel closes when the lab ends.
    pub fn subscribe(&self) -> Receiver<Stamped> {
        self.feed.subscribe()
    }

    /// False on those machines of a fleet that hold only hosts.
    pub fn has_clients(&self) -> bool {
        self.fleet.is_ground()
    }

    /// Whether every session has answered, so that a run which is stopped now still gets a report.
    pub fn is_set_up(&self) -> bool {
        self.period.start().is_some()
    }

    /// Fires a fault once, now or at its phase. It is checked and reported like a scheduled one.
    pub fn inject(&self, fault: Fault) -> Result<(), Error> {
        let doing = "inject the fault";
        fault.validate(&self.sky, &self.scenario, &self.sessions).doing(doing)?;
        if fault.cuts_hosts_power() && !self.volatile {
            return Err(Error::failed(doing, "disks can lose power only if the scenario lists a power loss"));
        }
        self.injected.try_send(fault).map_err(|_| Error::failed(doing, "the lab is not taking faults now"))
    }

    /// Ends the load early. The run is still checked and reported, and does not pass.
    pub fn stop(&self) {
        self.fleet.stop("it was told to stop");
    }
}

/// The first machine decides when the sky begins to move, and the others adopt that time and its layout.
fn rendezvous_with_fleet(
    place: Place,
    scenario: &Scenario,
    sky: &Sky,
    plans: &[SessionPlan],
) -> Result<Rendezvous, Error> {
    let (ground, this) = (place.ground(scenario)?, place.this);
    if this != 0 {
        let rendezvous = Rendezvous::join(place, scenario)?;
        // A machine that rejoins has been checked, and its hosts' data now takes part of the space.
        if rendezvous.missed.is_none() {
            preflight::check(scenario, plans, &rendezvous.layout, this)?;
        }
        return Ok(rendezvous);
    }
    if scenario.fleet.layout == FleetLayout::CellPerMachine {
        Layout::check_cell_count(place.machines.len(), plans.len())?;
    }
    let layout = Layout::new(place.machines.len(), ground, scenario, sky);
    preflight::check(scenario, plans, &layout, this)?;
    let setup = scenario.lab.setup.unwrap_or_else(|| setup_time(plans, &layout, &place));
    let lead = Probe::lead(&layout, scenario);
    Rendezvous::lead(place, scenario, layout, lead + setup + scenario.warm_up)
}

/// The emulator's terminals: first one for each machine's operator, then every session's clients.
fn terminals(fleet: &Fleet, plans: &[SessionPlan]) -> Vec<Terminal> {
    let wires = (0..fleet.place.machines.len()).map(|machine| Terminal { site: None, machine });
    let clients = plans.iter().zip(&fleet.layout.sessions).flat_map(|(plan, &machine)| {
        (0..plan.load.clients).map(move |_| Terminal { site: Some(plan.site), machine })
    });
    wires.chain(clients).collect()
}

/// A generous estimate of the time to set up. Most of it is spent touching memory for the first time.
fn setup_time(plans: &[SessionPlan], layout: &Layout, place: &Place) -> Duration {
    /// The busiest machine of a fleet may have several times the mean.
    const UNEVENNESS: f64 = 4.0;
    const COPIES: f64 = 4.0;
    const SECONDS_PER_GIB: f64 = 3.0;
    let cores = std::thread::available_parallelism().map_or(1, usize::from).min(4 * plans.len()).clamp(1, 16);
    let gib = plans.iter().map(|plan| f64::from(plan.load.state_mib)).sum::<f64>() / 1024.0;
    let filling = COPIES * gib * SECONDS_PER_GIB / cores as f64;
    let alone = 0.005 * layout.process_count() as f64 + 0.02 * plans.len() as f64 + filling;
    let without_hosts = if layout.has_a_cell_per_machine() { 0 } else { layout.ground };
    let host_machines = (place.machines.len() - without_hosts).max(1);
    Duration::from_secs_f64(0.5 + alone * (UNEVENNESS / host_machines as f64).min(1.0))
}
