//! Enforces the lease on the HTTP client: no byte of a request is sent after the lease has ended.
//!
//! A timeout is not enough. Connecting to a distant service can take longer than a whole lease, so a connection
//! that is ready too late is kept for the next attempt.

use std::cell::{Cell, RefCell};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use parking_lot::{Condvar, Mutex};
use ureq::Error;
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, DefaultConnector, NextTimeout, Transport,
};

use super::trim::Trimmed;

/// A request that has begun waits this long for its lease to be renewed, since it would have to begin again.
const RENEWAL_WAIT: Duration = Duration::from_secs(1);

/// Lets one attempt send for as long as the source's lease lasts.
#[derive(Clone, Debug)]
pub(super) struct Permit(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    /// `None` once it is revoked, which is final.
    end: Mutex<Option<Instant>>,
    has_changed: Condvar,
    abandonment: (Sender<()>, Receiver<()>),
    /// Sent and received.
    bytes: AtomicUsize,
}

impl From<Instant> for Permit {
    fn from(end: Instant) -> Self {
        let (end, abandonment) = (Some(end).into(), crossbeam_channel::bounded(1));
        Self(Shared { end, has_changed: Condvar::new(), abandonment, bytes: 0.into() }.into())
    }
}

impl Permit {
    pub fn renew(&self, later: Instant) {
        self.0.end.lock().iter_mut().for_each(|end| *end = later);
        self.0.has_changed.notify_all();
    }

    pub fn revoke(&self) {
        *self.0.end.lock() = None;
        self.0.has_changed.notify_all();
    }

    /// Also ends the wait for an answer.
    pub fn abandon(&self) {
        self.revoke();
        _ = self.0.abandonment.0.try_send(());
    }

    pub fn abandonment(&self) -> Receiver<()> {
        self.0.abandonment.1.clone()
    }

    /// How many bytes its request has sent and received since this was last asked.
    pub fn take_progress(&self) -> usize {
        self.0.bytes.swap(0, Ordering::Relaxed)
    }

    fn holds_within(&self, wait: Duration) -> bool {
        let mut end = self.0.end.lock();
        self.0.has_changed.wait_while_for(&mut end, |end| end.is_some_and(|end| Instant::now() >= end), wait);
        end.is_some_and(|end| Instant::now() < end)
    }
}

thread_local! {
    /// That of the request which this thread is making. One that was left behind must not leave under a later lease.
    static LEASE: RefCell<Option<Permit>> = const { RefCell::new(None) };
    static AWAITS_ANSWER: Cell<bool> = const { Cell::new(false) };
}

/// Whether this thread has sent some of a request, and has had no status for it.
pub(super) fn awaits_answer() -> bool {
    AWAITS_ANSWER.get()
}

pub(super) fn note_answer() {
    AWAITS_ANSWER.set(false);
}

pub(super) fn open(permit: Permit) {
    LEASE.set(Some(permit));
    AWAITS_ANSWER.set(false);
}

/// Whether nobody wants this thread's answer any more.
pub(super) fn is_revoked() -> bool {
    LEASE.with_borrow(|permit| permit.as_ref().is_none_or(|it| it.0.end.lock().is_none()))
}

pub(super) fn note_progress(bytes: usize) {
    LEASE.with_borrow(|permit| {
        permit.iter().for_each(|it| _ = it.0.bytes.fetch_add(bytes, Ordering::Relaxed))
    });
}

/// For an agent that calls one service only.
pub(super) fn connector() -> impl Connector {
    GatedConnector { inner: DefaultConnector::new(), spare: Mutex::new(None) }
}

fn pass() -> Result<(), Error> {
    let wait = if AWAITS_ANSWER.get() { RENEWAL_WAIT } else { Duration::ZERO };
    let has_ended = LEASE.with_borrow(|permit| !permit.as_ref().is_some_and(|it| it.holds_within(wait)));
    if has_ended { Err(io::Error::other("the lease ended").into()) } else { Ok(()) }
}

#[derive(Debug)]
struct GatedConnector {
    inner: DefaultConnector,
    spare: Mutex<Option<Box<dyn Transport>>>,
}

impl Connector for GatedConnector {
    type Out = Gated;

    fn connect(&self, details: &ConnectionDetails, _: Option<()>) -> Result<Option<Gated>, Error> {
        let spare = self.spare.lock().take().and_then(|mut spare| is_idle(&mut *spare).then_some(spare));
        let inner = match spare {
            Some(spare) => spare,
            None => self.inner.connect(details, None)?.ok_or(Error::ConnectionFailed)?,
        };
        if let Err(too_late) = pass() {
            *self.spare.lock() = Some(inner);
            return Err(too_late);
        }
        Ok(Some(Gated { inner: Trimmed::new(inner), is_reset: false }))
    }
}

/// Whether the service has neither closed the connection nor said anything on it. `is_open` looks beneath TLS, and
/// would take the session tickets that follow a handshake for garbage.
fn is_idle(connection: &mut dyn Transport) -> bool {
    let briefly = NextTimeout { after: Duration::from_millis(1).into(), ..NextTimeout::default() };
    matches!(connection.await_input(briefly), Err(Error::Timeout(_)))
}

#[derive(Debug)]
struct Gated {
    inner: Trimmed,
    /// The service has stopped reading. It may have answered first, as when it refuses a long body.
    is_reset: bool,
}

impl Transport for Gated {
    fn buffers(&mut self) -> &mut dyn Buffers {
        self.inner.buffers()
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), Error> {
        if self.is_reset {
            return Ok(());
        }
        pass()?;
        AWAITS_ANSWER.set(true);
        note_progress(amount);
        let sent = self.inner.transmit_output(amount, timeout);
        let resets = [io::ErrorKind::BrokenPipe, io::ErrorKind::ConnectionReset];
        self.is_reset = matches!(&sent, Err(Error::Io(error)) if resets.contains(&error.kind()));
        if self.is_reset { Ok(()) } else { sent }
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, Error> {
        // The HTTP client takes some kinds of error for the end of an answer that states no length.
        self.inner.await_input(timeout).map_err(|error| match error {
            Error::Io(broken) => io::Error::other(broken).into(),
            other => other,
        })
    }

    fn is_open(&mut self) -> bool {
        !self.is_reset && self.inner.is_open()
    }

    fn is_tls(&self) -> bool {
        self.inner.is_tls()
    }
}
