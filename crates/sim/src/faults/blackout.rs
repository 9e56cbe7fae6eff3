//! Ordinary faults need nobody: after a power cut that harms at most one host's disk, a session reopens within 5 s of its
//! crew and its stations being up, whichever clients have left and whichever other hosts are dead.

use std::time::Duration;

use statite_protocol::{HostId, Seq};

use super::draw::{Aim, Fault, FaultKind};
use super::stations::StationFault;
use crate::host::{CAPABLE_SPEED, Damage};
use crate::phase::Phase;
use crate::report::{Checked, ensure};
use crate::rng::{Rng, ms};
use crate::terminal::ClientKind;
use crate::trace::trace;
use crate::world::World;

const REOPENS_WITHIN: Duration = ms(5_000);
/// A large state is saved seldom, and its replay is not counted (R130).
const REPLAY_PER_MIB: Duration = ms(60);

/// A session that has yet to reopen.
#[derive(Debug)]
pub struct Reopening {
    session: usize,
    /// Since when nothing has stood in its way.
    since: Duration,
    /// The last input that its first client had offered at the cut, if that client must be served another in time.
    offered: Option<Seq>,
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

        // Otherwise only the recovery is timed, since something else may keep the client waiting.
        let is_quiet = self.plan.incidents.is_empty() && self.plan.planned_end.is_none();
        let is_owed_service = is_quiet && self.plan.always_standby && !clients_leave && dead.is_empty();
        for (session, state) in self.sessions.iter().enumerate() {
            let offered = is_owed_service.then(|| self.terminals[state.first_terminal].offered());
            let turns: u64 = (self.terminals.iter().filter(|it| it.session == session))
                .map(|it| it.acknowledged.0.min(state.oracle.inputs(it.id).0))
                .sum();
            let replay = (self.plan.turn_cost * turns as u32).div_f64(CAPABLE_SPEED);
            let since = until + replay.min(REPLAY_PER_MIB * (self.plan.state_bytes >> 20) as u32);
            self.faults.reopenings.push(Reopening { session, since, offered });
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
            if now > reopening.since && self.has_reopened(&reopening) {
                self.tally.count("reopenings that were timed");
                continue;
            }
            let state = self.state(reopening.session);
            ensure!(
                now <= reopening.since + REOPENS_WITHIN,
                OrdinaryFaultsNeedNobody,
                "{REOPENS_WITHIN:?} after the power came back, session {} has not reopened: {state:?}",
                reopening.session
            );
            self.faults.reopenings.push(reopening);
        }
        Ok(())
    }

    fn has_reopened(&mut self, reopening: &Reopening) -> bool {
        let survey = self.survey(self.sessions[reopening.session].id);
        let session = &self.sessions[reopening.session];
        let client = &self.terminals[session.first_terminal];
        let is_served =
            Some(client.acknowledged) > reopening.offered || client.acknowledged == client.offered();
        // A client that the log knows can dispute it with a false record.
        let has_liar = self
            .terminals
            .iter()
            .any(|it| it.session == reopening.session && it.client_kind == ClientKind::Liar);
        let is_confirmed =
            survey.source().is_some_and(|(_, source)| source.crew.is_confirmed() && source.is_noted);
        (is_confirmed && is_served) || has_liar || session.oracle.requests.closed
    }
}
