//! What a host counts. `docs/monitoring.md` lists the same names.

use std::time::{SystemTime, UNIX_EPOCH};

use prometheus_client::encoding::prometheus_text::encode;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use statite_protocol::wire::{Duty, Role, State};
use statite_protocol::{Notice, Term};
use statite_sky::ProcessId;

use super::health::{LiveStats, health_problem};
use super::jobs::JobMetrics;

pub(super) type Labelled<M> = Family<[(&'static str, &'static str); 1], M>;
pub(super) type Seconds = Counter<f64, std::sync::atomic::AtomicU64>;

const TROUBLES: [&str; 7] =
    ["diverged", "copy_failed", "passed_over", "paused", "held_for_memory", "turn_failed", "sealed"];

pub(crate) struct Metrics {
    pub turns_run: Counter,
    pub turns_replayed: Counter,
    pub app_seconds: Seconds,
    pub jobs: JobMetrics,
    pub calls: Counter,
    pub failed_calls: Counter,
    pub malformed: Counter,
    pub unsent: Counter,
    pub forwarded: Counter,
    pub sent_ahead: Counter,
    pub released: Counter,
    pub sibling_reports: Counter,
    pub unexplained: Gauge,
    pub left_out: Gauge,
    pub round_seconds: Histogram,
    pub cut_stop_seconds: Histogram,
    takeovers: Labelled<Counter>,
    troubles: Labelled<Counter>,
    fence_stop_seconds: Histogram,
    catch_up_seconds: Histogram,
}

impl Metrics {
    pub fn new() -> Self {
        let from = |least| Histogram::new(exponential_buckets(least, 2.0, 14));
        Self {
            turns_run: Counter::default(),
            turns_replayed: Counter::default(),
            app_seconds: Counter::default(),
            jobs: JobMetrics::new(),
            calls: Counter::default(),
            failed_calls: Counter::default(),
            malformed: Counter::default(),
            unsent: Counter::default(),
            forwarded: Counter::default(),
            sent_ahead: Counter::default(),
            released: Counter::default(),
            sibling_reports: Counter::default(),
            unexplained: Gauge::default(),
            left_out: Gauge::default(),
            round_seconds: from(1e-3 / 64.0),
            cut_stop_seconds: from(1e-3 / 64.0),
            takeovers: counters("by", &["founding", "fence", "election"]),
            troubles: counters("kind", &TROUBLES),
            fence_stop_seconds: from(1e-3 / 8.0),
            catch_up_seconds: from(1.0 / 256.0),
        }
    }

    pub fn count(&self, notice: &Notice) {
        let trouble = |kind| {
            debug_assert!(
                TROUBLES.contains(&kind),
                "list {kind} in TROUBLES, so that it is exported from the start"
            );
            self.troubles.get_or_create(&[("kind", kind)]).inc();
        };
        match notice {
            Notice::TookOver { fenced_from, term, .. } => {
                let by = match fenced_from {
                    Some(_) => "fence",
                    None if *term == Term(1) => "founding",
                    None => "election",
                };
                self.takeovers.get_or_create(&[("by", by)]).inc();
            }
            Notice::SteppedDown { stopped: Some(time) } => {
                self.fence_stop_seconds.observe(time.as_secs_f64())
            }
            Notice::Hot { catch_up } => self.catch_up_seconds.observe(catch_up.as_secs_f64()),
            Notice::Diverged { .. } => trouble("diverged"),
            Notice::CopyFailed(_) => trouble("copy_failed"),
            Notice::PassedOver { .. } => trouble("passed_over"),
            Notice::TurnFailed { .. } => trouble("turn_failed"),
            Notice::Paused(true) => trouble("paused"),
            Notice::HeldForMemory(true) => trouble("held_for_memory"),
            Notice::Sealed => trouble("sealed"),
            _ => {}
        }
    }

    /// In Prometheus's text format. `live_stats` is missing if the live thread did not answer.
    pub fn render(&self, process: ProcessId, live_stats: Option<&LiveStats>, log_bytes: u64) -> String {
        let mut registry = Registry::with_prefix("statite");
        let labels = [("host", process.host.0.to_string()), ("cell", process.cell.to_string())];
        registry.register("process", "Which host and cell this process is", Info::new(labels));
        self.register_counts(&mut registry);
        self.jobs.register(&mut registry);
        registry.register("log_bytes", "Disk that the log takes", ConstGauge::new(log_bytes as i64));
        let healthy = i64::from(health_problem(live_stats).is_none());
        registry.register("healthy", "Whether /health answers 200", ConstGauge::new(healthy));
        live_stats.inspect(|live_stats| register_live_stats(&mut registry, live_stats));
        let mut text = String::new();
        encode(&mut text, &registry).expect("a String accepts any text");
        text
    }

