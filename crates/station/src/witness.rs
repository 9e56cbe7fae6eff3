//! The station's state machine, behind one lock. Whoever holds that makes no system call, and so keeps it for microseconds.

use std::ops::Bound;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use statite_client::{Arrival, LocalStation, Outlet};
use statite_cluster::{Cluster, Stamp};
use statite_net::{Credential, ProcessId, Slot, Waker};
use statite_protocol::wire::{StartId, Unreleased};
use statite_protocol::{
    HeldCounts, HeldMessages, Initialization, Rank, SessionId, Station, StationAction, StationInput,
    StationReadiness, StationRecord, Ticket, Time,
};

use crate::comparison::AnswersFor;
use crate::departures::Departures;
use crate::error::StationError;
use crate::first_disks::FirstDisks;
use crate::link::{SiteLink, Vouches};
use crate::records::Records;

/// How many records are copied to a new file at a time. Clients wait meanwhile.
const COPIED_AT_ONCE: usize = 1024;

const POISONED: &str = "no thread panics with the lock";

/// Who is to have an answer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sender {
    pub process: ProcessId,
    /// The host's number for the connection of the operator whose call it has passed on.
    pub operator: Option<u64>,
}

/// See [`StationAction::Write`].
pub(crate) struct Write {
    pub records: Vec<(SessionId, StationRecord)>,
    pub marks: Vec<(SessionId, Rank)>,
}

/// The part of a station that its threads and its clients share.
pub struct Witness {
    /// Not `parking_lot`'s, which can hand the lock to a sleeping thread. Every note then waits until that has a core.
    state: Mutex<State>,
    stopped: Condvar,
    dish: Waker,
    pub(crate) link: SiteLink,
    credential: parking_lot::Mutex<Credential>,
    cluster: Cluster,
    origin: Instant,
    /// A host has rejected the station's credential, and none is connected.
    pub(crate) is_rejected: AtomicBool,
    /// As a restart would find the directory.
    pub(crate) stored_initialization: parking_lot::Mutex<Initialization>,
    /// The version that a restart would keep. Operators are told of no later one, since they count it as a copy.
    pub(crate) stored_configuration: parking_lot::Mutex<Stamp>,
    pub(crate) departures: Departures,
    pub(crate) answers_for: AnswersFor,
    pub(crate) first_disks: FirstDisks,
}

struct State {
    station: Station<Sender>,
    /// A client is known by the address of its outlet, and its slot there.
    held: HeldMessages<(usize, Slot), (Arc<Outlet>, Arrival)>,
    /// They wait for the next sync, in order. The ticket is the last one's.
    unwritten: Vec<Write>,
    ticket: Ticket,
    needs_sync: bool,
    /// For the thread that talks to hosts.
    to_send: Vec<StationAction<Sender>>,
    is_running: bool,
    failure: Option<StationError>,
    has_kept_damage: bool,
}

impl Witness {
    pub(crate) fn new(
        credential: Credential,
        cluster: Cluster,
        records: Records,
        dish: Waker,
        link: SiteLink,
    ) -> Self {
        let state = State {
            station: Station::new(StartId(rand::random()), records),
            held: HeldMessages::default(),
            unwritten: Vec::new(),
            ticket: Ticket(0),
            needs_sync: false,
            to_send: Vec::new(),
            is_running: true,
            failure: None,
            has_kept_damage: false,
        };
        Self {
            state: state.into(),
            stopped: Condvar::new(),
            dish,
            link,
            credential: credential.into(),
            stored_configuration: cluster.configuration.stamp.into(),
            cluster,
            origin: Instant::now(),
            is_rejected: false.into(),
            stored_initialization: Initialization::Done.into(),
            departures: Departures::default(),
            answers_for: AnswersFor::default(),
            first_disks: FirstDisks::default(),
        }
    }

