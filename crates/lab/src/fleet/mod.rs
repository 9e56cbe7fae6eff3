//! One run on many machines.
//!
//! Each machine has a lab of its own, with its share of the hosts or of the clients ([`Layout`]). Packets go between
//! their link emulators. All else goes through the first machine: milestones, host reports, and faults, whose targets
//! it resolves for the others to apply. None of that is on a session's data path, so a machine that dies takes only its
//! hosts with it, and can [`rejoin`].
//!
//! With one cell for each machine, no packet goes between machines. Each is then a whole cluster, in which its own cell
//! is the first and only one. So the number of cells is limited neither by addresses nor by stations' connections.
//!
//! A run on one machine is a fleet of one, which opens no connection and passes every milestone at once.

mod acceptor;
mod cell_per_machine;
mod connection;
mod layout;
mod rejoin;
mod rendezvous;
mod secure;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender, bounded};
use parking_lot::{Condvar, Mutex};
use serde::{Deserialize, Serialize};
use statite_client::ClusterKey;
use statite_protocol::{MemberId, SessionId};
use statite_sky::{CellId, ProcessId, SkyTime};

pub(crate) use self::connection::Missed;
use self::connection::{Connection, Inbox, Message, Outbox};
pub(crate) use self::layout::{Layout, LoadForecast};
pub use self::rendezvous::Place;
pub(crate) use self::rendezvous::Rendezvous;
pub use self::secure::Secret;
use crate::clock::Clock;
use crate::error::{Doing, Error};
use crate::fault_injector::wire::{Report, Trap};
use crate::host_reports::HostReports;
use crate::host_reports::Watcher;
use crate::period::Period;
use crate::resolved_fault::ResolvedFault;
use crate::timing::MILESTONE_TIMEOUT;

const MOST_FAULTS_WAITING: usize = 1024;
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// A barrier: no machine passes it until all have reached it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Milestone {
    HostsListening,
    SessionsCreated,
    SessionsAnswering,
    /// Only the ground machines have to reach this one, since other machines may have died.
    Drained,
}

pub(crate) struct Fleet {
    pub place: Place,
    pub layout: Layout,
    pub key: ClusterKey,
    /// The faults whose targets the first machine has resolved.
    pub faults: Receiver<ResolvedFault>,
    /// If this lab has rejoined a run that is under way.
    pub missed: Option<Missed>,
    fault_sender: Sender<ResolvedFault>,
    clock: Clock,
    host_reports: Arc<HostReports>,
    period: Arc<Period>,
    /// Lock order: this before `state`.
    outboxes: Mutex<BTreeMap<usize, Outbox>>,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    reached: BTreeMap<Milestone, BTreeSet<usize>>,
    passed: BTreeMap<Milestone, SkyTime>,
    /// Why the run cannot go on.
    stopped: Option<String>,
    session_ids: BTreeMap<u32, SessionId>,
    cpu_s: BTreeMap<usize, f64>,
    /// When each machine last reported its processor time.
    heard: BTreeMap<usize, SkyTime>,
    fired: BTreeSet<usize>,
    /// Every fault that has been sent out, and when.
    faults: Vec<(SkyTime, ResolvedFault)>,
}

impl Fleet {
    pub fn start(
        rendezvous: Rendezvous,
        host_reports: Arc<HostReports>,
        period: Arc<Period>,
    ) -> Result<Arc<Self>, Error> {
        let Rendezvous { place, key, layout, clock, connections, acceptor, missed } = rendezvous;
        let doing = "talk to the other machines";
        let (fault_sender, faults) = bounded(MOST_FAULTS_WAITING);
        let passed = missed.as_ref().map(|missed| missed.passed.clone()).unwrap_or_default();
        let (state, (outboxes, changed)) = (Mutex::new(State { passed, ..State::default() }), <_>::default());
        let fleet = Arc::new(Self {
            place,
            layout,
            key,
            faults,
            missed,
            fault_sender,
            clock,
            host_reports,
            period,
            outboxes,
            state,
            changed,
        });
        // No message is passed on until every connection is registered.
        let mut outboxes = fleet.outboxes.lock();
        for (machine, connection) in connections {
            outboxes.insert(machine, fleet.attach(machine, connection).doing(doing)?);
        }
        drop(outboxes);
        if let Some(acceptor) = acceptor {
            let fleet = Arc::downgrade(&fleet);
            let accept_rejoins = move || rejoin::accept_rejoins(&fleet, &acceptor);
            thread::Builder::new().name("fleet-calls".into()).spawn(accept_rejoins).doing(doing)?;
        }
        Ok(fleet)
    }

    fn attach(self: &Arc<Self>, machine: usize, connection: Connection) -> std::io::Result<Outbox> {
        let (fleet, (inbox, outbox)) = (Arc::downgrade(self), connection.split()?);
        thread::Builder::new().name("fleet-in".into()).spawn(move || listen(&fleet, machine, inbox))?;
        Ok(outbox)
    }

    pub fn is_first(&self) -> bool {
        self.place.this == 0
    }

