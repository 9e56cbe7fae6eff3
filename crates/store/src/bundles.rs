//! App bundles, each under the BLAKE3 hash of its bytes. Every call waits for the disk.

use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;

use crate::disk::{Disk, Draft, FileReader, Haste, Pace};

pub const MAX_BUNDLE_BYTES: usize = 256 << 20;

#[derive(Clone)]
pub struct Bundles {
    disk: Arc<dyn Disk>,
    directory: PathBuf,
    pace: Pace,
}

impl Bundles {
    pub(crate) fn new(disk: Arc<dyn Disk>, directory: &Path, pace: Pace) -> Self {
        Self { disk, directory: directory.to_owned(), pace }
    }

    /// Stores a bundle durably, replacing a damaged copy if there is one, and returns its hash.
    pub fn put(&self, bundle: &[u8]) -> io::Result<[u8; 32]> {
        if bundle.len() > MAX_BUNDLE_BYTES {
            let what = format!("a bundle may have {MAX_BUNDLE_BYTES} bytes, not {}", bundle.len());
            return Err(io::Error::new(ErrorKind::InvalidInput, what));
        }
        let hash = blake3::hash(bundle).into();
        let mut draft = Draft::create(&*self.disk, &self.directory, self.pace.clone(), Haste::default())?;
        (draft.write_all(&(bundle.len() as u64).to_le_bytes()))
            .and_then(|()| draft.write_all(bundle))
            .and_then(|()| draft.publish(&*self.disk, &self.path(&hash)))
            .inspect_err(|_| drop(self.disk.remove(&draft.path)))?;
        Ok(hash)
    }

    /// `None` if the bundle is missing or damaged. Either way, the remedy is to fetch it.
    pub fn get(&self, hash: &[u8; 32]) -> io::Result<Option<Bytes>> {
        let file = match self.disk.open(&self.path(hash)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let mut contents = Vec::new();
        FileReader::new(file).take(8 + MAX_BUNDLE_BYTES as u64).read_to_end(&mut contents)?;
        let contents = Bytes::from(contents);
        let bundle = contents
            .split_first_chunk()
            .and_then(|(len, padded)| padded.get(..usize::try_from(u64::from_le_bytes(*len)).ok()?));
        let verified = bundle.filter(|bundle| blake3::hash(bundle) == *hash);
        Ok(verified.map(|bundle| contents.slice_ref(bundle)))
    }

    fn path(&self, hash: &[u8; 32]) -> PathBuf {
        self.directory.join(format!("{}.bundle", blake3::Hash::from_bytes(*hash)))
    }
}
