//! All that decides a run: a scenario, its sky and sessions, and what changes when.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use statite_check::{Overload, Resource};
use statite_lab::scenario::{Cells, DiskAfterKill, Fault, Kind, Lifetime, Role, Scenario, Target};
use statite_lab::sizing::demand;
use statite_protocol::Speed;
use statite_sky::{CellId, ConfigError, HostId, SiteId, Sky, SkyTime};

use crate::costs::{Costs, trial_slowness};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the sky is wrong: {0}")]
    Sky(#[from] ConfigError),
    #[error("cannot create session {0}: no three hosts in reach of its site would take it")]
    NoCrew(String),
    #[error("cannot read {0}: {1}. Name the directory that `statite run --out` wrote on one machine")]
    RealRun(PathBuf, String),
    #[error(
        "a dry run has no machines to give a cell each; use `--set fleet.layout=spread`, and set `hosts.cells`"
    )]
    CellPerMachine,
}

pub struct Setup {
    pub scenario: Scenario,
    pub(crate) sky: Sky,
    pub(crate) sessions: Vec<Session>,
    /// When the first input is offered.
    pub start: SkyTime,
    pub(crate) changes: Vec<(SkyTime, Change)>,
    /// The scenario's faults that a dry run cannot inject, by their place in its list.
    pub left_out: Vec<usize>,
}

pub(crate) struct Session {
    pub name: String,
    pub site: SiteId,
    pub cell: CellId,
    pub costs: Costs,
    pub lifetime: Lifetime,
    /// Replaces the one that comes from the session's identity.
    pub salt: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    Kill(HostId),
    /// With an empty disk.
    Restart(HostId),
    Speed(HostId, f64),
    Drain(HostId, bool),
    /// Drains the plane of this session's source for so long.
    DrainPlane(usize, Option<Duration>),
}

impl Setup {
    pub fn new(scenario: Scenario) -> Result<Self, Error> {
        if scenario.fleet.layout == statite_lab::scenario::FleetLayout::CellPerMachine {
            return Err(Error::CellPerMachine);
        }
        let sky = scenario.sky.build()?;
        let plans = scenario.session_plans(&sky).into_iter().zip(demand(&scenario, &sky, 0).sessions);
        let sessions = plans.map(|(plan, demand)| Session {
            costs: Costs::new(&plan.load, &demand),
            lifetime: plan.lifetime,
            name: plan.name,
            site: plan.site,
            cell: demand.cell,
            salt: None,
        });
        let (sessions, start) = (sessions.collect(), scenario.warm_up);
        let (changes, left_out) = Default::default();
        let mut setup = Self { scenario, sky, sessions, start, changes, left_out };
        for (number, fault) in setup.scenario.faults.iter().enumerate() {
            match setup.changes_of(fault) {
                Some(changes) => setup.changes.extend(changes),
                None => setup.left_out.push(number),
            }
        }
        Ok(setup)
    }

    pub(crate) fn end(&self) -> SkyTime {
        self.start + self.scenario.duration
    }

    pub(crate) fn is_open(&self, session: &Session, at: SkyTime) -> bool {
        session.lifetime.is_open(at.saturating_sub(self.start))
    }

    /// When a session's inputs begin and end, if it opens on time.
    pub(crate) fn inputs(&self, Session { lifetime, .. }: &Session) -> Range<SkyTime> {
        let begin = lifetime.opens.map_or(Duration::ZERO, |opens| opens + self.scenario.warm_up);
        self.start + begin..self.start + lifetime.closes.unwrap_or(self.scenario.duration)
    }

    /// As it is at `now`, with the changes made until then.
    fn speed(&self, host: HostId, now: SkyTime) -> f64 {
        let speeds = self.changes.iter().filter_map(|&(at, change)| match change {
            Change::Speed(changed, speed) if changed == host && at <= now => Some((at, speed)),
            _ => None,
        });
        speeds.max_by_key(|&(at, _)| at).map_or(self.sky.traits(host).speed, |(_, speed)| speed)
    }

    pub(crate) fn busy_share(&self, session: &Session, host: HostId, now: SkyTime) -> f64 {
        session.costs.busy_share(&self.scenario, &self.sky, host, self.speed(host, now))
    }

    /// The result of a speed trial. As on a real host, it misjudges how much an engine slows the real app.
    pub(crate) fn trial(&self, host: HostId, now: SkyTime) -> Speed {
        let engine = self.sky.traits(host).engine;
        let slowness = (trial_slowness(engine) / self.speed(host, now).min(1.0)) as f32;
        let inputs = self.sessions.iter().map(|it| it.costs.inputs_per_step()).reduce(f64::min);
        let empty_turn = self.scenario.hosts.least_turn_time(host).mul_f64(inputs.unwrap_or(1.0));
        Speed { engine, slowness, empty_turn }
    }

    pub(crate) fn can_run(&self, session: &Session, host: HostId, now: SkyTime) -> bool {
        self.busy_share(session, host, now) < 1.0
    }

    pub(crate) fn is_down(&self, host: HostId, at: SkyTime) -> bool {
        let count = |wanted| self.changes.iter().filter(|&&(when, it)| when <= at && it == wanted).count();
        count(Change::Kill(host)) > count(Change::Restart(host))
    }

    pub(crate) fn overload(
        &self,
        of: Resource,
        load: f64,
        Range { start: from, end: until }: Range<SkyTime>,
        room: Option<SkyTime>,
        sessions: BTreeSet<u32>,
    ) -> Overload {
        let (load, room_s) = (load.is_finite().then_some(load), room.map(|at| at.as_secs_f64()));
        let is_new = |&number: &u32| {
            let opens = self.sessions[number as usize].lifetime.opens;
            opens.is_some_and(|opens| (from..until).contains(&(self.start + opens)))
        };
        Overload {
            of,
            load,
            from,
            until,
            room_s,
            new_sessions: sessions.iter().copied().filter(is_new).collect(),
            sessions: sessions.into_iter().collect(),
        }
    }

    fn changes_of(&self, fault: &Fault) -> Option<Vec<(SkyTime, Change)>> {
        let is_plain = fault.phase.is_none() && fault.times == 1 && fault.cell == Cells::All;
        let at = self.start + fault.at.filter(|_| is_plain)?;
        let hosts = match fault.target.as_ref()? {
            Target::Host(host) => std::slice::from_ref(host),
            Target::Hosts(hosts) => hosts,
            Target::Role(Role::Plane) if fault.kind == (Kind::Drain {}) => {
                let session = self.sessions.iter().position(|it| Some(&it.name) == fault.session.as_ref())?;
                return Some(vec![(at, Change::DrainPlane(session, fault.lasts))]);
            }
            Target::Role(_) => return None,
        };
        let mut changes = Vec::new();
        for host in hosts.iter().copied().map(HostId) {
            let (strike, heal) = match fault.kind {
                Kind::Kill { disk } if disk == DiskAfterKill::Emptied || fault.lasts.is_none() => {
                    (Change::Kill(host), Change::Restart(host))
                }
                Kind::Speed { speed } => {
                    (Change::Speed(host, speed), Change::Speed(host, self.sky.traits(host).speed))
                }
                Kind::Drain {} => (Change::Drain(host, true), Change::Drain(host, false)),
                _ => return None,
            };
            changes.push((at, strike));
            changes.extend(fault.lasts.map(|lasts| (at + lasts, heal)));
        }
        Some(changes)
    }
}