    pub fn is_ground(&self) -> bool {
        self.place.this < self.layout.ground
    }

    pub fn processes_here(&self) -> impl Iterator<Item = ProcessId> {
        let as_known_here =
            |it: ProcessId| if self.layout.has_a_cell_per_machine() { it.host.into() } else { it };
        self.layout.processes_on(self.place.this).map(as_known_here)
    }

    pub fn homes_of_processes(&self) -> Vec<usize> {
        self.layout.homes_seen_from(self.place.this)
    }

    /// The cell in which to create a session. `None` leaves it to the operator.
    pub fn cell_for(&self, session: usize) -> Option<CellId> {
        self.layout.cells.get(session).copied().filter(|_| !self.layout.has_a_cell_per_machine())
    }

    /// The number that the layout and the report have for a cell of this machine's cluster.
    pub fn cell_in_run(&self, cell: CellId) -> CellId {
        if self.layout.has_a_cell_per_machine() { CellId(self.place.this as u16) } else { cell }
    }

    pub fn in_run(&self, process: ProcessId) -> ProcessId {
        process.host.in_cell(self.cell_in_run(process.cell))
    }

    /// An identifier that is unique to this run.
    pub fn run(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(self.key.authority().to_string().as_bytes())
    }

    /// A key that all the machines of this run have, and nobody else.
    pub fn key_for(&self, purpose: &str) -> [u8; 32] {
        let secret = serde_json::to_vec(&self.key).expect("a key can be written");
        blake3::derive_key(&format!("statite fleet: {purpose}"), &secret)
    }

    /// Sleeps, and fails early if the run is stopped.
    pub fn wait(&self, time: Duration) -> Result<(), Error> {
        let mut state = self.state.lock();
        self.changed.wait_while_for(&mut state, |state| state.stopped.is_none(), time);
        state.stopped.as_ref().map_or(Ok(()), |why| Err(Error::failed("continue the run", why)))
    }

    /// Waits for all machines to reach the milestone. Returns the same time on each: `then` after the last one reached
    /// it.
    pub fn pass(&self, milestone: Milestone, then: Duration) -> Result<SkyTime, Error> {
        self.tell(Message::Reached(milestone, then));
        let (began, mut state) = (Instant::now(), self.state.lock());
        loop {
            if let Some(why) = &state.stopped {
                return Err(Error::failed("continue the run", why));
            } else if self.period.was_stopped() && milestone != Milestone::Drained {
                return Err(Error::Interrupted);
            } else if let Some(&at) = state.passed.get(&milestone) {
                return Ok(at);
            } else if began.elapsed() > MILESTONE_TIMEOUT {
                return Err(Error::failed(
                    "continue the run",
                    format!("some machine never reached {milestone:?}"),
                ));
            }
            self.changed.wait_for(&mut state, LOOK_EVERY);
        }
    }

    pub fn created(&self, number: u32, id: SessionId, cell: CellId, founders: [MemberId; 3]) {
        self.tell(Message::Created { number, id, cell, founders });
    }

    /// Every session of the run, by number, once it has been created. Only ground machines are told.
    pub fn session_ids(&self) -> BTreeMap<u32, SessionId> {
        self.state.lock().session_ids.clone()
    }

    pub fn number_of(&self, session: SessionId) -> Option<u32> {
        self.state.lock().session_ids.iter().find(|&(_, &id)| id == session).map(|(&number, _)| number)
    }

    pub fn broadcast_fault(&self, resolved: ResolvedFault) {
        self.tell(Message::Strike(resolved));
    }

    /// Tells the first machine that a fault took effect here, so that this is known even if this machine dies.
    pub fn fired(&self, fault: usize) {
        self.tell(Message::Fired(fault));
    }

    /// Whether any machine has reported that the fault took effect. Only the first machine knows.
    pub fn has_fired(&self, fault: usize) -> bool {
        self.state.lock().fired.contains(&fault)
    }

    /// Tells the first machine this machine's processor time, so that it is counted even if this machine dies.
    pub fn used(&self, cpu_s: f64) {
        self.tell(Message::Used { cpu_s: cpu_s + self.earlier_cpu_s() });
    }

    /// What this machine's hosts had used before its lab died and rejoined.
    pub fn earlier_cpu_s(&self) -> f64 {
        self.missed.as_ref().map_or(0.0, |missed| missed.cpu_s)
    }

    /// On the first machine, what each machine last said that its hosts had used.
    pub fn cpu_s_by_machine(&self) -> BTreeMap<usize, f64> {
        self.state.lock().cpu_s.clone()
    }

    /// Ends the run on every machine.
    pub fn stop(&self, why: impl std::fmt::Display) {
        self.period.stop(self.clock.now());
        if !self.place.is_alone() {
            self.tell(Message::Stop { why: format!("machine {}: {why}", self.place.this) });
        }
    }

    fn tell(&self, message: Message) {
        if self.is_first() { self.route(0, message) } else { self.outboxes.lock()[&0].send(&message) }
    }

