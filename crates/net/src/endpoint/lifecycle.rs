//! How connections begin and end.
//!
//! A handshake backs off exponentially, and one that succeeds late starts with a wrong idea of the round trip.
//! So a host that does not answer is dialled again at a fixed interval, and the earlier attempts stay open in
//! case the path is merely long. The first attempt that is answered is used.

use std::collections::hash_map::Entry;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use quinn_proto::crypto::rustls::QuicClientConfig;
use quinn_proto::{ClientConfig, ConnectionHandle, EndpointEvent, VarInt};
use statite_sky::ProcessId;

use super::route::Route;
use super::timing::{
    ANSWER_TIMEOUT, DIAL_INTERVAL, HANDSHAKE_TIMEOUT, KEEP_DIALLING_FOR, SIMULTANEOUS_DIAL_TIME,
};
use super::{Endpoint, SendError};
use crate::address::Plane;
use crate::congestion::AckState;
use crate::event::{Event, Peer};
use crate::identity::Identity;
use crate::lanes::Malformed;
use crate::link::{Link, Stage};
use crate::rejection::{DUPLICATE_HOST, Rejection};

const MAX_CONNECTIONS_PER_PEER: usize = 4;

/// The hosts that are being dialled. `flush` checks them at `due`.
#[derive(Default)]
pub(super) struct PendingDials {
    hosts: Vec<ProcessId>,
    pub due: Option<Instant>,
}

impl PendingDials {
    fn add(&mut self, host: ProcessId, due: Instant) {
        if !self.hosts.contains(&host) {
            self.hosts.push(host);
        }
        self.due = Some(self.due.map_or(due, |earlier| earlier.min(due)));
    }
}

pub(super) enum CloseReason {
    Lost,
    Rejected(Rejection),
    /// The peer has a host's credential, and is not the process that answers at that host's address.
    Duplicate,
}

impl From<Malformed> for CloseReason {
    fn from(_: Malformed) -> Self {
        Self::Lost
    }
}

impl Endpoint {
    /// The route to a peer. If the peer is a host and is not connected, the next flush dials it.
    pub(super) fn route(&mut self, peer: Peer) -> Result<&mut Route, SendError> {
        let process = self.process_of(peer);
        let route = match (self.routes.entry(peer), process) {
            (Entry::Occupied(entry), _) => entry.into_mut(),
            (Entry::Vacant(entry), Some(host)) => {
                self.config.book.address(host, self.config.plane).ok_or(SendError::UnknownHost(host))?;
                entry.insert(Route::new(self.config.rate, Instant::now()))
            }
            (Entry::Vacant(_), _) => return Err(SendError::NotConnected),
        };
        if let (None, Some(host)) = (route.current(), process) {
            route.wanted_at = Instant::now();
            self.pending_dials.add(host, route.dial_after);
        }
        Ok(route)
    }

    pub(super) fn dial_pending(&mut self, now: Instant) {
        for host in std::mem::take(&mut self.pending_dials).hosts {
            if let Some(again) = self.dial_if_due(host, now) {
                self.pending_dials.add(host, again);
            }
        }
    }

    /// Dials if that is due. Returns when to check again, unless the host is connected or given up.
    fn dial_if_due(&mut self, host: ProcessId, now: Instant) -> Option<Instant> {
        let peer = self.peer_for(host);
        let route = self.routes.get_mut(&peer).filter(|route| route.current().is_none())?;
        if now < route.dial_after {
            return Some(route.dial_after);
        }
        if self.acceptor.is_some() && self.config.plane == Plane::Live && route.drop_stale_queues(now) {
            self.events.push(Event::Disconnected(peer));
        }
        let (again, answer_timeout) =
            (now + route.back_off.interval(now), route.back_off.answer_timeout(now));
        route.dial_after = again;
        let answering = route.attempts.iter().map(|&handle| self.links.get(handle)).any(|link| {
            link.stage == Stage::Dialling { host, heard: true } && now < link.since + answer_timeout
        });
        if now < route.wanted_at + KEEP_DIALLING_FOR && !answering {
            self.dial(host, now);
        } else if route.attempts.is_empty() {
            if !route.is_empty() {
                self.events.push(Event::Disconnected(peer));
            }
            self.routes.remove(&peer);
            return None;
        }
        Some(again)
    }

    /// A packet of a handshake has come that belongs to no connection.
    pub(super) fn on_late_answer(&mut self, from: SocketAddr, now: Instant) {
        let host = self.pending_dials.hosts.iter().find(|&&host| self.address_of(host) == Some(from));
        if let Some(route) = host.map(|&host| self.peer_for(host)).and_then(|peer| self.routes.get_mut(&peer))
        {
            route.back_off.on_late_answer(now);
        }
    }

    pub(super) fn handshake_deadline(&self, handle: ConnectionHandle, now: Instant) -> Option<Instant> {
        let link = self.links.get(handle);
        match link.stage {
            Stage::Dialling { host, heard: false } => {
                let route = self.routes.get(&self.peer_for(host));
                Some(link.since + route.map_or(ANSWER_TIMEOUT, |it| it.back_off.answer_timeout(now)))
            }
            Stage::Dialling { heard: true, .. }
            | Stage::Checking { .. }
            | Stage::Calling(_)
            | Stage::Accepting => Some(link.since + HANDSHAKE_TIMEOUT),
            Stage::Open(_) => None,
        }
    }

