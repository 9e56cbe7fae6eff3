//! What the endpoints of one process have in common, and what may change while they run.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::{Instant, SystemTime};

use parking_lot::Mutex;

use crate::address::AddressBook;
use crate::clocks::{self, Clocks, Reading, Report};
use crate::keys::Credential;
use crate::trust::Trust;
use crate::waker::Waker;

/// A handle that any thread may use. Each endpoint that was bound with it applies a change at its next flush.
#[derive(Clone)]
pub struct Shared(Arc<Inner>);

struct Inner {
    wall_clock: Box<dyn Fn() -> SystemTime + Send + Sync>,
    /// Incremented by each change, so that a flush can check for changes without taking the lock.
    changes: AtomicU64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    updates: Updates,
    clocks: Clocks,
    holds_bulk: bool,
    wakers: Vec<Waker>,
}

/// What has replaced the values that endpoints were bound with.
#[derive(Clone, Default)]
pub(crate) struct Updates {
    pub cluster: Option<(Arc<AddressBook>, Arc<Trust>)>,
    pub credential: Option<Credential>,
}

impl Default for Shared {
    fn default() -> Self {
        Self::with_wall_clock(SystemTime::now)
    }
}

impl State {
    fn clocks(&mut self) -> &mut Clocks {
        self.clocks.allowing_for(clocks::time_suspended())
    }
}

impl Shared {
    pub fn with_wall_clock(read: impl Fn() -> SystemTime + Send + Sync + 'static) -> Self {
        Self(Arc::new(Inner { wall_clock: Box::new(read), changes: 0.into(), state: Mutex::default() }))
    }

    /// Connections that `trust` no longer allows are closed. The others are not disturbed.
    pub fn set_cluster(&self, book: AddressBook, trust: Trust) {
        self.0.state.lock().updates.cluster = Some((book.into(), trust.into()));
        self.announce();
    }

    /// Replaces the credential with another of the same identity, on the connections that are open too.
    pub fn set_credential(&self, credential: Credential) {
        self.0.state.lock().updates.credential = Some(credential);
        self.announce();
    }

    /// While it is held, the bulk port closes its connections, and admits no new one.
    pub fn hold_bulk(&self, is_held: bool) {
        self.0.state.lock().holds_bulk = is_held;
        self.announce();
    }

    pub(crate) fn holds_bulk(&self) -> bool {
        self.0.state.lock().holds_bulk
    }

    /// The time, if two machines' clocks have been found to agree on it.
    pub fn agreed_time(&self) -> Option<SystemTime> {
        self.0.state.lock().clocks().agreed(Instant::now())
    }

    /// Whether some clock no longer shows the agreed time. Endpoints then ask the hosts that are connected again.
    pub fn doubts_time(&self) -> bool {
        let own = self.own_clock();
        self.0.state.lock().clocks().is_in_doubt(own)
    }

    pub(crate) fn on_time_question(&self, time: SystemTime) {
        self.0.state.lock().clocks().on_question(Reading { time, at: Instant::now() });
    }

    /// The time by which credentials are judged.
    pub fn time(&self) -> SystemTime {
        let own = self.own_clock();
        self.0.state.lock().clocks().estimate(own)
    }

    /// Until two clocks agree, the time is assumed to be no earlier than `time`.
    pub fn recall_time(&self, time: SystemTime) {
        self.0.state.lock().clocks().set_floor(Reading { time, at: Instant::now() });
    }

    pub(crate) fn own_clock(&self) -> Reading {
        Reading { time: (self.0.wall_clock)(), at: Instant::now() }
    }

    pub(crate) fn on_time_report(&self, report: Report) {
        let (own, mut state) = (self.own_clock(), self.0.state.lock());
        let view = |clocks: &Clocks| (clocks.agreed(own.at).is_some(), clocks.estimate(own));
        let before = view(state.clocks());
        state.clocks.on_report(own, report);
        let after = view(state.clocks());
        drop(state);
        if before.0 != after.0 || !clocks::agree(before.1, after.1) {
            self.announce();
        }
    }

    pub(crate) fn follow(&self, waker: Waker) {
        self.0.state.lock().wakers.push(waker);
    }

    pub(crate) fn changes(&self) -> u64 {
        self.0.changes.load(Acquire)
    }

    pub(crate) fn updates(&self) -> Updates {
        self.0.state.lock().updates.clone()
    }

    fn announce(&self) {
        self.0.changes.fetch_add(1, Release);
        self.0.state.lock().wakers.iter().for_each(Waker::wake);
    }
}

impl fmt::Debug for Shared {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Shared(..)")
    }
}
