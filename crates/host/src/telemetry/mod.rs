//! What a host reports about itself: its log, its metrics, the feed that operators read, and its health.

mod feed;
mod health;
mod jobs;
mod metrics;

use std::sync::Arc;

use statite_admin::FeedEvent;
use statite_membrane::LogLevel;
use statite_protocol::{Notice, SessionId};

use self::feed::Feed;
pub(crate) use self::health::{LiveStats, health_problem, unknown_site};
pub(crate) use self::jobs::JobPurpose;
use self::metrics::Metrics;
use crate::clock::Clock;
use crate::environment::Environment;

pub(crate) struct Telemetry {
    pub metrics: Metrics,
    pub feed: Feed,
    environment: Arc<dyn Environment>,
    clock: Clock,
}

impl Telemetry {
    pub fn new(environment: Arc<dyn Environment>, clock: Clock) -> Self {
        Self { metrics: Metrics::new(), feed: Feed::new(), environment, clock }
    }

    /// It is left to the caller to [log](log_notice).
    pub fn notice(&self, session: SessionId, notice: Notice) {
        self.metrics.count(&notice);
        self.environment.observe(session, &notice);
        self.record(session, FeedEvent::Notice(notice));
    }

    pub fn explain(&self, session: SessionId, what: FeedEvent) {
        self.environment.explain(session, &what);
        self.record(session, what);
    }

    pub fn app_log(&self, session: SessionId, level: LogLevel, line: &str) {
        let level = match level {
            LogLevel::Error => "error",
            LogLevel::Warn => "warn",
            LogLevel::Info => "info",
            LogLevel::Debug => "debug",
        };
        tracing::info!(target: "app", %session, app_level = level, line);
        self.environment.app_log(session, line);
        self.record(session, FeedEvent::Logged { level: level.into(), line: line.into() });
    }

    fn record(&self, session: SessionId, what: FeedEvent) {
        self.feed.push(self.clock.steady_wall(), session, what);
    }
}

/// The message is the notice's name, so that a log can be searched by it.
pub(crate) fn log_notice(session: SessionId, notice: &Notice) {
    let whole = format!("{notice:?}");
    let (name, detail) = whole.split_at(whole.find([' ', '(']).unwrap_or(whole.len()));
    let detail = detail.trim_start();
    match notice {
        Notice::Diverged { .. } => tracing::error!(%session, %detail, "{name}"),
        Notice::CopyFailed(_)
        | Notice::Paused(true)
        | Notice::HeldForMemory(true)
        | Notice::Sealed
        | Notice::TurnFailed { .. }
        | Notice::Suspended(_) => {
            tracing::warn!(%session, %detail, "{name}")
        }
        _ => tracing::info!(%session, %detail, "{name}"),
    }
}
