//! Gets an app onto this host's disk and into its memory: the bundle, the parts of its large assets, and its code.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use statite_membrane::{Bundle, PART_BYTES, PartHash, Program};
use statite_protocol::{BundleHash, Growth, HostId, Input};
use statite_store::Bundles;

use crate::dependencies::Dependencies;
use crate::mail::Mailbox;

/// A peer that takes longer may have a disk that hangs, so it is waited for only once the others have been asked.
const FIRST_PIECE_WITHIN: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
pub(crate) enum LoadError {
    /// All of the app is on the disk, so that can still rebuild its sessions.
    #[error("this host cannot spare {} MiB for the app's assets; raise `limits.memory_mib`", .0.div_ceil(1 << 20))]
    LacksMemory(u64),
    #[error("{0}")]
    Other(String),
}

/// Has the protocol charge the app's sessions for its assets.
pub(crate) fn report_assets(mailbox: &Mailbox, bundle: &Bundle) {
    if let packs @ [_, ..] = &bundle.packs()[..] {
        mailbox.input(Input::Assets { bundle: bundle.hash(), packs: packs.into() });
    }
}

/// A damaged bundle counts as missing. Its large assets are not loaded.
pub(crate) fn read(bundles: &Bundles, hash: &BundleHash) -> Option<Bundle> {
    Bundle::decode(read_file(bundles, hash)?).ok()
}

/// `None` unless all of its assets are on the disk too.
pub(crate) fn read_whole(bundles: &Bundles, hash: &BundleHash) -> Result<Option<Bundle>, String> {
    let Some(bundle) = read(bundles, hash) else { return Ok(None) };
    Ok(lacking_parts(bundles, &bundle)?.is_empty().then_some(bundle))
}

/// A bundle's bytes, or a part of an asset.
pub(crate) fn read_file(bundles: &Bundles, hash: &[u8; 32]) -> Option<Bytes> {
    bundles.get(hash).inspect_err(|error| tracing::warn!(%error, "cannot read a bundle")).ok()?
}

fn lacking_parts(bundles: &Bundles, bundle: &Bundle) -> Result<Vec<PartHash>, String> {
    bundles.lacking(bundle.parts()).map_err(|error| format!("cannot list the bundles: {error}"))
}

/// The parts that the disk lacks, unless they would fill it. Every session would then leave this host, and they would fill
/// the next. As much as any bundle may take is never refused, so that even a disk that is short of room is repaired.
pub(crate) fn parts_to_store(bundles: &Bundles, bundle: &Bundle) -> Result<Vec<PartHash>, String> {
    let lacking = lacking_parts(bundles, bundle)?;
    let bytes = lacking.len() * PART_BYTES;
    if bytes > Bundle::MAX_BYTES && !bundles.can_spare(bytes as u64) {
        return Err(format!("the bases' disk cannot spare {} MiB for the app's assets", bytes >> 20));
    }
    Ok(lacking)
}

/// Finds the app and compiles it. All of it is on the disk afterwards.
pub(crate) fn load(
    dependencies: &Dependencies,
    hash: BundleHash,
    peers: impl Iterator<Item = HostId> + Clone + Sync,
    growth: Growth,
) -> Result<Arc<Program>, LoadError> {
    let finder = Finder::new(dependencies, peers);
    let bundle = finder.bundle(hash).map_err(LoadError::Other)?;
    if !bundle.has_assets_loaded() {
        finder.compile_during(&bundle, || finder.load_assets(&bundle, growth)).0?;
    }
    dependencies.verdicts.load(&bundle, dependencies.engine).map_err(|it| LoadError::Other(it.to_string()))
}

/// Gets all of the app onto the disk, and compiles it if that is slow.
pub(super) fn fetch(host: &Dependencies, hash: BundleHash, holders: &[HostId]) -> Result<(), String> {
    let finder = Finder::new(host, holders.iter().copied());
    let bundle = finder.bundle(hash)?;
    let lacking_bytes = lacking_parts(&host.bundles, &bundle)?.len() * PART_BYTES;
    // The session may never come, so as much again is left for those that do.
    if !host.bundles.can_spare(2 * lacking_bytes as u64) {
        return Err("the disk's room is kept for the sessions that are here".into());
    }
    let (fetched, compiled) = finder.compile_during(&bundle, || finder.fetch_parts(&bundle));
    fetched.and(compiled)
}