    fn register_counts(&self, registry: &mut Registry) {
        for (name, help, counter) in [
            ("turns_run", "Turns run as a source", &self.turns_run),
            ("turns_replayed", "Turns replayed as a projection", &self.turns_replayed),
            ("service_calls", "Calls to apps' outside services", &self.calls),
            ("service_calls_failed", "Calls that had to be made again", &self.failed_calls),
            ("messages_malformed", "Messages that could not be decoded", &self.malformed),
            (
                "messages_sent_ahead",
                "Messages sent to a client's station, to be held there",
                &self.sent_ahead,
            ),
            ("messages_released", "Those of them that the station has reported as released", &self.released),
            ("messages_unsent", "Messages dropped for want of a connection, room or time", &self.unsent),
            (
                "messages_forwarded",
                "Messages of which a copy went through a site's forwarder",
                &self.forwarded,
            ),
            ("sibling_reports", "Load figures heard from this host's other cells", &self.sibling_reports),
        ] {
            registry.register(name, help, counter.clone());
        }
        for (name, help, histogram) in [
            ("round_seconds", "One round of the live thread", &self.round_seconds),
            ("cut_stop_seconds", "Each stop of a copy for cutting a base", &self.cut_stop_seconds),
            ("fence_stop_seconds", "From a source's last turn to its fence", &self.fence_stop_seconds),
            ("catch_up_seconds", "From having a base to being hot", &self.catch_up_seconds),
        ] {
            registry.register(name, help, histogram.clone());
        }
        let help = "Bases, bundles and parts of the log, found at start, that belong to no known session";
        registry.register("unexplained_data", help, self.unexplained.clone());
        let help = "Saves that this host has made of entries that a recovery left out";
        registry.register("left_out_saves", help, self.left_out.clone());
        registry.register("app_seconds", "Time that copies spent in turns", self.app_seconds.clone());
        registry.register("takeovers", "Times this host became a source", self.takeovers.clone());
        registry.register("troubles", "Events that deserve a look at the logs", self.troubles.clone());
    }
}

/// Each counter is exported from the start, at zero. Prometheus would miss the increase of one that first
/// appeared at 1.
pub(super) fn counters<M: Default>(label: &'static str, values: &[&'static str]) -> Labelled<M> {
    let family = Labelled::default();
    values.iter().for_each(|&value| drop(family.get_or_create(&[(label, value)])));
    family
}

fn register_live_stats(registry: &mut Registry, live_stats: &LiveStats) {
    let (sessions, by_role) = (&live_stats.status.sessions, Labelled::<Gauge>::default());
    for role in ["source", "successor", "standby", "follower", "recovered"] {
        let count = sessions.iter().filter(|session| role_name(session.role) == role).count();
        by_role.get_or_create(&[("role", role)]).set(count as i64);
    }
    registry.register("sessions", "Sessions that this host is part of", by_role);

    // Followers are left out, so that a sum over hosts counts a session with a source once.
    let own = || sessions.iter().filter(|session| !matches!(session.role, Role::Follower(_)));
    let by_state = Labelled::<Gauge>::default();
    for name in State::NAMES {
        let count = own().filter(|session| session.state.as_ref().map(State::name) == Some(name)).count();
        by_state.get_or_create(&[("state", name)]).set(count as i64);
    }
    let followed = sessions.iter().filter(|session| matches!(session.role, Role::Follower(_)));
    let sourceless = followed.filter(|it| {
        !it.hears_source && !it.is_closed() && it.crew.hosts().contains(&live_stats.status.host)
    });
    by_state.get_or_create(&[("state", "sourceless")]).set(sourceless.count() as i64);
    registry.register("session_states", "Sessions that this host leads, or holds with no source", by_state);
    let effects: u64 = own().map(|session| session.unanswered_effects).sum();

    let copies = sessions.iter().filter(|session| session.lag.is_some());
    let state_bytes: u64 = copies.map(|session| session.needs.state_bytes).sum();
    let lag = sessions.iter().filter_map(|session| session.lag).max().unwrap_or_default();
    let since_1970 = |end: SystemTime| end.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
    let expiry = live_stats.credential_expires.map_or(f64::INFINITY, since_1970);
    let elements = live_stats.elements_epoch.map_or(f64::INFINITY, since_1970);
    let pending: u64 = own().map(|session| session.pending_inputs).sum();
    let jobs: u64 = own().map(|session| session.unanswered_jobs).sum();
    for (name, help, value) in [
        ("configuration_version", "The version of the cluster's configuration", live_stats.version as f64),
        ("credential_expiry_timestamp_seconds", "When this host's credential expires", expiry),
        ("elements_epoch_timestamp_seconds", "The median epoch of the sky's element sets", elements),
        ("state_bytes", "Memory in live copies", state_bytes as f64),
        ("unanswered_effects", "Effects that its sessions' services have not answered", effects as f64),
        ("unanswered_jobs", "Jobs of its sessions that have no result yet", jobs as f64),
        ("worst_lag_seconds", "How far the slowest copy is behind its log", lag.as_secs_f64()),
        ("pending_inputs", "Inputs that its sessions' apps have been handling for over 10 s", pending as f64),
        ("connections", "Connections to hosts, clients and operators", live_stats.connections as f64),
        ("draining", "Whether the host is handing its sessions on", f64::from(live_stats.status.draining)),
        (
            "disk_failing",
            "Whether a disk is full, failing or hung",
            f64::from(live_stats.status.disk_failing),
        ),
        (
            "log_damaged_sessions",
            "Sessions with entries that cannot be read, or may have been lost",
            live_stats.damage.sessions as f64,
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    registry.register(
        "log_damage",
        "Times that damage was found in the log",
        ConstCounter::new(live_stats.damage.found),
    );
}

fn role_name(role: Role) -> &'static str {
    match role {
        Role::Source { .. } => "source",
        Role::Follower(Duty::Successor { .. }) => "successor",
        Role::Follower(Duty::Standby) => "standby",
        Role::Follower(Duty::Follower) => "follower",
        Role::Recovered => "recovered",
    }
}
