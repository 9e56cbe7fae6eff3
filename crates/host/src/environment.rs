//! What a host takes from the machine around it.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use statite_admin::FeedEvent;
use statite_protocol::{Notice, SessionId};
use statite_store::{Disk, RealDisk};

/// The machine that a host runs on. The defaults are those of a real machine, and tests and the lab override them.
pub trait Environment: Send + Sync {
    /// Asked once, at the start.
    fn disk(&self) -> Arc<dyn Disk> {
        Arc::new(RealDisk)
    }

    /// The wall clock that apps read. The host itself reads it once, to place itself in the sky's schedule, and
    /// keeps time monotonically from then on. It is also one of the clocks by which credentials expire.
    fn wall_clock(&self) -> SystemTime {
        SystemTime::now()
    }

    /// The share of the processor's speed that apps get, asked again for every batch of turns.
    /// Below 1, a copy's thread stays occupied for longer in proportion. Above 1 counts as 1.
    fn speed(&self) -> f64 {
        1.0
    }

    /// The minimum duration of a turn, however fast the processor is.
    fn least_turn_time(&self) -> Duration {
        Duration::ZERO
    }

    /// The same for an app that was started with these arguments.
    fn least_turn_time_of(&self, _args: &[u8]) -> Duration {
        self.least_turn_time()
    }

    /// The minimum duration of work that takes this long on the reference processor.
    fn least_time(&self, _on_reference: Duration) -> Duration {
        Duration::ZERO
    }

    /// How many cores the copies share, if that is fewer than the operating system says.
    fn cores(&self) -> Option<u32> {
        None
    }

    /// Called on a copy's thread after turns that `began` then. Returns once they have had a core for `work`.
    fn wait_for_core(&self, _began: Instant, _work: Duration) {}

    /// Called on the live thread, before any action that follows the notice is carried out. The
    /// whole host waits for it.
    fn observe(&self, _session: SessionId, _notice: &Notice) {}

    /// What operators are told of a session besides its notices and its log. Called on any thread.
    fn explain(&self, _session: SessionId, _what: &FeedEvent) {}

    /// A line that an app logged while this host was its source. Called on the copy's thread.
    fn app_log(&self, _session: SessionId, _line: &str) {}

    /// For a machine whose other cells are not in the cluster file. It passes their bookings to `hear`, and returns
    /// what takes this process's.
    fn join_other_cells(&self, _hear: crate::BookingSink) -> Option<crate::BookingSink> {
        None
    }
}

/// The real machine, with nothing overridden.
pub struct RealEnvironment;

impl Environment for RealEnvironment {}
