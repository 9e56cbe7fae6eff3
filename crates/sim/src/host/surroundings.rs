//! A host's view of the simulated world: how long its work takes, and where faults and the oracle come in.

use std::time::Duration;

use statite_protocol::wire::{self, HostMessage, PeerMessage, ToStation, Unreleased};
use statite_protocol::{
    BundleHash, Call, CallRequest, ClientId, Cores, Fetch, HostId, Index, Input, JobReport, LeftOut, Machine,
    Notice, Position, SessionId, Speed, Term, Ticket, Time, WorkerOrder, Write,
};
use statite_simhost::{Step, Transfer, Worked, Workers, take_step};
use statite_sky::{Advice, Situation, SkyTime, StationId};

use super::disk::Base;
use crate::app::SimulatedApp;
use crate::event::{Event, HostEvent, PendingOperation, StationEvent};
use crate::intensity::Intensity;
use crate::network::{End, Topic};
use crate::report::{Checked, Violation};
use crate::rng::{ms, us};
use crate::station::STATIONS;
use crate::world::World;

/// The host's process must be running.
pub(super) struct Surroundings<'a> {
    world: &'a mut World,
    id: HostId,
}

impl World {
    pub(super) fn around(&mut self, id: HostId) -> Surroundings<'_> {
        Surroundings { world: self, id }
    }
}

