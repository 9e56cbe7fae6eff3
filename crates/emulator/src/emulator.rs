//! Starting, steering and stopping one machine's relay.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use statite_sky::{ProcessId, Sky, SkyTime};

use crate::address::{Claim, Endpoint};
use crate::clock::Clock;
use crate::departures::Departure;
use crate::gateway::Gateways;
use crate::link::Links;
use crate::pollers::{Pollers, SOCKETS_PER_POLLER};
use crate::port::{self, Port};
use crate::routes::Routes;
use crate::rule::Rules;
use crate::sampler::{self};
use crate::shared::{NatEntry, Shared};
use crate::trunk::{self, Trunks};
use crate::worker::Worker;
use crate::{
    Addressed, Addresses, Error, IdleTimes, Lane, PeerTraffic, Record, Rule, RuleId, Settings, TerminalId,
};

/// This machine's relay. Dropping it stops its threads and frees its addresses.
pub struct Emulator {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
    ports: Vec<u16>,
    _claim: Claim,
}

impl Emulator {
    pub fn start(sky: Arc<Sky>, mut settings: Settings) -> Result<Self, Error> {
        let gateways = Gateways::open(&mut settings);
        let hosts = sky.host_count();
        settings.validate(hosts as usize)?;
        let claim = Claim::any()?;
        let live_sockets = match settings.live_cores.len() {
            0 => settings.live_threads,
            pollers => pollers * SOCKETS_PER_POLLER,
        };
        let local = [Port::on_loopback(live_sockets)?, Port::on_loopback(settings.bulk_threads)?];
        let relay_ports = [local[0][0].number()?, local[1][0].number()?];
        let clock = Clock::new(settings.epoch);
        let routes = Routes::new(sky.clone(), clock, settings.impairments.clone());
        let shared = Arc::new(Shared {
            sky,
            hosts,
            addresses: Addresses::new(&claim, relay_ports, hosts),
            clock,
            links: Links::default(),
            routes,
            rules: Rules::default(),
            trunks: settings
                .fleet
                .clone()
                .map(|fleet| Trunks::new(settings.seed, fleet, &settings.terminals))
                .transpose()?,
            record: Mutex::default(),
            link_usages: Mutex::default(),
            idle_times: IdleTimes::default(),
            stopping: AtomicBool::new(false),
            terminals: settings.terminals.iter().map(|_| NatEntry::default()).collect(),
            gateways,
            addressed: Addressed::new(hosts, settings.cells),
            settings,
        });
        let mut emulator = Self { shared, threads: Vec::new(), ports: relay_ports.to_vec(), _claim: claim };
        for (lane, local) in Lane::ALL.into_iter().zip(local) {
            emulator.start_lane(lane, local)?;
        }
        emulator.spawn("relay-links".into(), sampler::run)?;
        emulator.spawn("relay-routes".into(), |shared| shared.routes.keep_fresh(&shared.stopping))?;
        Ok(emulator)
    }

    fn spawn(&mut self, name: String, work: impl FnOnce(&Shared) + Send + 'static) -> Result<(), Error> {
        let shared = self.shared.clone();
        self.threads.push(thread::Builder::new().name(name).spawn(move || work(&shared))?);
        Ok(())
    }

    fn start_lane(&mut self, lane: Lane, local: Vec<Port>) -> Result<(), Error> {
        let mut trunk = Vec::new();
        if let Some(fleet) = &self.shared.settings.fleet {
            let address = trunk::listening_address(fleet, lane);
            trunk = Port::on(address, local.len()).map_err(|source| Error::Trunk { address, source })?;
            self.ports.push(address.port());
        }
        let new = |(index, local)| Worker::new(self.shared.clone(), lane, index, local, trunk.pop());
        let workers: Vec<_> = local.into_iter().enumerate().map(new).collect();
        let name = |index| format!("relay-{lane:?}-{index}").to_lowercase();
        let cores = self.shared.settings.live_cores.clone();
        if lane != Lane::Live || cores.is_empty() {
            let mut workers = workers.into_iter().enumerate();
            return workers.try_for_each(|(index, worker)| self.spawn(name(index), |_| worker.run()));
        }
        let pollers = Arc::new(Pollers::new(workers.into_iter()));
        cores.into_iter().enumerate().try_for_each(|(index, core)| {
            let pollers = pollers.clone();
            self.spawn(name(index), move |shared| pollers.poll(index, core, shared))
        })
    }

