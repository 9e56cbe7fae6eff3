//! A host's configuration file.

use std::fmt::Debug;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
pub use statite_membrane::Engine;
use statite_protocol::{self as protocol, Settings};
use statite_sky::{CellId, HostId, ProcessId};

/// What one host needs besides the cluster file. Relative paths start at this file's directory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct HostConfig {
    /// This host's number in the sky. Its certificate must name the same one.
    pub id: u32,
    /// Which of the host's processes this is, if it has several. Its certificate must name the same one.
    #[serde(default)]
    pub cell: u16,
    /// The cluster file, which every host and client shares.
    pub cluster: PathBuf,
    /// This host's certificate and private key.
    pub credentials: PathBuf,
    /// The directory with the secrets that the cluster file's services name. They are read for each call.
    #[serde(default = "default_secrets")]
    pub secrets: PathBuf,
    /// Where logs are kept. Every acknowledgement waits for a sync on a disk like this one.
    pub log_directory: PathBuf,
    /// Where bases and bundles are kept.
    pub base_directory: PathBuf,
    // In one run each of source-loss.toml, sharing took 15 GiB of disk in place of 27, and the pause's p95 was
    // 6.4 ms in place of 7.2 and 115. It is off because a neighbour can read a retired session's bytes, and a
    // host with its own disk gains nothing. Turn it on where hosts of one cluster share a disk. See
    // journal/a-scrapyard.md.
    /// Share one pool of unwanted files with the hosts whose directories have the same parent as these. The
    /// pool is a directory there, named `scrapyard`. Its files hold old sessions' bytes, so those hosts must
    /// all be of this cluster.
    #[serde(default)]
    pub share_file_pool: bool,
    /// The size limit of the file pool. Overwriting a pooled file stalls a disk less than freeing it. Hosts
    /// that share a pool share this too. Zero keeps none.
    #[serde(default = "default_file_pool_mib")]
    pub file_pool_mib: u64,
    // In one pair of runs, a limit of 8 took the control's p95 from 33.7 to 24.3 ms. It is off because it holds
    // more memory (73.5 GiB in place of 70.1), and helps only where freeing stalls the machine. Set it on a
    // virtual machine with free page reporting. See journal/freeing-memory.md.
    /// The highest rate at which apps' memory is returned to the system. The default is no limit. Set it on a
    /// virtual machine that stalls when memory is freed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub release_mib_s: Option<std::num::NonZeroU32>,
    #[serde(default)]
    pub engine: Engine,
    /// How long a host that was told to stop may take to hand its sessions on, such as `"60s"`.
    #[serde(default = "default_drain_time", with = "humantime_serde")]
    #[schemars(with = "String")]
    pub drain_time: Duration,
    /// How long a bundle is kept once no base or log on this host names it, such as `"24h"`. That is also how long
    /// an app that was deployed waits for its first session.
    #[serde(default = "default_keep_bundles", with = "humantime_serde")]
    #[schemars(with = "String")]
    pub keep_unused_bundles: Duration,
    pub bind: Bind,
    #[serde(default)]
    pub limits: Limits,
    #[serde(default)]
    pub protocol: Tuning,
}

/// The addresses to listen on. Others find this host by the cluster file, which may say otherwise.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Bind {
    /// UDP, for clients, operators and the log.
    pub live: SocketAddr,
    /// UDP, for bases and bundles.
    pub bulk: SocketAddr,
    // It lets a monitor see a full or failing disk and a host that is shut out. That gain was not measured. It
    // is off because anyone who reaches the port can read it and load it. Turn it on wherever hosts are
    // monitored, at an address that only the monitor reaches. See journal/idle-connections.md and
    // journal/bugs/s8-metrics-exhaust-descriptors.md.
    /// TCP, for `/metrics` and `/health`. They ask for no credential, and are off by default.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub metrics: Option<SocketAddr>,
}

/// What this one process may spend on sessions. It declines any that would exceed a limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Processor cores for running and replaying apps.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cores: Option<f32>,
    /// Memory for live copies.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub memory_mib: Option<u64>,
    /// Disk for logs and bases together.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disk_mib: Option<u64>,
    /// Disk for logs, in `log_directory`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub log_disk_mib: Option<u64>,
    /// Disk for bases, in `base_directory`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub base_disk_mib: Option<u64>,
}