    /// Switches to another credential of the same station, on the connections that are open.
    pub fn renew(&self, credential: Credential) -> Result<(), StationError> {
        if credential.identity() != self.credential.lock().identity() {
            return Err(StationError::OtherIdentity(credential.identity()));
        }
        self.cluster.newest().file.trust().check(&credential)?;
        *self.credential.lock() = credential;
        self.dish.wake();
        Ok(())
    }

    /// Returns what is to be sent, or `None` once the station has stopped.
    pub(crate) fn exchange(
        &self,
        inputs: impl Iterator<Item = StationInput<Sender>>,
    ) -> Option<Vec<StationAction<Sender>>> {
        let (mut state, now) = (self.lock(), self.now());
        inputs.for_each(|input| state.station.handle(now, input));
        state.poll(now);
        let to_send = state.is_running.then(|| std::mem::take(&mut state.to_send));
        self.release(state);
        to_send
    }

    /// Takes what the site's other stations have sent.
    pub(crate) fn on_link(&self, heard: Vouches) {
        if !heard.is_empty() {
            let mut state = self.lock();
            state.on_link(self.now(), heard);
            self.release(state);
        }
    }

    /// Gives clients what may now be shown, and tells the other stations what this one vouches for. The threads that this
    /// wakes do not find the lock taken.
    fn release(&self, mut state: MutexGuard<'_, State>) {
        let State { station, held, is_running: true, .. } = &mut *state else { return };
        let (vouches, mut outlets) = (station.take_vouches(), Vec::new());
        held.release(self.now(), station, |&(_, slot), (outlet, arrival), shown, word| {
            outlet.put(slot, arrival, shown, word);
            outlets.push(outlet);
        });
        drop(state);
        self.link.send(&vouches);
        outlets.iter().for_each(|it| it.wake());
    }

    pub(crate) fn held_counts(&self) -> HeldCounts {
        self.lock().held.counts()
    }

    pub(crate) fn is_sync_due(&self) -> bool {
        self.lock().needs_sync
    }

    pub(crate) fn ask_for_sync(&self) {
        self.lock().needs_sync = true;
        self.dish.wake();
    }

    pub(crate) fn wake_dish(&self) {
        self.dish.wake();
    }

    /// With the ticket that their sync will cover. `None` once the station has stopped.
    pub(crate) fn take_writes(&self) -> Option<(Vec<Write>, Ticket)> {
        let mut state = self.lock();
        state.needs_sync = false;
        state.is_running.then(|| (std::mem::take(&mut state.unwritten), state.ticket))
    }

    /// The answers that waited for it leave with the next [`exchange`](Self::exchange).
    pub(crate) fn on_synced(&self, ticket: Ticket) {
        let (mut state, now) = (self.lock(), self.now());
        state.station.handle(now, StationInput::Synced(ticket));
        state.poll(now);
        self.release(state);
    }

