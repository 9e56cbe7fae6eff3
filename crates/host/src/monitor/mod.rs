//! `/metrics` and `/health`, over plain HTTP.

mod metrics;

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use statite_http::{Request, Server, Stopper};
use statite_protocol::SiteName;
use statite_protocol::wire::HostStatus;
use statite_store::Damage;

pub(crate) use self::metrics::Metrics;
use crate::context::Context;
use crate::mail::Mail;
use crate::planner::unknown_site;

/// How long a request waits for its turn, and then for the live thread.
const PATIENCE: Duration = Duration::from_secs(1);
/// Few, since they take descriptors that the log needs.
const MAX_CONNECTIONS: usize = 32;
const TEXT: &str = "text/plain";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0";

/// What only the live thread knows.
pub(crate) struct Vitals {
    pub status: HostStatus,
    pub disk_failing: bool,
    pub damage: Damage,
    pub connections: usize,
    /// The site of a session held here, if the cluster file lacks it.
    pub unknown_site: Option<SiteName>,
}

/// Serves until it is dropped.
pub(crate) struct Monitor {
    pub address: SocketAddr,
    stopper: Stopper,
}

impl Monitor {
    pub fn start(address: SocketAddr, context: &Arc<Context>) -> io::Result<Self> {
        let server = Server::new(TcpListener::bind(address)?, MAX_CONNECTIONS)?;
        let monitor = Self { address: server.address(), stopper: server.stopper() };
        // The lock keeps a crowd of callers to one question at a time for the live thread.
        let served = Mutex::new(context.clone());
        context.spawner.spawn("monitor", move || server.serve(move |request| answer(request, &served)));
        Ok(monitor)
    }
}

impl Drop for Monitor {
    fn drop(&mut self) {
        self.stopper.stop();
    }
}

fn answer(request: Request, context: &Mutex<Arc<Context>>) -> io::Result<()> {
    let (status, kind, body) = match context.try_lock_for(PATIENCE) {
        Some(context) => page(&request, &context),
        None => (
            "503 Service Unavailable",
            TEXT,
            "earlier requests are still waiting for the live thread\n".into(),
        ),
    };
    request.respond(status, kind, &[], &body)
}

fn page(request: &Request, context: &Context) -> (&'static str, &'static str, String) {
    match [&*request.method, &*request.path] {
        ["GET", "/metrics"] => {
            let log_bytes = context.log.disk_bytes();
            (
                "200 OK",
                OPEN_METRICS,
                context.metrics.render(
                    context.id.in_cell(context.cell),
                    examine(context).as_ref(),
                    log_bytes,
                ),
            )
        }
        ["GET", "/health"] => match complaint(examine(context).as_ref()) {
            None => ("200 OK", TEXT, "ok\n".into()),
            Some(complaint) => ("503 Service Unavailable", TEXT, format!("{complaint}\n")),
        },
        _ => ("404 Not Found", TEXT, "try GET /metrics or GET /health\n".into()),
    }
}

fn examine(context: &Context) -> Option<Vitals> {
    let (reply, vitals) = crossbeam_channel::bounded(1);
    context.mailbox.post(Mail::Examine(reply));
    vitals.recv_timeout(PATIENCE).ok()
}

/// What is wrong with this host, if anything is.
fn complaint(vitals: Option<&Vitals>) -> Option<String> {
    match vitals {
        None => Some("the live thread does not answer".into()),
        Some(vitals) if vitals.disk_failing => Some("the log's disk is full or failing".into()),
        Some(vitals) if !vitals.damage.is_healed() => {
            Some("the log is damaged, and has not healed yet".into())
        }
        Some(vitals) if vitals.status.draining => Some("draining".into()),
        Some(vitals) => vitals.unknown_site.map(unknown_site),
    }
}
