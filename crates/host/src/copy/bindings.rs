//! This host's side of an app's capabilities. Replay binds nothing, so only a source uses them.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::SystemTime;

use statite_client::operator::Happening;
use statite_membrane::{Bindings, LogLevel};
use statite_protocol::SessionId;

use super::Signs;
use crate::context::Context;

pub(super) struct HostBindings {
    pub context: Arc<Context>,
    pub session: SessionId,
    pub signs: Arc<Signs>,
}

impl Bindings for HostBindings {
    fn probe(&mut self) -> u64 {
        self.context.id.0.into()
    }

    fn wall_clock(&mut self) -> SystemTime {
        self.context.environment.wall_clock()
    }

    fn log(&mut self, level: LogLevel, line: &str) {
        let Self { context, session, .. } = self;
        let level = match level {
            LogLevel::Error => "error",
            LogLevel::Warn => "warn",
            LogLevel::Info => "info",
            LogLevel::Debug => "debug",
        };
        tracing::info!(target: "app", %session, app_level = level, line);
        context.environment.app_log(*session, line);
        let logged = Happening::Logged { level: level.into(), line: line.into() };
        context.feed.push(context.clock.steady_wall(), *session, logged);
    }

    fn is_discarded(&self) -> bool {
        self.signs.discarded.load(Ordering::Relaxed)
    }
}
