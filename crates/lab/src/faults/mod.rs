//! Injects faults into real processes. Each fault has its own thread, which waits for its time, resolves its target,
//! applies it, records it for the checkers, and later heals it.

mod aim;
mod apply;
mod excuse;
mod outage;
mod plan;
mod station;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::{self, Scope};
use std::time::Duration;

use crossbeam_channel::{Receiver, select};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use statite_protocol::HostId;
use statite_sky::{CellId, SkyTime};

use self::aim::Hold;
use self::apply::Outcome;
use self::excuse::Exposure;
use self::plan::{Firing, Plan};
use crate::clock::Latch;
use crate::feed::Event;
use crate::resolved_fault::ResolvedFault;
use crate::resolved_fault::{Aim, Victim};
use crate::scenario::{DiskAfterKill, Fault, Kind};
use crate::timing::WATCH_EVERY;
use crate::world::{Session, World};

/// How old the copy is that [`DiskAfterKill::Older`] restores.
const DISK_AGE: Duration = Duration::from_secs(3);

/// The outcome of one firing of a fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultRecord {
    pub number: usize,
    pub what: String,
    /// An operator's request, such as a drain, and not a fault.
    pub planned: bool,
    /// `None` if it never fired.
    pub at_s: Option<f64>,
    pub healed_s: Option<f64>,
    pub hosts: Vec<HostId>,
    /// The machine that fell silent, if it is an outage.
    pub machine: Option<usize>,
    /// The sessions that it hit.
    pub sessions: Vec<u32>,
    /// For a `move`: the session, and the host that was asked for.
    #[serde(default)]
    pub moved: Option<(u32, Option<HostId>)>,
    /// Why it does not count as having fired.
    pub failure: Option<String>,
}

impl FaultRecord {
    pub(crate) fn new(number: usize, what: String, planned: bool) -> Self {
        let (hosts, sessions) = (Vec::new(), Vec::new());
        Self {
            number,
            what,
            planned,
            at_s: None,
            healed_s: None,
            hosts,
            machine: None,
            sessions,
            moved: None,
            failure: None,
        }
    }
}

pub(crate) struct FaultRunner<'a> {
    world: &'a World,
    /// When the load starts and ends.
    load: (SkyTime, SkyTime),
    /// Raised when the load ends. All active faults are then healed.
    over: &'a Latch,
    next_number: AtomicUsize,
    records: Mutex<Vec<FaultRecord>>,
}

impl<'a> FaultRunner<'a> {
    /// Fires the scenario's faults and any that are injected. Returns once `over` is raised and all are healed.
    pub fn run(
        world: &'a World,
        load: (SkyTime, SkyTime),
        over: &'a Latch,
        injected: &Receiver<Fault>,
    ) -> Vec<FaultRecord> {
        let plan = Plan::of(&world.scenario);
        let next_number = AtomicUsize::new(world.scenario.fleet.outages.len());
        let fault_runner = &Self { world, load, over, next_number, records: Mutex::default() };
        thread::scope(|scope| {
            if world.fleet.is_first() {
                scope.spawn(|| fault_runner.fire_drawn(&plan.drawn));
                scope.spawn(|| fault_runner.fire_timed(&plan.timed, scope));
            }
            if world.fleet.is_ground() && !world.fleet.place.is_alone() {
                scope.spawn(|| fault_runner.watch_machines());
            }
            if let Some(missed) = &world.fleet.missed {
                fault_runner.rejoin(&missed.strikes, scope);
            }
            while !over.is_raised() {
                select! {
                    recv(injected) -> fault => fault.into_iter().for_each(|fault| {
                        let firing = Firing { fault, after: Duration::ZERO, seed: rand::random() };
                        scope.spawn(move || fault_runner.fire(&firing));
                    }),
                    recv(world.fleet.faults) -> resolved => resolved.into_iter().for_each(|resolved| {
                        scope.spawn(move || fault_runner.run_and_record(&resolved, None));
                    }),
                    default(WATCH_EVERY) => {}
                }
            }
        });
        let mut records = std::mem::take(&mut *fault_runner.records.lock());
        for record in records.iter_mut().filter(|record| world.fleet.has_fired(record.number)) {
            record.failure = None;
        }
        records.sort_by_key(|record| record.number);
        records
    }

