//! This host's side of an app's capabilities. Replay binds nothing, so only a source uses them.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::SystemTime;

use statite_membrane::{Bindings, LogLevel};
use statite_protocol::SessionId;

use super::{Signs, Supplies};

pub(super) struct HostBindings {
    pub supplies: Arc<Supplies>,
    pub session: SessionId,
    pub signs: Arc<Signs>,
}

impl Bindings for HostBindings {
    fn probe(&mut self) -> u64 {
        self.supplies.host.0.into()
    }

    fn wall_clock(&mut self) -> SystemTime {
        self.supplies.environment.wall_clock()
    }

    fn log(&mut self, level: LogLevel, line: &str) {
        self.supplies.telemetry.app_log(self.session, level, line);
    }

    fn is_discarded(&self) -> bool {
        self.signs.discarded.load(Ordering::Relaxed)
    }
}
