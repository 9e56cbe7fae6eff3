//! The file that says what a save holds, and has the hash of each of its other files.

use std::collections::BTreeMap;

use statite_migrate::OldSave;
use statite_protocol::wire;

use super::{Archive, ArchiveError, SUMMARY, Saved};

const MAGIC: &[u8; 8] = b"STATSAVE";
const VERSION: u32 = wire::VERSION as u32;
/// Earlier saves are converted first.
const OLDEST_READ: u32 = 4;

type Hashes = BTreeMap<String, [u8; 32]>;

impl Archive {
    /// What was saved. Fails unless every file is as it was written.
    pub fn verify(&self) -> Result<Saved, ArchiveError> {
        if let Some(old) = OldSave::open(&self.directory)? {
            return Ok(old.saved()?);
        }
        let (saved, hashes) = self.read_summary()?;
        for (name, hash) in hashes {
            if self.hash_of(&name)? != hash {
                return Err(self.damaged(&name, "it does not match its hash"));
            }
        }
        Ok(saved)
    }

    pub(super) fn write_summary(&self, saved: &Saved, files: &[&str]) -> Result<(), ArchiveError> {
        let hashes = files.iter().map(|&name| Ok((name.to_owned(), self.hash_of(name)?)));
        let hashes = hashes.collect::<Result<Hashes, ArchiveError>>()?;
        let body = wire::encode(&(saved, hashes));
        let rest = [MAGIC, &u32::from(body[0]).to_le_bytes()[..], &body].concat();
        self.write(SUMMARY, &[blake3::hash(&rest).as_bytes(), &rest[..]].concat())
    }

    fn read_summary(&self) -> Result<(Saved, Hashes), ArchiveError> {
        let bytes = self.read(SUMMARY)?;
        let (hash, rest) = bytes.split_first_chunk().ok_or_else(|| self.damaged(SUMMARY, "it is short"))?;
        if blake3::hash(rest) != *hash {
            return Err(self.damaged(SUMMARY, "it does not match its hash"));
        }
        let versioned = rest.strip_prefix(MAGIC).and_then(|rest| rest.split_first_chunk());
        let (version, body) = versioned.ok_or_else(|| self.damaged(SUMMARY, "it is short"))?;
        match u32::from_le_bytes(*version) {
            OLDEST_READ..=VERSION => wire::decode(body).map_err(|problem| self.damaged(SUMMARY, problem)),
            found => Err(ArchiveError::Version { path: self.directory.clone(), found, wanted: VERSION }),
        }
    }

    fn hash_of(&self, name: &str) -> Result<[u8; 32], ArchiveError> {
        let mut hasher = blake3::Hasher::new();
        Ok(hasher.update_reader(self.open(name)?).map_err(self.failed(name))?.finalize().into())
    }
}
