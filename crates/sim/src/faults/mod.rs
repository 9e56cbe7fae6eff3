//! When faults strike, whom they hit, and what they do. Every fault ends by itself.

mod draw;

use std::time::Duration;

use statite_protocol::wire::{Request, Role};
use statite_protocol::{HostId, Notice, SessionId};

use self::draw::{Aim, Harm, Reach, Way};
pub use self::draw::{Fault, draw};
use crate::dice::ms;
use crate::event::{Event, FaultEvent, HostEvent};
use crate::host::Damage;
use crate::intensity::Intensity;
use crate::network::{End, Ends, Meddling, Rule};
use crate::phase::Phase;
use crate::report::Checked;
use crate::trace::tell;
use crate::world::World;

/// A fault whose phase has not come by then strikes anyway.
const TRAP_TIMEOUT: Duration = ms(3_000);
/// How long a crew has to replace a host that died. It covers a base that trickles in.
pub const REPAIR: Duration = ms(15_000);

#[derive(Debug, Default)]
pub struct Faults {
    /// Not yet put on the agenda.
    pub waiting: Vec<Fault>,
    /// On the agenda or lying in wait.
    pub pending: usize,
    traps: Vec<(u64, Fault)>,
    /// When the last of those that have struck is over.
    pub over_at: Duration,
    /// When a host died alone that stays away for long, until the crews are whole without it.
    pub unrepaired_since: Option<Duration>,
    pub damaged_disks: u32,
}

impl World {
    pub(crate) fn schedule(&mut self, delay: Duration, fault: Fault) {
        self.faults.pending += 1;
        self.agenda.after(delay, Event::Fault(FaultEvent::Arm(fault)));
    }

    pub(crate) fn on_fault_event(&mut self, event: FaultEvent) -> Checked {
        match event {
            FaultEvent::Arm(fault @ Fault { trap: None, .. }) => self.strike(fault, None),
            FaultEvent::Arm(fault) => {
                let trap = self.dice.bits();
                self.faults.traps.push((trap, fault));
                self.agenda.after(TRAP_TIMEOUT, Event::Fault(FaultEvent::Expire { trap }));
                // A move brings most phases about.
                self.request_move(self.sessions[fault.session].id)
            }
            FaultEvent::Expire { trap } => {
                let tired = self.faults.traps.extract_if(.., |(other, _)| *other == trap).next();
                tired.map_or(Ok(()), |(_, fault)| self.strike(fault, None))
            }
            FaultEvent::Strike { fault, reporter } => self.strike(fault, reporter),
            FaultEvent::Restart(host) => {
                tell!(self, Story, "host {} starts again", host.0);
                self.start(host)
            }
            FaultEvent::Undrain(host) => {
                if self.operate(host, Request::Drain(false))?.is_none() && self.process(host).is_some() {
                    let thawed = self.host(host).frozen_until;
                    self.agenda.at(thawed + ms(1), Event::Fault(FaultEvent::Undrain(host)));
                }
                Ok(())
            }
        }
    }

    pub(crate) fn spring_traps(&mut self, host: HostId, session: SessionId, notice: &Notice) -> Checked {
        let Some(phase) = Phase::of(notice) else { return Ok(()) };
        let sprung = |(_, fault): &mut (u64, Fault)| {
            self.sessions[fault.session].id == session
                && fault.trap.is_some_and(|(awaited, _)| awaited == phase)
        };
        let Some((_, fault)) = self.faults.traps.extract_if(.., sprung).next() else { return Ok(()) };
        self.tally.count(phase.name());
        let delay = fault.trap.map_or(Duration::ZERO, |(_, delay)| delay);
        // The rest of the reporter's actions are still to come. A death or a rule can get in before them.
        if delay.is_zero()
            && matches!(fault.harm, Harm::Kill | Harm::PowerLoss | Harm::DamageDisk(_) | Harm::Packets(..))
        {
            return self.strike(fault, Some(host));
        }
        self.agenda.after(delay, Event::Fault(FaultEvent::Strike { fault, reporter: Some(host) }));
        Ok(())
    }

