//! One process of a host: the production driver, and what carries out its actions.

mod copy;
mod cores;
mod donor;
mod fetch;
mod surroundings;

use std::collections::BTreeMap;
use std::time::Duration;

use statite_host::Siblings;
use statite_lab::Processor;
use statite_protocol::wire::{MemberMessage, PeerBody, PeerMessage, Request, Response};
use statite_protocol::{Action, Driver, Input, Position, SessionId, StationList, Time};
use statite_simhost::{Alarm, Log, Workers, act, take_step};
use statite_sky::{HostId, ProcessId};
use statite_transfer::donating::TransferId;

use self::copy::Counter;
use self::cores::Unfinished;
use self::donor::Donor;
use self::fetch::Incoming;
use crate::costs::{HEADERS, STEP};
use crate::environment::Environment;
use crate::event::Event;
use crate::event::HostEvent;
use crate::event::Lane;
use crate::event::Snapshot;
use crate::event::StreamId;

/// As on a real host, sessions share this many streams to each peer.
const LANES: u8 = 16;
/// The driver is polled no more often than this, as on a busy host. Each poll looks at all of its sessions.
const ROUND: Duration = Duration::from_millis(1);
/// A message with more entries than this is catching up, and leaves in one burst.
const STEADY_ENTRIES: usize = 2;

pub(crate) struct Process {
    id: ProcessId,
    /// Distinguishes this process from the host's earlier ones, which were killed.
    pub life: u64,
    driver: Driver,
    alarm: Alarm,
    next_round: Duration,
    actions: Vec<Action>,
    siblings: Siblings,
    /// Its disk never fills, and is lost with it.
    logs: BTreeMap<SessionId, Log>,
    bases: BTreeMap<(SessionId, Position), Snapshot>,
    workers: Workers<Counter>,
    /// `None` if each copy has a core to itself.
    processor: Option<Processor>,
    unfinished: BTreeMap<SessionId, Unfinished>,
    donor: Donor,
    fetches: BTreeMap<TransferId, Incoming>,
    parts: BTreeMap<SessionId, fetch::Part>,
}

impl Process {
    pub fn new(id: ProcessId, env: &mut Environment) -> Self {
        let (hosts, life) = (&env.setup.scenario.hosts, env.random.u64(..));
        let mut driver =
            Driver::new(id.host, hosts.protocol.settings(&hosts.limits), life, Vec::new(), env.time());
        let listed = env.setup.sessions.iter().flat_map(|session| env.setup.stations(session.site)).collect();
        driver.handle(env.time(), Input::Stations(StationList { listed, ..StationList::default() }));
        Self {
            id,
            life,
            driver,
            alarm: Alarm::default(),
            next_round: Duration::ZERO,
            actions: Vec::new(),
            siblings: Siblings::new(id, hosts.cells),
            logs: BTreeMap::new(),
            bases: BTreeMap::new(),
            workers: Workers::default(),
            processor: hosts.cores(id.host).map(Processor::new),
            unfinished: BTreeMap::new(),
            donor: Donor::new(&env.setup.scenario),
            fetches: BTreeMap::new(),
            parts: BTreeMap::new(),
        }
    }

    pub fn handle(&mut self, env: &mut Environment, event: HostEvent) {
        match event {
            HostEvent::Wake if self.alarm.rings(env.now()) => self.poll(env),
            HostEvent::Wake => {}
            HostEvent::Input(input) => {
                self.driver.handle(env.time(), input);
                if env.now() >= self.next_round { self.poll(env) } else { self.wake_at(env, self.next_round) }
            }

            HostEvent::Step(session, step) => take_step(&mut self.within(env), session, *step),
            HostEvent::Slice { session, copy } => self.take_slice(env, session, copy),
            HostEvent::Transfer(from, message) => self.on_transfer_message(env, from, message),
            HostEvent::Piece { id, bytes } => self.on_piece(env, id, bytes),
            HostEvent::Stripe(stripe, piece) if stripe.receiver != self.id.host => {
                self.pass_on(env, stripe, piece)
            }
            HostEvent::Stripe(stripe, piece) => self.on_stripe(env, stripe, piece.len() as u64),
            HostEvent::Pulse(id) => self.pulse(env, id),
            HostEvent::Cut(id, is_done) => self.on_cut(env, id, &is_done),
            HostEvent::Tend if self.donor.alarm.rings(env.now()) => self.tend(env),
            HostEvent::Tend | HostEvent::PartOfPiece => {}
        }
    }

    pub fn operate(&mut self, env: &mut Environment, request: Request) -> Response {
        let response = self.driver.operate(env.time(), request);
        self.poll(env);
        response
    }

    fn later(&self, env: &mut Environment, delay: Duration, event: HostEvent) {
        env.agenda.after(delay, Event::Host { to: self.id, life: Some(self.life), event });
    }

    fn answer(&self, env: &mut Environment, delay: Duration, input: Input) {
        self.later(env, delay, HostEvent::Input(input));
    }

    fn poll(&mut self, env: &mut Environment) {
        let mut actions = std::mem::take(&mut self.actions);
        self.driver.handle(env.time(), Input::SkyTime(env.now()));
        self.driver.poll(env.time(), &mut actions);
        let Ok(()) = actions.drain(..).try_for_each(|action| act(&mut self.within(env), action));
        self.actions = actions;

        self.next_round = env.now() + ROUND;
        let deadline = self.driver.deadline();
        if deadline != Time::NEVER {
            self.wake_at(env, deadline.since(Time::ZERO).max(self.next_round));
        }
    }

    fn wake_at(&mut self, env: &mut Environment, at: Duration) {
        if self.alarm.set(at) {
            self.later(env, at - env.now(), HostEvent::Wake);
        }
    }

    fn send(&self, env: &mut Environment, to: HostId, message: PeerMessage) {
        let bytes =
            postcard::experimental::serialized_size(&message).expect("every message can be encoded") as u64;
        let entries = match &message.body {
            PeerBody::Member { message: MemberMessage::Raft(raft), .. } => raft.entries.len(),
            PeerBody::Forwarded(forwarded) => forwarded.append.entries.len(),
            _ => 0,
        };
        let step = || env.setup.sessions[env.numbers[&message.session]].costs.step.min(STEP);
        let spread = if (1..=STEADY_ENTRIES).contains(&entries) { step() } else { Duration::ZERO };
        let stream = StreamId { from: self.id, to, lane: Lane::Live(message.session.0[0] % LANES) };
        let event = HostEvent::Input(Input::Peer { from: self.id.host, message });
        let event = Event::Host { to: to.in_cell(self.id.cell), life: None, event };
        env.network.send(&mut env.agenda, stream, bytes + HEADERS, spread, event);
    }

    fn tell_siblings(&mut self, env: &mut Environment) {
        if !self.siblings.is_due(env.instant()) {
            return;
        }
        let bookings = self.driver.bookings_for_other_cells(env.time());
        for &to in &self.siblings.processes {
            let event = HostEvent::Input(Input::OtherCell(bookings.clone()));
            env.agenda.after(Duration::ZERO, Event::Host { to, life: None, event });
        }
    }
}
