//! What clients, the app and the operator do to a session, beside the faults of its hosts and links.
//! None of it may cost anything that was acknowledged.

mod draw;

use std::time::Duration;

use statite_protocol::wire::ClientMessage;
use statite_protocol::{ClientId, HostId, Notice, SessionId};

pub use self::draw::{Incident, Incidents, Lie, Operator};
use self::draw::{IncidentKind, IncidentStart};
use crate::app::{self, Target, TurnFault};
use crate::event::{Event, IncidentEvent, TerminalEvent};
use crate::host::{Clock, Damage};
use crate::network::{End, Ends, PacketFault, Rule};
use crate::phase::Phase;
use crate::plan::PlannedEnd;
use crate::report::Checked;
use crate::rng::ms;
use crate::terminal::{ClientKind, Terminal};
use crate::trace::trace;
use crate::upgrades::UpgradeRequest;
use crate::world::World;

/// The network supports at most 31 clients, and each session needs one more for its final check.
const MOST_TERMINALS: usize = 28;
/// Together they ask for more output than the 32 MiB at which a client is removed.
const BURST_INPUTS: u32 = 80;
const OLD_CREW_TRIES: u32 = 30;
const BETWEEN_TRIES: Duration = ms(500);
/// Long enough for a stale crew to try everything that could harm the real one.
const OLD_CREW_LASTS: Duration = ms(10_000);

#[derive(Debug, Default)]
pub struct Pending {
    /// The incidents that wait for a phase.
    waiting: Vec<Incident>,
    /// When the last of the others is over.
    pub over_at: Duration,
}

/// Turns that are to fail, on whichever host runs them.
#[derive(Clone, Copy, Debug)]
pub struct Armed {
    pub turn_fault: TurnFault,
    pub turns: u32,
    pub until: Duration,
}

impl World {
    pub(crate) fn schedule_incidents(&mut self) {
        for incident in self.plan.incidents.list.clone() {
            match incident.when {
                IncidentStart::After(delay) => self.schedule_incident(delay, incident),
                IncidentStart::During(_) => self.incidents.waiting.push(incident),
            }
        }
    }

    pub(crate) fn cancel_incidents(&mut self) {
        self.incidents.waiting.clear();
    }

    pub(crate) fn trigger_incidents(&mut self, session: SessionId, notice: &Notice) {
        let Some(now) = Phase::of(notice).map(IncidentStart::During) else { return };
        let is_due = |it: &mut Incident| it.when == now && self.sessions[it.session].id == session;
        for incident in self.incidents.waiting.extract_if(.., is_due).collect::<Vec<_>>() {
            self.schedule_incident(Duration::ZERO, incident);
        }
    }

    fn schedule_incident(&mut self, delay: Duration, incident: Incident) {
        self.incidents.over_at = self.incidents.over_at.max(self.agenda.now() + delay + incident.lasts);
        self.agenda.after(delay, Event::Incident(IncidentEvent::Begin(incident)));
    }

    pub(crate) fn on_incident_event(&mut self, event: IncidentEvent) -> Checked {
        match event {
            IncidentEvent::Begin(incident) => self.begin_incident(incident),
            IncidentEvent::RestartOldCrew { session, tries } => self.restart_old_crew(session, tries),
            IncidentEvent::Leave { terminal } => {
                trace!(self, Story, "client {terminal} leaves");
                self.maybe_say_goodbye(terminal);
                self.terminals[terminal].has_left = true;
                Ok(())
            }
        }
    }

    fn begin_incident(&mut self, Incident { session, what, lasts, .. }: Incident) -> Checked {
        let (now, victim) = (self.agenda.now(), self.pick_client(session));
        let until = now + lasts;
        trace!(self, Story, "INCIDENT {what:?} near client {victim} for {lasts:.3?}");
        self.tally.count(what.name());
        match what {
            IncidentKind::Visit { guests } => (0..guests).for_each(|_| self.visit(session, lasts)),
            IncidentKind::Absence => return self.send_away(victim, until),
            IncidentKind::Lie { about, has_joined } => {
                let mut liar = self.newcomer(session, ClientKind::Liar);
                liar.lie(&self.plan, has_joined.then(|| &self.terminals[victim]), about);
                self.admit_terminal(liar, Some(until));
            }
            IncidentKind::Twin { fresh, same_bytes, stays } => {
                let mut twin = self.newcomer(session, ClientKind::Twin);
                twin.imitate(&self.plan, &self.terminals[victim], fresh, same_bytes);
                self.sessions[session].shared_tokens.insert(twin.id);
                self.admit_terminal(twin, (!stays).then_some(until));
            }
            IncidentKind::Poison { inputs } => {
                self.terminals[victim].specials.extend((0..inputs).map(|_| app::POISON))
            }
            IncidentKind::TurnFault { turn_fault, turns } => {
                self.sessions[session].armed = Some(Armed { turn_fault, turns, until });
                if turn_fault.target == Target::Join {
                    self.visit(session, lasts);
                }
            }
            IncidentKind::Burst { broadcast } => {
                return self.burst(victim, broadcast, until.min(now + ms(300)));
            }
            IncidentKind::OldCrewRestart => return self.restart_old_crew(session, OLD_CREW_TRIES),
            IncidentKind::Upgrade { broken } => {
                let bundle = app::bundle(self.rng.bits(), broken);
                self.sessions[session].upgrades.push(UpgradeRequest { bundle, number: None });
                return self.repeat_upgrade_requests(session);
            }
            IncidentKind::Close { force, sink_is_down } => {
                if sink_is_down {
                    let (from, to) = (Ends::HOSTS, Ends::SINK);
                    self.network.impose(Rule { from, to, packet_fault: PacketFault::Cut, only: None, until });
                }
                let session = &mut self.sessions[session];
                session.planned_end = Some(PlannedEnd::Close);
                // Effects pile up first.
                session.closes = Some((now + lasts / 2, force));
            }
        }
        Ok(())
    }

