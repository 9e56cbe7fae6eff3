//! What a host binds an app's capabilities to. Replay uses none of them.

use std::time::SystemTime;

use rand::RngCore;
use statite_protocol::BundleHash;

use crate::Bundle;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LogLevel {
    Error,
    Warn,
    Info,
    Debug,
}

pub trait Bindings: Send + 'static {
    /// A value that differs from host to host.
    fn probe(&mut self) -> u64;

    /// One line from the app. A turn that is never committed may still have logged.
    fn log(&mut self, level: LogLevel, line: &str);

    fn wall_clock(&mut self) -> SystemTime {
        SystemTime::now()
    }

    fn random(&mut self, bytes: &mut [u8]) {
        rand::rng().fill_bytes(bytes);
    }

    /// The version that an upgrade names. Replay asks too, and gets the same bytes on every host.
    fn bundle(&mut self, _hash: BundleHash) -> Result<Bundle, String> {
        Err("no other version of the app is at hand".into())
    }

    /// Whether the host can afford for this copy to hold so many bytes in all. If so, they count as taken.
    fn reserve_memory(&mut self, _bytes: u64, _is_replaying: bool) -> bool {
        true
    }

    /// The same for so many more bytes, which an upgrade holds beside the copy's memory until it returns them all.
    fn borrow_memory(&mut self, _bytes: u64, _is_replaying: bool) -> bool {
        true
    }

    fn return_memory(&mut self) {}

    /// How many times a turn's time limit its replay may take, before the copy counts as diverged. `None` is no limit.
    fn replay_time_factor(&self) -> Option<u32> {
        None
    }

    /// Whether the host has discarded this copy. A long turn asks now and then, in replay too, and fails if so.
    fn is_discarded(&self) -> bool {
        false
    }
}

/// The system's own clock and randomness, a fixed probe, and logs that go to `tracing`.
#[derive(Clone, Copy, Debug, Default)]
pub struct SystemBindings {
    pub probe: u64,
}

impl Bindings for SystemBindings {
    fn probe(&mut self) -> u64 {
        self.probe
    }

    fn log(&mut self, level: LogLevel, line: &str) {
        match level {
            LogLevel::Error => tracing::error!(target: "app", "{line}"),
            LogLevel::Warn => tracing::warn!(target: "app", "{line}"),
            LogLevel::Info => tracing::info!(target: "app", "{line}"),
            LogLevel::Debug => tracing::debug!(target: "app", "{line}"),
        }
    }
}
