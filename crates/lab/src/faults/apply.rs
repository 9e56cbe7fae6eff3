//! Applies a fault, and heals it. Applying never blocks, since a trap may be holding a host meanwhile.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use rand::Rng;
use statite_emulator::{Harm, Parties, Party, Rule, RuleId};
use statite_protocol::HostId;
use statite_sky::SkyTime;

use super::{FaultRunner, station};
use crate::cluster::{HostDisk, HostProcess, StationProcess};
use crate::fault_injector::wire::Order;
use crate::resolved_fault::{Aim, Victim};
use crate::scenario::{Direction, DiskAfterKill, Kind, Peers, millis};
use crate::sink::Cut;
use crate::world::Presence;

/// How long a fault injector gets to simulate a power cut before its process is killed. A frozen process never
/// responds.
const POWER_TIMEOUT: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(60);

/// A fault in force.
pub(super) struct ActiveFault {
    number: usize,
    kind: Kind,
    aim: Aim,
    hosts: Vec<Arc<HostProcess>>,
    rule: Option<RuleId>,
    disk_fault_hits: u64,
}

/// An error says why the fault had no effect.
pub(super) type Outcome = Result<(), String>;

fn effective(holds: bool, otherwise: &str) -> Outcome {
    if holds { Ok(()) } else { Err(otherwise.to_owned()) }
}

pub(super) fn damage<'a>(
    disks: impl Iterator<Item = &'a HostDisk>,
    how: DiskAfterKill,
    random: &mut impl Rng,
) -> Outcome {
    let mut damaged = false;
    for disk in disks {
        damaged |= disk.damage(how, random).map_err(|error| format!("{}: {error}", disk.log.display()))?;
    }
    effective(damaged || how == DiskAfterKill::Emptied, "there was no such file on the disk")
}

