//! Damages a killed host's disk, without knowing the files' formats.

use std::collections::BTreeSet;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rand::Rng;
use statite_store::{FilePool, RealDisk, Settings};

use super::scratch::HostDisk;
use crate::scenario::DiskAfterKill;

/// One bit is flipped in each span of this size, which is enough to hit every session's log and base.
const FLIP_EVERY: u64 = 1 << 20;

impl HostDisk {
    /// The space that its files take.
    pub fn bytes(&self) -> u64 {
        bytes_in([&self.log, &self.bases])
    }

    /// Keeps a copy for [`DiskAfterKill::Older`], as a backup of a running host would. Hard links are enough for bases,
    /// because a host never overwrites a base that has a second link.
    pub fn keep_older_copy(&self) -> io::Result<()> {
        let older = self.older();
        older.empty()?;
        mirror(&self.bases, &older.bases, |from, to| fs::hard_link(from, to))?;
        mirror(
            &self.log,
            &older.log,
            |from, to| if is_blank(from) { Ok(()) } else { fs::copy(from, to).map(drop) },
        )
    }

    /// Returns whether there was anything to damage.
    pub fn damage(&self, aftermath: DiskAfterKill, random: &mut impl Rng) -> io::Result<bool> {
        let (mut logs, bases) = (files(&self.log), files(&self.bases));
        // Files of up to 4,096 bytes cannot be bases. The app's module may be larger, and is then damaged too.
        let bases: Vec<_> = bases.into_iter().filter(|(_, file)| file.len() > 4096).collect();
        let is_draft = |path: &Path| path.extension().is_some_and(|extension| extension == "draft");
        logs.retain(|(path, file)| file.len() > 4096 && !is_blank(path) && !is_draft(path));
        match aftermath {
            DiskAfterKill::Kept => return Ok(true),
            DiskAfterKill::Emptied => self.empty()?,
            DiskAfterKill::Older => {
                self.empty()?;
                fs::rename(self.older().log, &self.log)?;
                fs::rename(self.older().bases, &self.bases)?;
            }
            DiskAfterKill::TornLog => {
                logs.sort_by_key(|(_, file)| file.modified().ok());
                for (path, _) in logs.iter().rev().take(2) {
                    open(path)?.set_len(random.random_range(600..4096))?;
                }
            }
            DiskAfterKill::TornBase => {
                for (path, file) in &bases {
                    open(path)?.set_len(random.random_range(0..file.len()))?;
                }
            }
            DiskAfterKill::CorruptLog => logs.iter().try_for_each(|file| flip_bits(file, random))?,
            DiskAfterKill::CorruptBase => bases.iter().try_for_each(|file| flip_bits(file, random))?,
        }
        let of_bases = matches!(aftermath, DiskAfterKill::TornBase | DiskAfterKill::CorruptBase);
        let targets = if of_bases { bases } else { logs };
        Ok(!targets.is_empty())
    }

    fn older(&self) -> Self {
        Self { log: self.log.with_extension("older"), bases: self.bases.with_extension("older") }
    }

    /// Empties the disk at once. The files go to the file pool, because deleting gigabytes would stall the real disk
    /// that all hosts share, which the loss of a real satellite would not do.
    fn empty(&self) -> io::Result<()> {
        for directory in [&self.log, &self.bases].into_iter().filter(|d| d.exists()) {
            let discarded = directory.with_extension(format!("discarded-{:08x}", rand::random::<u32>()));
            fs::rename(directory, &discarded)?;
            // Any file that is left over is deleted with the run's directory.
            let clear_away = move || {
                // No limit here: the hosts trim the pool.
                let settings =
                    Settings { shares_file_pool: true, file_pool_bytes: u64::MAX, ..Settings::default() };
                let (files, file_pool) =
                    (files(&discarded), FilePool::open(Arc::new(RealDisk), &discarded, settings)?);
                files.iter().for_each(|(path, _)| drop(file_pool.put(path)));
                io::Result::Ok(())
            };
            std::thread::Builder::new().name("discard-files".into()).spawn(clear_away)?;
        }
        Ok(())
    }

    /// The space taken by the file pools that all hosts on this machine share.
    pub fn file_pool_bytes(&self) -> u64 {
        let pools: BTreeSet<_> = [&self.log, &self.bases].map(|home| FilePool::shared_by(home)).into();
        bytes_in(&pools)
    }
}

fn bytes_in<'a>(directories: impl IntoIterator<Item = &'a PathBuf>) -> u64 {
    directories.into_iter().flat_map(|d| files(d)).map(|(_, file)| file.blocks() * 512).sum()
}

/// Every file under `directory`. One that a running host removes meanwhile is left out.
fn files(directory: &Path) -> Vec<(PathBuf, Metadata)> {
    let mut found = Vec::new();
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        match entry.metadata() {
            Ok(metadata) if metadata.is_dir() => found.extend(files(&entry.path())),
            Ok(metadata) => found.push((entry.path(), metadata)),
            Err(_) => {}
        }
    }
    found
}

fn mirror(from: &Path, to: &Path, copy: fn(&Path, &Path) -> io::Result<()>) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for (path, _) in files(from) {
        let target = to.join(path.strip_prefix(from).map_err(io::Error::other)?);
        fs::create_dir_all(target.parent().unwrap_or(to))?;
        match copy(&path, &target) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

/// A file that starts with zeros is preallocated and not yet used, so damage to it would test nothing.
fn is_blank(path: &Path) -> bool {
    let mut start = [0; 64];
    File::open(path).and_then(|file| file.read_exact_at(&mut start, 0)).is_ok() && start == [0; 64]
}

fn open(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).open(path)
}

fn flip_bits((path, metadata): &(PathBuf, Metadata), random: &mut impl Rng) -> io::Result<()> {
    let (file, len) = (open(path)?, metadata.len());
    for start in (0..len).step_by(FLIP_EVERY as usize).take(4) {
        let (offset, mut byte) = (random.random_range(start..len.min(start + FLIP_EVERY)), [0]);
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[byte[0] ^ 1 << random.random_range(0..8)], offset)?;
    }
    Ok(())
}
