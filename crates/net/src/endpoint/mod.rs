//! The endpoint's public interface. The files beside this one are the steps of its loop.

mod acceptor;
mod back_off;
mod control;
mod duplicates;
mod flush;
mod forwarding;
mod lifecycle;
mod listed_address;
mod own_packets;
mod own_tokens;
mod parcels;
mod receive;
mod review;
mod route;
mod shared_clients;
mod site_link;
mod table;
mod timing;
mod wait;

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::{Instant, SystemTime};

use bytes::Bytes;
use quinn_proto::crypto::rustls::QuicClientConfig;
use quinn_proto::{ConnectionHandle, ServerConfig};
use rustc_hash::FxHashMap;
use statite_sky::{CellId, HostId, ProcessId};

use self::acceptor::Acceptor;
pub use self::duplicates::Duplicate;
pub use self::forwarding::Forwarding;
use self::lifecycle::PendingDials;
use self::listed_address::Listed;
use self::own_packets::send_in_own_packets;
use self::own_tokens::OwnTokens;
use self::route::Route;
use self::shared_clients::SharedClients;
use self::table::Table;
pub use self::wait::{wait_any, wait_any_beside};
use crate::certificate::Certificate;
use crate::config::{Config, LEAST_PACKET_SIZE};
use crate::event::{Event, Peer, Slot};
use crate::fragments::MAX_DATAGRAM;
use crate::identity::Identity;
use crate::lanes::{Lane, MAX_MESSAGE};
use crate::link::{Link, PathStats};
use crate::own_packets::Name;
use crate::shared::Shared;
use crate::socket::{Batch, Socket};
use crate::tls::{self, Instance};
use crate::waker::Waker;

/// Why a message was dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    #[error("the queue to this peer is full")]
    Full,
    #[error("there is no connection to this peer")]
    NotConnected,
    #[error("host {} is not in the address book", .0.number())]
    UnknownHost(ProcessId),
    #[error("a message of {size} bytes exceeds the limit of {limit}")]
    TooLarge { size: usize, limit: usize },
    #[error("there is no lane {}; they are numbered below {}", .0.0, Lane::COUNT)]
    NoSuchLane(Lane),
}

#[derive(Debug, thiserror::Error)]
pub enum BindError {
    #[error("cannot use the UDP address {address}: {source}")]
    Socket { address: SocketAddr, source: io::Error },
    #[error("an MTU of {0} is too small for QUIC; set at least 1280")]
    Mtu(u16),
    #[error("the credential of {identity} cannot be used ({reason}); issue it again")]
    Credential { identity: Identity, reason: String },
}

/// One UDP socket and every connection on it. No method but `wait` blocks.
pub struct Endpoint {
    config: Config,
    instance: Instance,
    socket: Socket,
    waker: Waker,
    quic: quinn_proto::Endpoint,
    dialling: Arc<QuicClientConfig>,
    acceptor: Option<Acceptor>,
    links: Table,
    routes: FxHashMap<Peer, Route>,
    listed: FxHashMap<ProcessId, Listed>,
    failed_callers: BTreeSet<ProcessId>,
    pending_dials: PendingDials,
    bound_at: Instant,
    /// When connections must next be checked against the time and the trust.
    review_at: Option<Instant>,
    recheck_time_at: Instant,
    changes_seen: u64,
    authority_removed_at: Instant,
    /// The last number that a connection was given.
    numbered: u64,
    own_packet_names: FxHashMap<Name, ConnectionHandle>,
    own_tokens: OwnTokens,
    shared_clients: SharedClients,
    events: Vec<Event>,
    batches: Vec<Batch>,
    /// `wait` has just seen the socket empty, so `receive` can save its system call.
    known_empty: bool,
    /// When the kernel received the packets that were handled last.
    stamp: Option<SystemTime>,
}