    fn strike(&mut self, fault: Fault, reporter: Option<HostId>) -> Checked {
        let until = self.agenda.now() + fault.lasts;
        self.faults.pending -= 1;
        self.faults.over_at = self.faults.over_at.max(until);
        self.sessions.iter_mut().for_each(|session| session.note_injected_fault(self.agenda.now()));
        self.tally.count(fault.harm.name());
        if matches!(fault.harm, Harm::ClientAway | Harm::ClientFrozen | Harm::ClientRestart) {
            return self.strike_client(fault, until);
        }
        if fault.harm == Harm::Rewind {
            self.rewind(fault, until);
            return Ok(());
        }
        let (victims, voters) = self.take_aim(fault, reporter);
        let numbers: Vec<_> = victims.iter().map(|host| host.0).collect();
        tell!(
            self,
            Story,
            "FAULT {:?} on hosts {numbers:?} ({:?}) for {:.3?}",
            fault.harm,
            fault.aim,
            fault.lasts
        );
        if let Harm::Packets(meddling, reach, way) = fault.harm {
            let (from, to) = self.sides(fault.aim, reach, &victims, voters);
            let only = if let Reach::About(topic) = reach { Some(topic) } else { None };
            self.meddle(Rule { from, to, meddling, only, until }, way);
            return Ok(());
        }
        victims.into_iter().try_for_each(|host| self.strike_host(host, fault, until))
    }

    /// The victims of a fault on packets, and those with whom their packets are harmed.
    fn sides(&mut self, aim: Aim, reach: Reach, victims: &[HostId], voters: Vec<HostId>) -> (Ends, Ends) {
        let ours = Ends::of(victims.iter().copied().map(End::Host));
        let others: Vec<_> = voters.into_iter().filter(|voter| !victims.contains(voter)).collect();
        let theirs = match reach {
            Reach::OneVoter if !others.is_empty() => Ends::of([End::Host(self.dice.pick(&others))]),
            Reach::OneVoter | Reach::About(_) | Reach::Hosts => Ends::HOSTS,
            Reach::Everyone => Ends::ALL,
            Reach::Clients => Ends::TERMINALS,
            Reach::Sink => Ends::SINK,
        };
        // A group that is cut off stays in touch within itself, unless it is everybody.
        let theirs = if aim == Aim::EveryHost { theirs } else { theirs.without(ours) };
        (ours, theirs)
    }

    fn rewind(&mut self, fault: Fault, until: Duration) {
        tell!(self, Story, "FAULT Rewind: nothing emitted arrives for {:.3?}", fault.lasts);
        self.hosts.iter_mut().for_each(|host| host.disk.back_up());
        let (to, meddling) =
            (Ends::ALL.without(Ends::HOSTS), self.dice.pick(&[Meddling::Linger, Meddling::Cut]));
        self.network.impose(Rule { from: Ends::HOSTS, to, meddling, only: None, until });
        self.schedule(fault.lasts, Fault { harm: Harm::DamageDisk(Damage::Recent), ..fault });
    }

    fn meddle(&mut self, outward: Rule, way: Way) {
        if way != Way::In {
            self.network.impose(outward);
        }
        if way != Way::Out {
            self.network.impose(Rule { from: outward.to, to: outward.from, ..outward });
        }
    }

    /// The victims, and the voters.
    fn take_aim(&mut self, fault: Fault, reporter: Option<HostId>) -> (Vec<HostId>, Vec<HostId>) {
        let survey = self.survey(self.sessions[fault.session].id);
        let (everyone, mut voters) = (self.sky.hosts().collect::<Vec<_>>(), survey.voters());
        if voters.is_empty() {
            voters.clone_from(&everyone);
        }
        let turn = self.dice.below(voters.len());
        voters.rotate_left(turn);
        let (source, successor, standby) = match survey.source() {
            Some((host, status)) => match status.role {
                Role::Source { successor, standby, .. } => (Some(*host), successor, standby),
                _ => (Some(*host), None, None),
            },
            None => (None, None, None),
        };
        let one = |host: Option<HostId>| vec![host.unwrap_or(voters[0])];
        let victims = match fault.aim {
            Aim::Source => one(source.or(reporter)),
            Aim::Successor => one(successor),
            Aim::Standby => one(standby),
            Aim::Voter => one(None),
            Aim::AnyHost => one(Some(self.dice.pick(&everyone))),
            Aim::Reporter => one(reporter.or(source)),
            Aim::TwoVoters => voters.iter().copied().take(2).collect(),
            Aim::Crew => voters.clone(),
            Aim::Plane => {
                self.sky.hosts().filter(|&host| self.sky.plane(host) == self.sky.plane(voters[0])).collect()
            }
            Aim::EveryHost => everyone,
        };
        (victims, voters)
    }

