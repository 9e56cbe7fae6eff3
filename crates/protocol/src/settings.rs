//! What an operator may tune. The timeouts that safety depends on cannot be tuned: see `timing.rs`.

use std::time::Duration;

#[derive(Clone, Debug, PartialEq)]
pub struct Settings {
    pub limits: Limits,
    /// Messages to clients are cut to about this size, so that each is one datagram.
    pub datagram_bytes: usize,
    /// A batch of turns stops once it has recorded and emitted this much, so that entries stay small.
    pub entry_bytes: usize,
    /// A second voter gets and syncs each entry at once, like the nearest, if its round trip is less than this much
    /// longer. It then hides the nearest one's stalls. Zero saves processor time, and lets those stalls show.
    pub prompt_within: Duration,
    /// How long entries gather before they are sent to a follower that no client is waiting on.
    pub gather_interval: Duration,
    /// How long entries gather before a projection replays them, unless a fence is near.
    pub replay_interval: Duration,
    /// How long a sync that no client is waiting for may wait to be shared.
    pub longest_sync_delay: Duration,
    pub catch_up: CatchUp,
    /// How much of the log's end is kept in memory. The rest is read from disk when needed.
    pub log_cache_bytes: usize,
    /// A log may always grow by this much before a new base is taken.
    pub least_log_bytes: u64,
    /// What a host's logs share between them, for growing beyond half their states.
    pub log_budget_bytes: u64,
}

impl Settings {
    /// How much a log may grow before a new base is taken, on a host with so many replicas.
    ///
    /// Bases cost processor time and logs cost disk. A host needs disk only for its busiest minutes,
    /// so with few replicas it takes half as many bases. That includes the last few as it leaves a site.
    pub fn longest_log_bytes(&self, state_bytes: u64, replicas: usize) -> u64 {
        let share = self.log_budget_bytes / replicas.max(1) as u64;
        share.clamp(state_bytes / 2, state_bytes).max(self.least_log_bytes)
    }

    /// How much of each log is kept in memory. Together they take at most a sixteenth of the limit.
    pub(crate) fn cached_log_bytes(&self, replicas: usize) -> usize {
        let share = self.limits.memory_bytes / 16 / replicas.max(1) as u64;
        share.min(self.log_cache_bytes as u64) as usize
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            limits: Limits::default(),
            datagram_bytes: 1371,
            entry_bytes: 256 << 10,
            prompt_within: Duration::from_millis(5),
            gather_interval: Duration::from_millis(5),
            replay_interval: Duration::from_millis(10),
            longest_sync_delay: Duration::from_millis(3),
            catch_up: CatchUp::Either,
            log_cache_bytes: 2 << 20,
            least_log_bytes: 16 << 20,
            log_budget_bytes: 1536 << 20,
        }
    }
}

/// What a host may spend on sessions. It declines any that would take it past one of these.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Limits {
    pub cores: f32,
    pub memory_bytes: u64,
    /// Logs and bases together, for when they share a disk.
    pub disk_bytes: u64,
    pub log_disk_bytes: u64,
    pub base_disk_bytes: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            cores: f32::INFINITY,
            memory_bytes: u64::MAX,
            disk_bytes: u64::MAX,
            log_disk_bytes: u64::MAX,
            base_disk_bytes: u64::MAX,
        }
    }
}

/// How a projection that is behind gets hot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CatchUp {
    Replay,
    Pages,
    /// Replay, unless its measured speed says that changed pages would be sooner.
    Either,
}