impl FaultRunner<'_> {
    pub(super) fn processes(&self, victim: &Victim) -> Vec<Arc<HostProcess>> {
        let Victim::Hosts(hosts) = victim else { return Vec::new() };
        hosts.iter().filter_map(|host| self.world.testbed.hosts.get(host)).collect()
    }

    /// Whether the victim is on this machine. A packet fault or an operator's request applies on any machine.
    pub(super) fn has_victim(&self, kind: Kind, victim: &Victim) -> bool {
        match victim {
            _ if kind.is_for_packets() || kind.is_planned() => true,
            &Victim::Client(session) => self.world.session(session).is_some(),
            Victim::Stations(..) => self.stations(victim).any(StationProcess::is_up),
            _ => self.processes(victim).iter().any(|host| host.is_up()),
        }
    }

    pub(super) fn apply(&self, number: usize, kind: Kind, aim: &Aim) -> ActiveFault {
        let (hosts, emulator) = (self.processes(&aim.victim), &self.world.testbed.emulator);
        let disk_fault_hits = hosts.iter().map(|host| host.disk_fault_hits()).sum();
        for host in &hosts {
            match kind {
                Kind::Kill { .. } => host.signal(Signal::SIGKILL),
                Kind::PowerLoss {} => host.order(&Order::LosePower),
                Kind::Freeze {} | Kind::Stutter { .. } => host.signal(Signal::SIGSTOP),
                Kind::FullDisk {} => host.change_conditions(|it| it.disk_full = true),
                Kind::SlowDisk { sync_ms } => host.change_conditions(|it| it.sync_delay = millis(sync_ms)),
                Kind::ClockJump { by_s } => host.change_conditions(|it| it.clock_offset_s += by_s),
                Kind::Speed { speed } => host.change_conditions(|it| it.speed = speed),
                _ => {}
            }
        }
        if let Victim::Client(session) = aim.victim
            && let Some(session) = self.world.session(session)
        {
            match kind {
                Kind::ClientDropout {} => session.presence.store(Presence::Gone),
                Kind::ClientSilence {} => session.presence.store(Presence::Silent),
                Kind::ClientMove {} => emulator.readdress(session.terminals[0]),
                _ => {}
            }
        }
        self.stations(&aim.victim).for_each(|it| station::apply(it, kind));
        if let Some(cut) = sink_cut(kind, &aim.victim) {
            self.world.sink.cut(number, cut);
        }
        let rule = self.rule(kind, aim).map(|rule| emulator.impose(rule));
        ActiveFault { number, kind, aim: aim.clone(), hosts, rule, disk_fault_hits }
    }

    /// The part of applying a fault that can block.
    pub(super) fn finish_applying(&self, active: &ActiveFault, random: &mut impl Rng) -> Outcome {
        match active.kind {
            _ if matches!(active.aim.victim, Victim::Stations(..)) => {
                self.harm_stations_disks(active.kind, &active.aim.victim, random)
            }
            Kind::Kill { disk } => {
                active.hosts.iter().for_each(|host| _ = host.await_death(TIMEOUT));
                damage(active.hosts.iter().map(|host| &host.disk), disk, random)
            }
            Kind::PowerLoss {} => {
                for host in active.hosts.iter().filter(|host| !host.await_death(POWER_TIMEOUT)) {
                    host.signal(Signal::SIGKILL);
                    host.await_death(TIMEOUT);
                }
                Ok(())
            }
            Kind::Drain {} => self.drain(active, true),
            Kind::Move { to } => {
                let session = active.aim.session.ok_or("there is no session")?;
                let moved = self.world.operator.lock().move_session(session, to.map(HostId));
                moved.map(drop).map_err(|error| error.to_string())
            }
            _ => Ok(()),
        }
    }

    /// Wakes and freezes the hosts of a stutter until it `ends`. Other faults need nothing while they last.
    pub(super) fn keep_up(&self, active: &ActiveFault, ends: SkyTime) {
        let Kind::Stutter { runs_ms, period_ms } = active.kind else { return };
        let steps = [(period_ms - runs_ms, Signal::SIGCONT), (runs_ms, Signal::SIGSTOP)];
        for (after_ms, signal) in steps.into_iter().cycle() {
            let due = self.world.testbed.clock.now() + millis(after_ms);
            if due >= ends || !self.sleep_until(due) {
                return;
            }
            active.hosts.iter().for_each(|host| host.signal(signal));
        }
    }

    pub(super) fn heal(&self, active: &ActiveFault) -> Outcome {
        let testbed = &self.world.testbed;
        let disk_fault_hits: u64 = active.hosts.iter().map(|host| host.disk_fault_hits()).sum();
        for host in &active.hosts {
            match active.kind {
                Kind::Kill { .. } | Kind::PowerLoss {} => {
                    host.start().map_err(|error| format!("{} could not be restarted: {error}", host.id))?;
                }
                Kind::Freeze {} | Kind::Stutter { .. } => host.signal(Signal::SIGCONT),
                Kind::FullDisk {} => host.change_conditions(|it| it.disk_full = false),
                Kind::SlowDisk { .. } => host.change_conditions(|it| it.sync_delay = Duration::ZERO),
                Kind::ClockJump { by_s } => host.change_conditions(|it| it.clock_offset_s -= by_s),
                Kind::Speed { .. } => {
                    host.change_conditions(|it| it.speed = testbed.cluster.sky.traits(host.id.host).speed);
                }
                _ => {}
            }
        }
        self.stations(&active.aim.victim).try_for_each(|it| station::heal(it, active.kind))?;
        let harmed =
            active.rule.map_or(0, |rule| testbed.emulator.lift(rule)) + self.world.sink.heal(active.number);
        match (active.kind, &active.aim.victim) {
            (Kind::ClientDropout {} | Kind::ClientSilence {}, &Victim::Client(session)) => {
                self.world.session(session).inspect(|session| session.presence.store(Presence::Here));
                Ok(())
            }
            (Kind::Kill { .. } | Kind::PowerLoss {}, _) => {
                // A host that fails to start is reported as a crash.
                let deadline = Instant::now() + TIMEOUT;
                active.hosts.iter().for_each(|host| _ = host.await_listening(deadline));
                Ok(())
            }
            (Kind::FullDisk {} | Kind::SlowDisk { .. }, _) => {
                effective(disk_fault_hits > active.disk_fault_hits, "nothing was written while it lasted")
            }
            (Kind::Drain {}, _) => self.drain(active, false),
            (kind, _) => effective(!kind.is_for_packets() || harmed > 0, "no packet was affected"),
        }
    }

    fn drain(&self, active: &ActiveFault, draining: bool) -> Outcome {
        let mut operator = self.world.operator.lock();
        let Victim::Hosts(hosts) = &active.aim.victim else { return Ok(()) };
        let up = hosts.iter().filter(|host| self.world.testbed.hosts.get(host).is_none_or(|it| it.is_up()));
        let up = Vec::from_iter(up.copied());
        if !self.world.fleet.layout.has_a_cell_per_machine() {
            return operator.drain_each(&up, draining).map_err(|error| error.to_string());
        }
        // These hosts share the machine with its sessions, so their handshakes must not take all its cores at once.
        let told = up.iter().map(|&host| operator.drain_each(&[host], draining)).fold(Ok(()), Result::and);
        // A fault counts if it took effect on any machine, but a drain must take effect in every cell.
        if let Err(error) = &told {
            let problem =
                format!("machine {} could not start or end a drain: {error}", self.world.fleet.place.this);
            self.world.host_reports.crashes.lock().push(problem);
        }
        told.map_err(|error| error.to_string())
    }

    fn rule(&self, kind: Kind, aim: &Aim) -> Option<Rule> {
        let victims: BTreeSet<Party> = match &aim.victim {
            Victim::Hosts(hosts) => hosts.iter().copied().map(Party::Host).collect(),
            &Victim::Client(session) => [Party::Terminal(self.world.session(session)?.terminals[0])].into(),
            Victim::Stations(..) => {
                let places =
                    self.world.testbed.ground.places.iter().filter(|it| aim.victim.has_station(it.id));
                places.flat_map(|place| place.terminals().chain([place.link])).map(Party::Terminal).collect()
            }
            &Victim::SiteLink(site) => {
                self.world.testbed.ground.at(site).map(|it| Party::Terminal(it.link)).collect()
            }
            Victim::Sink => return None,
        };
        let harm = match kind {
            Kind::Partition { .. } | Kind::ClientSilence {} => Harm::Cut,
            Kind::Lose { chance } => Harm::Lose { chance },
            Kind::Duplicate { chance, within_ms } => Harm::Duplicate { chance, within: millis(within_ms) },
            Kind::Reorder { chance, within_ms } => Harm::Reorder { chance, within: millis(within_ms) },
            Kind::Hold { chance, delay_s } => Harm::Hold { chance, delay: Duration::from_secs_f64(delay_s) },
            _ => return None,
        };
        let (peers, direction) = match kind {
            Kind::Partition { from, direction } => (from, direction),
            _ => (Peers::Everyone, Direction::Both),
        };
        let others = match peers {
            _ if matches!(aim.victim, Victim::SiteLink(_)) => Parties::All,
            Peers::Everyone => Parties::AllBut(victims.clone()),
            Peers::Hosts => {
                let hosts = self.world.testbed.cluster.file.book.processes().into_iter().map(Party::Host);
                Parties::Only(hosts.filter(|host| !victims.contains(host)).collect())
            }
            Peers::Clients => Parties::Terminals,
            Peers::Source => Parties::one(Party::Host(aim.source?)),
            Peers::Sink => return None,
        };
        let (from, to) = match (harm, direction) {
            (Harm::Cut, Direction::In) => (others, Parties::Only(victims)),
            (Harm::Cut, _) => (Parties::Only(victims), others),
            // Other harm also applies between victims. Otherwise a fault on all hosts would not affect their traffic.
            _ => (Parties::Only(victims), Parties::All),
        };
        Some(Rule { from, to, both_ways: direction == Direction::Both, harm })
    }
}

fn sink_cut(kind: Kind, victim: &Victim) -> Option<Cut> {
    let Kind::Partition { from, direction } = kind else { return None };
    match (victim, from) {
        (Victim::Sink, _) => Some(Cut { hosts: None, answers_only: direction == Direction::Out }),
        (Victim::Hosts(hosts), Peers::Everyone | Peers::Sink) => {
            Some(Cut { hosts: Some(hosts.clone()), answers_only: direction == Direction::In })
        }
        _ => None,
    }
}
