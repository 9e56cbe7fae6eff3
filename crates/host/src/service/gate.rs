//! Enforces the lease on the HTTP client: no byte of a request is sent after the lease has ended.
//!
//! A timeout is not enough. Connecting to a distant service can take longer than a whole lease, so a connection
//! that is ready too late is kept for the next attempt.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use statite_protocol::{MAX_HEADER_BYTES, Time};
use ureq::Error;
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, NextTimeout, RustlsConnector, Transport,
};

use super::connection::Connection;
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

type Addresses = BTreeSet<SocketAddr>;

thread_local! {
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

/// For an agent that calls one service only.
pub(super) fn connector() -> impl Connector {
    GatedConnector { tls: RustlsConnector::default(), spare: Mutex::new(None) }
}

fn pass() -> Result<(), Error> {
    let has_ended = LEASE.with_borrow(|lease| lease.as_ref().is_none_or(LeaseEnd::has_come));
    if has_ended { Err(io::Error::other("the lease ended").into()) } else { Ok(()) }
}

/// For one request to a named service. No lease covers it, since no other host may send it.
pub(super) fn single_use_connector() -> impl Connector {
    Unleased
}

#[derive(Debug)]
struct Unleased;

impl Connector for Unleased {
    type Out = Gated;

    fn connect(&self, details: &ConnectionDetails, _: Option<()>) -> Result<Option<Gated>, Error> {
        let inner = Connection::open(details, &RustlsConnector::default(), MAX_HEADER_BYTES)?;
        Ok(Some(Gated { inner, needs_lease: false, addresses: Addresses::new() }))
    }
}

#[derive(Debug)]
struct GatedConnector {
    tls: RustlsConnector,
    spare: Mutex<Option<(Connection, Addresses)>>,
}

impl Connector for GatedConnector {
    type Out = Gated;

    fn connect(&self, details: &ConnectionDetails, _: Option<()>) -> Result<Option<Gated>, Error> {
        let addresses = Addresses::from_iter(details.addrs.iter().copied());
        let spare = self.spare.lock().take().filter(|(_, earlier)| *earlier == addresses);
        let spare = spare.and_then(|(mut spare, _)| spare.is_idle().then_some(spare));
        let inner = spare.map_or_else(|| Connection::open(details, &self.tls, 0), Ok)?;
        if let Err(too_late) = pass() {
            *self.spare.lock() = Some((inner, addresses));
            return Err(too_late);
        }
        Ok(Some(Gated { inner, needs_lease: true, addresses }))
    }
}

#[derive(Debug)]
struct Gated {
    inner: Connection,
    needs_lease: bool,
    /// It leads to one of these.
    addresses: Addresses,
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
        self.inner.await_input(timeout).map_err(|error| match error {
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