/// Trade-offs between latency and cost. None of them affects safety.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// Messages to clients are cut to about this size, so that each is one datagram.
    pub datagram_bytes: usize,
    // In single runs, 0.5 ms took the cost from 56 to 33 µs an input, and the median latency from 2.26 to 3.85
    // ms above the floor. It is zero because an input and a fence pay the wait at each step, and the pause
    // comes before cost. Set it where cores matter more than latency. See journal/batching.md.
    /// The least time between two rounds of the thread that serves all sessions. Whatever arrives
    /// meanwhile shares one wake-up, one sync and one packet to each peer.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub round_interval: Duration,
    /// The nearest voter gets and syncs each entry immediately. A second voter does too if its round trip is
    /// longer by less than this, so that commits continue when the nearest one stalls. Zero saves processor
    /// time, but clients then see those stalls.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub prompt_within: Duration,
    /// How long entries are batched before they are sent to a follower that no client is waiting on.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub gather_interval: Duration,
    /// How long entries are batched before a projection replays them, unless a fence is near.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub replay_interval: Duration,
    /// How long a sync that no client is waiting for may be delayed, so that it can be combined with others.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub longest_sync_delay: Duration,
    pub catch_up: CatchUp,
    /// How much of each log's end is kept in memory.
    pub log_cache_kib: usize,
    /// A log may always grow by this much before a new base is taken.
    pub least_log_mib: u64,
    /// This is divided equally among the host's logs. A new base is taken once a log has grown by its share,
    /// but not before it has grown by half the size of its state, and at the latest by the whole size. A larger
    /// value uses more disk, and a smaller one more processor time.
    pub log_budget_mib: u64,
    /// Whether bases are paced to meet their deadlines, and yield to live traffic. Otherwise they are sent as
    /// fast as possible.
    pub paced_seeding: bool,
}

/// How a projection that is behind gets hot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum CatchUp {
    /// Replay every turn.
    Replay,
    /// Fetch the pages that changed.
    Pages,
    /// Replay, unless its measured speed says that pages would be sooner.
    Either,
}

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read {}: {cause}", path.display())]
    Read { path: PathBuf, cause: io::Error },
    #[error("{} is wrong: {cause}", path.display())]
    Syntax { path: PathBuf, cause: Box<toml::de::Error> },
    #[error("{} is wrong: {problem}", path.display())]
    OutOfRange { path: PathBuf, problem: String },
}

fn within<T: PartialOrd + Debug>(name: &str, value: T, range: RangeInclusive<T>) -> Result<(), String> {
    let problem = || format!("`{name}` is {value:?}; give {:?} to {:?}", range.start(), range.end());
    range.contains(&value).then_some(()).ok_or_else(problem)
}

fn default_secrets() -> PathBuf {
    "secrets".into()
}

fn default_file_pool_mib() -> u64 {
    statite_store::Settings::default().file_pool_bytes >> 20
}

fn default_keep_bundles() -> Duration {
    Duration::from_secs(24 * 3600)
}

fn default_drain_time() -> Duration {
    Duration::from_secs(60)
}

