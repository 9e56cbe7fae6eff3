//! Keeping a client's configuration as new as the hosts'.

use std::net::SocketAddr;
use std::thread;
use std::time::{Duration, Instant};

use rand::seq::SliceRandom;
use statite_cluster::gossip::Message;
use statite_cluster::{Cluster, Signed, Stamp};
use statite_net::{
    Authority, BindError, CellId, Config, Credential, Endpoint, Event, HostId, Rejection, Trust,
};

/// A client that has reached no host for this long may be looking for them by old orbits, old addresses or a wrong clock.
const SEARCH_AFTER: Duration = Duration::from_secs(2);
/// The same for one that has never reached a host. Its clock has not been checked, and it is soon due to report a refusal.
const FIRST_SEARCH_AFTER: Duration = Duration::from_millis(300);
const FIRST_SEARCH_HOSTS: usize = 32;
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(1500);
const CATCH_UP_HOSTS: usize = 16;

/// For a program with an endpoint of its own. New versions become available through [`Cluster::newest`].
pub struct Updates {
    /// The host that last reported a newer configuration.
    ahead: Option<(HostId, Stamp)>,
    began: Instant,
    connected_at: Option<Instant>,
}

impl Updates {
    pub fn new(now: Instant) -> Self {
        Self { ahead: None, began: now, connected_at: None }
    }

    pub fn on_message(&mut self, host: HostId, bytes: &[u8], cluster: &Cluster, endpoint: &mut Endpoint) {
        match Message::decode(bytes) {
            Some(Message::Have(stamp)) if cluster.configuration.stamp.may_lack(&stamp) => {
                self.ahead = Some((host, stamp));
                self.ask(Instant::now(), &cluster.newest(), endpoint);
            }
            Some(Message::Offer(offer)) if self.ahead.take().is_some() => {
                let (cluster, thread) =
                    (cluster.clone(), thread::Builder::new().name("statite-update".into()));
                if let Err(error) = thread.spawn(move || learn(&cluster, &offer)) {
                    tracing::warn!(%error, "cannot start a thread to read the cluster's new configuration");
                }
            }
            _ => {}
        }
    }

    /// To be called about once a second, with the newest version.
    pub fn poll(&mut self, now: Instant, is_sky_empty: bool, cluster: &Cluster, endpoint: &mut Endpoint) {
        self.ask(now, cluster, endpoint);
        self.search(now, is_sky_empty, cluster, endpoint);
    }

    fn ask(&mut self, now: Instant, cluster: &Cluster, endpoint: &mut Endpoint) {
        let own = cluster.configuration.stamp;
        self.ahead.take_if(|(host, stamp)| !own.may_lack(stamp) || !endpoint.is_connected(*host));
        if let Some((host, _)) = self.ahead.filter(|_| cluster.take_turn_to_ask(now)) {
            let _ = endpoint.send_datagram(host, &Message::Want.encode());
        }
    }

    /// Dials other hosts if none has been reached for a while, or if none seems to be in range.
    fn search(&mut self, now: Instant, is_sky_empty: bool, cluster: &Cluster, endpoint: &mut Endpoint) {
        if endpoint.peers().next().is_some() {
            self.connected_at = Some(now);
            return;
        }
        let (due, hosts) = match self.connected_at {
            None if now < self.began + SEARCH_AFTER => (self.began + FIRST_SEARCH_AFTER, FIRST_SEARCH_HOSTS),
            at => (at.unwrap_or(self.began) + SEARCH_AFTER, 1),
        };
        let is_due = is_sky_empty || now >= due;
        if cluster.configuration.stamp.is_versioned() && is_due && cluster.take_turn_to_ask(now) {
            let mut any = cluster.file.book.host_ids();
            any.shuffle(&mut rand::rng());
            for host in any.into_iter().take(hosts) {
                let _ = endpoint.connect(host);
            }
        }
    }
}

/// What a client trusts. Its token may be from a key that its configuration lacks, and then so may the hosts'
/// credentials be. That key does not sign the configuration here until one that is trusted has added it.
pub(crate) fn trust_for(cluster: &Cluster, token: &Credential) -> Trust {
    let mut trust = cluster.file.trust();
    let is_unknown =
        |it: &&Authority| !trust.authorities.contains(it) && !trust.retired.contains(&it.fingerprint());
    let issuer = token.issuer().filter(is_unknown).cloned();
    trust.authorities.extend(issuer);
    trust
}

