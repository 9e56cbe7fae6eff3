//! The forwarder: a second route between the hosts that are in range of one site.
//!
//! It dials them as a client would, so it needs no address of its own, and passes on envelopes that it can
//! neither read nor forge. Hosts send every message over the mesh as well, so killing it costs only time.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use statite_client::{Cluster, Updates};
use statite_cluster::gossip;
use statite_net::{
    BindError, CellId, Credential, Endpoint, Event, HostId, Identity, Invalid, Peer, Shared, SiteName,
};
use statite_sys::{Slices, prefer};

/// Also how soon a host that has risen or restarted is called.
const REFRESH_EVERY: Duration = Duration::from_millis(250);
/// A copy that has waited behind this much would come no sooner than by the mesh.
const QUEUE_BYTES: usize = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub enum ForwarderError {
    #[error("this is the credential of {0}; issue a forwarder's with `statite keys forwarder`")]
    NotAForwarder(Identity),
    #[error("hosts would not accept the credential: {0}")]
    Invalid(#[from] Invalid),
    #[error("the credential is for site {0:?}, which the cluster file does not have; get a newer one")]
    NoSuchSite(SiteName),
    #[error("the credential is for cell {0}, which the cluster file does not have; get a newer one")]
    NoSuchCell(CellId),
    #[error(transparent)]
    Bind(#[from] BindError),
}

/// Serves one cell at one site.
pub struct Forwarder {
    cluster: Cluster,
    updates: Updates,
    site: SiteName,
    endpoint: Endpoint,
    net: Shared,
    in_range: Vec<HostId>,
}

impl Forwarder {
    /// `bind` is the local address from which hosts are called, if not the cluster file's.
    pub fn bind(
        cluster: Cluster,
        credential: Credential,
        bind: Option<SocketAddr>,
    ) -> Result<Self, ForwarderError> {
        let Identity::Forwarder { site, cell } = credential.identity() else {
            return Err(ForwarderError::NotAForwarder(credential.identity()));
        };
        cluster.file.trust().check(&credential)?;
        cluster.sky.site_named(&site).ok_or(ForwarderError::NoSuchSite(site))?;
        if cell.0 >= cluster.file.book.cells() {
            return Err(ForwarderError::NoSuchCell(cell));
        }
        let mut config = cluster.caller(bind.or(cluster.file.site_binds.get(&site).copied()), credential);
        config.queue_bytes = QUEUE_BYTES;
        let (net, updates) = (config.shared.clone(), Updates::new(Instant::now()));
        Ok(Self { endpoint: Endpoint::bind(config)?, net, cluster, updates, site, in_range: Vec::new() })
    }

    /// Serves until the process ends.
    pub fn serve(mut self) -> ! {
        prefer(Slices::Short);
        let (mut events, mut refresh_at) = (Vec::new(), Instant::now());
        loop {
            if Instant::now() >= refresh_at {
                self.follow_sky();
                self.follow_configuration();
                refresh_at = Instant::now() + REFRESH_EVERY;
            }
            self.endpoint.flush();
            self.endpoint.wait(Some(refresh_at));
            self.endpoint.receive(&mut events);
            events.drain(..).for_each(|event| self.on_event(event));
        }
    }

    fn on_event(&mut self, event: Event) {
        match event {
            Event::Message { from: Peer::Host(host), lane: gossip::LANE, bytes } => {
                self.updates.on_message(host, &bytes, &self.cluster, &mut self.endpoint)
            }
            Event::Message { from: Peer::Host(host), bytes, .. } => _ = self.endpoint.forward(host, bytes),
            Event::Connected(Peer::Host(host)) => tracing::info!(%host, "connected"),
            Event::Rejected { host, reason } => tracing::warn!(%host, %reason, "rejected"),
            _ => {}
        }
    }

    fn follow_configuration(&mut self) {
        let newest = self.cluster.newest();
        if newest.configuration.stamp != self.cluster.configuration.stamp {
            self.net.set_cluster(newest.file.book.clone(), newest.file.trust());
            self.cluster = newest;
        }
        self.cluster.check_clock(&self.net);
        self.updates.poll(Instant::now(), self.in_range.is_empty(), &self.cluster, &mut self.endpoint);
    }

    fn follow_sky(&mut self) {
        let (sky, now) = (&self.cluster.sky, self.cluster.sky_time(Instant::now()));
        let windows = sky.site_named(&self.site).map_or_else(Vec::new, |site| sky.in_range(site, now));
        let in_range: Vec<_> = windows.iter().map(|window| window.host).collect();
        for &set in self.in_range.iter().filter(|host| !in_range.contains(host)) {
            self.endpoint.disconnect(set);
        }
        // An empty datagram dials a host that is not connected, and detects one that has restarted.
        in_range.iter().for_each(|&host| _ = self.endpoint.send_datagram(host, &[]));
        self.in_range = in_range;
    }
}
