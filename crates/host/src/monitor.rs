//! `/metrics` and `/health`, over plain HTTP.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use statite_http::{Request, Response, Server, StatusCode, Stopper};
use statite_sky::ProcessId;
use statite_store::Log;

use crate::mail::{Mail, Mailbox};
use crate::telemetry::{LiveStats, Telemetry, health_problem};

/// How long a request waits for earlier requests, and then for the live thread.
const TIMEOUT: Duration = Duration::from_secs(1);
/// Kept low, because connections use file descriptors that the log needs.
const MAX_CONNECTIONS: usize = 32;
const METRICS: &str = "text/plain; version=0.0.4";

/// Where the answers come from.
pub(crate) struct Sources {
    pub process: ProcessId,
    pub telemetry: Arc<Telemetry>,
    pub log: Arc<Log>,
    pub mailbox: Mailbox,
}

/// Serves until it is dropped.
pub(crate) struct Monitor {
    pub address: SocketAddr,
    stopper: Stopper,
}

impl Monitor {
    pub fn start(address: SocketAddr, sources: Sources) -> io::Result<Self> {
        let server = Server::new(TcpListener::bind(address)?, MAX_CONNECTIONS)?;
        let monitor = Self { address: server.address(), stopper: server.stopper() };
        // With the lock, the live thread gets one request at a time, however many callers there are.
        let served = Mutex::new(sources);
        statite_sys::spawn("monitor", move || server.serve(move |request| answer(request, &served)));
        Ok(monitor)
    }
}

impl Drop for Monitor {
    fn drop(&mut self) {
        self.stopper.stop();
    }
}

fn answer(request: Request, sources: &Mutex<Sources>) -> io::Result<()> {
    let response = match sources.try_lock_for(TIMEOUT) {
        Some(sources) => page(&request, &sources),
        None => Response::text(
            StatusCode::SERVICE_UNAVAILABLE,
            "earlier requests are still waiting for the live thread\n",
        ),
    };
    request.respond(response)
}

fn page(request: &Request, sources: &Sources) -> Response {
    match [request.method(), request.path()] {
        ["GET" | "HEAD", "/metrics"] => {
            let (live_stats, log_bytes) = (live_stats(sources), sources.log.disk_bytes());
            Response::new(
                StatusCode::OK,
                METRICS,
                sources.telemetry.metrics.render(sources.process, live_stats.as_ref(), log_bytes),
            )
        }
        ["GET" | "HEAD", "/health"] => match health_problem(live_stats(sources).as_ref()) {
            None => Response::text(StatusCode::OK, "ok\n"),
            Some(health_problem) => {
                Response::text(StatusCode::SERVICE_UNAVAILABLE, format!("{health_problem}\n"))
            }
        },
        [_, "/metrics" | "/health"] => Response::method_not_allowed("GET, HEAD"),
        _ => Response::text(StatusCode::NOT_FOUND, "try GET /metrics or GET /health\n"),
    }
}

fn live_stats(sources: &Sources) -> Option<LiveStats> {
    let (reply, live_stats) = crossbeam_channel::bounded(1);
    sources.mailbox.post(Mail::GetStats(reply));
    live_stats.recv_timeout(TIMEOUT).ok()
}