    pub fn addresses(&self) -> Addresses {
        self.shared.addresses
    }

    pub fn addressed(&self) -> Addressed {
        self.shared.addressed.clone()
    }

    /// What to bind in order to use one of [`Settings::gateways`]. Many sockets may do so at once.
    pub fn gateway(&self, gateway: usize) -> SocketAddr {
        self.shared.addresses.bind_terminal(self.shared.gateways.entrance(gateway))
    }

    /// The rule applies to packets sent from now on. Those in flight arrive.
    pub fn impose(&self, rule: Rule) -> RuleId {
        self.shared.rules.impose(rule)
    }

    /// Returns how many packets the rule harmed on this machine. None at all means that it never fired.
    pub fn lift(&self, rule: RuleId) -> u64 {
        self.shared.rules.lift(rule)
    }

    /// Hosts see the terminal at a new address from now on, and what they send to the old one is lost.
    /// The terminal is not told. This acts only on the machine where it lives.
    pub fn readdress(&self, terminal: TerminalId) {
        if let Some(nat_entry) = self.shared.terminals.get(terminal.0 as usize) {
            nat_entry.moves.fetch_add(1, Relaxed);
        }
    }

    /// See [`Fleet::muted`](crate::Fleet::muted).
    pub fn unmute(&self) {
        self.shared.trunks.iter().for_each(|trunks| trunks.muted.store(false, Relaxed));
    }

    /// How long ago another machine's relay was last heard, if the two have ever heard each other. A ground machine
    /// (one with a site's terminals, or with no host) hears every running relay at least ten times a second.
    pub fn silence(&self, machine: usize) -> Option<Duration> {
        let heard = self.shared.trunks.as_ref()?.last_heard(machine)?;
        Some(Duration::from_nanos(self.shared.clock.now().saturating_sub(heard)))
    }

    /// The traffic with each machine since this was last called.
    pub fn take_traffic(&self) -> Vec<PeerTraffic> {
        self.shared.trunks.as_ref().map(Trunks::take_traffic).unwrap_or_default()
    }

    /// The earliest and the latest time at which `host` can have sent the packet that reached a local terminal with
    /// this kernel timestamp. `None` if the packet is too old, or the offset of the host's clock was not yet known.
    pub fn departure(
        &self,
        host: ProcessId,
        terminal: TerminalId,
        stamp: SystemTime,
    ) -> Option<(SkyTime, SkyTime)> {
        let Shared { terminals, hosts, clock, .. } = &*self.shared;
        let departures = &terminals.get(terminal.0 as usize)?.departures;
        let Departure { earliest, latest } = departures.of(Endpoint::host(host, *hosts), stamp)?;
        Some((clock.sky_time(earliest), clock.sky_time(latest)))
    }

    /// The idle times of the relay's polling threads. The caller may register its own threads too.
    pub fn idle_times(&self) -> &IdleTimes {
        &self.shared.idle_times
    }

    /// The record so far, which may lack the last 50 ms.
    pub fn record(&self) -> Record {
        let mut record = self.shared.record.lock().clone();
        let second = self.shared.second(self.shared.clock.now());
        let mut link_usages = self.shared.link_usages.lock();
        let links = self.shared.links.all();
        record.links =
            links.iter().map(|link| link_usages.entry(link.id).or_default().record(link, second)).collect();
        record.links.sort_by_key(|link| link.link);
        record.trunk = self.shared.trunks.as_ref().map(Trunks::record).unwrap_or_default();
        record.drops.overload += port::overflows(&self.ports);
        record
    }

    /// Stops relaying, and returns the whole record.
    pub fn finish(mut self) -> Record {
        // Read the kernel's drop counts first, because they vanish when the sockets close.
        let overflows = port::overflows(&std::mem::take(&mut self.ports));
        self.stop();
        let mut record = self.record();
        record.drops.overload += overflows;
        record
    }

    fn stop(&mut self) {
        self.shared.stopping.store(true, Relaxed);
        for thread in self.threads.drain(..) {
            _ = thread.join();
        }
    }
}

impl Drop for Emulator {
    fn drop(&mut self) {
        self.stop();
    }
}
