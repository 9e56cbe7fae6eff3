//! App bundles, each under the BLAKE3 hash of its bytes. The parts of large assets are kept as bundles too. Every call
//! waits for the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::disk::{Disk, Draft, FileReader, Urgency, WritePacer, wanted_room};

pub const MAX_BUNDLE_BYTES: usize = 256 << 20;

#[derive(Clone)]
pub struct Bundles {
    disk: Arc<dyn Disk>,
    directory: PathBuf,
    pacer: WritePacer,
    /// Held throughout a sweep, so a bundle that has just been stored or read is never the one being deleted.
    unused_since: Arc<Mutex<BTreeMap<[u8; 32], Instant>>>,
    /// Bundles that a session which the log does not know of may need. No sweep deletes them.
    unexplained: Arc<BTreeSet<[u8; 32]>>,
    /// Those that could not be read whole, and have not been stored since.
    damaged: Arc<Mutex<BTreeSet<[u8; 32]>>>,
}

impl Bundles {
    pub(crate) fn new(disk: Arc<dyn Disk>, directory: &Path, pacer: WritePacer) -> Self {
        Self {
            disk,
            directory: directory.to_owned(),
            pacer,
            unused_since: Arc::default(),
            unexplained: Arc::default(),
            damaged: Arc::default(),
        }
    }

    /// Exempts the bundles that are there now from sweeping, and returns their files.
    pub(crate) fn keep_all(&mut self) -> io::Result<Vec<PathBuf>> {
        self.unexplained = Arc::new(self.list()?.into_iter().collect());
        Ok(self.unexplained.iter().map(|hash| self.path(hash)).collect())
    }

    /// Stores a bundle durably, replacing a damaged copy if there is one, and returns its hash.
    pub fn put(&self, bundle: &[u8]) -> io::Result<[u8; 32]> {
        if bundle.len() > MAX_BUNDLE_BYTES {
            let what = format!("a bundle may have {MAX_BUNDLE_BYTES} bytes, not {}", bundle.len());
            return Err(io::Error::new(ErrorKind::InvalidInput, what));
        }
        let hash = blake3::hash(bundle).into();
        self.unused_since.lock().remove(&hash);
        let mut draft = Draft::create(&*self.disk, &self.directory, self.pacer.clone(), Urgency::default())?;
        (draft.write_all(&(bundle.len() as u64).to_le_bytes()))
            .and_then(|()| draft.write_all(bundle))
            .and_then(|()| draft.publish(&*self.disk, &self.path(&hash)))
            .inspect_err(|_| drop(self.disk.remove(&draft.path)))?;
        self.damaged.lock().remove(&hash);
        Ok(hash)
    }

    /// `None` if the bundle is missing or damaged. Either way, the remedy is to fetch it.
    pub fn get(&self, hash: &[u8; 32]) -> io::Result<Option<Bytes>> {
        self.unused_since.lock().remove(hash);
        let read = self.read(hash);
        match read {
            Ok(Some(_)) => self.damaged.lock().remove(hash),
            _ => self.damaged.lock().insert(*hash),
        };
        read
    }

    /// Those of `wanted` that are missing, or have been found damaged, each once. The others count as just read.
    pub fn lacking(&self, wanted: impl IntoIterator<Item = [u8; 32]>) -> io::Result<Vec<[u8; 32]>> {
        let mut wanted = Vec::from_iter(wanted);
        if wanted.is_empty() {
            return Ok(wanted);
        }
        wanted.iter().for_each(|hash| _ = self.unused_since.lock().remove(hash));
        let mut seen = BTreeSet::from_iter(self.list()?);
        // A read may have failed just before the file was stored, or for a passing reason.
        let mut doubtful = self.damaged.lock().clone();
        doubtful.retain(|hash| {
            seen.contains(hash) && wanted.contains(hash) && !matches!(self.get(hash), Ok(Some(_)))
        });
        self.damaged.lock().retain(|hash| seen.contains(hash));
        seen.retain(|hash| !doubtful.contains(hash));
        wanted.retain(|&hash| seen.insert(hash));
        Ok(wanted)
    }

    /// Whether the disk could take so many more bytes, and stay far from its warning.
    pub fn can_spare(&self, bytes: u64) -> bool {
        let wanted = bytes + wanted_room(&*self.disk, &self.directory, true);
        self.disk.room(&self.directory).is_none_or(|room| room >= wanted)
    }

    fn read(&self, hash: &[u8; 32]) -> io::Result<Option<Bytes>> {
        let file = match self.disk.open(&self.path(hash)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let mut contents = Vec::new();
        FileReader::new(file).take(8 + MAX_BUNDLE_BYTES as u64).read_to_end(&mut contents)?;
        Ok(Self::unpack(&contents.into(), hash))
    }

    /// Gives a bundle's file a second name on the same file system, without reading it.
    pub fn link(&self, hash: &[u8; 32], to: &Path) -> io::Result<()> {
        self.disk.link(&self.path(hash), to)
    }

    /// The bundle in one of these files, unless it is damaged.
    pub fn unpack(contents: &Bytes, hash: &[u8; 32]) -> Option<Bytes> {
        let (len, padded) = contents.split_first_chunk()?;
        let bundle = padded.get(..usize::try_from(u64::from_le_bytes(*len)).ok()?)?;
        (blake3::hash(bundle) == *hash).then(|| contents.slice_ref(bundle))
    }

    /// The hashes of the bundles on disk, damaged or not.
    pub fn list(&self) -> io::Result<Vec<[u8; 32]>> {
        Ok(self.disk.list(&self.directory)?.iter().filter_map(|path| parse_name(path)).collect())
    }

    /// Deletes the bundles that have been out of `in_use`, and neither read nor stored, for `kept_for`. That
    /// time is measured on the monotonic clock, so a wrong wall clock cannot cause an early deletion. Returns
    /// those that it deleted.
    pub fn sweep(
        &self,
        now: Instant,
        in_use: &BTreeSet<[u8; 32]>,
        kept_for: Duration,
    ) -> io::Result<Vec<[u8; 32]>> {
        let mut unused_since = self.unused_since.lock();
        let unused = self
            .list()?
            .into_iter()
            .filter(|hash| !in_use.contains(hash) && !self.unexplained.contains(hash));
        *unused_since = unused.map(|hash| (hash, unused_since.get(&hash).copied().unwrap_or(now))).collect();
        let expired = unused_since.extract_if(.., |_, since| now.duration_since(*since) > kept_for);
        expired.map(|(hash, _)| self.disk.remove(&self.path(&hash)).map(|()| hash)).collect()
    }

    fn path(&self, hash: &[u8; 32]) -> PathBuf {
        self.directory.join(format!("{}.bundle", blake3::Hash::from_bytes(*hash)))
    }
}

pub(crate) fn parse_name(path: &Path) -> Option<[u8; 32]> {
    let name = path.file_name()?.to_str()?.strip_suffix(".bundle")?;
    blake3::Hash::from_hex(name).ok().filter(|hash| hash.to_hex().as_str() == name).map(Into::into)
}
