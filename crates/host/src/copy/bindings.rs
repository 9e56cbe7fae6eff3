//! This host's side of an app's capabilities. Replay binds nothing, so only a source uses them.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::SystemTime;

use statite_membrane::{Bindings, Bundle, Engine, LogLevel, Program};
use statite_protocol::{BundleHash, Growth, HostId, SessionId};

use super::work::CopyStatus;
use crate::bundles::{self, LoadError};
use crate::dependencies::Dependencies;

/// How much slower than a source this host may be at first. The interpreter alone is about 70 times slower.
const COMPILER_FACTOR: u32 = 30;
const INTERPRETER_FACTOR: u32 = 1000;

pub(super) struct HostBindings {
    pub dependencies: Arc<Dependencies>,
    pub session: SessionId,
    pub status: Arc<CopyStatus>,
    /// The crew when the copy was built. If none of them has a bundle, the copy is built again.
    pub peers: Vec<HostId>,
}

impl HostBindings {
    pub fn program(&self, hash: BundleHash) -> Result<Arc<Program>, String> {
        let peers = self.peers.iter().copied().take_while(|_| !self.is_discarded());
        let loaded = bundles::load(&self.dependencies, hash, peers, Growth::Committed);
        self.status.lacks_memory.store(matches!(loaded, Err(LoadError::LacksMemory(_))), Ordering::Relaxed);
        loaded.map_err(|error| error.to_string())
    }
}

impl Bindings for HostBindings {
    fn probe(&mut self) -> u64 {
        self.dependencies.host.0.into()
    }

    fn wall_clock(&mut self) -> SystemTime {
        self.dependencies.environment.wall_clock()
    }

    fn log(&mut self, level: LogLevel, line: &str) {
        self.dependencies.telemetry.app_log(self.session, level, line);
    }

    fn bundle(&mut self, hash: BundleHash) -> Result<Bundle, String> {
        // A source cannot hand over during a turn, so it must not wait for a disk that may hang.
        let prepared = self.dependencies.prepared.lock().remove(&self.session);
        // Compiling it here leaves the program in the cache, and a failure on this host's record.
        let program = prepared.filter(|it| it.bundle().hash() == hash).map_or_else(|| self.program(hash), Ok);
        program.map(|program| program.bundle().clone())
    }

    fn reserve_memory(&mut self, bytes: u64, is_replaying: bool) -> bool {
        self.dependencies.memory.reserve(&self.status, bytes, is_replaying)
    }

    fn borrow_memory(&mut self, bytes: u64, is_replaying: bool) -> bool {
        self.dependencies.memory.lend(&self.status, bytes, is_replaying)
    }

    fn return_memory(&mut self) {
        self.status.borrowed_bytes.store(0, Ordering::Relaxed);
    }

    /// This host may only have been slower than it allowed for, so each divergence doubles the allowance.
    fn replay_time_factor(&self) -> Option<u32> {
        let factor =
            if self.dependencies.engine == Engine::Pulley { INTERPRETER_FACTOR } else { COMPILER_FACTOR };
        factor.checked_mul(2u32.checked_pow(self.dependencies.divergences.load(Ordering::Relaxed))?)
    }

    fn is_discarded(&self) -> bool {
        self.status.discarded.load(Ordering::Relaxed)
    }
}
