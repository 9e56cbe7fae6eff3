//! Faults on real processes. Each runs on a thread of its own: wait, aim, strike, tell the checkers,
//! wait, heal.

mod aim;
mod excuse;
mod plan;
mod strike;

use std::collections::BTreeSet;
use std::thread::{self, Scope};
use std::time::Duration;

use crossbeam_channel::Receiver;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};
use statite_protocol::HostId;
use statite_sky::SkyTime;

use self::aim::{Aim, Victim};
use self::excuse::Exposure;
use self::plan::{Firing, Plan};
use self::strike::Outcome;
use crate::clock::Latch;
use crate::feed::Event;
use crate::scenario::{Aftermath, Fault, Kind};
use crate::world::World;

/// How much older an older disk is.
const DISK_AGE: Duration = Duration::from_secs(3);
const WATCH_EVERY: Duration = Duration::from_millis(50);

/// What became of one firing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultRecord {
    pub what: String,
    /// An operator's request, such as a drain, and not a fault.
    pub planned: bool,
    /// `None` if it never fired.
    pub at_s: Option<f64>,
    pub healed_s: Option<f64>,
    pub hosts: Vec<HostId>,
    /// The sessions that it hit.
    pub sessions: Vec<u32>,
    /// Why it does not count as having fired.
    pub failure: Option<String>,
}

pub(crate) struct Director<'a> {
    world: &'a World,
    /// When the load starts and ends.
    load: (SkyTime, SkyTime),
    /// Raised when the load ends. Whatever is in force is then healed.
    over: &'a Latch,
    records: Mutex<Vec<FaultRecord>>,
}

impl<'a> Director<'a> {
    /// Fires the scenario's faults and any that are injected. Returns once `over` is raised and all are healed.
    pub fn run(
        world: &'a World,
        load: (SkyTime, SkyTime),
        over: &'a Latch,
        injected: &Receiver<Fault>,
    ) -> Vec<FaultRecord> {
        let plan = Plan::of(&world.scenario);
        let director = Self { world, load, over, records: Mutex::default() };
        thread::scope(|scope| {
            scope.spawn(|| director.fire_drawn(&plan.drawn));
            scope.spawn(|| director.fire_timed(&plan.timed, scope));
            while !director.over.is_raised() {
                if let Ok(fault) = injected.recv_timeout(WATCH_EVERY) {
                    let (director, after) = (&director, Duration::ZERO);
                    scope.spawn(move || director.fire(&Firing { fault, after, seed: rand::random() }));
                }
            }
        });
        director.records.into_inner()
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
        let (what, planned) = (fault.to_string(), fault.kind.is_planned());
        let (hosts, sessions) = (Vec::new(), Vec::new());
        let mut record =
            FaultRecord { what, planned, at_s: None, healed_s: None, hosts, sessions, failure: None };
        let number = {
            let mut records = self.records.lock();
            records.push(record.clone());
            records.len() - 1
        };
        record.failure =
            self.carry_out(number, fault, &mut SmallRng::seed_from_u64(*seed), &mut record).err();
        self.records.lock()[number] = record;
    }

    fn carry_out(
        &self,
        number: usize,
        fault: &Fault,
        random: &mut SmallRng,
        record: &mut FaultRecord,
    ) -> Outcome {
        let (clock, feed) = (self.world.testbed.clock, &self.world.feed);
        if self.over.is_raised() {
            return Err("the load ended before its time came".into());
        }
        let (aim, hold) = self.aim(fault, random).ok_or("its phase or its target never came")?;
        if fault.kind == (Kind::Kill { disk: Aftermath::Older }) {
            self.age_disks(&aim)?;
        }

        let began = clock.now();
        let ends = fault.lasts.map_or(self.load.1, |lasts| self.load.1.min(began + lasts));
        let mut hit = BTreeSet::new();
        // Crews are read before the strike, since they change because of it.
        self.expose(fault, &aim, (began, ends), &mut hit);
        let blow = self.strike(number, fault.kind, &aim);
        drop(hold);
        record.at_s = Some(began.as_secs_f64());
        record.hosts = self.processes(&aim.victim).iter().map(|host| host.id).collect();
        let (what, hosts, sessions) =
            (record.what.clone(), record.hosts.clone(), hit.iter().copied().collect());
        feed.publish(Event::Fault { number, what, hosts, sessions });

        let followed = self.follow_through(&blow, random);
        while self.sleep_until(ends.min(clock.now() + WATCH_EVERY)) && clock.now() < ends {
            if excuse::is_catching(fault.kind) {
                self.expose(fault, &aim, (clock.now(), ends), &mut hit);
            }
        }
        record.sessions = hit.into_iter().collect();
        record.healed_s = Some(clock.now().as_secs_f64());
        let healed = self.heal(&blow);
        feed.publish(Event::Healed { number });
        followed.and(healed)
    }

    fn age_disks(&self, aim: &Aim) -> Outcome {
        for host in self.processes(&aim.victim) {
            host.disk
                .remember()
                .map_err(|error| format!("the disk of {} was not copied: {error}", host.id))?;
        }
        self.over.sleep(DISK_AGE).then_some(()).ok_or_else(|| "the load ended first".into())
    }

    /// Puts the fault into the record of each session that it hits now, unless that is in `hit` already.
    fn expose(&self, fault: &Fault, aim: &Aim, (now, ends): (SkyTime, SkyTime), hit: &mut BTreeSet<u32>) {
        let (world, kind) = (&self.world, fault.kind);
        for (number, session) in world.sessions.iter().enumerate() {
            let windows = world.testbed.cluster.sky.in_range(session.plan.site, now);
            let in_range = windows.iter().map(|window| window.host).collect();
            let exposure = Exposure { session: number, roles: world.hearsay.roles(session.id), in_range };
            let Some(severity) = exposure.severity(kind, &aim.victim) else { continue };
            if hit.insert(number as u32) {
                let lasts = excuse::acts_for(kind, severity, ends.saturating_sub(now));
                let delays_packets = excuse::delays_packets(kind) && aim.victim != Victim::Sink;
                let fault = statite_check::Fault { kind: fault.to_string(), lasts, severity, delays_packets };
                session.journal.add(now, statite_check::Event::Fault(fault));
            }
        }
    }
}
