//! Everything in one run, and the loop that moves it on.

mod retention;
mod session;
mod stages;

use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use statite_protocol::wire::Request;
use statite_protocol::{Action, ClientId, Digest, SessionId};
use statite_simhost::Agenda;
use statite_sky::Sky;

pub(crate) use self::session::Session;
pub(crate) use self::stages::INSPECTION;
use self::stages::Stage;
use crate::event::{Event, StationEvent};
use crate::excuse::Excuse;
use crate::faults::{self, Faults};
use crate::forger::{Channel, Forger};
use crate::host::{CAPABLE_SPEED, Clock, Host};
use crate::incidents::Pending;
use crate::intensity::Intensity;
use crate::link::Link;
use crate::network::{End, Network, Topic};
use crate::plan::Plan;
use crate::report::{Checked, Promise, Report, Tally, Violation, ensure};
use crate::rng::{Rng, ms};
use crate::station::{STATIONS, Station};
use crate::terminal::{ClientKind, Terminal};
use crate::trace::{Trace, trace};

/// More events than this within one inspection mean that messages are multiplying without bound.
const MOST_EVENTS: u64 = 500_000;

pub struct World {
    pub(crate) plan: Plan,
    pub(crate) agenda: Agenda<Event>,
    pub(crate) rng: Rng,
    pub(crate) sky: Sky,
    pub(crate) network: Network,
    pub(crate) hosts: Vec<Host>,
    pub(crate) stations: [Station; STATIONS],
    pub(crate) link: Link,
    pub(crate) terminals: Vec<Terminal>,
    pub(crate) sessions: Vec<Session>,
    pub(crate) faults: Faults,
    pub(crate) incidents: Pending,
    pub(crate) forger: Option<Forger>,
    pub(crate) trace: Trace,
    pub(crate) tally: Tally,
    pub(crate) fingerprint: Digest,
    pub(crate) link_bytes: u64,
    /// Kept between polls for its allocation.
    pub(crate) actions: Vec<Action>,
    stage: Stage,
    events: u64,
    events_at_inspection: u64,
}

/// What a run has used so far.
#[derive(Clone, Copy, Debug)]
pub struct ResourceUse {
    pub handovers: u64,
    pub elections: u64,
    pub events: u64,
    /// Between hosts, if the plan encodes messages.
    pub link_bytes: u64,
    /// On all disks now.
    pub disk_bytes: u64,
}

impl World {
    pub fn new(plan: Plan, trace: Trace) -> Self {
        // The plan was drawn from the seed itself, so the run takes another stream.
        let mut rng = Rng::new(Digest(plan.seed).chain(b"run").0);
        let sky = plan.sky.build().expect("plans hold only valid skies");
        let slowest = if plan.intensity >= Intensity::Storm { 0.2 } else { CAPABLE_SPEED };
        let hosts = sky.hosts().map(|_| Host::new(rng.pick(&[slowest, 0.8, 1.0, 1.0, 1.3]))).collect();
        let mut agenda = Agenda::new();
        [Event::SkyMoves, Event::Begin, Event::Inspect]
            .into_iter()
            .for_each(|event| agenda.at(Duration::ZERO, event));
        let mut faults = Faults::default();
        faults.waiting = faults::draw(&plan, &mut rng);
        Self {
            network: Network::new(&plan, Rng::new(rng.bits())),
            link: Link::new(plan.seed),
            stations: std::array::from_fn(|_| Station::new(plan.first_version)),
            plan,
            agenda,
            rng,
            sky,
            hosts,
            terminals: Vec::new(),
            sessions: Vec::new(),
            faults,
            incidents: Pending::default(),
            forger: None,
            trace,
            tally: Tally::default(),
            fingerprint: Digest::default(),
            link_bytes: 0,
            actions: Vec::new(),
            stage: Stage::Opening,
            events: 0,
            events_at_inspection: 0,
        }
    }

    /// Runs until the cluster has recovered from its last fault, or a check fails. Then it makes the plan's second
    /// run, if it has one.
    pub fn finish(mut self) -> Report {
        #[cfg(feature = "next-version")]
        if self.plan.is_mixed && statite_protocol::ProtocolVersion::newest() < self.plan.next_version() {
            return statite_protocol::next_version::as_build(self.plan.next_version(), || self.finish());
        }
        let violation = self.run_while(|world| !matches!(world.stage, Stage::Done)).err();
        if violation.is_some() {
            self.trace_statuses();
        }
        self.tally.add("events", self.events);
        let honest = self.terminals.iter().filter(|t| t.client_kind <= ClientKind::Guest);
        self.tally.add("inputs acknowledged", honest.map(|t| t.acknowledged.0).sum());
        self.tally.add("effects applied", self.sessions.iter().map(|s| s.sink.applied().0).sum());
        self.tally.add(
            "recoveries that lost an unseen tail",
            self.sessions.iter().map(|s| s.oracle.rollbacks()).sum(),
        );
        self.sessions.iter_mut().for_each(|session| session.oracle.count_outcomes());
        Excuse::ALL.into_iter().for_each(|excuse| self.tally.excuse(excuse, false));
        self.sessions.iter().for_each(|session| self.tally.merge(&session.oracle.tally));
        if let Some(plan) = self.plan.second_run().filter(|_| violation.is_none()) {
            let Self { trace, tally, fingerprint, .. } = self;
            let report = Self { tally, fingerprint, ..Self::new(plan, trace) }.finish();
            let earlier = if report.violation.is_none() { self.agenda.now() } else { Duration::ZERO };
            return Report { elapsed: earlier + report.elapsed, ..report };
        }
        let Self { plan: Plan { seed, is_harsh, intensity, .. }, fingerprint, tally, .. } = self;
        Report { seed, is_harsh, intensity, elapsed: self.agenda.now(), fingerprint, tally, violation }
    }