impl Endpoint {
    pub fn bind(config: Config) -> Result<Self, BindError> {
        if config.mtu < 1280 {
            return Err(BindError::Mtu(config.mtu));
        }
        let Config { credential, bind: address, .. } = &config;
        let identity = credential.identity();
        let instance = config.instance.unwrap_or_else(|| Instance(rand::random()));
        let unusable = |error: Box<_>| BindError::Credential { identity, reason: format!("{error}") };
        let accepts = config.is_site_link || matches!(identity, Identity::Host(_));
        let tls = accepts.then(|| tls::accepting(&config, instance)).transpose().map_err(unusable)?;
        let acceptor = tls.map(|tls| Acceptor::new(ServerConfig::with_crypto(tls)));
        let quic_config = Arc::new(config.quic_endpoint().map_err(|_| BindError::Mtu(config.mtu))?);
        let unbound = |source| BindError::Socket { address: *address, source };
        let (waker, bound_at) = (Waker::new().map_err(unbound)?, Instant::now());
        config.shared.follow(waker.clone());
        Ok(Self {
            instance,
            socket: Socket::bind(*address).map_err(unbound)?,
            waker,
            quic: quinn_proto::Endpoint::new(
                quic_config,
                acceptor.as_ref().map(Acceptor::config),
                true,
                None,
            ),
            dialling: tls::dialling(&config, instance, config.versions).map_err(unusable)?,
            acceptor,
            links: Table::new(Instant::now()),
            routes: FxHashMap::default(),
            listed: FxHashMap::default(),
            failed_callers: BTreeSet::new(),
            pending_dials: PendingDials::default(),
            bound_at,
            review_at: None,
            recheck_time_at: bound_at,
            changes_seen: 0,
            authority_removed_at: bound_at,
            numbered: 0,
            own_packet_names: FxHashMap::default(),
            own_tokens: OwnTokens::default(),
            shared_clients: SharedClients::default(),
            events: Vec::new(),
            batches: Vec::new(),
            known_empty: false,
            stamp: None,
            config,
        })
    }

    pub fn local_address(&self) -> SocketAddr {
        self.socket.address()
    }

    /// Moves to a new socket. The connections that this endpoint dialled follow it.
    pub fn rebind(&mut self, address: SocketAddr) -> Result<(), BindError> {
        self.socket = Socket::bind(address).map_err(|source| BindError::Socket { address, source })?;
        for handle in self.links.handles() {
            self.links.touch(handle).quic.local_address_changed();
        }
        Ok(())
    }

    /// The certificate that this endpoint presents, as of the last flush.
    pub fn certificate(&self) -> &Certificate {
        self.config.credential.certificate()
    }

    /// See [`Config::shared`].
    pub fn shared(&self) -> Shared {
        self.config.shared.clone()
    }

