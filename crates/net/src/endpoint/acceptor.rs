//! Admission control for incoming handshakes.
//!
//! Signatures are made and checked on the owner's thread. When a host rises, all the clients of a site call it
//! in the same instant, and answering them together would stall the sessions that it already has. So callers
//! queue, and one is admitted at a time. That also caps what a flood can cost.
//!
//! Anybody can begin a handshake and never finish it. So the room is shared out by address: the address that has most
//! gives way, and waits longest.
//!
//! A port begins one handshake every 2 ms. At most 256 wait or are in progress, each for at most 3 s; past half of
//! that, callers must first answer a Retry. When there is no room, the address that has most gives way to another, and
//! the address that has fewest in progress is taken first. Among callers at one address, chance decides.

use std::collections::VecDeque;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::crypto::rustls::QuicServerConfig;
use quinn_proto::{ConnectionHandle, Incoming, ServerConfig};
use rand::seq::IteratorRandom;
use rustc_hash::FxHashMap;

use super::Endpoint;
use super::timing::{SLOW_AFTER, STALLED_AFTER};
use crate::congestion::AckState;
use crate::link::{Link, Stage};

const ADMISSION_INTERVAL: Duration = Duration::from_millis(2);
/// What a caller may send while it waits: a few repeats of its first packet.
const WAITING_BYTES: u64 = 64 << 10;

/// Only a host and a site link have one.
pub(super) struct Acceptor {
    config: ServerConfig,
    waiting: VecDeque<Incoming>,
    /// The connections that have been begun and not yet admitted, oldest first.
    handshakes: Vec<Handshake>,
    next_admission: Instant,
}

struct Handshake {
    handle: ConnectionHandle,
    origin: IpAddr,
    since: Instant,
}

/// One machine can have all of an IPv6 network's addresses, so those count as one.
fn origin_of(address: SocketAddr) -> IpAddr {
    match address.ip().to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip => ip,
    }
}

fn count_each(origins: impl Iterator<Item = IpAddr>) -> FxHashMap<IpAddr, usize> {
    let mut counts = FxHashMap::default();
    origins.for_each(|origin| *counts.entry(origin).or_default() += 1);
    counts
}

impl Acceptor {
    pub fn new(mut config: ServerConfig) -> Self {
        config.incoming_buffer_size(WAITING_BYTES);
        Self { config, waiting: VecDeque::new(), handshakes: Vec::new(), next_admission: Instant::now() }
    }

    pub fn config(&self) -> Arc<ServerConfig> {
        Arc::new(self.config.clone())
    }

    pub fn set_tls(&mut self, tls: Arc<QuicServerConfig>) {
        self.config.crypto = tls;
    }

    pub fn deadline(&self) -> Option<Instant> {
        (!self.waiting.is_empty()).then_some(self.next_admission)
    }

    /// The connection has been admitted or closed.
    pub fn forget(&mut self, handle: ConnectionHandle) {
        self.handshakes.retain(|it| it.handle != handle);
    }

    fn waiting_origins(&self) -> impl DoubleEndedIterator<Item = IpAddr> + ExactSizeIterator {
        self.waiting.iter().map(|it| origin_of(it.remote_address()))
    }

    /// The first caller of the address that has the fewest handshakes in progress.
    fn next_caller(&mut self) -> Option<Incoming> {
        let counts = count_each(self.handshakes.iter().map(|it| it.origin));
        let (at, _) = self.waiting_origins().enumerate().min_by_key(|(_, origin)| counts.get(origin))?;
        self.waiting.remove(at)
    }
}

