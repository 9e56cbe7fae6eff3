//! The ground terminal: a site's sessions at one fixed WebSocket address, for headsets and browsers.
//!
//! Each connection gets a thread and a client of its own. The terminal stores nothing and confirms
//! nothing by itself, so killing it costs only time. `docs/terminal-protocol.md` has the protocol.

mod bridge;
mod http;
mod messages;
mod seats;

use std::io;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use statite_client::Cluster;
use statite_protocol::SiteName;

use crate::seats::Seats;

const MAX_CONNECTIONS: usize = 256;

#[derive(Clone, Debug)]
pub struct Settings {
    /// The TCP address for headsets.
    pub listen: SocketAddr,
    /// The only site whose tokens are accepted; with `None`, any site's.
    pub site: Option<SiteName>,
    /// The local UDP address from which hosts are called, if not the cluster file's.
    pub bind: Option<SocketAddr>,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot listen on {address}: {cause}")]
pub struct ListenError {
    address: SocketAddr,
    cause: io::Error,
}

pub struct Terminal {
    listener: TcpListener,
    shared: Arc<Shared>,
}

struct Shared {
    cluster: Cluster,
    settings: Settings,
    seats: Seats,
}

impl Terminal {
    pub fn bind(cluster: Cluster, mut settings: Settings) -> Result<Self, ListenError> {
        let address = settings.listen;
        let failed = |cause| ListenError { address, cause };
        let listener = TcpListener::bind(address).map_err(failed)?;
        settings.listen = listener.local_addr().map_err(failed)?;
        Ok(Self { listener, shared: Arc::new(Shared { cluster, settings, seats: Seats::default() }) })
    }

    pub fn address(&self) -> SocketAddr {
        self.shared.settings.listen
    }

    /// Serves until the process ends.
    pub fn serve(self) -> ! {
        loop {
            if let Err(error) = self.listener.accept().and_then(|(stream, _)| self.admit(stream)) {
                tracing::warn!(%error, "cannot take a connection");
                // The usual cause is a lack of descriptors or threads, which spinning would not cure.
                thread::sleep(Duration::from_millis(100));
            }
        }
    }

    fn admit(&self, stream: TcpStream) -> io::Result<()> {
        // Each connection's thread holds one reference.
        if Arc::strong_count(&self.shared) > MAX_CONNECTIONS {
            http::turn_away(stream);
            return Ok(());
        }
        let shared = self.shared.clone();
        let serve = move || match http::answer(stream) {
            Ok(Some(socket)) => bridge::serve(socket, &shared),
            Ok(None) => {}
            Err(error) => tracing::debug!(%error, "bad request"),
        };
        thread::Builder::new().name("headset".into()).spawn(serve).map(drop)
    }
}
