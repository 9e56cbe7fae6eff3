//! `/metrics`, for Prometheus. `docs/monitoring.md` lists the same names.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Instant, UNIX_EPOCH};

use prometheus_client::encoding::prometheus_text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use statite_client::LocalStation;
use statite_cluster::Cluster;
use statite_http::{Request, Response, Server, StatusCode, Stopper};
use statite_net::StationId;
use statite_protocol::StationReadiness;
use statite_terminal::SessionHeadsets;

use crate::observations::Observations;
use crate::witness::Witness;

const MAX_CONNECTIONS: usize = 8;

pub(crate) struct Metrics {
    pub id: StationId,
    pub cluster: Cluster,
    pub witness: Arc<Witness>,
    pub observations: Arc<Observations>,
}

struct Session {
    labels: [(&'static str, String); 2],
    silence: f64,
    headsets: SessionHeadsets,
}

/// A name, its help, and how to read it.
type SessionMetric = (&'static str, &'static str, fn(&Session) -> f64);

const GAUGES: [SessionMetric; 5] = [
    ("silence_seconds", "Time since its source was heard", |it| it.silence),
    ("headsets", "Headsets that are connected here", |it| it.headsets.connected.into()),
    ("refused_headsets", "Headsets that wait for it to reopen", |it| it.headsets.refused.into()),
    ("wait_seconds", "The age of the oldest unacknowledged input", |it| {
        it.headsets.longest_wait.as_secs_f64()
    }),
    ("worst_pause_seconds", "The longest pause of the last 15 minutes", |it| {
        it.headsets.worst_recent_pause.as_secs_f64()
    }),
];

const COUNTERS: [SessionMetric; 2] = [
    ("inputs", "Inputs that have been acknowledged", |it| it.headsets.acknowledged_inputs as f64),
    ("latency_seconds", "The sum of those inputs' latencies", |it| it.headsets.latency.as_secs_f64()),
];

impl Metrics {
    /// Serves on other threads until it is stopped.
    pub fn serve(self, address: SocketAddr) -> io::Result<(SocketAddr, Stopper)> {
        let server = Server::new(TcpListener::bind(address)?, MAX_CONNECTIONS)?;
        let bound = (server.address(), server.stopper());
        statite_sys::spawn("metrics", move || server.serve(move |request| self.answer(request)));
        Ok(bound)
    }

    fn answer(&self, request: Request) -> io::Result<()> {
        let response = match (request.method(), request.path()) {
            ("GET" | "HEAD", "/metrics") => {
                Response::new(StatusCode::OK, "text/plain; version=0.0.4", self.page())
            }
            (_, "/metrics") => Response::method_not_allowed("GET, HEAD"),
            _ => Response::text(StatusCode::NOT_FOUND, "try GET /metrics\n"),
        };
        request.respond(response)
    }

    fn page(&self) -> String {
        let labels = [("site", self.id.site.to_string()), ("station", self.id.to_string())];
        let labels = labels.into_iter().map(|(name, value)| (name.into(), value.into()));
        let (mut registry, mut text) = (Registry::with_prefix_and_labels("statite", labels), String::new());
        self.register_site(&mut registry);
        self.register_sessions(registry.sub_registry_with_prefix("session"));
        encode(&mut text, &registry).expect("a String accepts any text");
        text
    }

    fn register_site(&self, registry: &mut Registry) {
        let (cluster, Observations { meters, connected_hosts, .. }) =
            (self.cluster.newest(), &*self.observations);
        let (sky, now) = (&cluster.sky, cluster.sky_time(Instant::now()));
        let in_range = sky.site_named(&self.id.site).map_or(0, |site| sky.in_range(site, now).len());
        let has_records =
            matches!(self.witness.readiness(), StationReadiness::Ready | StationReadiness::Refilling);
        let expiry = self.witness.credential().certificate().expires;
        let expiry = expiry
            .map_or(f64::INFINITY, |it| it.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64());
        for (name, help, value) in [
            (
                "station_noting",
                "Whether its disk keeps up, it has its site's records, and hosts accept it",
                (has_records && !self.witness.is_disk_stalled() && !self.witness.is_rejected()).into(),
            ),
            ("site_hosts_in_range", "Hosts that the sky puts in range of the site", in_range as f64),
            (
                "site_hosts_connected",
                "Hosts that this station is connected to",
                connected_hosts.load(Relaxed) as f64,
            ),
            (
                "configuration_version",
                "The version of the cluster's configuration",
                cluster.file.version as f64,
            ),
            ("credential_expiry_timestamp_seconds", "When this station's credential expires", expiry),
        ] {
            registry.register(name, help, ConstGauge::new(value));
        }
        registry.register(
            "site_pause_seconds",
            "The pause of each move, for each headset",
            meters.pauses.clone(),
        );
        registry.register(
            "site_refusals",
            "Times that a headset was refused for a while",
            meters.refusals.clone(),
        );
    }

    /// Every open session has its series, also before its first headset, so that an alert sees the first event.
    fn register_sessions(&self, registry: &mut Registry) {
        let mut report = self.observations.meters.report();
        let sessions = Vec::from_iter(self.witness.open_sessions().into_iter().map(|(id, name)| Session {
            labels: [("session", id.to_string()), ("name", name)],
            silence: self.observations.silence_of(id).as_secs_f64(),
            headsets: report.remove(&id).unwrap_or_default(),
        }));
        for (name, help, read) in GAUGES {
            let family = Family::<_, Gauge<f64, AtomicU64>>::default();
            sessions.iter().for_each(|it| _ = family.get_or_create(&it.labels).set(read(it)));
            registry.register(name, help, family);
        }
        for (name, help, read) in COUNTERS {
            let family = Family::<_, Counter<f64, AtomicU64>>::default();
            sessions.iter().for_each(|it| _ = family.get_or_create(&it.labels).inc_by(read(it)));
            registry.register(name, help, family);
        }
    }
}