    pub(super) fn address_of(&self, host: ProcessId) -> Option<SocketAddr> {
        Some(self.as_reported(self.config.book.address(host, self.config.plane)?))
    }

    /// An IPv6 socket reports an IPv4 peer by its mapped address.
    pub(super) fn as_reported(&self, address: SocketAddr) -> SocketAddr {
        match address {
            SocketAddr::V4(it) if self.local_address().is_ipv6() => {
                (it.ip().to_ipv6_mapped(), it.port()).into()
            }
            address => address,
        }
    }

    fn dial(&mut self, host: ProcessId, now: Instant) {
        let stage = Stage::Dialling { host, heard: false };
        if let Some(handle) = self.begin_handshake(host, self.dialling.clone(), stage, now) {
            self.routes.entry(self.peer_for(host)).and_modify(|route| route.attempts.push(handle));
        }
    }

    pub(super) fn begin_handshake(
        &mut self,
        host: ProcessId,
        tls: Arc<QuicClientConfig>,
        stage: Stage,
        now: Instant,
    ) -> Option<ConnectionHandle> {
        self.connect_to((Identity::Host(host), self.address_of(host)?), tls, stage, now)
    }

    pub(super) fn connect_to(
        &mut self,
        (callee, address): (Identity, SocketAddr),
        tls: Arc<QuicClientConfig>,
        stage: Stage,
        now: Instant,
    ) -> Option<ConnectionHandle> {
        let ack_state = Arc::new(AckState::default());
        let mut config = ClientConfig::new(tls);
        config.transport_config(self.config.quic_transport(ack_state.clone()));
        let connected = self.quic.connect(now, config, address, &callee.dns_name());
        let (handle, quic) =
            connected.inspect_err(|error| tracing::warn!(%callee, %address, %error, "cannot dial")).ok()?;
        self.links.insert(handle, Link::new(quic, ack_state, stage, now));
        Some(handle)
    }

    /// Takes a connection into use once its peer has been accepted.
    pub(super) fn open(&mut self, handle: ConnectionHandle, now: Instant) -> Result<(), CloseReason> {
        let peer_info = self.links.get(handle).peer_info.as_ref();
        let identity = peer_info.map(|it| it.certificate.identity).filter(|&it| self.admits(it));
        let is_shared = self.links.get(handle).shared.is_some() && self.acceptor.is_some();
        self.numbered += 1;
        let peer = match identity.ok_or(CloseReason::Lost)? {
            Identity::Station(_) if is_shared && !self.config.is_site_link => Peer::Shared(self.numbered),
            _ if is_shared => return Err(CloseReason::Lost),
            Identity::Host(process) => self.peer_for(process),
            Identity::Client(grant) => Peer::Client(grant),
            Identity::Forwarder { site, .. } => Peer::Forwarder(site),
            Identity::Station(station) => Peer::Station(station),
            Identity::Operator => Peer::Operator(self.numbered),
            Identity::Api => Peer::Api(self.numbered),
        };
        let link = self.links.get_mut(handle);
        match link.stage {
            Stage::Accepting => self.acceptor.iter_mut().for_each(|it| it.forget(handle)),
            Stage::Dialling { host, .. } if identity == Some(Identity::Host(host)) => {}
            Stage::Calling(station) if identity == Some(Identity::Station(station)) => {}
            _ => return Err(CloseReason::Lost),
        }
        (link.stage, link.since) = (Stage::Open(peer), now);
        self.set_up_own_packets(handle, now);

        let do_both_dial = self.config.is_site_link || self.process_of(peer).is_some();
        let route = self.routes.entry(peer).or_insert_with(|| Route::new(self.config.rate, now));
        (route.back_off, route.unsent_since) = Default::default();
        route.dial_after = route.dial_after.min(now + DIAL_INTERVAL);
        let attempts = std::mem::take(&mut route.attempts);
        let mut replaced = route.open.clone();
        route.open.push(handle);
        match peer {
            _ if do_both_dial && replaced.len() < MAX_CONNECTIONS_PER_PEER => {
                replaced.retain(|&old| self.links.get(old).since + SIMULTANEOUS_DIAL_TIME < now);
            }
            _ if do_both_dial => {}
            Peer::Forwarder(_) => {}
            Peer::Station(_) => {
                route.open.rotate_right(1);
                route.drop_queues();
                self.events.extend(replaced.first().map(|_| Event::Disconnected(peer)));
                replaced = replaced.into_iter().skip(MAX_CONNECTIONS_PER_PEER - 1).collect();
                // This starts the probes that tell a restart from a second process.
                self.send_to_duplicates(peer, &[]);
            }
            _ => replaced = replaced.into_iter().skip(MAX_CONNECTIONS_PER_PEER - 1).collect(),
        }
        attempts.into_iter().filter(|&other| other != handle).for_each(|other| self.discard(other, now));
        replaced.into_iter().for_each(|old| self.end(old, CloseReason::Lost, now));
        self.events.push(Event::Connected(peer));
        // Data can overtake the end of the handshake, and its events have then been ignored.
        Ok(self.links.touch(handle).accept_streams(peer, &mut self.events)?)
    }

