//! Apps' bundles on this host's disk: finding one, having one ready for an upgrade, replacing one that has rotted, and
//! deleting those that nothing uses.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, bounded};
use statite_membrane::{Bundle, Program};
use statite_protocol::{BundleHash, HostId, Input, SessionId};
use statite_store::Bundles;

use crate::dependencies::Dependencies;
use crate::threads::{Spawner, Worker};

const SWEEP_INTERVALS: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(600)];
/// One bundle is checked this often. After a large one, the next waits a second for each MiB.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// A damaged bundle counts as missing.
pub(crate) fn read(bundles: &Bundles, hash: &BundleHash) -> Option<Bundle> {
    let read = bundles.get(hash).inspect_err(|error| tracing::warn!(%error, "cannot read a bundle"));
    Bundle::decode(read.ok()??).ok()
}

/// Finds the bundle and compiles it.
pub(crate) fn load(
    dependencies: &Dependencies,
    hash: BundleHash,
    peers: impl Iterator<Item = HostId>,
) -> Result<Arc<Program>, String> {
    let bundle = find(dependencies, hash, peers)?;
    dependencies.refusals.load(&bundle, dependencies.engine).map_err(|rejection| rejection.to_string())
}

/// From this host's disk, or else from the first of `peers` that has it. Either way it is on the disk afterwards.
fn find(
    dependencies: &Dependencies,
    hash: BundleHash,
    peers: impl Iterator<Item = HostId>,
) -> Result<Bundle, String> {
    if let Some(bundle) = read(&dependencies.bundles, &hash) {
        return Ok(bundle);
    }
    let mut failures = String::new();
    for peer in peers {
        match dependencies.transfer_manager.fetch_bundle(hash, peer) {
            Ok(bytes) => return Bundle::decode(bytes).map_err(|error| error.to_string()),
            Err(error) => failures += &format!("; {peer}: {error}"),
        }
    }
    Err(format!("no host could supply the app's bundle; deploy it again{failures}"))
}

pub(crate) struct BundleManager {
    dependencies: Arc<Dependencies>,
    /// Its queue is bounded: a member asks for one bundle at a time, and only when an operator starts an upgrade.
    worker: Worker,
    kept_for: Duration,
    sweep_at: Instant,
    scrubber: Scrubber,
}

impl BundleManager {
    pub fn new(dependencies: Arc<Dependencies>, kept_for: Duration, spawner: &Spawner) -> Self {
        let mut manager = Self {
            dependencies,
            worker: Worker::new("bundles", spawner),
            kept_for,
            sweep_at: Instant::now(),
            scrubber: Scrubber {
                worker: Worker::new("bundle-scrubber", spawner),
                last: None,
                due: Instant::now() + CHECK_INTERVAL,
                rest: None,
            },
        };
        manager.sweep_at += manager.interval();
        manager
    }

    pub fn prepare(&mut self, session: SessionId, bundle: BundleHash, peers: Vec<HostId>) {
        let dependencies = self.dependencies.clone();
        self.worker.run(move || {
            let outcome = load(&dependencies, bundle, peers.into_iter()).map(drop);
            dependencies.mailbox.input(Input::BundlePrepared { session, bundle, outcome });
        });
    }

    pub fn deadline(&self) -> Instant {
        self.sweep_at.min(self.scrubber.due)
    }

    pub fn check_if_due(
        &mut self,
        now: Instant,
        stored: impl FnOnce() -> BTreeMap<BundleHash, BTreeSet<HostId>>,
    ) {
        if now >= self.scrubber.due {
            self.scrubber.step(now, &self.dependencies, stored());
        }
    }

    pub fn sweep_if_due(&mut self, now: Instant, in_use: impl FnOnce() -> BTreeSet<BundleHash>) {
        if now < self.sweep_at {
            return;
        }
        self.sweep_at = now + self.interval();
        if self.worker.backlog() > 0 {
            return;
        }
        let (bundles, in_use, kept_for) = (self.dependencies.bundles.clone(), in_use(), self.kept_for);
        self.worker.run(move || match bundles.sweep(now, &in_use, kept_for) {
            Ok(deleted) => deleted.into_iter().map(blake3::Hash::from).for_each(|bundle| {
                tracing::info!(%bundle, "deleted a bundle that nothing uses");
            }),
            Err(error) => tracing::warn!(%error, "cannot delete unused bundles"),
        });
    }

    fn interval(&self) -> Duration {
        (self.kept_for / 4).clamp(SWEEP_INTERVALS[0], SWEEP_INTERVALS[1])
    }
}

/// Goes round the bundles, one at a time. A running copy never reads its bundle again, so nothing else would find damage
/// while other hosts can still make up for it.
struct Scrubber {
    /// A fetch from a silent host must not hold up an upgrade, so this is not the manager's.
    worker: Worker,
    last: Option<BundleHash>,
    due: Instant,
    /// Says how much longer to wait, once the last check has ended.
    rest: Option<Receiver<Duration>>,
}

impl Scrubber {
    fn step(
        &mut self,
        now: Instant,
        dependencies: &Arc<Dependencies>,
        stored: BTreeMap<BundleHash, BTreeSet<HostId>>,
    ) {
        self.due = now + CHECK_INTERVAL;
        match self.rest.as_ref().map(Receiver::try_recv) {
            Some(Err(error)) if error.is_empty() => return,
            Some(Ok(rest)) if !rest.is_zero() => return self.due = now + rest,
            _ => {}
        }
        let next = stored.iter().find(|&(&hash, _)| Some(hash) > self.last).or(stored.first_key_value());
        let Some((&hash, peers)) = next else { return };
        let (dependencies, peers, (report, rest)) = (dependencies.clone(), peers.clone(), bounded(1));
        (self.last, self.rest) = (Some(hash), Some(rest));
        self.worker.run(move || {
            let size = check(&dependencies, hash, peers).map_or(0, |bundle| bundle.bytes().len() as u64);
            report.send(Duration::from_secs(size >> 20).saturating_sub(CHECK_INTERVAL)).ok();
        });
    }
}

fn check(dependencies: &Dependencies, hash: BundleHash, peers: BTreeSet<HostId>) -> Option<Bundle> {
    read(&dependencies.bundles, &hash).or_else(|| {
        let bundle = blake3::Hash::from(hash);
        tracing::error!(%bundle, "a bundle is damaged or missing; it will be replaced");
        let found = find(dependencies, hash, peers.into_iter());
        found.inspect_err(|error| tracing::error!(%bundle, %error, "cannot replace a bundle")).ok()
    })
}