    pub fn instance(&self) -> Instance {
        self.instance
    }

    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }

    /// What this endpoint calls a process.
    pub fn peer_for(&self, process: ProcessId) -> Peer {
        if process.cell == self.cell() { Peer::Host(process.host) } else { Peer::OtherCell(process) }
    }

    /// The process that a peer is. Only those can be dialled.
    pub fn process_of(&self, peer: Peer) -> Option<ProcessId> {
        match peer {
            Peer::Host(host) => Some(host.in_cell(self.cell())),
            Peer::OtherCell(process) => Some(process),
            Peer::Client(_)
            | Peer::Operator(_)
            | Peer::Api(_)
            | Peer::Forwarder(_)
            | Peer::Station(_)
            | Peer::Shared(_) => None,
        }
    }

    fn cell(&self) -> CellId {
        self.config.credential.identity().cell().unwrap_or(self.config.cell)
    }

    /// Dials `host` ahead of need, unless it is connected. Dialling continues for about a second.
    pub fn connect(&mut self, host: HostId) -> Result<(), SendError> {
        self.route(host.into()).map(drop)
    }

    /// Queues a reliable message for the next flush, dialling the peer if it is a host.
    /// An empty queue takes a message of any size up to [`MAX_MESSAGE`].
    pub fn send(
        &mut self,
        to: impl Into<Peer>,
        lane: Lane,
        bytes: impl Into<Bytes>,
    ) -> Result<(), SendError> {
        let (bytes, bound) = (bytes.into(), self.config.queue_bytes);
        if lane.0 >= Lane::COUNT {
            return Err(SendError::NoSuchLane(lane));
        }
        if bytes.len() > MAX_MESSAGE {
            return Err(SendError::TooLarge { size: bytes.len(), limit: MAX_MESSAGE });
        }
        let to = to.into();
        let current = self.route(to)?.current();
        let route = self.routes.get_mut(&to).expect("it has just been found or made");
        let left = match current {
            Some(handle) => send_in_own_packets(self.links.touch_own_packets(handle), route, lane, bytes),
            None => Some(bytes),
        };
        let Some(bytes) = left else { return Ok(()) };
        if let Some(handle) = current {
            self.links.touch(handle);
        }
        let queue = route.queue(lane);
        if queue.len() > 0 && queue.len() + bytes.len() > bound {
            return Err(SendError::Full);
        }
        queue.push(bytes);
        Ok(())
    }

    /// Sends an unreliable message in the next flush. It is never held back or retransmitted. A host that is
    /// not connected is dialled, and the message is dropped. Neither window nor pacing applies, so the caller
    /// must bound its own rate.
    pub fn send_datagram(&mut self, to: impl Into<Peer>, bytes: &[u8]) -> Result<(), SendError> {
        check_datagram(bytes)?;
        let to = to.into();
        let (handle, slot) = match self.place_of(to) {
            Some(place) => place,
            None => (self.route(to)?.current().ok_or(SendError::NotConnected)?, Slot::OWN),
        };
        self.send_to_duplicates(to, bytes);
        self.links
            .touch_own_packets(handle)
            .send_datagram_as(slot, bytes)
            .then_some(())
            .ok_or(SendError::Full)
    }

    /// The largest datagram that is sure to travel as one packet.
    pub fn unfragmented_size(&self) -> usize {
        /// Short header, packet number, authentication tag, frame header and fragment count.
        const OVERHEAD: usize = 9 + 4 + 16 + 9 + 1;
        usize::from(LEAST_PACKET_SIZE) - OVERHEAD
    }

    /// The bytes in a lane that pacing, flow control or dialling still hold back.
    pub fn queued(&self, to: impl Into<Peer>, lane: Lane) -> usize {
        self.routes.get(&to.into()).map_or(0, |route| route.queued(lane))
    }

    /// The size of message that `send` is sure to take now.
    pub fn room(&self, to: impl Into<Peer>, lane: Lane) -> usize {
        self.config.queue_bytes.saturating_sub(self.queued(to, lane))
    }

    /// Paces all lanes to a peer together. The rate is forgotten with the peer's last connection.
    pub fn set_rate(&mut self, to: impl Into<Peer>, bytes_per_second: u64) {
        let Ok(route) = self.route(to.into()) else { return };
        route.pacer.set_rate(bytes_per_second, Instant::now());
        if let Some(handle) = route.current() {
            self.links.touch(handle);
        }
    }

    pub fn is_connected(&self, peer: impl Into<Peer>) -> bool {
        self.current(peer.into()).is_some()
    }

    /// Whether this end dialled one of its connections to a peer, which is then known to be at the book's address.
    pub fn has_dialled(&self, peer: Peer) -> bool {
        let mut open = self.routes.get(&peer).into_iter().flat_map(|route| &route.open);
        open.any(|&handle| self.links.get(handle).quic.side().is_client())
    }

    /// Whether the lanes to this peer are empty and no packet is in flight. That does not prove delivery: QUIC may
    /// still hold bytes that it has yet to send, or to send again.
    pub fn is_settled(&self, peer: impl Into<Peer>) -> bool {
        let peer = peer.into();
        self.routes.get(&peer).is_none_or(Route::is_empty)
            && !self.current(peer).is_some_and(Link::is_unanswered)
    }

    pub fn path(&self, peer: impl Into<Peer>) -> Option<PathStats> {
        self.current(peer.into()).map(Link::stats)
    }

    /// The version of the protocol that is spoken with a peer that is connected.
    pub fn version(&self, peer: impl Into<Peer>) -> Option<u16> {
        Some(self.current(peer.into())?.peer_info.as_ref()?.version)
    }

    /// Whether `receive` has something to report even if no packet has come.
    pub fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    /// Everybody who is connected.
    pub fn peers(&self) -> impl Iterator<Item = Peer> {
        self.routes.iter().filter(|(_, route)| route.current().is_some()).map(|(&peer, _)| peer)
    }

    /// The certificate that each connection's peer has last shown, and those of the clients that share a connection.
    pub fn certificates(&self) -> impl Iterator<Item = &Certificate> {
        self.links.handles().into_iter().map(|handle| self.links.get(handle)).flat_map(|link| {
            let tokens = link.shared.iter().flat_map(|it| it.admitted.values()).map(|it| &it.certificate);
            link.peer_info.iter().map(|it| &it.certificate).chain(tokens)
        })
    }

    /// How many connections exist, including those that are still in their handshake.
    pub fn connections(&self) -> usize {
        self.quic.open_connections()
    }

    /// Closes every connection to a peer and drops what is queued for it, without an event.
    pub fn disconnect(&mut self, peer: impl Into<Peer>) {
        let Some(route) = self.routes.remove(&peer.into()) else { return };
        let now = Instant::now();
        route.open.into_iter().chain(route.attempts).for_each(|handle| self.discard(handle, now));
    }

    fn current(&self, peer: Peer) -> Option<&Link> {
        let handle: ConnectionHandle = self.routes.get(&peer)?.current()?;
        Some(self.links.get(handle))
    }
}

fn check_datagram(bytes: &[u8]) -> Result<(), SendError> {
    let (size, limit) = (bytes.len(), MAX_DATAGRAM);
    if size > limit { Err(SendError::TooLarge { size, limit }) } else { Ok(()) }
}

/// The socket, for an owner that has a wait of its own.
impl AsFd for Endpoint {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl Drop for Endpoint {
    fn drop(&mut self) {
        self.drop_waiting();
        // Discarding a shared link looks up its clients' routes, which must not lead to links that are gone.
        self.routes.clear();
        let now = Instant::now();
        self.links.handles().into_iter().for_each(|handle| self.discard(handle, now));
    }
}
