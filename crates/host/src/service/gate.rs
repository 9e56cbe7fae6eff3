//! Enforces the lease on the HTTP client: no byte of a request is sent after the lease has ended.
//!
//! A timeout is not enough. Connecting to a distant service can take longer than a whole lease, so a connection
//! that is ready too late is kept for the next attempt.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use statite_protocol::Time;
use ureq::Error;
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, DefaultConnector, NextTimeout, RustlsConnector, TcpConnector,
    Transport,
};

use super::early_answer::HearingOut;
use super::trim::Trimmed;
use crate::clock::Clock;

/// When the lease that covers one call ends. A renewal puts that off, and a fence brings it forward.
#[derive(Clone, Debug)]
pub(crate) struct LeaseEnd {
    clock: Clock,
    end: Arc<Mutex<Time>>,
}

impl LeaseEnd {
    pub fn at(end: Time, clock: Clock) -> Self {
        Self { clock, end: Arc::new(Mutex::new(end)) }
    }

    pub fn make_now(&self) {
        *self.end.lock() = Time::ZERO;
    }

    pub fn move_to(&self, end: Time) {
        *self.end.lock() = end;
    }

    fn has_come(&self) -> bool {
        let end = self.end.lock();
        self.clock.now() >= *end
    }
}

/// Once this is set, a request waits no longer for its answer.
pub(super) type HangUp = Arc<AtomicBool>;

type Addresses = BTreeSet<SocketAddr>;

const HANG_UP_WITHIN: Duration = Duration::from_millis(500);

thread_local! {
    static HANG_UP: RefCell<HangUp> = RefCell::default();
    /// That of the request which this thread is making. One that was left behind must not leave under a later lease.
    static LEASE: RefCell<Option<LeaseEnd>> = const { RefCell::new(None) };
    /// Where the service's name leads, for the request that this thread is making.
    static ADDRESSES: RefCell<Addresses> = RefCell::default();
    static AWAITS_ANSWER: Cell<bool> = const { Cell::new(false) };
}

/// Whether this thread has sent some of a request, and has had no status for it.
pub(super) fn awaits_answer() -> bool {
    AWAITS_ANSWER.get()
}

pub(super) fn note_answer() {
    AWAITS_ANSWER.set(false);
}

pub(super) fn open_until(end: LeaseEnd) {
    LEASE.set(Some(end));
}

/// The HTTP client keeps connections by name, and would go on using one to an address that the service has left.
pub(super) fn note_addresses(addresses: &[SocketAddr]) {
    ADDRESSES.set(addresses.iter().copied().collect());
}

pub(super) fn hang_up_on(signal: HangUp) {
    HANG_UP.set(signal);
}

/// For an agent that calls one service only.
pub(super) fn connector() -> impl Connector {
    GatedConnector { inner: DefaultConnector::new(), spare: Mutex::new(None) }
}

fn pass() -> Result<(), Error> {
    let has_ended = LEASE.with_borrow(|lease| lease.as_ref().is_none_or(LeaseEnd::has_come));
    if has_ended { Err(io::Error::other("the lease ended").into()) } else { Ok(()) }
}

/// For one request to a named service. No lease covers it, since no other host may send it.
pub(super) fn single_use_connector() -> impl Connector {
    ().chain(TcpConnector::default()).chain(HearingOut).chain(RustlsConnector::default()).chain(Unleased)
}

#[derive(Debug)]
struct Unleased;

impl<In: Transport> Connector<In> for Unleased {
    type Out = Gated;

    fn connect(&self, _: &ConnectionDetails, inner: Option<In>) -> Result<Option<Gated>, Error> {
        Ok(inner.map(|inner| Gated {
            inner: Trimmed::keeping_headers(Box::new(inner)),
            needs_lease: false,
            addresses: Addresses::new(),
        }))
    }
}

#[derive(Debug)]
struct GatedConnector {
    inner: DefaultConnector,
    spare: Mutex<Option<(Box<dyn Transport>, Addresses)>>,
}

impl Connector for GatedConnector {
    type Out = Gated;

    fn connect(&self, details: &ConnectionDetails, _: Option<()>) -> Result<Option<Gated>, Error> {
        let addresses = Addresses::from_iter(details.addrs.iter().copied());
        let spare = self.spare.lock().take().filter(|(_, earlier)| *earlier == addresses);
        let spare = spare.and_then(|(mut spare, _)| is_idle(&mut *spare).then_some(spare));
        let inner = match spare {
            Some(spare) => spare,
            None => self.inner.connect(details, None)?.ok_or(Error::ConnectionFailed)?,
        };
        if let Err(too_late) = pass() {
            *self.spare.lock() = Some((inner, addresses));
            return Err(too_late);
        }
        Ok(Some(Gated { inner: Trimmed::new(inner), needs_lease: true, addresses }))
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
    needs_lease: bool,
    /// It leads to one of these.
    addresses: Addresses,
}

impl Gated {
    fn await_input_or_hang_up(&mut self, mut timeout: NextTimeout) -> Result<bool, Error> {
        while *timeout.after > HANG_UP_WITHIN {
            match self.inner.await_input(NextTimeout { after: HANG_UP_WITHIN.into(), ..timeout }) {
                Err(Error::Timeout(_)) if HANG_UP.with_borrow(|it| it.load(Ordering::Relaxed)) => {
                    return Err(io::Error::other("this host has too many unanswered requests open").into());
                }
                Err(Error::Timeout(_)) => timeout.after = (*timeout.after - HANG_UP_WITHIN).into(),
                outcome => return outcome,
            }
        }
        self.inner.await_input(timeout)
    }
}

impl Transport for Gated {
    fn buffers(&mut self) -> &mut dyn Buffers {
        self.inner.buffers()
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), Error> {
        if self.needs_lease {
            pass()?;
        }
        AWAITS_ANSWER.set(true);
        self.inner.transmit_output(amount, timeout)
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, Error> {
        // The HTTP client takes some kinds of error for the end of an answer that states no length.
        self.await_input_or_hang_up(timeout).map_err(|error| match error {
            Error::Io(broken) => io::Error::other(broken).into(),
            other => other,
        })
    }

    fn is_open(&mut self) -> bool {
        ADDRESSES.with_borrow(|current| *current == self.addresses) && self.inner.is_open()
    }

    fn is_tls(&self) -> bool {
        self.inner.is_tls()
    }
}