impl Endpoint {
    /// Queues a caller, if there is room. Under pressure, callers must first show that they can receive
    /// at their address, so forged ones cannot take the remaining room.
    pub(super) fn queue_incoming(&mut self, incoming: Incoming, now: Instant) {
        let Some(acceptor) = &mut self.acceptor else { return self.quic.ignore(incoming) };
        let unauthenticated = acceptor.handshakes.len() + acceptor.waiting.len();
        let is_same_caller = |earlier: &&mut Incoming| earlier.remote_address() == incoming.remote_address();
        if let Some(earlier) = acceptor.waiting.iter_mut().find(is_same_caller) {
            // The caller timed out and dialled again. The new attempt takes the old one's place in the queue.
            self.quic.ignore(std::mem::replace(earlier, incoming));
        } else if self.quic.open_connections() + acceptor.waiting.len() >= self.config.max_connections {
            self.quic.ignore(incoming);
        } else if unauthenticated >= self.config.max_handshakes / 2 && !incoming.remote_address_validated() {
            match self.quic.retry(incoming, &mut self.socket.outgoing) {
                Ok(transmit) => self.socket.send(&transmit),
                Err(error) => self.quic.ignore(error.into_incoming()),
            }
        } else if unauthenticated < self.config.max_handshakes {
            acceptor.waiting.push_back(incoming);
        } else if self.make_room(origin_of(incoming.remote_address()), now) {
            self.queue_incoming(incoming, now);
        } else {
            self.quic.ignore(incoming);
        }
    }

    /// Drops one caller of the address that has most. Returns whether it did.
    ///
    /// If that is the newcomer's own address, nothing tells a stranger from an honest caller. Chance then decides, so
    /// that every attempt has some. One that is still waiting goes first, since it has cost nothing yet, and then a slow one.
    fn make_room(&mut self, newcomer: IpAddr, now: Instant) -> bool {
        let Some(acceptor) = &mut self.acceptor else { return false };
        let counts =
            count_each(acceptor.handshakes.iter().map(|it| it.origin).chain(acceptor.waiting_origins()));
        let most = counts.values().max();
        let has_most = |origin: IpAddr| counts.get(&origin) == most;
        let oldest = acceptor.handshakes.iter().find(|it| has_most(it.origin));
        let waiting = acceptor.waiting_origins().enumerate().filter(|&(_, origin)| has_most(origin));
        let waiting = waiting.map(|(at, _)| at).choose(&mut rand::rng());
        let begun = match oldest {
            Some(it) if it.since + STALLED_AFTER <= now || !has_most(newcomer) => oldest,
            _ if waiting.is_some() => None,
            _ => (acceptor.handshakes.iter())
                .filter(|it| has_most(it.origin) && it.since + SLOW_AFTER <= now)
                .choose(&mut rand::rng()),
        };
        match (begun.map(|it| it.handle), waiting) {
            (Some(handle), _) => self.discard(handle, now),
            (None, Some(at)) => acceptor.waiting.remove(at).into_iter().for_each(|it| self.quic.ignore(it)),
            (None, None) => return false,
        }
        true
    }

    /// Begins the next caller's handshake, if its turn has come.
    pub(super) fn admit(&mut self, now: Instant) {
        let Some(acceptor) = self.acceptor.as_mut().filter(|acceptor| acceptor.next_admission <= now) else {
            return;
        };
        let Some(incoming) = acceptor.next_caller() else { return };
        let origin = origin_of(incoming.remote_address());
        acceptor.next_admission = now + ADMISSION_INTERVAL;
        let (mut config, ack_state) = (acceptor.config.clone(), Arc::new(AckState::default()));
        config.transport_config(self.config.quic_transport(ack_state.clone()));
        match self.quic.accept(incoming, now, &mut self.socket.outgoing, Some(Arc::new(config))) {
            Ok((handle, quic)) => {
                acceptor.handshakes.push(Handshake { handle, origin, since: now });
                self.links.insert(handle, Link::new(quic, ack_state, Stage::Accepting, now));
            }
            Err(error) => error.response.iter().for_each(|transmit| self.socket.send(transmit)),
        }
    }

    pub(super) fn drop_waiting(&mut self) {
        for incoming in self.acceptor.take().into_iter().flat_map(|acceptor| acceptor.waiting) {
            self.quic.ignore(incoming);
        }
    }
}
