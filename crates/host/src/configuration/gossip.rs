//! Finds the peers that have a newer configuration, and decides when a restarted host may admit clients and operators.
//!
//! A host that has just started may have missed a revocation. It cannot wait until it is sure, because it may
//! be the only host left. So it asks its neighbours for their versions, and waits up to a second for answers.
//! If it has no peer by then, it admits everybody, which lets an operator save its sessions. That is safe,
//! because serving a client takes a majority, and therefore a peer. Once the first peer connects, the host
//! ignores clients until it has caught up with that peer's configuration.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use statite_cluster::gossip::{LANE, Message};
use statite_cluster::{Cluster, ClusterFile, Stamp};
use statite_net::{CellId, Endpoint, Peer, ProcessId};

use super::Configurator;
use crate::mail::{Mail, Mailbox};
use crate::threads::{Spawner, Worker};

/// How long a host that starts waits for its neighbours.
const NEIGHBOURS_TIMEOUT: Duration = Duration::from_secs(1);
/// After this, the next peer is asked.
const OFFER_TIMEOUT: Duration = Duration::from_secs(3);
const SHORTEST_BACKOFF: Duration = Duration::from_secs(2);
const LONGEST_BACKOFF: Duration = Duration::from_secs(30);
const STORE_TIME_EVERY: Duration = Duration::from_secs(3600);

pub(crate) struct Gossip {
    /// The version that the live thread uses.
    pub cluster: Cluster,
    own: ProcessId,
    configurator: Arc<Configurator>,
    mailbox: Mailbox,
    worker: Worker,
    /// Hosts that may have a newer configuration, and have not been asked for it yet.
    ahead: BTreeMap<Peer, Stamp>,
    fetch: Option<Fetch>,
    /// Peers that have been sent this version on their current connection. It is sent only once.
    offered: BTreeSet<Peer>,
    progress: Progress,
    /// During startup: the neighbours that have not reported their version, and the deadline for them.
    awaited: Option<(Vec<ProcessId>, Instant)>,
    /// The neighbours that have not been told of this version, and when they are next dialled.
    to_notify: Vec<ProcessId>,
    dial_at: Instant,
    backoff: Duration,
    store_time_at: Instant,
}

#[derive(Clone, Copy, PartialEq)]
enum Fetch {
    Asked { peer: Peer, until: Instant },
    Learning,
}

/// How far this host has got, since it started, in catching up with a peer's configuration.
#[derive(Clone, Copy, PartialEq)]
enum Progress {
    Alone,
    Connected,
    Compared,
    CaughtUp,
}

impl Gossip {
    pub fn new(own: ProcessId, configurator: Arc<Configurator>, mailbox: Mailbox, spawner: &Spawner) -> Self {
        let (cluster, now) = (configurator.cluster(), Instant::now());
        let is_versioned = cluster.configuration.stamp.is_versioned();
        let neighbours = if is_versioned { neighbours(&cluster.file, own) } else { Vec::new() };
        Self {
            awaited: is_versioned.then(|| (neighbours.clone(), now + NEIGHBOURS_TIMEOUT)),
            to_notify: neighbours,
            cluster,
            own,
            configurator,
            mailbox,
            worker: Worker::new("configuration", spawner),
            ahead: BTreeMap::new(),
            fetch: None,
            offered: BTreeSet::new(),
            progress: Progress::Alone,
            dial_at: now,
            backoff: SHORTEST_BACKOFF,
            store_time_at: now + 2 * NEIGHBOURS_TIMEOUT,
        }
    }

    pub fn admits_clients(&self) -> bool {
        self.awaited.is_none() && matches!(self.progress, Progress::Alone | Progress::CaughtUp)
    }

    pub fn admits_operators(&self) -> bool {
        self.awaited.is_none() && self.progress != Progress::Compared
    }

    pub fn on_connected(&mut self, peer: Peer, endpoint: &mut Endpoint) {
        self.offered.remove(&peer);
        self.to_notify.retain(|&neighbour| endpoint.peer_for(neighbour) != peer);
        self.tell(peer, endpoint);
        if matches!(peer, Peer::Host(_)) && self.progress == Progress::Alone {
            self.progress = Progress::Connected;
        }
    }

    pub fn on_disconnected(&mut self, peer: Peer, endpoint: &mut Endpoint) {
        self.offered.remove(&peer);
        self.fetch.take_if(|fetch| matches!(*fetch, Fetch::Asked { peer: asked, .. } if asked == peer));
        if endpoint.is_connected(peer) {
            // The peer had two connections, and whatever was queued on the closed one is lost.
            self.tell(peer, endpoint);
        } else {
            self.ahead.remove(&peer);
        }
        if self.progress != Progress::CaughtUp && !endpoint.peers().any(|it| matches!(it, Peer::Host(_))) {
            self.progress = Progress::Alone;
        }
    }

