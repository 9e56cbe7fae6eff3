//! The parts of a save of versions 1 to 3, in today's terms. The caller writes a new save from them.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use statite_protocol::Entry;

use crate::{MigrationError, at, base, convert, invalid, v1, v3};

const SUMMARY: &str = "session.summary";

type Part = Vec<(v3::Position, u32, Bytes)>;

pub struct OldSave {
    directory: PathBuf,
    saved: v3::Saved,
}

impl OldSave {
    /// `None` unless the directory has a sound summary of an earlier version. Fails if another file is damaged.
    pub fn open(directory: &Path) -> Result<Option<Self>, MigrationError> {
        let path = directory.join(SUMMARY);
        let summary = fs::read(&path).map_err(at(&path))?;
        let sound = summary.split_first_chunk::<32>().filter(|(hash, rest)| blake3::hash(rest) == **hash);
        let Some((_, rest)) = sound else { return Ok(None) };
        let body = match rest.strip_prefix(b"STATSAVE") {
            None => rest,
            Some([2 | 3, 0, 0, 0, body @ ..]) => body,
            Some(_) => return Ok(None),
        };
        let (saved, hashes): (v3::Saved, BTreeMap<String, v3::Hash>) =
            convert::decode::<v1::Saved, _>(body).map_err(at(&path))?;
        for (name, hash) in hashes {
            let path = directory.join(name);
            check(&path, hash).map_err(at(&path))?;
        }
        Ok(Some(Self { directory: directory.to_owned(), saved }))
    }

    /// What the summary says was saved.
    pub fn saved<Saved: DeserializeOwned>(&self) -> Result<Saved, MigrationError> {
        convert::by_name(&self.saved).map_err(at(&self.directory.join(SUMMARY)))
    }

    /// Writes nothing if the log goes back to the first turn.
    pub fn write_base(&self, output: impl Write) -> Result<(), MigrationError> {
        if self.saved.base.index == 0 {
            return Ok(());
        }
        let path = self.directory.join("state.base");
        File::open(&path).and_then(|file| base::rewrite(BufReader::new(file), output)).map_err(at(&path))
    }

    /// The log, some entries at a time.
    pub fn parts(&self) -> Result<impl Iterator<Item = Result<Vec<Entry>, MigrationError>>, MigrationError> {
        let path = self.directory.join("turns.log");
        let mut log = BufReader::new(File::open(&path).map_err(at(&path))?);
        Ok(std::iter::from_fn(move || next_part(&mut log).map_err(at(&path)).transpose()))
    }
}

fn check(path: &Path, hash: v3::Hash) -> io::Result<()> {
    let found = blake3::Hasher::new().update_reader(File::open(path)?)?.finalize();
    if found == hash { Ok(()) } else { Err(invalid("it does not match its hash")) }
}

fn next_part(log: &mut impl BufRead) -> io::Result<Option<Vec<Entry>>> {
    if log.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let (mut length, mut part) = ([0; 8], Vec::new());
    log.read_exact(&mut length)?;
    log.take(u64::from_le_bytes(length)).read_to_end(&mut part)?;
    let entries = convert::decode::<Part, Part>(&part)?.into_iter();
    entries.map(|(position, kind, data)| convert::entry(position.into(), kind, &data).map(Some)).collect()
}
