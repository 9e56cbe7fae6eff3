//! Apps' bundles on this host's disk: finding one, having one ready for an upgrade, replacing one that has rotted, and
//! deleting those that nothing uses.

mod ahead;
mod find;
mod preparer;
mod scrubber;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use statite_membrane::Bundle;
use statite_protocol::{BundleHash, Growth, HostId, Input, SessionId};
use statite_sys::Worker;

pub(crate) use self::ahead::Hint;
use self::ahead::Lookahead;
pub(crate) use self::find::{LoadError, load, parts_to_store, read, read_file, read_whole, report_assets};
pub(crate) use self::preparer::Preparer;
use self::scrubber::{Scrubber, Stored};
use crate::dependencies::Dependencies;

const SWEEP_INTERVALS: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(600)];

pub(crate) struct BundleManager {
    dependencies: Arc<Dependencies>,
    /// Its queue is bounded: a member asks for one bundle at a time, and only when an operator starts an upgrade.
    worker: Worker,
    kept_for: Duration,
    sweep_at: Instant,
    scrubber: Scrubber,
    pub lookahead: Lookahead,
    pub preparer: Arc<Preparer>,
}

impl BundleManager {
    pub fn new(dependencies: Arc<Dependencies>, preparer: Arc<Preparer>, kept_for: Duration) -> Self {
        let mut manager = Self {
            lookahead: Lookahead::new(dependencies.clone()),
            preparer,
            dependencies,
            worker: Worker::new("bundles"),
            kept_for,
            sweep_at: Instant::now(),
            scrubber: Scrubber::new(),
        };
        manager.sweep_at += manager.interval();
        manager
    }

    pub fn prepare(&mut self, session: SessionId, bundle: BundleHash, peers: Vec<HostId>) {
        let dependencies = self.dependencies.clone();
        self.worker.run(move || {
            let outcome = load(&dependencies, bundle, peers.into_iter(), Growth::New)
                .map_err(|error| error.to_string())
                .map(|program| _ = dependencies.prepared.lock().insert(session, program));
            dependencies.mailbox.input(Input::BundlePrepared { session, bundle, outcome });
        });
    }

    /// A follower never runs an upgrade that fails or is given up, and would keep its assets from every other use.
    pub fn drop_unwanted(&mut self, wanted: impl Fn(SessionId) -> Option<BundleHash>) {
        let prepared = &self.dependencies.prepared;
        let unwanted = Vec::from_iter(
            prepared.lock().extract_if(.., |&session, it| wanted(session) != Some(it.bundle().hash())),
        );
        if !unwanted.is_empty() {
            self.worker.run(move || drop(unwanted));
        }
    }

    pub fn deadline(&self) -> Instant {
        self.sweep_at.min(self.scrubber.due)
    }

    pub fn check_if_due(&mut self, now: Instant, stored: impl FnOnce() -> Stored) {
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
        let (dependencies, in_use, kept_for) = (self.dependencies.clone(), in_use(), self.kept_for);
        self.worker.run(move || {
            let swept = sweep(&dependencies, now, in_use, kept_for);
            swept.unwrap_or_else(|error| tracing::warn!(%error, "cannot delete unused bundles"))
        });
    }

    fn interval(&self) -> Duration {
        (self.kept_for / 4).clamp(SWEEP_INTERVALS[0], SWEEP_INTERVALS[1])
    }
}

fn sweep(
    host: &Dependencies,
    now: Instant,
    mut in_use: BTreeSet<BundleHash>,
    kept_for: Duration,
) -> io::Result<()> {
    let listed = host.bundles.list()?;
    for hash in in_use.clone() {
        let bundle = read(&host.bundles, &hash);
        if bundle.is_none() && (listed.contains(&hash) || host.slow_bundles.lock().contains(&hash)) {
            return Err(io::Error::other(
                "one that is in use cannot be read, and any file may hold its assets",
            ));
        }
        in_use.extend(bundle.iter().flat_map(Bundle::parts));
    }
    for hash in host.bundles.sweep(now, &in_use, kept_for)? {
        host.verdicts.forget(hash);
        host.mailbox.input(Input::Assets { bundle: hash, packs: Vec::new() });
        host.slow_bundles.lock().remove(&hash);
        tracing::info!(bundle = %blake3::Hash::from(hash), "deleted a bundle that nothing uses");
    }
    Ok(())
}
