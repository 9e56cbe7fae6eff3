//! Starting a lab, and the handle by which other threads watch and steer it.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender, bounded};
use parking_lot::Mutex;
use statite_client::{Cluster, ClusterKey};
use statite_emulator::TerminalId;
use statite_protocol::SiteId;
use statite_sky::Sky;

use crate::clock::Clock;
use crate::cluster::{Blueprint, Testbed};
use crate::error::{Doing, Error};
use crate::feed::{Event, Feed, Stage, Stamped};
use crate::hearsay::Hearsay;
use crate::load::Period;
use crate::report::Report;
use crate::scenario::{Fault, Kind, Scenario, SessionPlan};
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
    /// Sockets on the ground for callers other than the lab: at a site, or with `None` on a wire
    /// that reaches every host. See [`Lab::spare_address`].
    pub spare_terminals: Vec<Option<SiteId>>,
}

/// A scenario whose hosts are running. Dropping it ends them and removes their data.
pub struct Lab {
    world: World,
    options: Options,
    plans: Vec<SessionPlan>,
    handle: Handle,
    injected: Receiver<Fault>,
}

/// Watches and steers a lab from any thread.
#[derive(Clone)]
pub struct Handle {
    pub scenario: Arc<Scenario>,
    pub sky: Arc<Sky>,
    pub sessions: Arc<[SessionPlan]>,
    pub clock: Clock,
    volatile: bool,
    feed: Arc<Feed>,
    period: Arc<Period>,
    injected: Sender<Fault>,
}

impl Options {
    pub fn new(name: impl Into<String>, out: impl Into<PathBuf>) -> Result<Self, Error> {
        let program = std::env::current_exe().doing("find this program's own file")?;
        Ok(Self { name: name.into(), program, out: out.into(), record: false, spare_terminals: Vec::new() })
    }
}

impl Lab {
    /// The lab's own operator comes first among the terminals, then the spare ones, then the clients.
    const WIRE: TerminalId = TerminalId(0);

    /// Checks that the machine is large enough, and returns once every host is listening. The sky
    /// begins to move by itself soon after, so call [`run`](Self::run) promptly.
    pub fn start(scenario: Scenario, options: Options) -> Result<Self, Error> {
        scenario.validate().doing("use the scenario")?;
        let sky = Arc::new(scenario.sky.build().doing("build the sky")?);
        let plans = scenario.session_plans(&sky);
        preflight::check(&scenario, &plans, sky.host_count())?;

        let (out, writing) = (&options.out, format!("write to {}", options.out.display()));
        let records = options.record.then(|| out.join("record"));
        fs::create_dir_all(records.as_ref().unwrap_or(out)).doing(&writing)?;
        Report::remove_from(out);
        let setup = scenario.lab.setup.unwrap_or_else(|| setup_time(&plans, sky.host_count()));
        let clock = Clock::starting_in(setup + scenario.warm_up);
        let feed = Arc::new(Feed::new(clock, &out.join("events.jsonl")).doing(&writing)?);
        let hearsay = Arc::new(Hearsay::new(clock, feed.clone()));

        let clients = plans.iter().flat_map(|plan| (0..plan.load.clients).map(|_| Some(plan.site)));
        let testbed = Testbed::start(&Blueprint {
            scenario: &scenario,
            sky: sky.clone(),
            clock,
            terminals: [None].into_iter().chain(options.spare_terminals.clone()).chain(clients).collect(),
            program: &options.program,
            output: &out.join("hosts"),
            watcher: hearsay.clone(),
        })?;
        let sink =
            Sink::start((Ipv4Addr::LOCALHOST, 0).into(), clock, hearsay.clone()).doing("start the sink")?;
        let bundle = statite_reference::bundle(&sink.url()).doing("bundle the reference app")?;
        let operator = Mutex::new(testbed.operator(Self::WIRE)?);

        let (period, (inject, injected)) = (Arc::new(Period::new()), bounded(MOST_INJECTIONS_WAITING));
        let handle = Handle {
            scenario: Arc::new(scenario.clone()),
            sky,
            sessions: plans.clone().into(),
            clock,
            volatile: testbed.volatile,
            feed: feed.clone(),
            period: period.clone(),
            injected: inject,
        };
        let sessions = Vec::new();
        let world =
            World { scenario, testbed, sink, operator, bundle, sessions, period, hearsay, feed, records };
        Ok(Self { world, options, plans, handle, injected })
    }

    pub fn handle(&self) -> Handle {
        self.handle.clone()
    }

    /// All that a client or an operator needs in order to reach the hosts.
    pub fn cluster(&self) -> (&Cluster, &ClusterKey) {
        (&self.world.testbed.cluster, &self.world.testbed.key)
    }

    /// The address to bind for the terminal at this index of [`Options::spare_terminals`].
    pub fn spare_address(&self, index: usize) -> SocketAddr {
        self.world.testbed.emulator.addresses().bind_terminal(TerminalId(1 + index as u32))
    }

    /// Creates the sessions, offers the load, fires the faults, and writes the report.
    pub fn run(mut self) -> Result<Report, Error> {
        self.world.feed.publish(Event::Stage { stage: Stage::CreatingSessions });
        let mut terminals = (1 + self.options.spare_terminals.len() as u32..).map(TerminalId);
        for plan in std::mem::take(&mut self.plans) {
            if self.world.period.was_stopped() {
                return Err(Error::Interrupted);
            }
            let terminals = terminals.by_ref().take(plan.load.clients as usize).collect();
            self.world.create(plan, terminals)?;
        }
        let evidence = run::run(&self.world, &self.injected)?;
        let report = Report::new(&self.options.name, &self.world.scenario, &self.handle.sky, &evidence);
        let writing = format!("write to {}", self.options.out.display());
        report.write(&evidence, &self.handle.sky, &self.options.out).doing(&writing)?;
        self.world.feed.publish(Event::Stage { stage: Stage::Finished });
        self.world.feed.close().doing(&writing)?;
        Ok(report)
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

    /// Fires a fault once, now or at its phase. It is checked and reported like a scheduled one.
    pub fn inject(&self, fault: Fault) -> Result<(), Error> {
        let doing = "inject the fault";
        fault.validate(&self.sky, &self.sessions).doing(doing)?;
        if fault.kind == (Kind::PowerLoss {}) && !self.volatile {
            return Err(Error::failed(doing, "disks can lose power only if the scenario lists a power loss"));
        }
        self.injected.try_send(fault).map_err(|_| Error::failed(doing, "the lab is not taking faults now"))
    }

    /// Ends the load early. The run is still checked and reported, and does not pass.
    pub fn stop(&self) {
        self.period.stop(self.clock.now());
    }
}

/// A guess that errs on the long side. Most of it is for filling memory that was never used before.
fn setup_time(plans: &[SessionPlan], hosts: u32) -> Duration {
    const COPIES: f64 = 4.0;
    const SECONDS_PER_GIB: f64 = 3.0;
    let cores = std::thread::available_parallelism().map_or(1, usize::from).min(4 * plans.len()).clamp(1, 16);
    let gib = plans.iter().map(|plan| f64::from(plan.load.state_mib)).sum::<f64>() / 1024.0;
    let filling = COPIES * gib * SECONDS_PER_GIB / cores as f64;
    Duration::from_secs_f64(0.5 + 0.005 * f64::from(hosts) + 0.02 * plans.len() as f64 + filling)
}