impl HostConfig {
    /// A host with no limits and the usual tuning, which keeps everything under `data`.
    pub fn new(id: u32, cluster: PathBuf, credentials: PathBuf, data: &Path, bind: Bind) -> Self {
        Self {
            id,
            cell: 0,
            cluster,
            credentials,
            secrets: default_secrets(),
            log_directory: data.join("log"),
            base_directory: data.join("bases"),
            share_file_pool: false,
            file_pool_mib: default_file_pool_mib(),
            release_mib_s: None,
            engine: Engine::default(),
            drain_time: default_drain_time(),
            keep_unused_bundles: default_keep_bundles(),
            bind,
            limits: Limits::default(),
            protocol: Tuning::default(),
        }
    }

    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let text =
            fs::read_to_string(path).map_err(|cause| ConfigError::Read { path: path.into(), cause })?;
        let mut config: Self = toml::from_str(&text)
            .map_err(|cause| ConfigError::Syntax { path: path.into(), cause: Box::new(cause) })?;
        let Self { cluster, credentials, secrets, log_directory, base_directory, .. } = &mut config;
        for relative in [cluster, credentials, secrets, log_directory, base_directory] {
            *relative = path.parent().unwrap_or(Path::new("")).join(&*relative);
        }
        config.check_ranges().map_err(|problem| ConfigError::OutOfRange { path: path.into(), problem })?;
        Ok(config)
    }

    /// Any other number works with every value that its type has.
    fn check_ranges(&self) -> Result<(), String> {
        /// Sums of times and of sizes must not overflow.
        const ANY_TIME: RangeInclusive<Duration> = Duration::ZERO..=Duration::from_secs(100_000_000_000);
        const MOST_MIB: u64 = 1 << 30;
        /// With a longer one, no session would resume within 2 s of a loss.
        const DELAY: RangeInclusive<Duration> = Duration::ZERO..=Duration::from_secs(1);

        let Self { protocol: it, limits, .. } = self;
        within("drain_time", self.drain_time, ANY_TIME)?;
        within("limits.cores", limits.cores.unwrap_or_default(), 0.0..=f32::INFINITY)?;
        within("protocol.datagram_bytes", it.datagram_bytes, 1..=64 << 10)?;
        within("protocol.round_interval", it.round_interval, DELAY)?;
        within("protocol.prompt_within", it.prompt_within, ANY_TIME)?;
        within("protocol.gather_interval", it.gather_interval, DELAY)?;
        within("protocol.replay_interval", it.replay_interval, DELAY)?;
        within("protocol.longest_sync_delay", it.longest_sync_delay, DELAY)?;
        within("protocol.log_cache_kib", it.log_cache_kib as u64, 0..=MOST_MIB << 10)?;
        within("protocol.least_log_mib", it.least_log_mib, 0..=MOST_MIB)?;
        within("protocol.log_budget_mib", it.log_budget_mib, 0..=MOST_MIB)
    }

    pub fn process(&self) -> ProcessId {
        HostId(self.id).in_cell(CellId(self.cell))
    }

    pub fn json_schema() -> schemars::Schema {
        schemars::schema_for!(Self)
    }

    pub fn save(&self, path: &Path) -> io::Result<()> {
        fs::write(path, toml::to_string(self).map_err(io::Error::other)?)
    }

    pub fn settings(&self) -> Settings {
        self.protocol.settings(&self.limits)
    }
}

impl Tuning {
    pub fn settings(&self, limits: &Limits) -> Settings {
        let bytes = |mib: Option<u64>| mib.map_or(u64::MAX, |mib| mib.saturating_mul(1 << 20));
        Settings {
            limits: protocol::Limits {
                cores: limits.cores.unwrap_or(f32::INFINITY),
                memory_bytes: bytes(limits.memory_mib),
                disk_bytes: bytes(limits.disk_mib),
                log_disk_bytes: bytes(limits.log_disk_mib),
                base_disk_bytes: bytes(limits.base_disk_mib),
            },
            datagram_bytes: self.datagram_bytes,
            prompt_within: self.prompt_within,
            gather_interval: self.gather_interval,
            replay_interval: self.replay_interval,
            longest_sync_delay: self.longest_sync_delay,
            catch_up: match self.catch_up {
                CatchUp::Replay => protocol::CatchUp::Replay,
                CatchUp::Pages => protocol::CatchUp::Pages,
                CatchUp::Either => protocol::CatchUp::Either,
            },
            log_cache_bytes: self.log_cache_kib.saturating_mul(1 << 10),
            least_log_bytes: bytes(Some(self.least_log_mib)),
            log_budget_bytes: bytes(Some(self.log_budget_mib)),
            ..Settings::default()
        }
    }
}

impl Default for Tuning {
    fn default() -> Self {
        let usual = Settings::default();
        Self {
            datagram_bytes: usual.datagram_bytes,
            round_interval: Duration::ZERO,
            prompt_within: usual.prompt_within,
            gather_interval: usual.gather_interval,
            replay_interval: usual.replay_interval,
            longest_sync_delay: usual.longest_sync_delay,
            catch_up: match usual.catch_up {
                protocol::CatchUp::Replay => CatchUp::Replay,
                protocol::CatchUp::Pages => CatchUp::Pages,
                protocol::CatchUp::Either => CatchUp::Either,
            },
            log_cache_kib: usual.log_cache_bytes >> 10,
            least_log_mib: usual.least_log_bytes >> 20,
            log_budget_mib: usual.log_budget_bytes >> 20,
            paced_seeding: true,
        }
    }
}
