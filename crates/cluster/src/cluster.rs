//! A configuration with its sky built.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use statite_net::{Config, Credential, Plane};
use statite_sky::{ConfigError, Sky, SkyTime};

use crate::configuration::Configuration;
use crate::file::{self, ClusterFile, FileError};
use crate::signed::{Signed, Unusable};
use crate::wall_clock::WallClock;

const LEAST_ASKING_INTERVAL: Duration = Duration::from_millis(500);

/// One version of the cluster. It is cheap to clone and never changes. When any clone [learns](Self::learn) a
/// later version, every clone's [`newest`](Self::newest) returns it.
#[derive(Clone, Debug)]
pub struct Cluster {
    pub file: Arc<ClusterFile>,
    pub sky: Arc<Sky>,
    pub configuration: Arc<Configuration>,
    /// A hash of the sky and the addresses.
    pub layout_hash: u64,
    shared: Arc<Shared>,
}

#[derive(Debug)]
struct Shared {
    newest: Mutex<(Arc<Configuration>, Arc<Sky>, u64)>,
    /// Held while a sky is built, which `newest` must not wait for.
    learning: Mutex<()>,
    asked_at: Mutex<Option<Instant>>,
    clock: WallClock,
}

impl Cluster {
    pub fn load(path: &Path) -> Result<Self, FileError> {
        Self::build(Configuration::load(path)?).map_err(|error| file::wrong(path, error))
    }

    pub fn build(configuration: Configuration) -> Result<Self, ConfigError> {
        let sky = configuration.file.sky.build()?;
        Ok(Self::assemble(configuration.into(), sky.into(), SystemTime::now()))
    }

    /// For a caller that has already built `file.sky`.
    pub fn new(file: ClusterFile, sky: impl Into<Arc<Sky>>) -> Self {
        Self::assemble(Configuration::unsigned(file).into(), sky.into(), SystemTime::now())
    }

    /// The same on a machine whose wall clock now says `time`. It shares nothing with earlier clones.
    pub fn with_wall_clock(self, time: SystemTime) -> Self {
        Self::assemble(self.configuration, self.sky, time)
    }

    fn assemble(configuration: Arc<Configuration>, sky: Arc<Sky>, time: SystemTime) -> Self {
        let layout_hash = hash_layout(&configuration.file);
        let shared = Shared {
            newest: Mutex::new((configuration.clone(), sky.clone(), layout_hash)),
            learning: Mutex::default(),
            asked_at: Mutex::default(),
            clock: WallClock::starting_at(time),
        };
        Self { file: configuration.file.clone(), sky, configuration, layout_hash, shared: shared.into() }
    }

    pub fn newest(&self) -> Self {
        let (configuration, sky, layout_hash) = self.shared.newest.lock().clone();
        Self {
            file: configuration.file.clone(),
            sky,
            configuration,
            layout_hash,
            shared: self.shared.clone(),
        }
    }

    /// Merges an offer into the newest version, and returns whether that changed. It may have to build a sky,
    /// which is slow, so do not call it on a thread that serves clients.
    pub fn learn(&self, offer: &[Signed]) -> Result<bool, Unusable> {
        self.update(|newest| newest.merge(offer))
    }

    /// As [`learn`](Self::learn), for any change to the newest version.
    pub fn update(
        &self,
        change: impl FnOnce(&Configuration) -> Result<Configuration, Unusable>,
    ) -> Result<bool, Unusable> {
        let _one_at_a_time = self.shared.learning.lock();
        let before = self.newest();
        let merged = change(&before.configuration)?;
        let sky =
            if merged.file.sky == before.file.sky { before.sky } else { merged.file.sky.build()?.into() };
        let has_changed = merged.stamp != before.configuration.stamp || merged.file != before.file;
        let layout_hash = hash_layout(&merged.file);
        *self.shared.newest.lock() = (merged.into(), sky, layout_hash);
        Ok(has_changed)
    }

    /// Whether it is this clone's turn to ask a host for an offer. A terminal's clients all hear of a change at
    /// once, and one request is enough for all of them.
    pub fn take_turn_to_ask(&self, now: Instant) -> bool {
        let mut asked_at = self.shared.asked_at.lock();
        let is_due = asked_at.is_none_or(|at| now >= at + LEAST_ASKING_INTERVAL);
        *asked_at = if is_due { Some(now) } else { *asked_at };
        is_due
    }

    /// This machine's clock as it was at the start, unless others have shown that to be wrong.
    pub fn time(&self, at: Instant) -> SystemTime {
        self.shared.clock.time(at)
    }

    /// Zero until the epoch.
    pub fn sky_time(&self, at: Instant) -> SkyTime {
        self.time(at).duration_since(self.file.epoch).unwrap_or_default()
    }

    /// Corrects [`sky_time`](Self::sky_time) if it is not the time that clocks agree on.
    /// Returns whether this call did so.
    pub fn check_clock(&self, net: &statite_net::Shared) -> bool {
        self.shared.clock.check(net)
    }

    /// Follows this machine's clock until others have confirmed a time. A process that starts at boot may have read it
    /// before it was set, and then looks for hosts in the wrong part of the sky.
    pub fn follow_own_clock(&self) {
        self.shared.clock.read_again_if_unchecked();
    }

    /// The settings of a client's or an operator's endpoint. `bind` overrides the file's.
    pub fn caller(&self, bind: Option<SocketAddr>, credential: Credential) -> Config {
        let any = self.file.book.caller_address();
        let at_site = credential.grant().and_then(|grant| self.file.site_binds.get(&grant.site).copied());
        self.file.endpoint(bind.or(at_site).or(self.file.bind).unwrap_or(any), Plane::Live, credential)
    }
}

fn hash_layout(file: &ClusterFile) -> u64 {
    let text = toml::Value::try_from((&file.book, &file.sky)).expect("a cluster file is TOML").to_string();
    u64::from_le_bytes(*blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}
