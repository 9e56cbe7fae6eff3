//! Collects what hosts report about themselves.

use std::collections::BTreeMap;
use std::sync::Arc;

use crossbeam_channel::Sender;
use parking_lot::Mutex;
use statite_protocol::{HostId, MoveCause, Notice, SessionId, Term};
use statite_sky::{CellId, ProcessId, SkyTime};

use crate::clock::Clock;
use crate::fault_injector::wire::{Report, Trap};
use crate::feed::{Event, Feed};
use crate::roles::Roles;
use crate::seedings::Seedings;

/// How many past sources are remembered: enough for any that could still have a request in flight to the sink.
const SOURCES_KEPT: usize = 16;

pub(crate) struct HostReports {
    clock: Clock,
    feed: Arc<Feed>,
    sessions: Mutex<BTreeMap<SessionId, SessionHistory>>,
    pub traps: Mutex<Vec<(Trap, Sender<TrapHit>)>>,
    pub crashes: Mutex<Vec<String>>,
}

#[derive(Default)]
pub(crate) struct SessionHistory {
    pub cell: CellId,
    pub roles: Roles,
    pub seedings: Seedings,
    pub sources: BTreeMap<Term, HostId>,
    /// Why each fence was cast, by the term that it would begin and its successor.
    pub fences: BTreeMap<(Term, HostId), MoveCause>,
}

/// A host that a trap is blocking, and the notice that triggered the trap.
pub(crate) struct TrapHit {
    pub host: HostId,
    pub session: SessionId,
    pub notice: Notice,
}

impl HostReports {
    pub fn new(clock: Clock, feed: Arc<Feed>) -> Self {
        Self { clock, feed, sessions: Mutex::default(), traps: Mutex::default(), crashes: Mutex::default() }
    }

    pub fn history<T>(&self, session: SessionId, read: impl FnOnce(&mut SessionHistory) -> T) -> T {
        read(self.sessions.lock().entry(session).or_default())
    }

    pub fn hear(
        &self,
        at: SkyTime,
        ProcessId { host, cell }: ProcessId,
        session: SessionId,
        notice: &Notice,
    ) {
        self.history(session, |history| {
            history.cell = cell;
            history.roles.note(host, notice);
            history.seedings.note(at, host, notice);
            match *notice {
                Notice::TookOver { term, .. } => history.took_over(term, host),
                Notice::Fencing { to, at, why } => _ = history.fences.insert((at.term.next(), to), why),
                _ => {}
            }
        });
    }

    pub fn roles(&self, session: SessionId) -> Roles {
        self.history(session, |history| history.roles.clone())
    }

    pub fn cell(&self, session: SessionId) -> CellId {
        self.history(session, |history| history.cell)
    }

    /// Every session that a host has reported, including those that the lab did not create.
    pub fn session_ids(&self) -> Vec<SessionId> {
        self.sessions.lock().keys().copied().collect()
    }
}

impl SessionHistory {
    fn took_over(&mut self, term: Term, host: HostId) {
        self.sources.insert(term, host);
        if self.sources.len() > SOURCES_KEPT {
            self.sources.pop_first();
        }
    }
}

impl Watcher for HostReports {
    fn report(&self, process: ProcessId, report: Report) {
        let ProcessId { host, cell } = process;
        match report {
            Report::Notice(id, notice) => {
                self.hear(self.clock.now(), process, id, &notice);
                self.feed.publish(Event::Notice { host, cell, id, notice });
            }
            Report::Sprung(id, session, notice) => {
                if let Some((_, waiting)) = self.traps.lock().iter().find(|(trap, _)| trap.id == id) {
                    // Only the first host to trigger a trap counts.
                    let _ = waiting.try_send(TrapHit { host, session, notice });
                }
            }
            Report::Explained(id, what) => self.feed.publish(Event::Explained { host, id, what }),
            Report::AppLog(id, line) => self.feed.publish(Event::AppLog { host, id, line }),
            Report::Listening | Report::DiskFelt | Report::Bookings(_) | Report::BookingsTaken => {}
        }
    }

    fn crashed(&self, process: ProcessId, how: String) {
        self.crashes
            .lock()
            .push(format!("{process} crashed at {:.3} s: {how}", self.clock.now().as_secs_f64()));
        self.feed.publish(Event::Crashed { host: process.host, cell: process.cell, how });
    }

    fn traps(&self) -> Vec<Trap> {
        self.traps.lock().iter().map(|(trap, _)| *trap).collect()
    }
}

/// Receives the reports of every host process, on the thread that watches that process.
pub(crate) trait Watcher: Send + Sync {
    fn report(&self, host: ProcessId, report: Report);
    /// The process ended, and no fault killed it.
    fn crashed(&self, host: ProcessId, how: String);
    /// The traps that a new process starts with.
    fn traps(&self) -> Vec<Trap>;
}