/// Writes those parts of a loaded bundle's assets that the disk lacks.
pub(super) fn store_parts(bundles: &Bundles, bundle: &Bundle) -> Result<(), String> {
    let parts = bundle.loaded_parts();
    let mut lacking = lacking_parts(bundles, bundle)?.into_iter();
    let stored = lacking.try_for_each(|hash| bundles.put(&parts[&hash]).map(drop));
    stored.map_err(|error| format!("cannot store the app's assets: {error}"))
}

pub(super) struct Finder<'a, P> {
    host: &'a Dependencies,
    peers: P,
    /// These are asked last. A silent peer would otherwise cost a timeout for each part.
    failed: Mutex<BTreeSet<HostId>>,
}

impl<'a, P: Iterator<Item = HostId> + Clone + Sync> Finder<'a, P> {
    pub fn new(host: &'a Dependencies, peers: P) -> Self {
        Self { host, peers, failed: Mutex::default() }
    }

    pub fn bundle(&self, hash: BundleHash) -> Result<Bundle, String> {
        let bundle = Bundle::decode(self.file(&hash, "bundle")?).map_err(|error| error.to_string())?;
        self.host.slow_bundles.lock().extend(bundle.is_slow_to_load().then_some(hash));
        report_assets(&self.host.mailbox, &bundle);
        Ok(bundle)
    }

    /// Gets the parts onto the disk, one at a time. A copy may be fetching them too, so each is looked for anew.
    pub fn fetch_parts(&self, bundle: &Bundle) -> Result<(), String> {
        for hash in parts_to_store(&self.host.bundles, bundle)?.into_iter().rev() {
            if !self.host.bundles.lacking([hash]).is_ok_and(|lacking| lacking.is_empty()) {
                self.file(&hash, "assets")?;
            }
        }
        Ok(())
    }

    /// Compiles the bundle meanwhile, and returns both outcomes.
    fn compile_during<T>(&self, bundle: &Bundle, work: impl FnOnce() -> T) -> (T, Result<(), String>) {
        let compile = || self.host.verdicts.compile_ahead(bundle, self.host.engine);
        thread::scope(|scope| {
            let compiler = thread::Builder::new().name("compile-ahead".into()).spawn_scoped(scope, compile);
            (work(), compiler.map_or_else(|_| compile(), |it| it.join().expect("only the child can panic")))
        })
    }

    fn load_assets(&self, bundle: &Bundle, growth: Growth) -> Result<(), LoadError> {
        parts_to_store(&self.host.bundles, bundle).map_err(LoadError::Other)?;
        let packs = bundle.packs();
        let reserve = || self.host.memory.reserve_assets(&packs, growth);
        let reserved = reserve().or_else(|| {
            Program::forget_large_assets(Duration::ZERO);
            reserve()
        });
        if reserved.is_none() {
            self.fetch_parts(bundle).map_err(LoadError::Other)?;
            return Err(LoadError::LacksMemory(packs.iter().map(|pack| pack.bytes).sum()));
        }
        let loaded = bundle.load_assets(&|hash| self.file(hash, "assets"));
        // They may have been in memory already, and then the disk was not asked.
        loaded.and_then(|()| store_parts(&self.host.bundles, bundle)).map_err(LoadError::Other)
    }

    /// From this host's disk, or else from the first peer that has it. Either way it is on the disk afterwards.
    fn file(&self, hash: &[u8; 32], what: &str) -> Result<Bytes, String> {
        if let Some(bytes) = read_file(&self.host.bundles, hash) {
            return Ok(bytes);
        }
        let (failed, mut failures) = (self.failed.lock().clone(), String::new());
        let others = self.peers.clone().filter(|peer| !failed.contains(peer));
        let mut peers = others.chain(self.peers.clone().filter(|peer| failed.contains(peer)));
        let mut slow = VecDeque::new();
        while let Some((peer, begins_by)) = peers
            .next()
            .map(|peer| (peer, Some(Instant::now() + FIRST_PIECE_WITHIN)))
            .or_else(|| slow.pop_front())
        {
            match self.host.transfer_manager.fetch_bundle(*hash, peer, begins_by) {
                Ok(bytes) => return Ok(bytes),
                Err(statite_transfer::Error::Stalled) if begins_by.is_some() => slow.push_back((peer, None)),
                Err(error) => failures += &format!("; {peer}: {error}"),
            }
            self.failed.lock().insert(peer);
        }
        Err(format!("no host could supply the app's {what}; deploy it again{failures}"))
    }
}