    /// Has the next few sessions' records written again. Returns the last of those sessions, if there may be more.
    pub(crate) fn copy_records_after(&self, copied: Option<SessionId>) -> Option<SessionId> {
        let State { station, unwritten, .. } = &mut *self.lock();
        let left =
            station.records().range((copied.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        let records = Vec::from_iter(left.take(COPIED_AT_ONCE).map(|(&session, it)| (session, it.clone())));
        let last = records.get(COPIED_AT_ONCE - 1).map(|&(session, _)| session);
        unwritten.push(Write { records, marks: Vec::new() });
        last
    }

    pub(crate) fn is_running(&self) -> bool {
        self.lock().is_running
    }

    /// With their names.
    pub(crate) fn open_sessions(&self) -> Vec<(SessionId, String)> {
        self.lock().station.open_sessions().map(|(session, name)| (session, name.into())).collect()
    }

    pub(crate) fn sessions(&self) -> usize {
        self.lock().station.records().len()
    }

    pub(crate) fn begin_with(&self, stored: Initialization) {
        *self.stored_initialization.lock() = stored;
        self.lock().station.handle(self.now(), StationInput::Initialization(stored));
    }

    pub(crate) fn begin_without_records(&self, orbit: Duration) {
        self.lock().station.handle(self.now(), StationInput::RecordsLost { orbit });
    }

    pub(crate) fn has_lost_records(&self) -> bool {
        self.lock().station.has_lost_records(self.now())
    }

    /// What a restart is to find. It cannot tell that it has all its records, once there have been any.
    pub(crate) fn initialization_to_store(&self) -> Initialization {
        let station = &self.lock().station;
        match station.initialization() {
            Initialization::OfNewSite if !station.records().is_empty() => Initialization::Done,
            other => other,
        }
    }

    pub(crate) fn readiness(&self) -> StationReadiness {
        self.lock().station.readiness(self.now())
    }

    pub(crate) fn has_copied(&self, other: u32) -> bool {
        self.lock().station.has_copied(other)
    }

    pub(crate) fn is_disk_stalled(&self) -> bool {
        let state = self.lock();
        !state.is_running || state.station.is_disk_stalled(self.now())
    }

    pub(crate) fn has_kept_damage(&self) -> bool {
        self.lock().has_kept_damage
    }

    pub(crate) fn set_kept_damage(&self, has_any: bool) {
        self.lock().has_kept_damage = has_any;
    }

    pub(crate) fn stop(&self, failure: Option<StationError>) {
        let mut state = self.lock();
        if std::mem::take(&mut state.is_running) {
            state.failure = failure;
        }
        drop(state);
        self.stopped.notify_all();
        self.dish.wake();
    }

    /// Sleeps for `time`, or until the station stops.
    pub(crate) fn is_running_after(&self, time: Duration) -> bool {
        self.stopped
            .wait_timeout_while(self.lock(), time, |state| state.is_running)
            .expect(POISONED)
            .0
            .is_running
    }

    pub(crate) fn wait_for_failure(&self) -> StationError {
        let mut state =
            self.stopped.wait_while(self.lock(), |state| state.failure.is_none()).expect(POISONED);
        state.failure.take().expect("the wait ends only when there is one")
    }

    pub(crate) fn take_failure(&self) -> Option<StationError> {
        self.lock().failure.take()
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(POISONED)
    }

    fn now(&self) -> Time {
        Time::at(self.origin.elapsed() + statite_net::time_suspended())
    }
}

impl State {
    fn poll(&mut self, now: Time) {
        let mut actions = Vec::new();
        self.station.poll(now, &mut actions);
        for action in actions {
            match action {
                StationAction::Write { ticket, records, marks } => {
                    self.unwritten.push(Write { records, marks });
                    (self.ticket, self.needs_sync) = (ticket, true);
                }
                action => self.to_send.push(action),
            }
        }
    }

    fn on_link(&mut self, now: Time, heard: Vouches) {
        for (from, vouches) in heard {
            self.station.handle(now, StationInput::Vouches { from, vouches });
        }
    }
}

impl LocalStation for Witness {
    fn credential(&self) -> Credential {
        self.credential.lock().clone()
    }

    fn is_rejected(&self) -> bool {
        self.is_rejected.load(Relaxed)
    }

    fn hold(&self, outlet: &Arc<Outlet>, messages: &mut Vec<(SessionId, Slot, Arrival, Unreleased)>) -> bool {
        // Vouches wake nobody between syncs, so those that these messages need may not have been read.
        let (heard, address) = (self.link.try_receive(), Arc::as_ptr(outlet).addr());
        let (could_read, mut state, now) = (heard.is_some(), self.lock(), self.now());
        state.on_link(now, heard.unwrap_or_default());
        for (session, slot, arrival, message) in messages.drain(..) {
            state.held.hold(now, (session, (address, slot)), message, (outlet.clone(), arrival));
        }
        self.release(state);
        could_read && self.lock().held.clients().any(|&(outlet, _)| outlet == address)
    }

    fn link(&self) -> BorrowedFd<'_> {
        self.link.as_fd()
    }
}
