//! Moves bases, changed pages and bundles between hosts, on a socket and threads of its own.
//!
//! The receiver always pulls. One thread, the [`pump`], owns the socket and does nothing slow. On
//! the donor it runs [`shipments`] in the order and at the rates that the [`schedule`] gives, under
//! each peer's [`throttle`]; on the receiver it watches over [`fetches`]. Each end of a transfer has
//! a thread that packs or unpacks the [`cargo`] through a [`pipe`], as if it were a file. Where thin links lie
//! side by side, a transfer is cut into [`stripes`], which a [`forwarder`] at each link passes on.
//!
//! This crate knows nothing of crews, terms or logs.

mod base;
mod fetches;
mod forwarder;
mod path;
mod payload;
mod pipe;
mod pump;
mod schedule;
mod shipments;
mod stripes;
mod throttle;
mod transport;
mod wire;

/// A donor's decisions and the messages that feed them, for running without sockets or threads.
pub mod donating {
    pub use crate::pipe::Packed;
    pub use crate::shipments::{Shipments, Transport, Worker};
    pub use crate::wire::{Message, PIECE, PULSE, SILENCE, Stripe, ToDonor, ToReceiver, TransferId, Want};
}

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use bytes::Bytes;
use crossbeam_channel::Sender;
use statite_membrane::Image;
use statite_net::{BindError, Endpoint, Waker};
use statite_protocol::{HostId, Position, SessionId};
use statite_sky::{Link, Route};
use statite_store::{Bases, Bundles};
use statite_sys::{Slices, prefer};

pub use base::Base;
use fetches::Fetch;
use pipe::{Inlet, Reception};
use pump::{Command, Pump};
use wire::{TransferId, Want};

/// What the transfer manager needs from its host.
pub trait Donor: Send + Sync {
    /// Cuts a base from the session's live copy, or says why not. It is called on a thread
    /// that has nothing else to do, and several calls may be under way at once.
    ///
    /// The cut may overwrite `spare`, an image that has been sent.
    fn cut(&self, session: SessionId, spare: Option<Image>) -> Result<Base, String>;

    /// About how many bytes a cut of the session would have. It must answer at once.
    fn size(&self, session: SessionId) -> u64;

    /// The path that packets from this host to `to` take now, if it is known.
    fn route(&self, to: HostId) -> Option<Route>;

    /// The thin links over which a transfer to `to` can be striped now.
    fn parallel_links(&self, to: HostId) -> Vec<Link>;
}

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// No new cut is taken while the unsent parts of earlier ones exceed this.
    pub cut_memory_bytes: u64,
    /// How much of each link this host's transfers may plan to use.
    pub link_share: f64,
    /// Without it, every transfer goes as fast as the socket takes it, whatever that does to others.
    pub scheduled: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self { cut_memory_bytes: 1 << 30, link_share: 0.8, scheduled: true }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the transfer was cancelled")]
    Cancelled,
    #[error("the donor has stopped answering; try another")]
    Lost,
    #[error("the donor refused: {0}")]
    Refused(String),
    /// What arrived does not verify, or this host has no room for it.
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for Error {
    /// A pipe's failures travel through the decoders as I/O errors.
    fn from(error: io::Error) -> Self {
        error.downcast().unwrap_or_else(Self::Io)
    }
}

/// A base that is verified and durable on this host.
#[derive(Debug)]
pub struct Fetched {
    pub position: Position,
    /// The same base in memory, if [`Transfer::keep`] came in time. Otherwise use [`Base::load`].
    pub kept: Option<Base>,
}