    /// Ends the outage of a machine that rejoins. Its hosts are already listening; this applies the active faults to
    /// them and then lets their packets out.
    fn rejoin<'scope>(&'scope self, in_force: &'scope [ResolvedFault], scope: &'scope Scope<'scope, '_>) {
        for resolved in in_force {
            scope.spawn(|| self.run_and_record(resolved, None));
        }
        // Applying a fault never blocks, so this is long enough.
        self.over.sleep(WATCH_EVERY);
        self.world.testbed.emulator.unmute();
    }

    fn fire_drawn(&self, firings: &[Firing]) {
        self.sleep_until(self.load.0);
        for firing in firings {
            self.over.sleep(firing.after);
            self.fire(firing);
        }
    }

    fn fire_timed<'scope>(&'scope self, firings: &'scope [Firing], scope: &'scope Scope<'scope, '_>) {
        for firing in firings {
            self.sleep_until(self.load.0 + firing.after);
            scope.spawn(|| self.fire(firing));
        }
    }

    fn sleep_until(&self, time: SkyTime) -> bool {
        self.over.sleep_until(self.world.testbed.clock.instant(time))
    }

    fn fire(&self, Firing { fault, seed, .. }: &Firing) {
        let (number, mut random) = (self.next_number.fetch_add(1, Relaxed), SmallRng::seed_from_u64(*seed));
        let aimed = match self.over.is_raised() {
            true => Err("the load ended before it was due"),
            false => {
                self.aim(fault, &mut random).ok_or("its phase was never reached, or its target never existed")
            }
        };
        match aimed {
            Ok((aim, hold)) => {
                let resolved = ResolvedFault { number, fault: fault.clone(), aim, seed: random.random() };
                // Operator requests need not go to other machines, if this one's operator can reach every cell.
                if !fault.kind.is_planned() || self.world.fleet.layout.has_a_cell_per_machine() {
                    self.world.fleet.broadcast_fault(resolved.clone());
                }
                self.run_and_record(&resolved, hold);
            }
            Err(why) => {
                let record = FaultRecord::new(number, fault.to_string(), fault.kind.is_planned());
                self.keep(FaultRecord { failure: Some(why.into()), ..record });
            }
        }
    }

    fn run_and_record(&self, resolved: &ResolvedFault, hold: Option<Hold>) {
        let mut record =
            FaultRecord::new(resolved.number, resolved.fault.to_string(), resolved.fault.kind.is_planned());
        record.failure = self.carry_out(resolved, hold, &mut record).err();
        if record.failure.is_none() {
            self.world.fleet.fired(record.number);
        }
        self.keep(record);
    }

    fn keep(&self, record: FaultRecord) {
        self.records.lock().push(record);
    }

    fn carry_out(&self, resolved: &ResolvedFault, hold: Option<Hold>, record: &mut FaultRecord) -> Outcome {
        let (clock, feed) = (self.world.testbed.clock, &self.world.feed);
        let (&ResolvedFault { number, ref fault, ref aim, .. }, random) =
            (resolved, &mut SmallRng::seed_from_u64(resolved.seed));
        if let Victim::Hosts(hosts) = &aim.victim
            && self.world.fleet.layout.has_a_cell_per_machine()
        {
            // A process that was started later would have missed the fault.
            hosts.iter().for_each(|&host| _ = self.world.testbed.hosts.start_if_absent(host));
        }
        if fault.kind == (Kind::Kill { disk: DiskAfterKill::Older }) {
            self.age_disks(aim)?;
        }

        let found = self.has_victim(fault.kind, &aim.victim);
        let began = clock.now();
        let ends = fault.lasts.map_or(self.load.1, |lasts| self.load.1.min(began + lasts));
        let mut hit = BTreeSet::new();
        // Read the crews before applying the fault, because it will change them.
        self.expose(fault, aim, (began, ends), &mut hit);
        let active = self.apply(number, fault.kind, aim);
        drop(hold);
        record.at_s = Some(began.as_secs_f64());
        record.hosts = aim.victim.hosts();
        if let Kind::Move { to } = fault.kind {
            let session = aim.session.and_then(|id| self.world.fleet.number_of(id));
            record.moved = session.map(|session| (session, to.map(HostId)));
        }
        let (what, hosts, sessions) =
            (record.what.clone(), record.hosts.clone(), hit.iter().copied().collect());
        feed.publish(Event::Fault { number, what, hosts, sessions });

        let followed = self.finish_applying(&active, random);
        thread::scope(|scope| {
            scope.spawn(|| self.keep_up(&active, ends));
            while self.sleep_until(ends.min(clock.now() + WATCH_EVERY)) && clock.now() < ends {
                if excuse::spreads_to_new_members(fault.kind) {
                    self.expose(fault, aim, (clock.now(), ends), &mut hit);
                }
            }
        });
        record.sessions = hit.into_iter().collect();
        record.healed_s = Some(clock.now().as_secs_f64());
        let healed = self.heal(&active);
        feed.publish(Event::Healed { number });
        if found {
            followed.and(healed)
        } else {
            Err("its victim was not up, or it had no effect there".into())
        }
    }

    fn age_disks(&self, aim: &Aim) -> Outcome {
        let hosts = self.processes(&aim.victim);
        for disk in hosts.iter().map(|it| &it.disk).chain(self.stations(&aim.victim).map(|it| &it.disk)) {
            disk.keep_older_copy()
                .map_err(|error| format!("{} was not copied: {error}", disk.log.display()))?;
        }
        self.over.sleep(DISK_AGE).then_some(()).ok_or_else(|| "the load ended first".into())
    }

    /// The current crew and hosts in range of each of this machine's sessions.
    fn exposures(&self, now: SkyTime) -> Vec<Exposure> {
        let exposure = |session: &Session| {
            let windows = self.world.testbed.cluster.sky.in_range(session.plan.site, now);
            let home = session.home().filter(|_| !session.gauges.closed.load(Relaxed));
            let in_range = windows.iter().map(|window| window.host).collect();
            let path = self.world.scenario.stations.path_of(session.number);
            Exposure {
                session: session.number as usize,
                site: session.plan.site,
                cell: home.map_or(CellId::FIRST, |(_, cell)| cell),
                roles: home.map(|(id, _)| self.world.host_reports.roles(id)).unwrap_or_default(),
                in_range,
                stations: self.world.testbed.ground.serving(session.plan.site, path),
            }
        };
        self.world.sessions.iter().map(exposure).collect()
    }

    /// Puts the fault into the record of each session that it hits now, unless the session is in `hit` already.
    fn expose(&self, fault: &Fault, aim: &Aim, (now, ends): (SkyTime, SkyTime), hit: &mut BTreeSet<u32>) {
        let kind = fault.kind;
        for (session, exposure) in self.world.sessions.iter().zip(self.exposures(now)) {
            let Some(severity) = exposure.severity(kind, &aim.victim) else { continue };
            if hit.insert(session.number) {
                let lasts = excuse::acts_for(kind, severity, ends.saturating_sub(now));
                let delays_packets = excuse::delays_packets(kind) && aim.victim != Victim::Sink;
                let fault = statite_check::Fault { kind: fault.to_string(), lasts, severity, delays_packets };
                session.journal.add(now, statite_check::Event::Fault(fault));
            }
        }
    }
}
