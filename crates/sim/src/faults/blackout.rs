//! Ordinary faults need nobody: after a power cut that harms at most one host's disk, a session reopens within 5 s of its
//! crew and its stations being up, whichever clients have left and whichever other hosts are dead. If the cut both harms a
//! disk and restarts a station, that time includes the operator's word that the other disks are current.

use std::time::Duration;

use statite_protocol::wire::State;
use statite_protocol::{Closure, HostId, Seq};

use super::draw::{Aim, Fault, FaultKind};
use super::stations::StationFault;
use crate::excuse::Excuse;
use crate::host::{CAPABLE_SPEED, Damage};
use crate::phase::Phase;
use crate::report::{Checked, ensure};
use crate::rng::{Rng, ms};
use crate::terminal::{ClientKind, Terminal};
use crate::trace::trace;
use crate::world::{INSPECTION, World};

const REOPENS_WITHIN: Duration = ms(5_000);
/// A large state is saved seldom, and its replay is not counted (R130).
const REPLAY_PER_MIB: Duration = ms(60);

/// A session that has yet to reopen.
#[derive(Debug)]
pub struct Reopening {
    session: usize,
    /// Since when nothing has stood in its way.
    since: Duration,
    /// How much longer it may take, for the replay of a large state's log.
    replay: Duration,
    /// The terminals that must be served in time, each with the last input that it had offered at the cut.
    offered: Vec<(usize, Seq)>,
}

pub(super) fn draw(rng: &mut Rng) -> Fault {
    let phase = rng.pick(&[Phase::Seeding, Phase::CrewProposed, Phase::Joint, Phase::Fence, Phase::Retiring]);
    let lasts = ms(rng.pick(&[30, 600, 4_000, 30_000]));
    Fault {
        session: 0,
        kind: FaultKind::Blackout,
        aim: rng.pick(&[Aim::TwoVoters, Aim::Crew, Aim::EveryHost, Aim::EveryHost]),
        trigger: rng.percent(50).then(|| (phase, rng.span(Duration::ZERO, ms(12)))),
        lasts: rng.span(lasts / 3, lasts),
    }
}

impl World {
    pub(super) fn black_out(&mut self, fault: Fault, victims: &[HostId], until: Duration) -> Checked {
        let surveys: Vec<_> = (0..self.sessions.len()).map(|it| self.survey(self.sessions[it].id)).collect();
        let members: Vec<_> =
            surveys.iter().flat_map(|it| &it.0).flat_map(|(_, it)| it.crew.hosts()).collect();
        let share = self.rng.pick(&[0, 0, 30, 100]);
        let dead: Vec<_> =
            self.sky.hosts().filter(|it| !members.contains(it) && self.rng.percent(share)).collect();
        trace!(self, Story, "{dead:?} stay dead");
        // A host is back after half of a fault's time at the earliest.
        let long = Fault { kind: FaultKind::PowerLoss, lasts: 2 * (fault.lasts + REOPENS_WITHIN), ..fault };
        let later = until + REOPENS_WITHIN + ms(1_000);
        dead.iter().try_for_each(|&host| self.strike_host(host, long, later))?;
        self.faults.over_at = self.faults.over_at.max(later);

        for &host in victims {
            let damage = FaultKind::DamageDisk(self.rng.pick(&[Damage::Emptied, Damage::Old]));
            let kind = if self.rng.percent(10) { damage } else { FaultKind::PowerLoss };
            self.strike_host(host, Fault { kind, ..fault }, until)?;
        }
        if self.rng.percent(70) {
            self.strike_both_stations(StationFault::PowerLoss, until)?;
        }
        let clients_leave = self.rng.percent(40);
        for terminal in (0..self.terminals.len()).filter(|_| clients_leave) {
            self.terminals[terminal].excuse(self.agenda.now(), later);
            self.terminals[terminal].asleep_until = self.terminals[terminal].asleep_until.max(later);
        }

        // Otherwise no host that can serve may be in range, and only the recovery is timed.
        let is_owed_service = self.plan.always_standby && dead.is_empty();
        for (session, state) in self.sessions.iter().enumerate() {
            let clients = self.terminals.iter().filter(|it| it.session == session && is_owed_service);
            // One that has been away may have brought a backlog, which the power cut did not cause.
            let last =
                |it: &Terminal| if it.excused_until.is_zero() { it.offered() } else { it.acknowledged };
            let offered = clients.map(|it| (it.index, last(it))).collect();
            let turns: u64 = (self.terminals.iter().filter(|it| it.session == session))
                .map(|it| it.acknowledged.0.min(state.oracle.inputs(it.id).0))
                .sum();
            let replay = (self.plan.turn_cost * turns as u32).div_f64(CAPABLE_SPEED);
            let replay = replay.min(REPLAY_PER_MIB * (self.plan.state_bytes >> 20) as u32);
            self.faults.reopenings.push(Reopening { session, since: until, replay, offered });
        }
        Ok(())
    }

    pub(crate) fn check_reopenings(&mut self) -> Checked {
        let now = self.agenda.now();
        for mut reopening in std::mem::take(&mut self.faults.reopenings) {
            // Without a host in range, there is no route to the stations.
            if self.network.in_range().iter().all(|host| self.hosts[host.0 as usize].process.is_none()) {
                reopening.since = reopening.since.max(now);
            }
            reopening.offered.retain(|&(terminal, offered)| self.awaits_service(terminal, offered));
            let state = self.state(reopening.session);
            let is_disputed = self.is_disputed_by_liars(reopening.session);
            if now > reopening.since && (is_disputed || self.has_reopened(&reopening)) {
                self.tally.add("reopenings that were timed", (!is_disputed).into());
                self.tally.excuse(Excuse::FalseObjection, is_disputed);
                self.tally.excuse(Excuse::LongReplay, now > reopening.since + REOPENS_WITHIN + INSPECTION);
                continue;
            }
            ensure!(
                now <= reopening.since + REOPENS_WITHIN + reopening.replay,
                OrdinaryFaultsNeedNobody,
                "{REOPENS_WITHIN:?} after the power came back, session {} has not reopened: {state:?}",
                reopening.session
            );
            self.faults.reopenings.push(reopening);
        }
        Ok(())
    }

    /// Whether nothing but the power cut keeps this client from being served an input after `offered`.
    fn awaits_service(&self, terminal: usize, offered: Seq) -> bool {
        let client = &self.terminals[terminal];
        let is_present = client.wants_service() && client.asleep_until <= self.agenda.now();
        is_present && client.acknowledged <= offered && !self.has_excuse(client)
    }

    /// A client that the log knows can dispute it with a false record, which no host can tell from a true one.
    fn is_disputed_by_liars(&mut self, session: usize) -> bool {
        let Some((_, State::Disputed(dispute))) = self.state(session) else { return false };
        let liars =
            || self.terminals.iter().filter(|it| it.session == session && it.client_kind == ClientKind::Liar);
        dispute.service.is_none()
            && !dispute.clients.is_empty()
            && dispute.clients.keys().all(|&client| liars().any(|it| it.id == client))
    }

    fn has_reopened(&mut self, reopening: &Reopening) -> bool {
        let survey = self.survey(self.sessions[reopening.session].id);
        let mut waiting = reopening.offered.iter().map(|&(terminal, _)| &self.terminals[terminal]);
        let is_served = waiting.all(|client| client.acknowledged == client.offered());
        let is_confirmed =
            survey.source().is_some_and(|(_, source)| source.crew.is_confirmed() && source.is_noted);
        (is_confirmed && is_served) || self.sessions[reopening.session].oracle.closure() == Closure::Closed
    }
}
