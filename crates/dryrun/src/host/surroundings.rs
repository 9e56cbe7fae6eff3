//! A process's view of the dry run: what its work costs. Nothing goes wrong here but what the scenario says.

use std::convert::Infallible;
use std::time::Duration;

use statite_protocol::wire::{HostMessage, PeerMessage, ToStation, Unreleased};
use statite_protocol::{
    BundleHash, Call, ClientId, Cores, Fetch, HostId, Index, Input, JobReport, LeftOut, Machine, Notice,
    Position, ServiceAnswer, SessionId, Speed, Term, Ticket, Time, Write,
};
use statite_simhost::{Base, Host, Step, Transfer, Worked, Workers, take_step};
use statite_sky::{Advice, Situation, SkyTime, StationId};

use super::Process;
use super::copy::Counter;
use crate::costs::{SYNC, TRIAL};
use crate::environment::Environment;
use crate::event::{Event, HostEvent, Snapshot};

pub(super) struct Surroundings<'a, 'w> {
    process: &'a mut Process,
    env: &'a mut Environment<'w>,
}

impl Process {
    pub(super) fn within<'a, 'w>(&'a mut self, env: &'a mut Environment<'w>) -> Surroundings<'a, 'w> {
        Surroundings { process: self, env }
    }
}

type Done = Result<(), Infallible>;

impl Host for Surroundings<'_, '_> {
    type App = Counter;
    type Base = Snapshot;
    type Error = Infallible;

    fn workers(&mut self) -> &mut Workers<Counter> {
        &mut self.process.workers
    }

    fn answer(&mut self, input: Input) {
        let delay = match input {
            Input::Trial(..) => TRIAL,
            Input::Synced(_) | Input::LogRead { .. } | Input::Service { .. } | Input::SetAside { .. } => SYNC,
            _ => Duration::ZERO,
        };
        self.process.answer(self.env, delay, input);
    }

    fn observe(&mut self, session: SessionId, notice: Notice) -> Done {
        self.env.recorder.on_notice(
            self.env.now(),
            self.env.numbers[&session],
            self.process.id.host,
            &notice,
        );
        Ok(())
    }

    /// A forwarder only shortens the pause, which is not measured here.
    fn send(&mut self, to: HostId, _: Option<HostId>, message: PeerMessage) -> Done {
        self.process.send(self.env, to, message);
        Ok(())
    }

    fn send_to_station(&mut self, to: StationId, message: ToStation) {
        let from = self.process.id;
        if let Some(delay) = self.env.station_delay(to, from.host) {
            self.env.agenda.after(delay, Event::ToStation { to, from, message: Box::new(message) });
        }
    }

    fn reply(&mut self, (session, _): (SessionId, ClientId), message: HostMessage, _: Time) -> Done {
        let (session, from) = (self.env.numbers[&session], self.process.id.host);
        if let Some(delay) = self.env.ground_delay(self.env.setup.sessions[session].site, from) {
            self.env.agenda.after(delay, Event::Reply { session, from, message });
        }
        Ok(())
    }

    fn send_ahead(&mut self, (session, _): (SessionId, ClientId), message: Box<Unreleased>) -> Done {
        let (session, from) = (self.env.numbers[&session], self.process.id.host);
        if let Some(delay) = self.env.ground_delay(self.env.setup.sessions[session].site, from) {
            self.env.agenda.after(delay, Event::Hold { session, from, message });
        }
        Ok(())
    }

    fn call(&mut self, session: SessionId, term: Term, call: Call) -> Done {
        assert!(call == Call::Position, "the app has no effects");
        self.answer(Input::Service { session, term, answer: ServiceAnswer::Position(None) });
        Ok(())
    }

    fn greet(&mut self) {
        self.process.tell_siblings(self.env);
    }

    fn advise(&mut self, session: SessionId, mut situation: Situation) -> Advice {
        situation.salt = self.env.setup.sessions[self.env.numbers[&session]].salt.unwrap_or(situation.salt);
        self.process.tell_siblings(self.env);
        self.env.setup.sky.advise(&situation, self.env.now())
    }

    fn possible_holders(&mut self, site: &str, crew: &[HostId], stopped_at: SkyTime) -> Vec<HostId> {
        self.env.setup.sky.possible_holders(site, crew, stopped_at, self.env.now())
    }

    /// The machine is large, and nothing else runs on it.
    fn trial(&mut self) -> (Speed, Cores) {
        let (setup, host) = (self.env.setup, self.process.id.host);
        let total = setup.scenario.hosts.cores(host).map_or(f32::INFINITY, |it| it.get() as f32);
        (setup.trial(host, self.env.now()), Cores { total, ..Cores::UNLIMITED })
    }

    /// Every write is synced at once, as on a host that some client is always waiting for.
    fn write(&mut self, ticket: Ticket, writes: Vec<(SessionId, Write)>, _: Duration) -> Done {
        for (session, write) in writes {
            self.process
                .logs
                .entry(session)
                .or_default()
                .apply(&write)
                .expect("the driver keeps to its contract");
        }
        self.answer(Input::Synced(ticket));
        Ok(())
    }

    fn read_log(&mut self, session: SessionId, from: Index, max_bytes: usize) {
        let entries = self.process.logs.entry(session).or_default().read(from, max_bytes);
        self.answer(Input::LogRead { session, from, entries });
    }

    fn read_base(&mut self, session: SessionId, position: Position) -> Option<Snapshot> {
        self.process.bases.get(&(session, position)).cloned()
    }

    fn store_base(&mut self, session: SessionId, base: Snapshot) -> bool {
        self.process.bases.insert((session, base.position()), base);
        true
    }

    fn drop_base(&mut self, session: SessionId, position: Position) -> Done {
        self.process.bases.remove(&(session, position));
        Ok(())
    }

    fn set_aside(&mut self, left_out: Box<LeftOut>) {
        self.answer(Input::SetAside { session: left_out.spec.id(), end: Some(left_out.end) });
    }

    fn prepare_bundle(&mut self, _: SessionId, _: BundleHash, _: &[HostId]) {
        unreachable!("no scenario upgrades an app")
    }

    fn restore(&mut self, _: SessionId, base: Snapshot) -> Option<Machine<Counter>> {
        Some(Machine::new(Counter(base.turns), base.base_metadata))
    }

    fn run_job(&mut self, session: SessionId) -> Option<Worked> {
        self.process.run_job(self.env, session)
    }

    fn report(&mut self, report: JobReport) {
        self.process.report(self.env, report);
    }

    fn on_copy_dropped(&mut self, session: SessionId) {
        self.process.unfinished.remove(&session);
        self.env.recorder.on_copy_dropped(self.env.numbers[&session], self.process.id.host);
    }

    fn schedule(&mut self, session: SessionId, step: Step<Snapshot>) {
        let copying = self.env.setup.sessions[self.env.numbers[&session]].costs.copy_time();
        let takes = match &step {
            Step::Cut(_) | Step::Keep(..) => return take_step(self, session, step),
            Step::Load(_, base) if base.as_ref().is_none_or(|it| it.position() == Position::GENESIS) => {
                Duration::ZERO
            }
            Step::Load(..) | Step::Save(..) => copying,
        };
        self.process.later(self.env, takes, HostEvent::Step(session, Box::new(step)));
    }

    fn begin_transfer(&mut self, transfer: Transfer) {
        self.process.ask(self.env, transfer);
    }

    fn hurry_transfer(&mut self, number: u64, fetch: Fetch) {
        self.process.hurry(self.env, number, fetch);
    }

    fn cancel_transfer(&mut self, number: u64) {
        self.process.cancel(self.env, number);
    }
}
