//! Resolves a fault's target to processes, at the instant that it fires.

use std::collections::BTreeSet;
use std::time::Duration;

use crossbeam_channel::bounded;
use rand::Rng;
use rand::seq::IndexedRandom;
use statite_protocol::{HostId, Notice, SessionId};
use statite_sky::{CellId, ProcessId};

use super::FaultRunner;
use crate::fault_injector::wire::{Order, Trap, TrapId};
use crate::host_reports::TrapHit;
use crate::resolved_fault::{Aim, Victim};
use crate::scenario::{Cells, Fault, Phase, Role, Target};

/// How often a target that does not exist yet is looked for.
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// Keeps the host that entered the phase blocked until this is dropped.
pub(super) struct Hold<'a> {
    fault_runner: &'a FaultRunner<'a>,
    trap: TrapId,
}

impl Drop for Hold<'_> {
    fn drop(&mut self) {
        let world = &self.fault_runner.world;
        world.host_reports.traps.lock().retain(|(trap, _)| trap.id != self.trap);
        world.testbed.hosts.all().iter().for_each(|host| host.order(&Order::Disarm(self.trap)));
    }
}

impl FaultRunner<'_> {
    /// Waits for the fault's phase and for its target to exist. `None` if the load ends first.
    pub(super) fn aim(&self, fault: &Fault, random: &mut impl Rng) -> Option<(Aim, Option<Hold<'_>>)> {
        let plans = self.world.scenario.session_plans(&self.world.testbed.cluster.sky);
        let number = plans.iter().position(|plan| Some(&plan.name) == fault.session.as_ref());
        loop {
            let (session_ids, elapsed) =
                (self.world.fleet.session_ids(), self.world.testbed.clock.now().saturating_sub(self.load.0));
            let named = number.and_then(|number| session_ids.get(&(number as u32)).copied());
            let open =
                session_ids.iter().filter(|&(&number, _)| plans[number as usize].lifetime.is_open(elapsed));
            let sessions: Vec<_> = open.map(|(_, &id)| id).collect();
            if number.is_some() && named.is_none() {
                self.over.sleep(LOOK_EVERY).then_some(())?;
                continue;
            }
            let (session, trap_hit, hold) = match fault.phase {
                Some(phase) => {
                    let (trap_hit, hold) = self.await_phase(phase, named, TrapId(random.random()))?;
                    (Some(trap_hit.session), Some(trap_hit), Some(hold))
                }
                None => {
                    let drawn = sessions.choose(random).copied();
                    let any = || self.world.host_reports.session_ids().first().copied();
                    (named.or(drawn).or_else(any), None, None)
                }
            };
            if let Some(aim) = self.resolve(fault, session, trap_hit.as_ref(), random) {
                return Some((aim, hold));
            }
            drop(hold);
            self.over.sleep(LOOK_EVERY).then_some(())?;
        }
    }

    fn await_phase(
        &self,
        phase: Phase,
        session: Option<SessionId>,
        id: TrapId,
    ) -> Option<(TrapHit, Hold<'_>)> {
        let (trap, (sender, trap_hit)) = (Trap { id, session, phase }, bounded(1));
        let hold = Hold { fault_runner: self, trap: id };
        self.world.host_reports.traps.lock().push((trap, sender));
        self.world.testbed.hosts.all().iter().for_each(|host| host.order(&Order::Arm(trap)));
        while !self.over.is_raised() {
            if let Ok(trap_hit) = trap_hit.recv_timeout(LOOK_EVERY) {
                return Some((trap_hit, hold));
            }
        }
        None
    }

    fn resolve(
        &self,
        fault: &Fault,
        session: Option<SessionId>,
        trap_hit: Option<&TrapHit>,
        random: &mut impl Rng,
    ) -> Option<Aim> {
        let (world, sky) = (&self.world, &self.world.testbed.cluster.sky);
        let roles = session.map(|id| world.host_reports.roles(id)).unwrap_or_default();
        let (source, successor) = match trap_hit.map(|trap_hit| (trap_hit.host, &trap_hit.notice)) {
            Some((host, Notice::Seeding { .. })) => (roles.source, Some(host)),
            Some((host, &Notice::Fencing { to, .. })) => (Some(host), Some(to)),
            Some((host, &Notice::TookOver { fenced_from, .. })) => (fenced_from, Some(host)),
            _ => (roles.source, roles.successor()),
        };
        let cell = session.map(|id| world.host_reports.cell(id));
        let aim = |victim| {
            Some(Aim { session, source: source.zip(cell).map(|(host, cell)| host.in_cell(cell)), victim })
        };
        let mut follower = || {
            let others: Vec<_> = roles.followers().into_iter().filter(|&host| Some(host) != source).collect();
            others.choose(random).copied()
        };
        let hosts: Vec<HostId> = match &fault.target() {
            Target::Host(host) => vec![HostId(*host)],
            Target::Hosts(hosts) => hosts.iter().copied().map(HostId).collect(),
            Target::Role(Role::Source) => vec![source?],
            Target::Role(Role::Successor) => vec![successor?],
            Target::Role(Role::Standby) => vec![roles.standby()?],
            Target::Role(Role::Follower) => vec![follower()?],
            Target::Role(Role::Pair) => vec![source?, follower()?],
            Target::Role(Role::Crew) => roles.members().into_iter().collect(),
            Target::Role(Role::Plane) => {
                let plane = sky.plane(source?);
                sky.hosts().filter(|&host| sky.plane(host) == plane).collect()
            }
            Target::Role(Role::All) => sky.hosts().collect(),
            Target::Role(Role::Client) => {
                return aim(Victim::Client(world.fleet.number_of(session?)? as usize));
            }
            &Target::Role(role @ (Role::Station | Role::OtherStation | Role::Stations | Role::Forwarder)) => {
                return aim(self.stations_in_role(role, world.fleet.number_of(session?)? as usize)?);
            }
            Target::Role(Role::SiteLink) => {
                let number = world.fleet.number_of(session?)? as usize;
                return aim(Victim::SiteLink(world.scenario.session_plans(sky).get(number)?.site));
            }
            Target::Role(Role::Sink) => return aim(Victim::Sink),
        };
        let cells: Vec<CellId> = match fault.cell {
            Cells::All => CellId::all(world.scenario.hosts.cells).collect(),
            Cells::Session => vec![cell?],
            Cells::One(cell) => vec![CellId(cell)],
        };
        let processes = hosts.into_iter().flat_map(|host| cells.iter().map(move |&cell| host.in_cell(cell)));
        // A host on another machine counts as up. That machine checks for itself.
        let up = |host: &ProcessId| world.testbed.hosts.get(host).is_none_or(|process| process.is_up());
        let hosts: BTreeSet<_> = processes.filter(up).collect();
        if hosts.is_empty() { None } else { aim(Victim::Hosts(hosts)) }
    }
}
