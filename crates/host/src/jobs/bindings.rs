//! This host's side of a worker's capabilities. They are called on the job's thread, and so share no lock with the rest
//! of the host.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::SystemTime;

use crossbeam_channel::Sender;
use statite_membrane::{Bindings, LogLevel};

use super::memory::Reservation;
use crate::dependencies::Dependencies;

pub(super) type LogLine = (LogLevel, String);

/// What an instance shares with its supervisor.
pub(super) struct InstanceStatus {
    pub memory: Reservation,
    pub is_discarded: AtomicBool,
}

pub(super) struct WorkerBindings {
    pub dependencies: Arc<Dependencies>,
    pub status: Arc<InstanceStatus>,
    /// The supervisor writes them. The membrane bounds what one job may log.
    pub lines: Sender<LogLine>,
}

impl Bindings for WorkerBindings {
    fn probe(&mut self) -> u64 {
        self.dependencies.host.0.into()
    }

    fn log(&mut self, level: LogLevel, line: &str) {
        let _ = self.lines.send((level, line.into()));
    }

    fn wall_clock(&mut self) -> SystemTime {
        self.dependencies.environment.wall_clock()
    }

    fn reserve_memory(&mut self, bytes: u64, _: bool) -> bool {
        !self.is_discarded() && self.status.memory.grow_to(bytes)
    }

    fn is_discarded(&self) -> bool {
        self.status.is_discarded.load(Relaxed)
    }
}
