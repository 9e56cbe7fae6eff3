//! The ground terminal: a site's sessions at one fixed WebSocket address, for headsets and browsers.
//!
//! Each connection gets a client of its own, in an event loop. The terminal stores nothing and confirms
//! nothing by itself, so killing it costs only time. `docs/terminal-protocol.md` has the protocol.
//!
//! A [`Forwarder`] may run beside it. A station includes both.

mod arrivals;
mod bridge;
mod event_loop;
mod forwarder;
mod http;
mod kept_outputs;
mod messages;
mod meter;
mod metered;
mod opening;
mod origin;
mod page;
mod registry;
mod socket;
mod transients;
mod uplink;

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use statite_client::{Cluster, LocalStation};
use statite_http::{Server, Tls};
use statite_protocol::SiteName;

use crate::event_loop::Loops;
pub use crate::forwarder::{Forwarder, ForwarderError};
pub use crate::meter::{Meters, SessionHeadsets};
pub use crate::origin::{BadOrigin, Origin};
use crate::registry::Registry;
pub use crate::uplink::Uplink;

/// Connections that have not shown a good token yet. Beyond this, each new one closes an earlier one.
const MAX_WITHOUT_TOKEN: usize = 256;

#[derive(Clone, Debug)]
pub struct Settings {
    /// The TCP address for headsets.
    pub listen: SocketAddr,
    /// The only site whose tokens are accepted; with `None`, any site's.
    pub site: Option<SiteName>,
    /// The local UDP address from which hosts are called, if not the cluster file's.
    pub bind: Option<SocketAddr>,
    /// Whose pages may connect, beside the terminal's own when it is opened by its address.
    pub origins: Vec<Origin>,
    /// The site's other stations. Their pages may connect too, and this one's page goes on there if this one fails.
    pub other_stations: Vec<Origin>,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot listen on {address}: {cause}")]
pub struct ListenError {
    address: SocketAddr,
    cause: io::Error,
}

pub struct Terminal {
    server: Server,
    shared: Shared,
}

struct Shared {
    cluster: Cluster,
    settings: Settings,
    registry: Registry,
    loops: Loops,
    meters: Option<Meters>,
    station: Option<Arc<dyn LocalStation>>,
    catching_up: parking_lot::Mutex<()>,
}

impl Terminal {
    pub fn bind(cluster: Cluster, settings: Settings) -> Result<Self, ListenError> {
        let address = settings.listen;
        let server = TcpListener::bind(address).and_then(|listener| Server::new(listener, MAX_WITHOUT_TOKEN));
        let server = server.map_err(|cause| ListenError { address, cause })?;
        Ok(Self {
            server,
            shared: Shared {
                cluster,
                settings,
                registry: Registry::default(),
                loops: Loops::default(),
                meters: None,
                station: None,
                catching_up: <_>::default(),
            },
        })
    }

    /// With a certificate, it serves only over TLS.
    pub fn with_tls(self, tls: Option<Arc<Tls>>) -> Self {
        Self { server: self.server.with_tls(tls), ..self }
    }

    /// Its headsets then share the station's connections.
    pub fn at_station(mut self, station: Arc<dyn LocalStation>) -> Self {
        self.shared.station = Some(station);
        self
    }

    /// Its headsets' inputs are then timed.
    pub fn with_meters(mut self, meters: Meters) -> Self {
        self.shared.meters = Some(meters);
        self
    }

    pub fn address(&self) -> SocketAddr {
        self.server.address()
    }

    /// Serves until the process ends.
    pub fn serve(self) -> ! {
        // A full terminal needs more than the usual 1,024 descriptors. With fewer it takes fewer headsets.
        let _ = getrlimit(Resource::RLIMIT_NOFILE)
            .and_then(|(_, most)| setrlimit(Resource::RLIMIT_NOFILE, most, most));
        let shared = Arc::new(self.shared);
        self.server.serve(move |request| http::answer(request, &shared));
        unreachable!("nothing stops the server");
    }
}