    fn strike_host(&mut self, id: HostId, fault: Fault, until: Duration) -> Checked {
        let (now, session, noise) = (self.agenda.now(), self.sessions[fault.session].id, self.dice.bits());
        let host = self.host(id);
        let Some(process) = &mut host.process else { return Ok(()) };
        match fault.harm {
            Harm::Kill | Harm::PowerLoss | Harm::DamageDisk(_) => {
                self.kill(id, fault.harm != Harm::Kill)?;
                if let Harm::DamageDisk(damage) = fault.harm
                    && (self.plan.intensity != Intensity::Storm || self.faults.damaged_disks == 0)
                {
                    tell!(self, Story, "host {}'s disk is damaged: {damage:?}", id.0);
                    self.hosts[id.0 as usize].disk.damage(damage, &mut self.dice);
                    self.faults.damaged_disks += 1;
                    let may_lose =
                        self.plan.intensity == Intensity::Disaster && self.faults.damaged_disks > 1;
                    self.sessions.iter_mut().for_each(|session| session.oracle.may_lose |= may_lose);
                }
                let back = self.dice.span(now + fault.lasts / 2, until);
                if self.plan.intensity == Intensity::Single && back > now + REPAIR {
                    self.faults.unrepaired_since = Some(now);
                }
                self.agenda.at(back, Event::Fault(FaultEvent::Restart(id)));
            }
            Harm::Freeze => {
                host.frozen_until = host.frozen_until.max(until);
                self.later(id, fault.lasts, HostEvent::Thaw);
            }
            Harm::SlowDisk => host.slow_disk_until = host.slow_disk_until.max(until),
            Harm::FullDisk => {
                host.full_disk_until = host.full_disk_until.max(until);
                for when in [now, until] {
                    self.agenda.at(when, Event::Host { host: id, life: None, event: HostEvent::DiskFailing });
                }
            }
            Harm::ClockJump => host.wall_clock_offset = noise,
            Harm::Glitch if noise % 2 == 0 => {
                process.copies.entry(session).and_modify(|copy| copy.swaps_reports = true);
            }
            Harm::Glitch => {
                let machine = process.copies.get_mut(&session).and_then(|copy| copy.runner.machine_mut());
                machine.into_iter().for_each(|machine| machine.app.glitch = true);
            }
            Harm::Drain => {
                self.operate(id, Request::Drain(true))?;
                self.agenda.at(until, Event::Fault(FaultEvent::Undrain(id)));
            }
            Harm::Rewind
            | Harm::Packets(..)
            | Harm::ClientAway
            | Harm::ClientFrozen
            | Harm::ClientRestart => {}
        }
        Ok(())
    }

    fn strike_client(&mut self, fault: Fault, until: Duration) -> Checked {
        let index = self.sessions[fault.session].first_terminal + self.dice.below(self.plan.clients as usize);
        tell!(self, Story, "FAULT {:?} on client {index} for {:.3?}", fault.harm, fault.lasts);
        let terminal = &mut self.terminals[index];
        let wakes = terminal.asleep_until.max(until);
        terminal.excuse(self.agenda.now(), wakes);
        match fault.harm {
            Harm::ClientAway => {
                let from = Ends::of([End::Terminal(index)]);
                self.meddle(
                    Rule { from, to: Ends::HOSTS, meddling: Meddling::Cut, only: None, until },
                    Way::Both,
                );
            }
            Harm::ClientRestart if !terminal.is_finished() => {
                terminal.restart(&self.plan, wakes);
                self.sessions[fault.session].oracle.remembers_only(
                    (index, terminal.id),
                    terminal.acknowledged,
                    terminal.delivered,
                );
            }
            _ => terminal.asleep_until = wakes,
        }
        self.poll_terminal(index)
    }
}
