//! Assets that are too large to travel inside their bundle.
//!
//! They are joined into *packs*, which are cut into *parts*, and the bundle holds the hash of each part. A large file is a
//! pack by itself, so apps and versions that have the same file share its parts on disk and its bytes in memory.

use std::sync::{Arc, Weak};
use std::thread;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use statite_protocol::AssetPack;

use crate::region::{Region, WASM_PAGE};
use crate::{Assets, Bundle};

/// The BLAKE3 hash of a part.
pub type PartHash = [u8; 32];

/// A part is what is sent, checked and replaced at a time.
pub const PART_BYTES: usize = 4 << 20;
/// Assets of more than this in all are packed, and a file of more than this gets its own pack.
pub(crate) const LARGE: usize = 8 << 20;
/// How many parts are read at once, so that the link, the disk and the hashing overlap.
const READERS: usize = 4;

/// Files, one after another.
#[derive(Serialize, Deserialize)]
pub(crate) struct Pack {
    /// Each one's name and length.
    files: Vec<(String, u32)>,
    pub parts: Vec<PartHash>,
}

/// A pack that is in this process's memory, or is being read into it.
struct Shared {
    pack: AssetPack,
    /// Locked while it is read, so that sessions arriving together read it once.
    bytes: Mutex<Option<Bytes>>,
}

static SHARED: Mutex<Vec<Weak<Shared>>> = Mutex::new(Vec::new());

/// The packs that this process has read, or is reading.
pub fn packs_in_memory() -> Vec<AssetPack> {
    all_shared(&mut SHARED.lock()).iter().map(|shared| shared.pack).collect()
}

fn all_shared(known: &mut Vec<Weak<Shared>>) -> Vec<Arc<Shared>> {
    known.retain(|shared| shared.strong_count() > 0);
    known.iter().filter_map(Weak::upgrade).collect()
}

impl Pack {
    /// The packs that hold `assets`, each with its bytes. The assets must be within their limit.
    pub fn all_of(assets: &Assets) -> Vec<(Self, Bytes)> {
        let (large, small): (Vec<_>, Vec<_>) = assets.iter().partition(|(_, bytes)| bytes.len() > LARGE);
        let joined = Vec::from_iter(small.iter().map(|(_, bytes)| &bytes[..])).concat();
        let large = large.into_iter().map(|file| (vec![file], file.1.clone()));
        let pack = |(files, bytes): (Vec<(&String, &Bytes)>, Bytes)| {
            let files = files.into_iter().map(|(name, bytes)| (name.clone(), bytes.len() as u32)).collect();
            let parts = bytes.chunks(PART_BYTES).map(|part| blake3::hash(part).into()).collect();
            (Self { files, parts }, bytes)
        };
        large.chain([(small, joined.into())]).map(pack).collect()
    }

    pub fn len(&self) -> usize {
        self.files.iter().map(|&(_, len)| len as usize).sum()
    }

    pub fn are_possible(packs: &[Self]) -> bool {
        packs.len() <= Bundle::MAX_ASSET_BYTES / LARGE
            && packs.iter().map(Self::len).sum::<usize>() <= Bundle::MAX_ASSET_BYTES
            && packs.iter().all(|pack| pack.parts.len() == pack.len().div_ceil(PART_BYTES))
    }

    pub fn files_in(&self, mut bytes: Bytes) -> impl Iterator<Item = (String, Bytes)> {
        self.files.iter().map(move |(name, len)| (name.clone(), bytes.split_to(*len as usize)))
    }

    pub fn parts_in(&self, mut bytes: Bytes) -> impl Iterator<Item = (PartHash, Bytes)> {
        self.parts.iter().map(move |&hash| (hash, bytes.split_to(bytes.len().min(PART_BYTES))))
    }

    pub fn describe(&self) -> AssetPack {
        AssetPack { id: blake3::hash(self.parts.as_flattened()).into(), bytes: self.len() as u64 }
    }

    /// Its bytes. They are read only if this process does not have them.
    pub fn load(&self, read: &ReadPart) -> Result<Bytes, String> {
        let shared = {
            let (pack, known) = (self.describe(), &mut SHARED.lock());
            all_shared(known).into_iter().find(|shared| shared.pack == pack).unwrap_or_else(|| {
                let new = Arc::new(Shared { pack, bytes: None.into() });
                known.push(Arc::downgrade(&new));
                new
            })
        };
        let bytes = match &mut *shared.bytes.lock() {
            Some(bytes) => bytes.clone(),
            empty => empty.insert(self.read(read)?).clone(),
        };
        Ok(Bytes::from_owner(Owner { bytes, _kept: shared }))
    }

    fn read(&self, read: &ReadPart) -> Result<Bytes, String> {
        // Unlike a `Vec`, a region is freed without stalling the process's other threads.
        let mut region = Region::new(self.len().next_multiple_of(WASM_PAGE))
            .map_err(|error| format!("there is no memory for the app's assets: {error}"))?;
        let unread = Mutex::new(self.parts.iter().zip(region[..self.len()].chunks_mut(PART_BYTES)));
        let fill = |(hash, place): (_, &mut [u8])| {
            let part = Some(read(hash)?).filter(|part| part.len() == place.len());
            place.copy_from_slice(&part.ok_or("the bundle gives an asset the wrong length")?);
            Ok::<_, String>(())
        };
        let next = || unread.lock().next();
        let stop_others = |_: &String| unread.lock().by_ref().for_each(drop);
        let work = || std::iter::from_fn(next).try_for_each(fill).inspect_err(stop_others);
        thread::scope(|scope| {
            let start = |_| thread::Builder::new().name("assets".into()).spawn_scoped(scope, work).ok();
            let others: Vec<_> = (1..READERS.min(self.parts.len())).filter_map(start).collect();
            work().and(others.into_iter().try_for_each(|other| other.join().expect("it does not panic")))
        })?;
        Ok(Bytes::from_owner(Owner { bytes: region, _kept: () }).slice(..self.len()))
    }
}

/// Returns the part that has this hash, having checked that it does.
pub type ReadPart<'a> = dyn Fn(&PartHash) -> Result<Bytes, String> + Sync + 'a;

/// Keeps a value alive for as long as any slice of the bytes is.
struct Owner<B, K> {
    bytes: B,
    _kept: K,
}

impl<B: std::ops::Deref<Target = [u8]>, K> AsRef<[u8]> for Owner<B, K> {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
