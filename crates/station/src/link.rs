//! The link between a site's stations. It only makes outputs leave sooner, so anything on it may be lost.
//!
//! A station that cannot reach another tells it its own address through the hosts, and that one calls. Both must then
//! prove their credentials, so a wrong address costs only time.

use std::collections::BTreeMap;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use bytes::Bytes;
use statite_admin::LinkState;
use statite_cluster::Cluster;
use statite_net::{BindError, Config, Credential, Endpoint, Event, Peer, StationId};
use statite_protocol::wire::{self, Vouch};

/// An idle link carries an empty datagram this often.
const HEARTBEAT_EVERY: Duration = Duration::from_millis(100);
const CUT_AFTER: Duration = Duration::from_secs(1);
const CALL_EVERY: Duration = Duration::from_millis(500);
/// A link that has never been up is not reported as cut for this long.
const CONNECT_WITHIN: Duration = Duration::from_secs(3);
/// So many are sure to fit one packet.
const VOUCHES_AT_ONCE: usize = 24;

/// What has arrived, each list with its sender's number.
pub(crate) type Vouches = Vec<(u32, Vec<Vouch>)>;

#[derive(Clone, Debug, Default)]
pub struct LinkSettings {
    /// The UDP address at which the site's other stations reach this one. The default is any port of the address from
    /// which hosts are called.
    pub listen: Option<SocketAddr>,
    /// Where to call other stations, by number, whatever they give as their addresses.
    pub addresses: BTreeMap<u32, SocketAddr>,
}

/// It has no thread. The dish's reads it in each round, and so does any whose clients wait for a vouch.
pub(crate) struct SiteLink {
    state: Mutex<State>,
    /// The endpoint's socket, on which readers sleep without the lock.
    socket: OwnedFd,
}

struct State {
    endpoint: Endpoint,
    fixed_addresses: BTreeMap<u32, SocketAddr>,
    /// The site's other stations that are listed and not revoked.
    others: BTreeMap<StationId, Other>,
    heartbeat_at: Instant,
    events: Vec<Event>,
}

struct Other {
    address: Option<SocketAddr>,
    listed_at: Instant,
    heard_at: Option<Instant>,
    call_at: Instant,
}

impl AsFd for SiteLink {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl Other {
    fn is_up(&self, now: Instant) -> bool {
        self.heard_at.is_some_and(|at| now < at + CUT_AFTER)
    }
}

impl SiteLink {
    /// The link follows the trust, the credential and the time of `uplink`, which calls hosts.
    pub fn bind(
        cluster: &Cluster,
        credential: &Credential,
        uplink: &Endpoint,
        settings: LinkSettings,
    ) -> Result<Self, BindError> {
        let address = settings.listen.unwrap_or(SocketAddr::new(uplink.local_address().ip(), 0));
        let config = cluster.caller(Some(address), credential.clone());
        let endpoint = Endpoint::bind(Config { is_site_link: true, shared: uplink.shared(), ..config })?;
        let socket =
            endpoint.as_fd().try_clone_to_owned().map_err(|source| BindError::Socket { address, source })?;
        let state = State {
            endpoint,
            fixed_addresses: settings.addresses,
            others: BTreeMap::new(),
            heartbeat_at: Instant::now(),
            events: Vec::new(),
        };
        Ok(Self { state: state.into(), socket })
    }

    /// Nothing is taken from any other station, or sent to one.
    pub fn set_others(&self, listed: impl Iterator<Item = StationId>) {
        let (state, now) = (&mut *self.lock(), Instant::now());
        let mut before = std::mem::take(&mut state.others);
        for id in listed {
            let address = state.fixed_addresses.get(&id.number).copied();
            let new = Other { address, listed_at: now, heard_at: None, call_at: now };
            state.others.insert(id, before.remove(&id).unwrap_or(new));
        }
        before.into_keys().for_each(|id| state.endpoint.disconnect(Peer::Station(id)));
    }