    /// Cells share host numbers, so a process of another cell would pass for a host that has lost its
    /// disk. Only the processes of one host may speak across cells, and they are told apart from hosts.
    fn admits(&self, identity: Identity) -> bool {
        let is_live = self.config.plane == Plane::Live;
        match (self.config.credential.identity(), identity) {
            (Identity::Station(own), Identity::Station(other)) => {
                self.config.is_site_link && own.site == other.site && own != other
            }
            _ if self.config.is_site_link => false,
            (Identity::Operator, _) | (_, Identity::Operator) => true,
            (Identity::Station(_) | Identity::Api, _) | (_, Identity::Station(_) | Identity::Api) => is_live,
            // A client whose cluster file lacks its cell gets a newer one from the first cell.
            (Identity::Host(host), Identity::Client(_)) | (Identity::Client(_), Identity::Host(host))
                if host.cell.is_first() =>
            {
                is_live
            }
            (own, Identity::Client(_) | Identity::Forwarder { .. }) => {
                is_live && own.cell() == identity.cell()
            }
            (own, Identity::Host(other)) if own.cell() == Some(other.cell) => true,
            (Identity::Host(own), Identity::Host(other)) => is_live && own.host == other.host,
            (Identity::Client(_) | Identity::Forwarder { .. }, Identity::Host(_)) => false,
        }
    }

    /// Discards a connection, and tells the owner if messages may have been lost.
    pub(super) fn end(&mut self, handle: ConnectionHandle, why: CloseReason, now: Instant) {
        let &Link { stage, used, .. } = self.links.get(handle);
        if stage == Stage::Accepting {
            let from = self.links.get(handle).quic.remote_address();
            self.note_failed_caller(from, &why);
        }
        let close_frame = match &why {
            CloseReason::Lost => None,
            CloseReason::Rejected(reason) => reason.close_frame(),
            CloseReason::Duplicate => Some((DUPLICATE_HOST, String::new())),
        };
        if let Some((code, text)) = close_frame {
            self.links.get_mut(handle).quic.close(now, code, text.into());
        }
        self.discard(handle, now);
        let peer = match stage {
            Stage::Accepting => return,
            Stage::Checking { .. } if matches!(why, CloseReason::Rejected(Rejection::Version { .. })) => {
                return;
            }
            Stage::Dialling { host, .. } | Stage::Checking { host, .. } => self.peer_for(host),
            Stage::Calling(station) => Peer::Station(station),
            Stage::Open(peer) => peer,
        };
        let process = self.process_of(peer);
        if let (CloseReason::Rejected(reason), Some(host)) = (why, process) {
            self.events.push(Event::Rejected { host, reason });
        }
        let Some(route) = self.routes.get_mut(&peer) else { return };
        route.attempts.retain(|&attempt| attempt != handle);
        if let Stage::Dialling { heard: false, .. } = stage {
            route.back_off.on_unanswered();
        }
        let Some(at) = route.open.iter().position(|&open| open == handle) else { return };
        route.open.remove(at);
        if at == 0 {
            route.drop_queues();
        }
        // A station's earlier connections cannot take over, since their lanes may have stopped in mid-message.
        let abandons = matches!(peer, Peer::Station(_) if at == 0) && !self.config.is_site_link;
        let abandoned = abandons.then(|| std::mem::take(&mut route.open));
        // A client's other connections belong to other processes or are stale. It stays connected while any of
        // them is open.
        let carries_on = matches!(peer, Peer::Client(_) | Peer::Station(_)) && !route.open.is_empty();
        if (used || at == 0) && !carries_on && !self.shared_clients.contains(peer) {
            self.events.push(Event::Disconnected(peer));
        }
        match process {
            _ if !route.open.is_empty() => {}
            // The route remembers the last attempt, so that a host that rejects us is not dialled in a tight loop.
            Some(host) if now < route.dial_after => {
                self.pending_dials.add(host, route.dial_after);
            }
            _ => drop(self.routes.remove(&peer)),
        }
        abandoned.into_iter().flatten().for_each(|other| self.discard(other, now));
    }

    /// Sends one close frame and forgets the connection. If that packet is lost, the peer's next one is
    /// answered by a stateless reset, so there is no need to linger.
    pub(super) fn discard(&mut self, handle: ConnectionHandle, now: Instant) {
        self.release_all(handle);
        let mut link = self.links.remove(handle);
        self.own_packet_names.retain(|_, named| *named != handle);
        if link.stage == Stage::Accepting {
            self.acceptor.iter_mut().for_each(|it| it.forget(handle));
        }
        link.quic.close(now, VarInt::from_u32(0), <_>::default());
        link.transmit(&mut self.socket, now);
        self.quic.handle_event(handle, EndpointEvent::drained());
    }
}
