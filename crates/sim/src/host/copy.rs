//! What live copies are built from, what their jobs cost, and the faults of their turns.

use std::time::Duration;

use statite_protocol::{
    BaseMetadata, CopyReport, HostId, Input, JobReport, Machine, Note, Position, SessionId, Time, Usage, wire,
};
use statite_simhost::{Worked, work};

use super::disk::Base;
use crate::app::{Environment, SimulatedApp, State};
use crate::event::{HostEvent, PendingOperation};
use crate::rng::{ms, us};
use crate::world::World;

/// How long a second host is given to try a turn that ran out of time.
const SECOND_HOST_WITHIN: Duration = ms(3_000);

pub type LiveCopy = statite_simhost::LiveCopy<SimulatedApp>;

impl Default for Base {
    fn default() -> Self {
        Self {
            position: Position::GENESIS,
            bytes: wire::encode(&(State::default(), BaseMetadata::default())),
        }
    }
}

impl statite_simhost::Base<SimulatedApp> for Base {
    fn of(machine: &Machine<SimulatedApp>) -> Self {
        let bytes = wire::encode(&(&machine.app.state, &machine.base_metadata));
        Self { position: machine.base_metadata.position, bytes }
    }

    fn position(&self) -> Position {
        self.position
    }
}

impl World {
    pub(super) fn copy(&mut self, id: HostId, session: SessionId) -> Option<&mut LiveCopy> {
        self.process(id)?.workers.copies.get_mut(&session)
    }

    pub(crate) fn begin_long_turn(&mut self, id: HostId, session: SessionId, lasts: Duration) {
        self.copy(id, session).into_iter().for_each(|copy| copy.is_in_long_turn = true);
        self.later(id, lasts, HostEvent::PendingOperation(session, PendingOperation::EndLongTurn));
    }

    pub(super) fn end_long_turn(&mut self, id: HostId, session: SessionId) {
        self.copy(id, session).into_iter().for_each(|copy| copy.is_in_long_turn = false);
        work(&mut self.around(id), session);
    }

    pub(super) fn run_job(&mut self, id: HostId, session: SessionId) -> Option<Worked> {
        let turn_cost = self.plan.turn_cost.div_f64(self.hosts[id.0 as usize].speed_at(self.agenda.now()));
        let state_bytes = self.plan.state_bytes;
        // Memory is copied at about 2 GB a second.
        let copying = us(state_bytes / 2_000);
        let usage = |app: &SimulatedApp, turns: u32| {
            let busy = turn_cost * turns + copying * app.copies_made + us(5);
            Usage { busy, running: busy, state_bytes }
        };
        let environment = self.environment(id, session);
        let copy = self.copy(id, session)?;
        let (job, app) = copy.next_job()?;
        (app.environment, app.copies_made) = (environment, 0);
        Some(copy.work(job, usage))
    }

    pub(super) fn report(&mut self, id: HostId, report: JobReport) {
        if let CopyReport::Ran { ran, .. } = &report.report
            && let Some(note) = ran.outcome.unfinished_turn()
        {
            self.on_unfinished_turn(report.session, note);
        }
        let now = self.agenda.now();
        let is_held_up = self.process(id).is_some_and(|it| it.swaps_reports.remove(&report.session));
        let Some(live) = self.copy(id, report.session) else { return };
        live.take_time(now, &report.report, us(10));
        live.busy_until = us(live.busy_until.as_micros() as u64);
        let delay = live.busy_until - now + if is_held_up { ms(200) } else { Duration::ZERO };
        self.later(id, delay, HostEvent::Input(Input::Copy(report)));
    }

    fn on_unfinished_turn(&mut self, session: SessionId, note: &Note) {
        let (now, injected_until) = (self.agenda.now(), self.faults.over_at);
        let Ok(session) = self.session(session) else { return };
        let what = match note {
            Note::Failed { suspends: false, .. } => "failed inputs",
            Note::Failed { .. } => {
                session.suspended_at = Some(now);
                "suspensions"
            }
            _ => {
                session.awaits_second_host_until = now + SECOND_HOST_WITHIN;
                "turns left to another host"
            }
        };
        session.note_own_fault(now, injected_until);
        session.armed.iter_mut().for_each(|armed| armed.turns = armed.turns.saturating_sub(1));
        self.tally.count(what);
    }

    pub(super) fn environment(&mut self, id: HostId, session: SessionId) -> Environment {
        let (now, noise) = (self.agenda.now(), self.rng.bits());
        let armed = self.session(session).ok().and_then(|session| session.armed);
        let turn_fault =
            armed.filter(|armed| armed.turns > 0 && now < armed.until).map(|armed| armed.turn_fault);
        let host = self.host(id);
        let reading = host.process.as_ref().map_or(Time::ZERO, |process| process.clock.read(now));
        Environment {
            monotonic: reading.since(Time::ZERO),
            noise: noise ^ host.wall_clock_offset,
            turn_fault,
        }
    }
}
