//! Apps' bundles on this host's disk: finding one, having one ready for an upgrade, and deleting those that nothing uses.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use statite_membrane::{Bundle, Program};
use statite_protocol::{BundleHash, HostId, Input, SessionId};
use statite_store::Bundles;

use crate::dependencies::Dependencies;
use crate::threads::{Spawner, Worker};

const SWEEP_INTERVALS: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(600)];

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
    pub sweep_at: Instant,
}

impl BundleManager {
    pub fn new(dependencies: Arc<Dependencies>, kept_for: Duration, spawner: &Spawner) -> Self {
        let mut manager = Self {
            dependencies,
            worker: Worker::new("bundles", spawner),
            kept_for,
            sweep_at: Instant::now(),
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