impl statite_simhost::Host for Surroundings<'_> {
    type App = SimulatedApp;
    type Base = Base;
    type Error = Violation;

    fn workers(&mut self) -> &mut Workers<SimulatedApp> {
        &mut self.world.process(self.id).expect("the process is running").workers
    }

    fn answer(&mut self, input: Input) {
        let delay = match input {
            Input::BaseStored { .. } => return self.world.tell_node(self.id, input),
            Input::Advice { .. } => self.world.rng.span(us(20), ms(2)),
            _ => ms(1),
        };
        self.world.later(self.id, delay, HostEvent::Input(input));
    }

    fn observe(&mut self, session: SessionId, notice: Notice) -> Checked {
        self.world.observe(self.id, session, &notice)
    }

    fn send(&mut self, to: HostId, via: Option<HostId>, message: PeerMessage) -> Checked {
        match via {
            Some(via) => self.world.send_forwarded([self.id, via, to], message),
            None => self.world.send(self.id, to, message)?,
        }
        Ok(())
    }

    fn send_to_station(&mut self, to: StationId, message: ToStation) {
        let (from, world) = (self.id, &mut *self.world);
        let Some(station) = (0..STATIONS).find(|&it| world.station_id(it) == to) else { return };
        world.post(End::Host(from), End::Station(station), Topic::Other, Box::new(message), |message| {
            Event::Station { station, event: StationEvent::Message { from, to: to.number, message } }
        });
    }

    fn reply(&mut self, (session, client): (SessionId, ClientId), message: HostMessage, _: Time) -> Checked {
        self.world.reply(self.id, session, client, message)
    }

    fn send_ahead(&mut self, to: (SessionId, ClientId), message: Box<Unreleased>) -> Checked {
        self.world.send_ahead(self.id, to, message)
    }

    fn call(&mut self, session: SessionId, term: Term, call: Call) -> Checked {
        self.world.call(self.id, session, term, call)
    }

    fn request(&mut self, request: CallRequest) -> Checked {
        self.world.begin_request(self.id, request)
    }

    fn advise(&mut self, _: SessionId, situation: Situation) -> Advice {
        let mut advice = self.world.sky.advise(&situation, self.world.agenda.now());
        if self.world.plan.relays_logs {
            advice.log_paths = self.world.log_paths(&situation);
        }
        advice
    }

    fn possible_holders(&mut self, site: &str, crew: &[HostId], stopped_at: SkyTime) -> Vec<HostId> {
        self.world.sky.possible_holders(site, crew, stopped_at, self.world.agenda.now())
    }

    /// In some seeds with overlapping faults, while those faults last, most hosts have time for only one copy.
    fn trial(&mut self) -> (Speed, Cores) {
        let plan = &self.world.plan;
        let is_short = plan.intensity > Intensity::Single
            && !plan.is_blackout
            && plan.seed.is_multiple_of(3)
            && !(plan.seed / 3 + u64::from(self.id.0)).is_multiple_of(4)
            && self.world.agenda.now() < self.world.faults.over_at;
        let cores = if is_short { Cores { total: 0.0, idle: 0.0 } } else { Cores::UNLIMITED };
        let speed = self.world.hosts[self.id.0 as usize].speed_at(self.world.agenda.now());
        (Speed { slowness: 1.0 / speed as f32, ..Speed::REFERENCE }, cores)
    }

    fn write(&mut self, ticket: Ticket, writes: Vec<(SessionId, Write)>, longest_delay: Duration) -> Checked {
        self.world.write(self.id, ticket, writes)?;
        match longest_delay {
            Duration::ZERO => self.world.flush(self.id, ticket),
            delay => self.world.later(self.id, delay, HostEvent::Flush(ticket)),
        }
        Ok(())
    }

    fn read_log(&mut self, session: SessionId, from: Index, max_bytes: usize) {
        let delay = self.world.disk_delay(self.id);
        self.world.later(self.id, delay, HostEvent::Read { session, from, max_bytes });
    }

    fn read_base(&mut self, session: SessionId, position: Position) -> Option<Base> {
        self.world.host(self.id).disk.base(session, position)
    }

    fn store_base(&mut self, session: SessionId, base: Base) -> bool {
        let has_room = self.world.agenda.now() >= self.world.host(self.id).full_disk_until;
        if has_room {
            self.world.host(self.id).disk.store_base(session, base);
        }
        has_room
    }

    fn drop_base(&mut self, session: SessionId, position: Position) -> Checked {
        self.world.keeping_last_copies(self.id, session, |disk| {
            disk.drop_base(session, position);
            Ok(())
        })
    }

    fn set_aside(&mut self, left_out: Box<LeftOut>) {
        let delay = self.world.disk_delay(self.id);
        self.world.later(self.id, delay, HostEvent::SetAside(left_out));
    }

    fn prepare_bundle(&mut self, session: SessionId, bundle: BundleHash, peers: &[HostId]) {
        self.world.prepare_bundle(self.id, session, bundle, peers);
    }

    fn restore(&mut self, session: SessionId, base: Base) -> Option<Machine<SimulatedApp>> {
        let environment = self.world.environment(self.id, session);
        let (state, base_metadata) = wire::decode(&base.bytes).ok()?;
        Some(Machine::new(
            SimulatedApp::restore(state, environment, self.world.plan.incidents.policy),
            base_metadata,
        ))
    }

    fn run_job(&mut self, session: SessionId) -> Option<Worked> {
        self.world.run_job(self.id, session)
    }

    fn report(&mut self, report: JobReport) {
        self.world.report(self.id, report);
    }

    fn on_copy_dropped(&mut self, session: SessionId) {
        self.world.process(self.id).map(|process| process.swaps_reports.remove(&session));
    }

    fn order_worker(&mut self, order: WorkerOrder) -> Checked {
        self.world.order_worker(self.id, order)
    }

    fn stop_workers(&mut self, session: SessionId) {
        self.world.process(self.id).map(|process| process.job_workers.remove(&session));
    }

    fn schedule(&mut self, session: SessionId, step: Step<Base>) {
        let delay = match step {
            Step::Cut(_) => return take_step(self, session, step),
            // A fetched base is written as it arrives, so it may be stored before the copy reports.
            Step::Keep(..) if self.world.rng.percent(30) => Duration::ZERO,
            Step::Keep(..) => self.world.disk_delay(self.id),
            Step::Load(..) | Step::Save(..) => self.world.disk_delay(self.id) + self.world.plan.transfer / 4,
        };
        self.world.after(self.id, delay, session, PendingOperation::Step(step));
    }

    fn begin_transfer(&mut self, transfer: Transfer) {
        self.world.ask_donor(self.id, transfer);
    }

    fn hurry_transfer(&mut self, number: u64, fetch: Fetch) {
        self.world.hurry(self.id, number, fetch);
    }

    fn cancel_transfer(&mut self, number: u64) {
        self.world.process(self.id).map(|process| process.in_transit.remove(&number));
    }
}
