//! `/metrics` and `/health`, over plain HTTP.

mod metrics;

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use statite_protocol::SiteName;
use statite_protocol::wire::HostStatus;
use statite_store::Damage;

pub(crate) use self::metrics::Metrics;
use crate::context::Context;
use crate::mail::Mail;
use crate::planner::unknown_site;

/// Requests are served one at a time, so neither a caller nor the live thread is waited for long.
const PATIENCE: Duration = Duration::from_secs(1);
const LONGEST_REQUEST: u64 = 8 << 10;
const TEXT: &str = "text/plain; charset=utf-8";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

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
    stopped: Arc<AtomicBool>,
}

impl Monitor {
    pub fn start(address: SocketAddr, context: &Arc<Context>) -> io::Result<Self> {
        let listener = TcpListener::bind(address)?;
        let monitor = Self { address: listener.local_addr()?, stopped: Arc::default() };
        let (served, stopped) = (context.clone(), monitor.stopped.clone());
        context.spawner.spawn("monitor", move || listen(&listener, &served, &stopped));
        Ok(monitor)
    }
}

impl Drop for Monitor {
    fn drop(&mut self) {
        self.stopped.store(true, Ordering::SeqCst);
        // Nothing else wakes a thread that is waiting for a connection.
        let _ = TcpStream::connect_timeout(&self.address, PATIENCE);
    }
}

fn listen(listener: &TcpListener, context: &Context, stopped: &AtomicBool) {
    for stream in listener.incoming().take_while(|_| !stopped.load(Ordering::SeqCst)) {
        if let Err(error) = stream.and_then(|stream| serve(&stream, context)) {
            tracing::debug!(%error, "a request for metrics failed");
        }
    }
}

fn serve(mut stream: &TcpStream, context: &Context) -> io::Result<()> {
    stream.set_read_timeout(Some(PATIENCE))?;
    stream.set_write_timeout(Some(PATIENCE))?;
    let (mut reader, mut request) = (BufReader::new(stream.take(LONGEST_REQUEST)), String::new());
    while reader.read_line(&mut request)? > "\r\n".len() {}

    let (status, kind, body) = match request.split([' ', '?']).take(2).collect::<Vec<_>>()[..] {
        ["GET", "/metrics"] => {
            let log_bytes = context.log.disk_bytes();
            ("200 OK", OPEN_METRICS, context.metrics.render(examine(context).as_ref(), log_bytes))
        }
        ["GET", "/health"] => match complaint(examine(context).as_ref()) {
            None => ("200 OK", TEXT, "ok\n".into()),
            Some(complaint) => ("503 Service Unavailable", TEXT, format!("{complaint}\n")),
        },
        _ => ("404 Not Found", TEXT, "try GET /metrics or GET /health\n".into()),
    };
    let head = format!("Content-Type: {kind}\r\nContent-Length: {}\r\nConnection: close", body.len());
    stream.write_all(format!("HTTP/1.1 {status}\r\n{head}\r\n\r\n{body}").as_bytes())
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
