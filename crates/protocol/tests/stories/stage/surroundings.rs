//! A host's view of the stage. Its work takes no time, and nothing fails, unless the story says so.

use std::convert::Infallible;
use std::time::Duration;

use statite_protocol::wire::*;
use statite_protocol::*;
use statite_simhost::{
    Arrival, Base as _, Step, Transfer, Worked, Workers, act, end_transfer, take_step, work,
};
use statite_sky::{Advice, Situation, SkyTime, StationId};

use super::host::{Base, Host};
use super::{CLIENT, HOP, Packet, Stage, Tally};

struct Surroundings<'a> {
    stage: &'a mut Stage,
    number: usize,
    /// A copy works only before its driver's round, so that a story can see its jobs wait.
    copy_runs: bool,
}

impl Stage {
    pub(super) fn step_host(&mut self, number: usize) {
        let (now, mut actions) = (self.time(), Vec::new());
        let mut it = Surroundings { stage: self, number, copy_runs: false };
        if !it.host().frozen {
            it.step_threads();
            if let Host { node: Some(node), inbox, .. } = it.host() {
                inbox.drain(..).for_each(|input| node.handle(now, input));
                node.poll(now, &mut actions);
            }
        }
        for action in actions {
            let Ok(()) = act(&mut it, action);
            it.host().copy_id = it.host().copy().map(|copy| copy.id).unwrap_or(it.host().copy_id);
        }
        it.step_transfer();
    }
}

impl Surroundings<'_> {
    fn host(&mut self) -> &mut Host {
        &mut self.stage.hosts[self.number]
    }

    /// One step of the disk's and the copy's own threads.
    fn step_threads(&mut self) {
        let (session, now) = (self.stage.spec.id(), Duration::from_millis(self.stage.now));
        self.host().sync(now);
        self.copy_runs = !self.host().copy_stalled && !self.host().is_in_a_turn;
        work(self, session);
        let can_save = std::mem::take(&mut self.copy_runs) && !self.host().transfers_stalled;
        if let Some(transfer) = self.host().save.take_if(|_| can_save) {
            take_step(self, session, Step::Cut(transfer));
        }
        while let Some((_, report)) = self.host().reports.pop_front_if(|(ends, _)| *ends <= now) {
            self.host().inbox.push_back(report);
        }
        let now = self.stage.now;
        while let Some((_, report)) = self.host().worker_reports.pop_front_if(|(ends, _)| *ends <= now) {
            self.host().inbox.push_back(report);
        }
    }

    fn step_transfer(&mut self) {
        let (now, host) = (self.stage.now, &self.stage.hosts[self.number]);
        let Some(transfer) = host.workers.transfers.iter().find(|_| !host.transfers_stalled) else { return };
        if host.in_transit.is_none() {
            let given =
                self.stage.hosts[transfer.donor.0 as usize].donate(transfer).filter(|_| !host.fetches_fail);
            self.host().in_transit = Some((given, now + self.host().transfer));
        }
        if let Some((base, _)) = self.host().in_transit.take_if(|(_, arrives)| *arrives <= now) {
            end_transfer(self, transfer.number, base.map_or(Arrival::Nothing, Arrival::Whole));
        }
    }
}

type Done = Result<(), Infallible>;