    /// On the first machine: forwards a message to the machines that need it, which may include this one.
    fn route(&self, from: usize, message: Message) {
        let everyone = self.place.machines.len();
        let (recipients, sender_too) = match message {
            Message::Reached(milestone, then) => {
                let needed = if milestone == Milestone::Drained { self.layout.ground } else { everyone };
                let mut state = self.state.lock();
                let reached = state.reached.entry(milestone).or_default();
                if from < needed && reached.insert(from) && reached.len() == needed {
                    drop(state);
                    self.route(0, Message::Passed(milestone, self.clock.time_of(Instant::now() + then)));
                }
                return;
            }
            Message::Used { cpu_s } => {
                let mut state = self.state.lock();
                state.cpu_s.insert(from, cpu_s);
                state.heard.insert(from, self.clock.now());
                return;
            }
            Message::Fired(fault) => {
                self.state.lock().fired.insert(fault);
                return;
            }
            Message::Passed(..) | Message::Stop { .. } => (0..everyone, true),
            Message::Strike(_) => (0..everyone, false),
            Message::Created { .. } => (0..self.layout.ground, true),
            Message::Heard { id, .. } => (self.layout.who_follows(self.number_of(id)), false),
            Message::Hello { .. } | Message::Welcome { .. } | Message::Refused { .. } => return,
        };
        // The first machine needs every message, since it aims faults.
        let concerns = |machine: usize| {
            (machine == 0 || recipients.contains(&machine)) && (sender_too || machine != from)
        };
        let outboxes = self.outboxes.lock();
        if let Message::Strike(resolved) = &message {
            self.state.lock().faults.push((self.clock.now(), resolved.clone()));
        }
        outboxes.iter().filter(|&(&to, _)| concerns(to)).for_each(|(_, outbox)| outbox.send(&message));
        drop(outboxes);
        if concerns(0) {
            self.handle(message);
        }
    }

    fn handle(&self, message: Message) {
        match message {
            Message::Passed(milestone, at) => _ = self.state.lock().passed.insert(milestone, at),
            Message::Created { number, id, cell, founders } => {
                self.host_reports.history(id, |history| {
                    history.cell = cell;
                    history.roles.founded(founders);
                });
                self.state.lock().session_ids.insert(number, id);
            }
            Message::Heard { at, host, id, notice } => return self.host_reports.hear(at, host, id, &notice),
            Message::Strike(resolved) => _ = self.fault_sender.try_send(resolved),
            Message::Stop { why } => {
                self.state.lock().stopped.get_or_insert(why);
                self.period.stop(self.clock.now());
            }
            Message::Hello { .. }
            | Message::Welcome { .. }
            | Message::Refused { .. }
            | Message::Reached(..)
            | Message::Used { .. }
            | Message::Fired(_) => {}
        }
        self.changed.notify_all();
    }

    /// Handles a closed connection. Once the load has started a host machine may die. Losing a ground machine stops the
    /// run, unless the other cells can do without it.
    fn lost(&self, machine: usize, error: &std::io::Error) {
        let state = self.state.lock();
        let done = state.reached.get(&Milestone::Drained).is_some_and(|done| done.contains(&machine));
        let expendable =
            machine >= self.layout.ground && state.passed.contains_key(&Milestone::SessionsAnswering);
        let harmless = done || expendable || state.passed.contains_key(&Milestone::Drained);
        let is_under_way = state.passed.contains_key(&Milestone::SessionsAnswering);
        drop(state);
        if harmless {
            return;
        }
        if is_under_way && self.is_first() && self.layout.has_a_cell_per_machine() {
            // The run has failed, but the other cells' figures are still worth having.
            let problem =
                format!("machine {machine} was lost at {:.1} s: {error}", self.clock.now().as_secs_f64());
            self.host_reports.crashes.lock().push(problem);
            return self.route(machine, Message::Reached(Milestone::Drained, Duration::ZERO));
        }
        let stop = Message::Stop { why: format!("machine {machine}: {error}") };
        if self.is_first() { self.route(0, stop) } else { self.handle(stop) }
    }
}

fn listen(fleet: &Weak<Fleet>, machine: usize, mut inbox: Inbox) {
    loop {
        let received = inbox.receive(None);
        let Some(fleet) = fleet.upgrade() else { return };
        match received {
            Ok(message) if fleet.is_first() => fleet.route(machine, message),
            Ok(message) => fleet.handle(message),
            Err(error) => return fleet.lost(machine, &error),
        }
    }
}

/// Reports from this machine's hosts are handled here, and their notices are also sent to the first machine
/// and to that of their session's clients.
impl Watcher for Fleet {
    fn report(&self, host: ProcessId, report: Report) {
        if let Report::Notice(id, notice) = &report {
            self.tell(Message::Heard { at: self.clock.now(), host, id: *id, notice: notice.clone() });
        }
        self.host_reports.report(host, report);
    }

    fn crashed(&self, host: ProcessId, how: String) {
        self.host_reports.crashed(host, how);
    }

    fn traps(&self) -> Vec<Trap> {
        self.host_reports.traps()
    }
}
