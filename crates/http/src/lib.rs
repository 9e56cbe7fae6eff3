//! The HTTP server behind the terminal, the API, the console, hosts' metrics and the lab's sink. The protocol is
//! `ureq_proto`'s, and TLS is rustls's. This crate adds a thread for each connection, and decides which to keep.
//!
//! Anybody can open a connection and say nothing, so a limit that refused new connections would let anybody
//! deny service to everyone. Here a new connection is always accepted, and an earlier connection is closed to
//! make room, unless it has been [protected](Slot::protect).

mod connection;
mod request;
mod slots;
mod stream;
mod tls;

use std::io;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

pub use ureq_proto::http::StatusCode;

use self::connection::Connection;
pub use self::request::{Request, Response, Upgraded, is_address_or_localhost};
pub use self::slots::{Protection, Slot, Slots};
pub use self::stream::Stream;
pub use self::tls::{Tls, TlsError};

/// A burst overflows the usual backlog of 128, and a client whose SYN is dropped retries only after a second.
const BACKLOG: i32 = 4096;
const RETRY_AFTER: Duration = Duration::from_millis(100);
const WAKE_WITHIN: Duration = Duration::from_secs(1);

pub struct Server {
    listener: TcpListener,
    slots: Arc<Slots>,
    stopper: Stopper,
    tls: Option<Arc<Tls>>,
}

#[derive(Clone)]
pub struct Stopper {
    address: SocketAddr,
    stopped: Arc<AtomicBool>,
}

impl Server {
    /// Keeps at most `limit` unprotected connections, and as many again that are closed and still being handled.
    pub fn new(listener: TcpListener, limit: usize) -> io::Result<Self> {
        rustix::net::listen(&listener, BACKLOG)?;
        let stopper = Stopper { address: listener.local_addr()?, stopped: Arc::default() };
        Ok(Self { listener, slots: Arc::new(Slots::new(limit)), stopper, tls: None })
    }

    /// With a certificate, it serves only over TLS.
    pub fn with_tls(self, tls: Option<Arc<Tls>>) -> Self {
        Self { tls, ..self }
    }

    pub fn address(&self) -> SocketAddr {
        self.stopper.address
    }

    pub fn stopper(&self) -> Stopper {
        self.stopper.clone()
    }

    /// Returns only when stopped, and then closes the unprotected connections.
    pub fn serve(self, handler: impl Fn(Request) -> io::Result<()> + Send + Sync + 'static) {
        let handler = Arc::new(handler);
        let start = |(stream, peer): (TcpStream, SocketAddr)| {
            let stream = Arc::new(stream);
            let (slot, handler) = (self.slots.admit(stream.clone(), peer.ip()), handler.clone());
            let tls = self.tls.clone();
            let serve = move || {
                if let Err(error) =
                    Connection::new(stream, tls.as_deref(), slot).and_then(Request::read).and_then(&*handler)
                {
                    tracing::debug!(%error, %peer, "a request failed");
                }
            };
            thread::Builder::new().name("http".into()).spawn(serve)
        };
        while !self.stopper.stopped.load(Ordering::SeqCst) {
            if self.slots.await_room(RETRY_AFTER)
                && let Err(error) = self.listener.accept().and_then(start)
            {
                tracing::warn!(%error, "cannot take a connection");
                // The usual cause is a lack of descriptors or threads, which may run out before the limit.
                self.slots.shed_half();
                thread::sleep(RETRY_AFTER);
            }
        }
        self.slots.shed_all();
    }
}

impl Stopper {
    pub fn stop(&self) {
        self.stopped.store(true, Ordering::SeqCst);
        // Nothing else wakes a thread that is waiting for a connection.
        let _ = TcpStream::connect_timeout(&self.address, WAKE_WITHIN);
    }
}