impl statite_simhost::Host for Surroundings<'_> {
    type App = Tally;
    type Base = Base;
    type Error = Infallible;

    fn workers(&mut self) -> &mut Workers<Tally> {
        &mut self.host().workers
    }

    fn answer(&mut self, input: Input) {
        self.host().inbox.push_back(input);
    }

    fn observe(&mut self, _: SessionId, notice: Notice) -> Done {
        self.stage.notices.push((self.number, notice));
        Ok(())
    }

    fn send(&mut self, to: HostId, via: Option<HostId>, message: PeerMessage) -> Done {
        self.stage.carry(self.number, to.0 as usize, via.map(|it| it.0 as usize), message);
        Ok(())
    }

    fn send_to_station(&mut self, to: StationId, message: ToStation) {
        let packet = Packet::ToStation(self.number, to.number as usize - 1, message);
        self.stage.in_flight.push_back((self.stage.now + HOP, packet));
    }

    fn reply(&mut self, (_, client): (SessionId, ClientId), message: HostMessage, not_after: Time) -> Done {
        let (stage, from) = (&mut *self.stage, self.number);
        if let HostMessage::Emit(Emit { term, .. }) = message {
            assert!(!stage.hosts[from].disk.is_retired(), "host {from} emits after deleting its log");
            let is_sole = |&(_, host, last): &(_, _, Term)| term > last || (term == last && host == from);
            assert!(stage.emissions.last().is_none_or(is_sole), "host {from} emitted in old term {term}");
            stage.emissions.push((stage.now, from, term));
            stage.leases.push((from, not_after.since(Time::ZERO).as_millis() as u64));
        }
        if client != CLIENT {
            stage.in_flight.push_back((stage.now + HOP, Packet::To(client, from, message)));
        } else if !stage.client_away {
            stage.in_flight.push_back((stage.now + HOP, Packet::Down(from, message)));
        }
        Ok(())
    }

    fn send_ahead(&mut self, (_, client): (SessionId, ClientId), message: Box<Unreleased>) -> Done {
        if self.stage.processes.iter().any(|it| it.id == client && it.station.is_some()) {
            let packet = Packet::To(client, self.number, HostMessage::Unreleased(message));
            self.stage.in_flight.push_back((self.stage.now + HOP, packet));
        }
        Ok(())
    }

    fn call(&mut self, session: SessionId, term: Term, call: Call) -> Done {
        let answer = match self.stage.cached_position.filter(|_| call.effect_number().is_none()) {
            Some(position) => ServiceAnswer::Position(Some(position)),
            None => {
                let sent = if let Call::RepeatedPosition(first) = call { first } else { term };
                self.stage.sink_term = self.stage.sink_term.max(sent);
                self.stage.call_sink(self.number, call)
            }
        };
        let input = Input::Service { session, term, answer };
        match &mut self.stage.withheld_answers {
            Some(withheld) => withheld.push(input),
            None => self.answer(input),
        }
        Ok(())
    }

    fn request(&mut self, request: CallRequest) -> Done {
        self.stage.requests.push((self.number, request));
        Ok(())
    }

    fn advise(&mut self, _: SessionId, situation: Situation) -> Advice {
        self.stage.advise(&situation)
    }

    fn possible_holders(&mut self, _: &str, _: &[HostId], _: SkyTime) -> Vec<HostId> {
        (0..6).map(HostId).collect()
    }

    /// A story's slow host is slow only for its app, which no trial shows.
    fn trial(&mut self) -> (Speed, Cores) {
        let idle = if self.host().has_no_idle_core { 0.0 } else { Cores::UNLIMITED.idle };
        (Speed::REFERENCE, Cores { idle, ..Cores::UNLIMITED })
    }

    /// A job returns its arguments.
    fn order_worker(&mut self, WorkerOrder { worker, run, .. }: WorkerOrder) -> Done {
        let (now, host) = (self.stage.now, self.host());
        let (running, waiting) = if run.is_some() { host.job_time } else { (0, 0) };
        host.jobs.extend(run.as_ref().map(|run| run.job));
        let result = run.map(|run| JobResult::new(run.job, JobStatus::Done, run.args));
        let progress = result.map_or(WorkerProgress::RanNothing, WorkerProgress::Ran);
        let report =
            WorkerReport { worker, running: Duration::from_millis(running), memory_bytes: 0, progress };
        let report = Input::Worker { session: worker.session, report: report.into() };
        host.worker_reports.push_back((now + running + waiting, report));
        Ok(())
    }

    fn write(&mut self, ticket: Ticket, writes: Vec<(SessionId, Write)>, _: Duration) -> Done {
        self.host().unsynced.push((ticket, writes));
        Ok(())
    }

    fn read_log(&mut self, session: SessionId, from: Index, _: usize) {
        let host = self.host();
        let wanted = host.disk.entries.iter().filter(|entry| entry.position.index >= from);
        let entries = wanted.take_while(|entry| Some(entry.position) != host.disk.rotten).cloned().collect();
        host.inbox.push_back(Input::LogRead { session, from, entries });
    }

    fn read_base(&mut self, _: SessionId, position: Position) -> Option<Base> {
        let disk = &self.host().disk;
        (!disk.rotten_bases.contains(&position)).then(|| disk.bases[&position].clone())
    }

    fn store_base(&mut self, _: SessionId, base: Base) -> bool {
        self.host().disk.rotten_bases.retain(|&it| it != base.position());
        self.host().disk.bases.insert(base.position(), base);
        true
    }

    fn drop_base(&mut self, _: SessionId, position: Position) -> Done {
        self.host().disk.bases.remove(&position);
        Ok(())
    }

    fn set_aside(&mut self, left_out: Box<LeftOut>) {
        let end = (!self.host().transfers_stalled).then_some(left_out.end);
        self.host().set_aside.extend(end);
        self.host().disk.set_aside.extend(end);
        self.answer(Input::SetAside { session: left_out.spec.id(), end });
    }

    fn prepare_bundle(&mut self, session: SessionId, bundle: BundleHash, peers: &[HostId]) {
        let (stage, from) = (&mut *self.stage, self.number);
        let may_fetch = !stage.hosts[from].transfers_stalled;
        let has_it = |host: &Host| host.node.is_some() && host.disk.bundles.contains(&bundle);
        let is_found = has_it(&stage.hosts[from])
            || (may_fetch && peers.iter().any(|it| has_it(&stage.hosts[it.0 as usize])));
        let (host, outcome) = (&mut stage.hosts[from], is_found.then_some(()).ok_or("no peer has it".into()));
        host.disk.bundles.extend(is_found.then_some(bundle));
        host.inbox.push_back(Input::BundlePrepared { session, bundle, outcome });
    }

    fn restore(&mut self, _: SessionId, (app, base_metadata): Base) -> Option<Machine<Tally>> {
        Some(Machine::new(app, base_metadata))
    }

    fn run_job(&mut self, session: SessionId) -> Option<Worked> {
        let host = &mut self.stage.hosts[self.number];
        let copy = host.workers.copies.get_mut(&session).filter(|_| self.copy_runs)?;
        let (job, app) = copy.next_job()?;
        (app.defect, app.has_room) = (host.defect, host.has_room_for_checkpoints);
        Some(copy.work(job, |_, turns| {
            let busy = host.turn_cost * turns;
            Usage { busy, running: busy - host.core_wait * turns, state_bytes: host.state_bytes }
        }))
    }

    fn report(&mut self, report: JobReport) {
        assert!(self.stage.may_diverge || !matches!(report.report, CopyReport::Diverged(_)), "{report:?}");
        let (now, host) = (Duration::from_millis(self.stage.now), self.host());
        let ends = match &report.report {
            CopyReport::Ran { usage, .. } | CopyReport::Replayed { usage, .. } => {
                host.reports.back().map_or(now, |&(ends, _)| ends) + usage.busy
            }
            _ if std::mem::take(&mut host.reads_rot) => now + Duration::from_millis(500),
            _ => return self.answer(Input::Copy(report)),
        };
        host.reports.push_back((ends, Input::Copy(report)));
    }

    fn schedule(&mut self, session: SessionId, step: Step<Base>) {
        self.host().reads_rot = matches!(step, Step::Load(_, None));
        match step {
            Step::Cut(transfer) => self.host().save = Some(transfer),
            step => take_step(self, session, step),
        }
    }

    fn begin_transfer(&mut self, transfer: Transfer) {
        transfer.fetch().into_iter().for_each(|fetch| self.hurry_transfer(transfer.number, fetch));
    }

    fn hurry_transfer(&mut self, _: u64, fetch: Fetch) {
        self.host().fetch_within = fetch.urgency.within;
    }

    fn cancel_transfer(&mut self, _: u64) {
        self.host().in_transit = None;
    }
}