/// Asks some hosts for a newer configuration and waits up to 1.5 s for it, for a token that names a site, a cell or a
/// key that `cluster` lacks. Every host has a process in the first cell.
///
/// Returns whether the token is worthless: it is damaged, or every host that was asked and is in range has refused it.
/// Fewer may just have missed its key.
pub fn catch_up(cluster: &Cluster, token: &Credential, bind: Option<SocketAddr>) -> bool {
    let config = Config { trust: trust_for(cluster, token).into(), ..cluster.caller(bind, token.clone()) };
    let mut endpoint = match Endpoint::bind(config) {
        Ok(endpoint) => endpoint,
        Err(error) => return matches!(error, BindError::Credential { .. }),
    };
    let (sky, began) = (&cluster.sky, Instant::now());
    let overhead: Vec<_> = sky.sites().flat_map(|site| sky.in_range(site, cluster.sky_time(began))).collect();
    let mut hosts = cluster.file.book.host_ids();
    let is_overhead = |host| overhead.iter().any(|window| window.host == host);
    hosts.retain(|host| !cluster.file.revoked.hosts.contains(host));
    hosts.shuffle(&mut rand::rng());
    hosts.sort_by_cached_key(|&host| !is_overhead(host));
    let own_cell = token.identity().cell().filter(|cell| cell.0 < cluster.file.book.cells());
    let cell = own_cell.unwrap_or(CellId::FIRST);
    let mut awaited: Vec<_> = hosts.into_iter().take(CATCH_UP_HOSTS).map(|it| it.in_cell(cell)).collect();
    // Sending a datagram, even an empty one, dials a host.
    awaited.iter().for_each(|&it| _ = endpoint.send_datagram(endpoint.peer_for(it), &[]));

    let in_range: Vec<_> = awaited.iter().copied().filter(|it| is_overhead(it.host)).collect();
    let (mut events, mut refusing) = (Vec::new(), Vec::new());
    while began.elapsed() < CATCH_UP_TIMEOUT && !awaited.is_empty() {
        endpoint.flush();
        endpoint.wait(Some(began + CATCH_UP_TIMEOUT));
        endpoint.receive(&mut events);
        for event in events.drain(..) {
            if let Event::Rejected { host, reason } = &event {
                awaited.retain(|it| it != host);
                // A host whose key or version is not known here has said nothing about the token.
                if !matches!(
                    reason,
                    Rejection::PeerCredential(_)
                        | Rejection::Version { .. }
                        | Rejection::PeerOutdated { .. }
                        | Rejection::OwnBuildOutdated(_)
                ) {
                    refusing.push(*host);
                }
            }
            let Event::Message { from, bytes, .. } = event else { continue };
            match Message::decode(&bytes) {
                Some(Message::Have(stamp)) if cluster.configuration.stamp.may_lack(&stamp) => {
                    let _ = endpoint.send_datagram(from, &Message::Want.encode());
                }
                Some(Message::Offer(offer)) => {
                    learn(cluster, &offer);
                    return false;
                }
                _ => {}
            }
        }
    }
    !in_range.is_empty() && in_range.iter().all(|it| refusing.contains(it))
}

/// A client whose cell has been removed has nobody to dial, so only the first cell can say that it is back.
pub(crate) fn look_for_removed_cell(
    now: Instant,
    cluster: &Cluster,
    token: &Credential,
    bind: Option<SocketAddr>,
) {
    let is_removed = token.identity().cell().is_some_and(|cell| cell.0 >= cluster.file.book.cells());
    if is_removed && cluster.take_turn_to_ask(now) {
        let (cluster, token) = (cluster.clone(), token.clone());
        let thread = thread::Builder::new().name("statite-update".into());
        if let Err(error) = thread.spawn(move || catch_up(&cluster, &token, bind)) {
            tracing::warn!(%error, "cannot start a thread to ask for the cluster's configuration");
        }
    }
}

fn learn(cluster: &Cluster, offer: &[Signed]) {
    match cluster.learn(offer) {
        Ok(true) => {
            tracing::info!(version = cluster.newest().file.version, "the cluster's configuration has changed")
        }
        Ok(false) => {}
        Err(error) => tracing::warn!(%error, "cannot take a host's configuration"),
    }
}