    /// The address to give the others, if any is out of reach. `host` is that of a host which is connected.
    pub fn address_to_give(&self, host: SocketAddr) -> Option<SocketAddr> {
        let (state, now) = (self.lock(), Instant::now());
        state.others.values().find(|it| !it.is_up(now))?;
        let own = state.endpoint.local_address();
        drop(state);
        // This sends nothing. The kernel only says which of this machine's addresses it would use.
        let route = UdpSocket::bind((own.ip(), 0)).ok()?;
        let local = route.connect(host).and_then(|()| route.local_addr()).map_or(own.ip(), |it| it.ip());
        (!local.is_unspecified()).then(|| SocketAddr::new(local.to_canonical(), own.port()))
    }

    /// A station has given its address. A new one is called without waiting for the next attempt.
    pub fn on_address(&self, from: StationId, address: SocketAddr) {
        let (state, now) = (&mut *self.lock(), Instant::now());
        if let Some(other) = state.others.get_mut(&from)
            && !state.fixed_addresses.contains_key(&from.number)
            && other.address.replace(address) != Some(address)
        {
            other.call_at = now;
        }
        state.flush(now);
    }

    /// To each of the others that is connected.
    pub fn send(&self, vouches: &[Vouch]) {
        if vouches.is_empty() {
            return;
        }
        let State { endpoint, others, .. } = &mut *self.lock();
        for bytes in vouches.chunks(VOUCHES_AT_ONCE).map(|it| wire::encode(&it)) {
            for &id in others.keys() {
                let _ = endpoint.send_datagram(Peer::Station(id), &bytes);
            }
        }
        endpoint.flush();
    }

    /// Sends what is due, and returns when it must be called again at the latest.
    pub fn flush(&self) -> Instant {
        let mut state = self.lock();
        state.flush(Instant::now());
        state.endpoint.next_deadline().into_iter().fold(state.heartbeat_at, Instant::min)
    }

    pub fn receive(&self) -> Vouches {
        self.lock().receive()
    }

    /// `None` if another thread is using the link. That one may have lost its core in a system call.
    pub fn try_receive(&self) -> Option<Vouches> {
        self.state.try_lock().ok().map(|mut it| it.receive())
    }

    pub fn states(&self) -> BTreeMap<u32, LinkState> {
        let now = Instant::now();
        let state_of = |other: &Other| match other.address {
            _ if other.is_up(now) => LinkState::Up,
            _ if other.heard_at.is_none() && now < other.listed_at + CONNECT_WITHIN => LinkState::Connecting,
            address => LinkState::Cut(address),
        };
        self.lock().others.iter().map(|(id, other)| (id.number, state_of(other))).collect()
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no thread panics with the lock")
    }
}

impl State {
    fn receive(&mut self) -> Vouches {
        let (Self { endpoint, others, events, .. }, now, mut messages) = (self, Instant::now(), Vec::new());
        endpoint.receive(events);
        for event in events.drain(..) {
            let (id, bytes) = match event {
                Event::Datagram { from: Peer::Station(id), bytes, .. } => (id, bytes),
                Event::Connected(Peer::Station(id)) => (id, Bytes::new()),
                _ => continue,
            };
            if let Some(other) = others.get_mut(&id) {
                other.heard_at = Some(now);
                messages.extend(wire::decode(&bytes).ok().map(|it| (id.number, it)));
            }
        }
        messages
    }

    fn flush(&mut self, now: Instant) {
        let is_beat_due = now >= self.heartbeat_at;
        if is_beat_due {
            self.heartbeat_at = now + HEARTBEAT_EVERY;
        }
        for (&id, other) in &mut self.others {
            let is_connected = other.is_up(now) && self.endpoint.is_connected(Peer::Station(id));
            if let Some(address) = other.address.filter(|_| !is_connected && now >= other.call_at) {
                other.call_at = now + CALL_EVERY;
                self.endpoint.call_station(id, address);
            } else if is_beat_due {
                let _ = self.endpoint.send_datagram(Peer::Station(id), &[]);
            }
        }
        self.endpoint.flush();
    }
}