    pub fn on_message(&mut self, from: Peer, message: Message, endpoint: &mut Endpoint) {
        let is_host = endpoint.process_of(from).is_some();
        match message {
            Message::Have(stamp) if is_host => {
                self.ahead.insert(from, stamp);
                if let Some((awaited, _)) = &mut self.awaited {
                    awaited.retain(|&neighbour| endpoint.peer_for(neighbour) != from);
                }
                if matches!(from, Peer::Host(_)) && self.progress == Progress::Connected {
                    self.progress = Progress::Compared;
                }
            }
            Message::Want if self.offered.insert(from) => {
                let (configuration, mailbox) = (self.cluster.configuration.clone(), self.mailbox.clone());
                self.worker.run(move || {
                    mailbox
                        .post(Mail::Offer { to: from, offer: Message::Offer(configuration.offer()).encode() })
                });
            }
            // An offer is accepted even after its timeout, so a slow link only delays the update.
            Message::Offer(offer) if is_host && self.worker.backlog() < 4 => {
                self.fetch = Some(Fetch::Learning);
                let (configurator, mailbox) = (self.configurator.clone(), self.mailbox.clone());
                self.worker.run(move || {
                    if let Err(error) = configurator.learn(&offer) {
                        tracing::error!(?from, %error, "cannot take a peer's configuration");
                    }
                    mailbox.post(Mail::OfferHandled);
                });
            }
            _ => {}
        }
    }

    pub fn on_offer_handled(&mut self) {
        self.fetch.take_if(|fetch| *fetch == Fetch::Learning);
    }

    /// Takes the newest version into use, and tells everybody who is connected.
    pub fn on_reconfigured(&mut self, endpoint: &mut Endpoint) {
        self.cluster = self.cluster.newest();
        self.offered.clear();
        endpoint.peers().collect::<Vec<_>>().into_iter().for_each(|peer| self.tell(peer, endpoint));
        self.to_notify = neighbours(&self.cluster.file, self.own);
        self.to_notify.retain(|&neighbour| !endpoint.is_connected(endpoint.peer_for(neighbour)));
        (self.dial_at, self.backoff) = (Instant::now(), SHORTEST_BACKOFF);
    }

    pub fn poll(&mut self, now: Instant, endpoint: &mut Endpoint) {
        self.configurator.check_clock();
        self.fetch.take_if(|fetch| matches!(*fetch, Fetch::Asked { until, .. } if until <= now));
        while self.fetch.is_none()
            && let Some((peer, stamp)) = self.ahead.pop_first()
        {
            if self.stamp().may_lack(&stamp) && endpoint.send(peer, LANE, Message::Want.encode()).is_ok() {
                self.fetch = Some(Fetch::Asked { peer, until: now + OFFER_TIMEOUT });
            }
        }
        self.awaited
            .take_if(|(awaited, until)| *until <= now || (awaited.is_empty() && self.fetch.is_none()));
        if self.progress == Progress::Compared && self.fetch.is_none() && self.awaited.is_none() {
            self.progress = Progress::CaughtUp;
        }

        if !self.to_notify.is_empty() && self.dial_at <= now {
            // Sending a datagram, even an empty one, dials a host that is not connected.
            self.to_notify.iter().for_each(|&it| _ = endpoint.send_datagram(endpoint.peer_for(it), &[]));
            (self.dial_at, self.backoff) = (now + self.backoff, (2 * self.backoff).min(LONGEST_BACKOFF));
        }
        if self.stamp().is_versioned() && self.store_time_at <= now {
            let is_agreed = self.configurator.agreed_time().is_some();
            self.store_time_at = now + if is_agreed { STORE_TIME_EVERY } else { LONGEST_BACKOFF };
            let configurator = self.configurator.clone();
            self.worker.run(move || configurator.store_time());
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        let offer = if let Some(Fetch::Asked { until, .. }) = self.fetch { Some(until) } else { None };
        let dial = (!self.to_notify.is_empty()).then_some(self.dial_at);
        let store = self.stamp().is_versioned().then_some(self.store_time_at);
        [offer, dial, store, self.awaited.as_ref().map(|it| it.1)].into_iter().flatten().min()
    }

    /// Sends this host's stamp. Hosts of this cell always get it, because a host that is starting waits for it.
    fn tell(&self, peer: Peer, endpoint: &mut Endpoint) {
        let is_concerned = match peer {
            Peer::Host(_) => true,
            Peer::OtherCell(_) | Peer::Client(_) | Peer::Forwarder(_) => self.stamp().is_versioned(),
            Peer::Operator(_) => false,
        };
        if is_concerned && endpoint.is_connected(peer) {
            let _ = endpoint.send(peer, LANE, Message::Have(self.stamp()).encode());
        }
    }

    fn stamp(&self) -> Stamp {
        self.cluster.configuration.stamp
    }
}

/// The processes that this one compares stamps with, at startup and after each change: the previous host, the
/// next two hosts, and this host's next cell. Updates thus reach hosts that have no session, and so no other
/// connection.
fn neighbours(file: &ClusterFile, own: ProcessId) -> Vec<ProcessId> {
    let mut ring = file.book.host_ids();
    let after_own = ring.partition_point(|&host| host <= own.host);
    ring.rotate_left(after_own);
    let others =
        || ring.iter().map(|host| host.in_cell(own.cell)).filter(|&it| it != own && file.is_usable(it));
    let next_cell = own.host.in_cell(CellId((own.cell.0 + 1) % file.book.cells()));
    let all: BTreeSet<_> = others().take(2).chain(others().next_back()).chain([next_cell]).collect();
    all.into_iter().filter(|&it| it != own && file.is_usable(it)).collect()
}
