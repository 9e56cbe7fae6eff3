//! A running copy never reads its bundle or its assets again, so nothing else would find damage while it can still be
//! made up for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, bounded};
use statite_membrane::{PartHash, Program};
use statite_protocol::{BundleHash, DiskReport, HostId};

use super::find::{Finder, read, store_parts};
use crate::dependencies::Dependencies;

/// The files are listed this often, and one is read. After a large one, the next waits a second for each MiB.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// Large assets that no copy uses stay in memory for this long, since an upgrade loads them before it begins.
const KEEP_ASSETS_FOR: Duration = Duration::from_secs(60);

/// The bundles that should be on the disk, each with the other hosts that should have it.
pub(super) type Stored = BTreeMap<BundleHash, BTreeSet<HostId>>;

pub(super) struct Scrubber {
    pub due: Instant,
    /// The worker has it until a check has ended.
    progress: Receiver<Progress>,
}

impl Scrubber {
    pub fn new() -> Self {
        let ((give, progress), due) = (bounded(1), Instant::now() + CHECK_INTERVAL);
        give.send(Progress::default()).ok();
        Self { due, progress }
    }

    pub fn step(&mut self, now: Instant, dependencies: &Arc<Dependencies>, stored: Stored) {
        self.due = now + CHECK_INTERVAL;
        let Ok(mut progress) = self.progress.try_recv() else { return };
        let (dependencies, (give_back, given_back)) = (dependencies.clone(), bounded(1));
        self.progress = given_back;
        // A fetch from a silent host must not hold up an upgrade, so the manager's worker is not used.
        statite_sys::spawn("bundle-scrubber", move || {
            progress.check(now, &dependencies, &stored);
            Program::forget_large_assets(KEEP_ASSETS_FOR);
            give_back.send(progress).ok();
        });
    }
}

#[derive(Default)]
struct Progress {
    /// The last file that had its turn to be read, and when the next may.
    last: Option<[u8; 32]>,
    read_at: Option<Instant>,
    /// Of each stored bundle that has been read.
    parts: BTreeMap<BundleHash, Vec<PartHash>>,
    /// The files that were gone or damaged at the last check, and were not replaced.
    lost: BTreeSet<[u8; 32]>,
    /// The bundles that are gone or damaged, or of whose assets a part is.
    missing: BTreeSet<BundleHash>,
}

impl Progress {
    fn check(&mut self, now: Instant, dependencies: &Dependencies, stored: &Stored) {
        self.parts.retain(|hash, _| stored.contains_key(hash));
        for hash in stored.keys() {
            if !self.parts.contains_key(hash) {
                self.parts.extend(read(&dependencies.bundles, hash).map(|it| (*hash, it.parts().collect())));
            }
        }
        let lost = self.lost_files(now, dependencies, stored);
        let lacks_a_part = |hash| self.parts.get(hash).into_iter().flatten().any(|part| lost.contains(part));
        let mut missing: BTreeSet<_> =
            stored.keys().filter(|&hash| lost.contains(hash) || lacks_a_part(hash)).copied().collect();
        // A repair may take long, and nothing is to be acknowledged on the strength of these meanwhile.
        self.report(dependencies, missing.clone());
        missing.retain(|&hash| !replace(dependencies, hash, &stored[&hash]));
        let is_still_lost = |file: &[u8; 32]| {
            missing
                .iter()
                .any(|hash| hash == file || self.parts.get(hash).is_some_and(|parts| parts.contains(file)))
        };
        self.lost = lost.into_iter().filter(is_still_lost).collect();
        self.report(dependencies, missing);
    }

    /// Reads one file in turn, and any that seems to be gone or damaged.
    fn lost_files(
        &mut self,
        now: Instant,
        dependencies: &Dependencies,
        stored: &Stored,
    ) -> BTreeSet<[u8; 32]> {
        let mut files: BTreeSet<_> = stored.keys().chain(self.parts.values().flatten()).copied().collect();
        let suspect = dependencies.bundles.lacking(files.iter().copied()).ok();
        let next = files.iter().find(|&&hash| Some(hash) > self.last).or(files.first());
        let next = next.copied().filter(|_| Some(now) >= self.read_at);
        self.last = next.or(self.last);
        files.retain(|hash| Some(*hash) == next || suspect.as_ref().is_none_or(|it| it.contains(hash)));
        files.retain(|hash| match dependencies.bundles.get(hash) {
            Ok(Some(bytes)) => {
                self.read_at = Some(now + Duration::from_secs(bytes.len() as u64 >> 20));
                false
            }
            Ok(None) => true,
            Err(error) => {
                tracing::warn!(%error, "cannot read a bundle");
                self.lost.contains(hash) || !statite_store::is_shortage(&error)
            }
        });
        files
    }

    fn report(&mut self, dependencies: &Dependencies, missing: BTreeSet<BundleHash>) {
        if missing != self.missing {
            dependencies.mailbox.disk(DiskReport::MissingBundles(missing.clone()));
            self.missing = missing;
        }
    }
}

/// Returns whether all of the app is on the disk again. A running copy may have the last of it, so that is tried first.
fn replace(dependencies: &Dependencies, hash: BundleHash, peers: &BTreeSet<HostId>) -> bool {
    let (bundle, bundles) = (blake3::Hash::from(hash), &dependencies.bundles);
    tracing::error!(%bundle, "a bundle is damaged or missing; it will be replaced");
    let finder = Finder::new(dependencies, peers.iter().copied());
    let replaced = match Program::in_memory(hash, dependencies.engine) {
        Some(program) => (bundles.put(program.bundle().bytes()).map_err(|it| it.to_string()))
            .and_then(|_| store_parts(bundles, program.bundle())),
        None => finder.bundle(hash).and_then(|found| finder.fetch_parts(&found)),
    };
    replaced.inspect_err(|error| tracing::error!(%bundle, %error, "cannot replace a bundle")).is_ok()
}
