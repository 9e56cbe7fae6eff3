//! Apps' bundles on this host's disk: finding one, having one ready for an upgrade, replacing one that has rotted, and
//! deleting those that nothing uses.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, bounded};
use statite_membrane::{Bundle, Program};
use statite_protocol::{BundleHash, DiskReport, HostId, Input, SessionId};
use statite_store::Bundles;
use statite_sys::Worker;

use crate::dependencies::Dependencies;

const SWEEP_INTERVALS: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(600)];
/// The bundles are listed this often, and one is read. After a large one, the next waits a second for each MiB.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A peer that takes longer may have a disk that hangs, so it is waited for only once the others have been asked.
const FIRST_PIECE_WITHIN: Duration = Duration::from_secs(2);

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
    mut peers: impl Iterator<Item = HostId>,
) -> Result<Bundle, String> {
    if let Some(bundle) = read(&dependencies.bundles, &hash) {
        return Ok(bundle);
    }
    let mut failures = String::new();
    let mut slow = VecDeque::new();
    while let Some((peer, begins_by)) = peers
        .next()
        .map(|peer| (peer, Some(Instant::now() + FIRST_PIECE_WITHIN)))
        .or_else(|| slow.pop_front())
    {
        match dependencies.transfer_manager.fetch_bundle(hash, peer, begins_by) {
            Ok(bytes) => return Bundle::decode(bytes).map_err(|error| error.to_string()),
            Err(statite_transfer::Error::Stalled) if begins_by.is_some() => slow.push_back((peer, None)),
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
    pub fn new(dependencies: Arc<Dependencies>, kept_for: Duration) -> Self {
        let mut manager = Self {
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
            let outcome = load(&dependencies, bundle, peers.into_iter())
                .map(|program| _ = dependencies.prepared.lock().insert(session, program));
            dependencies.mailbox.input(Input::BundlePrepared { session, bundle, outcome });
        });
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
        let (bundles, in_use, kept_for) = (self.dependencies.bundles.clone(), in_use(), self.kept_for);
        let is_unused =
            |_: &SessionId, program: &mut Arc<Program>| !in_use.contains(&program.bundle().hash());
        let unused = Vec::from_iter(self.dependencies.prepared.lock().extract_if(.., is_unused));
        self.worker.run(move || drop(unused));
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

/// The bundles that should be on the disk, each with the other hosts that should have it.
type Stored = BTreeMap<BundleHash, BTreeSet<HostId>>;

/// A running copy never reads its bundle again, so nothing else would find damage while it can still be made up for.
struct Scrubber {
    due: Instant,
    /// The worker has it until a check has ended.
    progress: Receiver<Progress>,
}

impl Scrubber {
    fn new() -> Self {
        let ((give, progress), due) = (bounded(1), Instant::now() + CHECK_INTERVAL);
        give.send(Progress { last: None, read_at: Instant::now(), missing: BTreeSet::new() }).ok();
        Self { due, progress }
    }

    fn step(&mut self, now: Instant, dependencies: &Arc<Dependencies>, stored: Stored) {
        self.due = now + CHECK_INTERVAL;
        let Ok(mut progress) = self.progress.try_recv() else { return };
        let (dependencies, (give_back, given_back)) = (dependencies.clone(), bounded(1));
        self.progress = given_back;
        // A fetch from a silent host must not hold up an upgrade, so the manager's worker is not used.
        statite_sys::spawn("bundle-scrubber", move || {
            progress.check(now, &dependencies, &stored);
            give_back.send(progress).ok();
        });
    }
}

struct Progress {
    /// The last that had its turn to be read, and when the next may.
    last: Option<BundleHash>,
    read_at: Instant,
    missing: BTreeSet<BundleHash>,
}

impl Progress {
    /// Reads one bundle in turn, and any that seems to be gone.
    fn check(&mut self, now: Instant, dependencies: &Dependencies, stored: &Stored) {
        let listed = dependencies.bundles.list().unwrap_or_default();
        let next = stored.keys().find(|&&hash| Some(hash) > self.last).or(stored.keys().next());
        let next = next.copied().filter(|_| now >= self.read_at);
        self.last = next.or(self.last);
        let mut missing = BTreeSet::new();
        for &hash in stored.keys() {
            if Some(hash) == next || self.missing.contains(&hash) || !listed.contains(&hash) {
                match read(&dependencies.bundles, &hash) {
                    Some(it) => self.read_at = now + Duration::from_secs(it.bytes().len() as u64 >> 20),
                    None if !self.missing.contains(&hash)
                        && dependencies
                            .bundles
                            .get(&hash)
                            .is_err_and(|it| statite_store::is_shortage(&it)) => {}
                    None => _ = missing.insert(hash),
                }
            }
        }
        // A repair may take long, and nothing is to be acknowledged on the strength of these meanwhile.
        self.report(dependencies, missing.clone());
        missing.retain(|&hash| !replace(dependencies, hash, &stored[&hash]));
        self.report(dependencies, missing);
    }

    fn report(&mut self, dependencies: &Dependencies, missing: BTreeSet<BundleHash>) {
        if missing != self.missing {
            dependencies.mailbox.disk(DiskReport::MissingBundles(missing.clone()));
            self.missing = missing;
        }
    }
}

/// Returns whether the bundle is on the disk again. A running copy may have the last of it, so that is tried first.
fn replace(dependencies: &Dependencies, hash: BundleHash, peers: &BTreeSet<HostId>) -> bool {
    let bundle = blake3::Hash::from(hash);
    tracing::error!(%bundle, "a bundle is damaged or missing; it will be replaced");
    let replaced = match Program::in_memory(hash, dependencies.engine) {
        Some(program) => {
            dependencies.bundles.put(program.bundle().bytes()).map(drop).map_err(|it| it.to_string())
        }
        None => find(dependencies, hash, peers.iter().copied()).map(drop),
    };
    replaced.inspect_err(|error| tracing::error!(%bundle, %error, "cannot replace a bundle")).is_ok()
}