    /// Runs until there have been this many handovers in all.
    pub fn run_until_handover(&mut self, count: u64) -> Result<ResourceUse, Violation> {
        self.run_while(|world| world.tally.get("handovers by fence") < count)?;
        Ok(ResourceUse {
            handovers: self.tally.get("handovers by fence"),
            elections: self.tally.get("elections won"),
            events: self.events,
            link_bytes: self.link_bytes,
            disk_bytes: self.hosts.iter().map(|host| host.disk.bytes() as u64).sum(),
        })
    }

    /// Runs for `span`, or until a promise breaks, while `forge` rewrites the messages on `channel`.
    pub fn run_forged(mut self, span: Duration, channel: Channel, forge: impl FnMut(&mut Vec<u8>) + 'static) {
        self.forger = Some(Forger::new(channel, forge));
        self.run_while(|world| world.agenda.now() < span).ok();
    }

    pub(crate) fn run_while(&mut self, unfinished: impl Fn(&Self) -> bool) -> Checked {
        while unfinished(self)
            && let Some(event) = self.agenda.advance()
        {
            self.events += 1;
            self.fingerprint = self.fingerprint.chain(&self.agenda.now().subsec_nanos().to_le_bytes());
            ensure!(
                self.events - self.events_at_inspection < MOST_EVENTS,
                Contract,
                "events are multiplying without bound"
            );
            match event {
                Event::Host { host, boot, event } => self.on_host_event(host, boot, event)?,
                Event::Terminal { terminal, event } => self.on_terminal_event(terminal, event)?,
                Event::Station { station, event } => self.on_station_event(station, event)?,
                Event::Sink(request) => self.on_request(request)?,
                Event::Fault(event) => self.on_fault_event(event)?,
                Event::Incident(event) => self.on_incident_event(event)?,
                Event::Begin => self.begin()?,
                Event::SkyMoves => self.follow_sky()?,
                Event::OperatorMoves => self.move_a_session()?,
                Event::Inspect => self.inspect()?,
            }
        }
        Ok(())
    }

    fn begin(&mut self) -> Checked {
        trace!(self, Story, "{:?}", self.plan);
        self.list_first_stations();
        self.sky.hosts().try_for_each(|host| self.start(host))?;
        (0..STATIONS).try_for_each(|station| self.on_station_event(station, StationEvent::Look))?;
        for number in 0..self.plan.sessions {
            let spec = self.draw_spec(number)?;
            self.sessions.push(Session::new(&spec, self.terminals.len(), &self.plan));
            if self.plan.is_restored() {
                self.upload_save(&spec)?;
            }
            self.announce(spec.id());
            for founder in spec.founders {
                self.operate(founder.host(), Request::Found(spec.clone()))?;
            }
            for client in 0..self.plan.clients {
                let latest = if client == 0 { ms(10) } else { self.plan.span / 2 };
                let (joins, clock) =
                    (self.rng.span(Duration::ZERO, latest), Clock::draw(&mut self.rng, self.plan.seed));
                let names = (self.terminals.len(), number, ClientId(client));
                self.start_terminal(Terminal::new(names, ClientKind::Regular, &self.plan, clock, joins));
            }
        }
        Ok(())
    }

    fn follow_sky(&mut self) -> Checked {
        let before = self.network.in_range().to_vec();
        let next = self.network.follow(&self.sky, self.agenda.now());
        self.agenda.at(next, Event::SkyMoves);
        if before != self.network.in_range() {
            trace!(
                self,
                Story,
                "in range: {:?}",
                self.network.in_range().iter().map(|host| host.0).collect::<Vec<_>>()
            );
            (0..self.terminals.len()).try_for_each(|terminal| self.poll_terminal(terminal))?;
        }
        Ok(())
    }

    pub(crate) fn session(&mut self, id: SessionId) -> Checked<&mut Session> {
        let found = self.sessions.iter_mut().find(|session| session.id == id);
        found.map_or_else(|| Promise::Contract.broken(format!("nobody created session {id}")), Ok)
    }

    /// Puts a message on the network, which may lose or duplicate it. A fuzzer may corrupt it first.
    pub(crate) fn post<M: Clone + Serialize + DeserializeOwned>(
        &mut self,
        from: End,
        to: End,
        topic: Topic,
        message: M,
        arrive: impl Fn(M) -> Event,
    ) {
        let message = match &mut self.forger {
            Some(forger) => forger.pass(from, to, message),
            None => Some(message),
        };
        let Some(message) = message else { return };
        let Some((arrival, double)) = self.network.carry(from, to, topic, self.agenda.now()) else { return };
        if let Some(again) = double {
            self.agenda.at(again, arrive(message.clone()));
        }
        self.agenda.at(arrival, arrive(message));
    }
}