    /// One of a session's clients that have not left and have a true record.
    fn pick_client(&mut self, session: usize) -> usize {
        let is_eligible =
            |it: &Terminal| it.session == session && it.client_kind != ClientKind::Liar && !it.has_left;
        let eligible: Vec<_> =
            self.terminals.iter().filter(|it| is_eligible(it)).map(|it| it.index).collect();
        self.rng.pick(&eligible)
    }

    /// A process with a token that nobody has used.
    pub(crate) fn newcomer(&mut self, session: usize, client_kind: ClientKind) -> Terminal {
        let (index, clock) = (self.terminals.len(), Clock::draw(&mut self.rng, self.plan.seed));
        let id = ClientId(100 + index as u32);
        Terminal::new((index, session, id), client_kind, &self.plan, clock, self.agenda.now())
    }

    fn visit(&mut self, session: usize, longest: Duration) {
        let (guest, stays) = (self.newcomer(session, ClientKind::Guest), self.rng.span(longest / 2, longest));
        self.admit_terminal(guest, Some(self.agenda.now() + stays));
    }

    fn admit_terminal(&mut self, terminal: Terminal, leaves: Option<Duration>) {
        if terminal.index >= MOST_TERMINALS {
            return;
        }
        if let Some(leaves) = leaves {
            self.agenda.at(leaves, Event::Incident(IncidentEvent::Leave { terminal: terminal.index }));
        }
        self.start_terminal(terminal);
    }

    pub(crate) fn start_terminal(&mut self, terminal: Terminal) {
        let Terminal { index, id, session, acknowledged, delivered, client_kind, .. } = terminal;
        trace!(self, Story, "client {index} starts as a {client_kind:?} with the token of {id:?}");
        if client_kind != ClientKind::Liar {
            self.sessions[session].oracle.remembers_only((index, id), acknowledged, delivered);
        }
        self.agenda
            .at(terminal.asleep_until, Event::Terminal { terminal: index, event: TerminalEvent::Offer });
        self.terminals.push(terminal);
    }

    fn send_away(&mut self, index: usize, until: Duration) -> Checked {
        self.maybe_say_goodbye(index);
        let (now, terminal) = (self.agenda.now(), &mut self.terminals[index]);
        let back = terminal.asleep_until.max(until);
        terminal.excuse(now, back);
        terminal.restart(&self.plan, back);
        let oracle = &mut self.sessions[terminal.session].oracle;
        oracle.remembers_only((index, terminal.id), terminal.acknowledged, terminal.delivered);
        self.poll_terminal(index)
    }

    /// A process may close its connections, or just vanish.
    fn maybe_say_goodbye(&mut self, index: usize) {
        if self.rng.percent(50) {
            let hosts: Vec<HostId> = self.network.in_range().to_vec();
            hosts.into_iter().for_each(|host| self.tell_host(index, host, ClientMessage::Goodbye));
        }
    }

    fn restart_old_crew(&mut self, session: usize, tries: u32) -> Checked {
        let (now, founders) = (self.agenda.now(), self.sessions[session].founders);
        let survey = self.survey(self.sessions[session].id);
        let is_free = |&host: &HostId| self.running(host).is_some() && survey.0.iter().all(|it| it.0 != host);
        if !founders.iter().all(is_free) {
            if let Some(tries) = tries.checked_sub(1) {
                self.incidents.over_at = self.incidents.over_at.max(now + 2 * BETWEEN_TRIES);
                self.agenda
                    .after(BETWEEN_TRIES, Event::Incident(IncidentEvent::RestartOldCrew { session, tries }));
            }
            return Ok(());
        }
        trace!(self, Story, "the first disks of {founders:?} are put back");
        self.tally.count("old crews restarted");
        self.incidents.over_at = self.incidents.over_at.max(now + OLD_CREW_LASTS);
        self.sessions[session].has_stale_disks = true;
        self.note_stale_disks();
        founders.into_iter().try_for_each(|host| {
            self.kill(host, true)?;
            self.hosts[host.0 as usize].disk.damage(Damage::Ancient, &mut self.rng);
            self.note_damage();
            self.start(host)
        })
    }

    fn burst(&mut self, index: usize, broadcast: bool, until: Duration) -> Checked {
        let session = &mut self.sessions[self.terminals[index].session];
        session.has_burst = true;
        session.note_own_fault(self.agenda.now(), self.faults.over_at);
        let id = session.id;
        if let Some(&(source, _)) = self.survey(id).source() {
            let (from, to) = (Ends::HOSTS, Ends::of([End::Host(source)]));
            self.network.impose(Rule { from, to, packet_fault: PacketFault::Hold, only: None, until });
            for at in 0..self.sessions.len() {
                if self.survey(self.sessions[at].id).source().is_some_and(|it| it.0 == source) {
                    self.sessions[at].called_unheard = self.sessions[at].called;
                }
            }
        }
        let kind = if broadcast { app::LARGE_TO_ALL } else { app::LARGE };
        (0..BURST_INPUTS).for_each(|_| self.offer_one(index, 0, kind));
        self.poll_terminal(index)
    }
}
