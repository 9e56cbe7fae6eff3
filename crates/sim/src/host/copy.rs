//! What live copies are built from, what their jobs cost, and the faults of their turns.

use std::time::Duration;

use statite_protocol::{
    BaseMetadata, CopyReport, CopySpec, HostId, Input, Job, JobReport, Machine, Note, Origin, SessionId,
    Time, Usage, wire,
};
use statite_simhost::Worked;

use super::disk::Base;
use crate::app::{Environment, SimulatedApp, State};
use crate::event::{HostEvent, PendingOperation};
use crate::rng::{ms, us};
use crate::world::World;

/// How long a second host is given to try a turn that ran out of time.
const SECOND_HOST_WITHIN: Duration = ms(3_000);

pub type LiveCopy = statite_simhost::LiveCopy<SimulatedApp>;

impl Base {
    pub(super) fn cut(copy: &LiveCopy) -> Option<Self> {
        let machine = copy.cut()?;
        let bytes = wire::encode(&(&machine.base_metadata, &machine.app.state));
        Some(Self { position: machine.base_metadata.position, bytes })
    }
}

impl World {
    pub(super) fn copy(&mut self, id: HostId, session: SessionId) -> Option<&mut LiveCopy> {
        self.process(id)?.copies.get_mut(&session)
    }

    pub(super) fn drop_copy(&mut self, id: HostId, session: SessionId) {
        if let Some(process) = self.process(id) {
            process.copies.remove(&session);
            process.swaps_reports.remove(&session);
        }
    }

    pub(super) fn build(&mut self, id: HostId, spec: CopySpec) {
        let CopySpec { session, copy, from, .. } = spec;
        self.drop_copy(id, session);
        self.process(id).map(|process| process.copies.insert(session, LiveCopy::new(&spec)));
        let base = match from {
            Origin::Fetch if self.process(id).is_some_and(|it| it.fetches.contains_key(&session)) => return,
            // The fetch has ended already, so the build fails, as it does on a real host.
            Origin::Fetch => None,
            Origin::Base(position) => self.host(id).disk.base(session, position),
            Origin::Genesis => {
                let bytes = wire::encode(&(BaseMetadata::default(), State::default()));
                Some(Base { position: Default::default(), bytes })
            }
        };
        let delay = self.disk_delay(id) + self.plan.transfer / 4;
        self.later(id, delay, HostEvent::PendingOperation(session, PendingOperation::Restore { copy, base }));
    }

    /// Ends a copy's wait with the state in `base`, or with failure.
    pub(super) fn restore(&mut self, id: HostId, session: SessionId, base: Option<&Base>) {
        let (environment, policy) = (self.environment(id, session), self.plan.incidents.policy);
        let decoded = base.and_then(|base| wire::decode::<(BaseMetadata, State)>(&base.bytes).ok());
        let machine = decoded.map(|(base_metadata, state)| {
            Machine::new(SimulatedApp::restore(state, environment, policy), base_metadata)
        });
        self.install(id, session, machine);
    }

    /// Ends a copy's wait with the state that it has.
    pub(super) fn resume(&mut self, id: HostId, session: SessionId) {
        let machine = self.copy(id, session).and_then(|copy| copy.runner.take_machine());
        self.install(id, session, machine);
    }

    fn install(&mut self, id: HostId, session: SessionId, machine: Option<Machine<SimulatedApp>>) {
        let Some(copy) = self.copy(id, session) else { return };
        let report = copy.install(machine.ok_or_else(|| "the base is missing or corrupt".into()));
        self.report(id, report);
        self.work(id, session);
    }

    pub(crate) fn begin_long_turn(&mut self, id: HostId, session: SessionId, lasts: Duration) {
        self.copy(id, session).into_iter().for_each(|copy| copy.is_in_long_turn = true);
        self.later(id, lasts, HostEvent::PendingOperation(session, PendingOperation::EndLongTurn));
    }

    pub(super) fn end_long_turn(&mut self, id: HostId, session: SessionId) {
        self.copy(id, session).into_iter().for_each(|copy| copy.is_in_long_turn = false);
        self.work(id, session);
    }

    pub(super) fn order(&mut self, id: HostId, session: SessionId, job: Job) {
        self.copy(id, session).expect("only a live copy is given jobs").jobs.push_back(job);
        self.work(id, session);
    }

    fn work(&mut self, id: HostId, session: SessionId) {
        let turn_cost = self.plan.turn_cost.div_f64(self.host(id).speed);
        let state_bytes = self.plan.state_bytes;
        // Memory is copied at about 2 GB a second.
        let copying = us(state_bytes / 2_000);
        let usage = |app: &SimulatedApp, turns: u32| {
            let busy = turn_cost * turns + copying * app.copies_made + us(5);
            Usage { busy, running: busy, state_bytes }
        };
        loop {
            let environment = self.environment(id, session);
            let Some(copy) = self.copy(id, session) else { return };
            let Some((job, app)) = copy.next_job() else { return };
            (app.environment, app.copies_made) = (environment, 0);
            match copy.work(job, usage) {
                Worked::Done(report) => self.report(id, *report),
                Worked::AwaitsDonor(donor) => {
                    let cut = PendingOperation::CutForDeltaSync { copy: copy.id, donor };
                    let delay = self.network.hop() + self.plan.transfer / 8;
                    return self.later(id, delay, HostEvent::PendingOperation(session, cut));
                }
            }
        }
    }

    fn report(&mut self, id: HostId, report: JobReport) {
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

    fn environment(&mut self, id: HostId, session: SessionId) -> Environment {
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
