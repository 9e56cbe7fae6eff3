//! How the terminal's headsets are being served.
//!
//! Each connection has a [`Meter`], which only its own thread touches, and which reads no clock. Twice a second it adds
//! what it has found to the shared [`Meters`].

mod latency;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::Histogram;
use slab::Slab;
use statite_client::ClientEvent;
use statite_protocol::{HostId, Seq, SessionId};

use self::latency::Latencies;

/// In seconds. The promised 10 ms and 2 s are bounds, so the share of pauses that break either is exact.
const PAUSE_BUCKETS: [f64; 12] = [0.002, 0.004, 0.006, 0.008, 0.01, 0.015, 0.025, 0.05, 0.1, 0.25, 1.0, 2.0];
/// For each session.
const MOST_PAUSES: usize = 64;
/// How long pauses are kept, and the figures of a session that has no headset.
const RECENT: Duration = Duration::from_secs(15 * 60);

#[derive(Default)]
pub struct SessionHeadsets {
    pub connected: u32,
    /// Those among them that have been refused, and wait for the session to reopen.
    pub refused: u32,
    /// The age of the oldest input that is not acknowledged.
    pub longest_wait: Duration,
    pub acknowledged_inputs: u64,
    /// The sum of those inputs' latencies.
    pub latency: Duration,
    pub worst_recent_pause: Duration,
}

#[derive(Clone)]
pub struct Meters {
    sessions: Arc<Mutex<BTreeMap<SessionId, Arc<Mutex<Session>>>>>,
    /// Every pause since the terminal started, in seconds.
    pub pauses: Histogram,
    /// How often a headset has been told that its session is not being served.
    pub refusals: Counter,
}

struct Session {
    headsets: Slab<Standing>,
    totals: (u64, Duration),
    pauses: VecDeque<(Instant, Duration)>,
    updated_at: Instant,
}

#[derive(Default)]
struct Standing {
    /// The age of its oldest input that is not acknowledged.
    wait: Duration,
    is_refused: bool,
}

pub(crate) struct Meter {
    latencies: Latencies,
    host: Option<HostId>,
    is_refused: bool,
    id: SessionId,
    session: Arc<Mutex<Session>>,
    /// Its place among the session's headsets.
    key: usize,
    all: Meters,
}

impl Default for Meters {
    fn default() -> Self {
        Self { sessions: Arc::default(), pauses: Histogram::new(PAUSE_BUCKETS), refusals: Counter::default() }
    }
}

impl Meters {
    pub fn report(&self) -> BTreeMap<SessionId, SessionHeadsets> {
        let sessions = self.recent_sessions().clone().into_iter();
        sessions.map(|(id, session)| (id, lock(&session).report())).collect()
    }

    pub(crate) fn open(&self, id: SessionId) -> Meter {
        let (headsets, totals, pauses, latencies) = Default::default();
        let new = || Arc::new(Session { headsets, totals, pauses, updated_at: Instant::now() }.into());
        let session = self.recent_sessions().entry(id).or_insert_with(new).clone();
        let key = lock(&session).headsets.insert(Standing::default());
        Meter { latencies, host: None, is_refused: false, id, session, key, all: self.clone() }
    }

    fn recent_sessions(&self) -> MutexGuard<'_, BTreeMap<SessionId, Arc<Mutex<Session>>>> {
        let mut sessions = lock(&self.sessions);
        sessions.retain(|_, it| Arc::strong_count(it) > 1 || lock(it).updated_at.elapsed() < RECENT);
        sessions
    }
}

impl Session {
    fn report(&self) -> SessionHeadsets {
        let recent = self.pauses.iter().filter(|(at, _)| at.elapsed() < RECENT);
        SessionHeadsets {
            connected: self.headsets.len() as u32,
            refused: self.headsets.iter().filter(|(_, it)| it.is_refused).count() as u32,
            longest_wait: self.headsets.iter().map(|(_, it)| it.wait).max().unwrap_or_default(),
            acknowledged_inputs: self.totals.0,
            latency: self.totals.1,
            worst_recent_pause: recent.map(|&(_, pause)| pause).max().unwrap_or_default(),
        }
    }
}

impl Meter {
    pub fn on_read(&mut self, now: Instant, inputs: Range<Seq>) {
        self.latencies.on_read(now, inputs);
    }

    pub fn on_event(&mut self, now: Instant, event: &ClientEvent) {
        match *event {
            ClientEvent::Acknowledged(through) => self.latencies.on_acknowledged(now, through),
            ClientEvent::Moved { term, host } if self.host.replace(host).is_some_and(|old| old != host) => {
                self.latencies.on_moved(now, term);
            }
            ClientEvent::Refused(ref refusal) if refusal.can_reopen() && !self.is_refused => {
                self.is_refused = true;
                self.all.refusals.inc();
            }
            ClientEvent::Reopened => self.is_refused = false,
            _ => {}
        }
    }

    pub fn publish(&mut self, now: Instant) {
        let mut session = lock(&self.session);
        while let Some((term, pause)) = self.latencies.next_pause(now) {
            let pause_ms = pause.as_micros() as f64 / 1e3;
            tracing::info!(session = self.id.to_string(), term = term.0, pause_ms, "moved");
            self.all.pauses.observe(pause.as_secs_f64());
            if session.pauses.len() == MOST_PAUSES {
                session.pauses.pop_front();
            }
            session.pauses.push_back((now, pause));
        }
        let (inputs, latency) = std::mem::take(&mut self.latencies.totals);
        session.totals = (session.totals.0 + inputs, session.totals.1 + latency);
        let wait = now - self.latencies.waiting_since().unwrap_or(now);
        session.headsets[self.key] = Standing { wait, is_refused: self.is_refused };
        session.updated_at = now;
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.publish(Instant::now());
        lock(&self.session).headsets.remove(self.key);
    }
}

/// Not `parking_lot`'s lock, which can be handed to a sleeping reader while headsets wait.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics with the lock")
}