#[derive(Debug, thiserror::Error)]
#[error("{cause}")]
pub struct DeltaSyncError {
    pub cause: Error,
    /// The image is half patched and must be thrown away. Otherwise it is untouched.
    pub spoiled: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Bind(#[from] BindError),
    #[error("cannot start the transfer manager's thread: {0}")]
    Thread(#[from] io::Error),
}

/// Dropping the last clone fails every transfer, in both directions.
#[derive(Clone)]
pub struct TransferManager {
    pump: PumpHandle,
    _running: Arc<Running>,
    address: SocketAddr,
    bases: Bases,
    bundles: Bundles,
}

impl TransferManager {
    /// `net` must be for the bulk plane. An idle transfer manager is one sleeping thread.
    pub fn start(
        host: HostId,
        mut net: statite_net::Config,
        settings: Settings,
        bases: Bases,
        bundles: Bundles,
        donor: Arc<dyn Donor>,
    ) -> Result<Self, StartError> {
        let link_rate = net.rate;
        // Page hashes go to a peer that has no throttle.
        net.rate /= 4;
        let endpoint = Endpoint::bind(net)?;
        let (commands, inbox) = crossbeam_channel::unbounded();
        let (pump, address) = (PumpHandle { commands, waker: endpoint.waker() }, endpoint.local_address());
        let donor_data = payload::DonorData { host, donor, bundles: bundles.clone(), spare: Arc::default() };
        let body = Pump::new(endpoint, inbox, donor_data, shipments::Shipments::new(settings, link_rate));
        let thread = Some(spawn("transfer", || body.run())?);
        let _running = Arc::new(Running { pump: pump.clone(), thread });
        Ok(Self { pump, _running, address, bases, bundles })
    }

    pub fn local_address(&self) -> SocketAddr {
        self.address
    }

    /// Has `donor` cut a base, and stores it here `within` the given time if the links allow.
    /// Returns at once. `done` is called exactly once, on a thread of the transfer manager.
    pub fn fetch_base(
        &self,
        session: SessionId,
        donor: HostId,
        within: Duration,
        done: impl FnOnce(Result<Fetched, Error>) + Send + 'static,
    ) -> io::Result<Transfer> {
        let (transfer, inlet) = self.ask(donor, Want::Base(session), within);
        let (bases, reception) = (self.bases.clone(), transfer.reception.clone());
        let ended = Transfer { pump: self.pump.clone(), id: transfer.id, reception: Arc::default() };
        spawn("transfer-fetch", move || {
            let outcome = payload::receive_base(inlet, session, &bases, &reception);
            drop(ended);
            done(outcome);
        })?;
        Ok(transfer)
    }

    /// Turns `image`, an earlier state of the session, into the donor's present one by fetching the
    /// pages that differ. Waits for that, and returns the new position and ledger.
    pub fn delta_sync(
        &self,
        session: SessionId,
        donor: HostId,
        image: &mut Image,
    ) -> Result<(Position, Bytes), DeltaSyncError> {
        // The donor cuts while this side hashes.
        let (transfer, inlet) = self.ask(donor, Want::DeltaSync(session), Duration::ZERO);
        let hashes = image.page_hashes().iter().flat_map(|hash| hash.to_le_bytes()).collect();
        self.pump.send(Command::Hashes(transfer.id, hashes));
        payload::receive_delta_sync(inlet, session, image)
    }

    /// Fetches a bundle, verifies it, stores it and returns it. Waits for that.
    pub fn fetch_bundle(&self, hash: [u8; 32], donor: HostId) -> Result<Bytes, Error> {
        let (_transfer, inlet) = self.ask(donor, Want::Bundle(hash), Duration::ZERO);
        Ok(payload::receive_bundle(inlet, hash, &self.bundles)?)
    }

    fn ask(&self, donor: HostId, want: Want, within: Duration) -> (Transfer, Inlet) {
        let (id, reception) = (TransferId(rand::random()), Arc::<Reception>::default());
        let (pieces, inlet) = Inlet::new(reception.clone(), self.pump.waker.clone());
        let fetch = Fetch::new(donor, want, deadline(within), pieces, reception.clone());
        self.pump.send(Command::Fetch(id, fetch));
        (Transfer { pump: self.pump.clone(), id, reception }, inlet)
    }
}

struct Running {
    pump: PumpHandle,
    thread: Option<JoinHandle<()>>,
}

impl Drop for Running {
    fn drop(&mut self) {
        self.pump.send(Command::Stop);
        self.thread.take().map(JoinHandle::join);
    }
}

/// A fetch under way. No method waits.
///
/// Dropping this cancels the fetch. If that comes too late, `done` still reports the stored base,
/// and deleting it is up to the caller.
#[must_use]
pub struct Transfer {
    pump: PumpHandle,
    id: TransferId,
    reception: Arc<Reception>,
}

impl Transfer {
    /// Moves the deadline, if this one is earlier.
    pub fn hurry(&self, within: Duration) {
        self.pump.send(Command::Hurry(self.id, deadline(within)));
    }

    /// Says that the session cannot go on without this base. Once late, it then goes before those
    /// that would only give their sessions a spare copy, however late they are.
    pub fn insist(&self) {
        self.reception.vital.store(true, Relaxed);
    }

    /// How much of the state has yet to arrive, once some has.
    pub fn bytes_left(&self) -> Option<u64> {
        *self.reception.bytes_left.lock()
    }

    /// Asks for the base in memory too. It is in time until the first bytes arrive.
    pub fn keep(&self) {
        self.reception.keep.store(true, Relaxed);
    }
}

impl Drop for Transfer {
    fn drop(&mut self) {
        self.reception.cancelled.store(true, Relaxed);
        self.pump.send(Command::Cancel(self.id));
    }
}

/// The queue holds a few commands for each transfer that the host has asked for.
#[derive(Clone)]
struct PumpHandle {
    commands: Sender<Command>,
    waker: Waker,
}

impl PumpHandle {
    fn send(&self, command: Command) {
        // Once the pump has stopped, dropping a command is what fails its transfer.
        self.commands.send(command).ok();
        self.waker.wake();
    }
}

fn deadline(within: Duration) -> Instant {
    Instant::now() + within.min(Duration::from_secs(24 * 60 * 60))
}

/// Starts a thread that gives way at once to those serving clients, and yet gets its full share of
/// a busy machine. At a lower priority a base could starve until its source had set.
fn spawn(name: &str, body: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
    std::thread::Builder::new().name(name.into()).spawn(move || {
        prefer(Slices::Long);
        body();
    })
}
