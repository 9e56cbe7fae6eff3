//! A host's disk: one write-ahead log for all its sessions, base files and bundles.
//!
//! The store knows nothing of what entries, metadata and pages mean. It promises that what it
//! reports as durable survives power loss, and that what it hands back was once handed to it.

mod base;
mod bundles;
mod disk;
mod error;
mod log;
mod settings;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use statite_protocol::Stored;

pub use base::{BaseReader, BaseWriter, Bases, CHUNK, IncomingBase, PAGE, Preamble, Verified};
pub use bundles::{Bundles, MAX_BUNDLE_BYTES};
use disk::WritePacer;
pub use disk::{Disk, File, FilePool, FileReader, MemoryDisk, RealDisk, Urgency};
use error::At;
pub use error::StoreError;
pub use log::{Damage, Log, LogEvent, MAX_BACKLOG_BYTES, MAX_BATCH_BYTES, Refused, Submitter};
pub use settings::Settings;

pub struct Store {
    pub log: Log,
    pub bases: Bases,
    pub bundles: Bundles,
}

impl Store {
    /// Opens or creates a store, and returns what survives of each session. Bundles are kept with
    /// the bases. The two directories may be the same, but no other process may be using either.
    ///
    /// `report` is called on the log's threads, and holds them up for as long as it takes.
    pub fn open(
        disk: Arc<dyn Disk>,
        log_directory: &Path,
        base_directory: &Path,
        settings: Settings,
        report: impl Fn(LogEvent) + Send + Sync + 'static,
    ) -> Result<(Self, Vec<Stored>), StoreError> {
        let pool_for = |home: &Path| FilePool::open(disk.clone(), home, settings).at(home);
        let log_pool = pool_for(log_directory)?;
        let base_pool =
            if base_directory == log_directory { log_pool.clone() } else { pool_for(base_directory)? };
        for directory in [log_directory, base_directory] {
            make_files_private(&*disk, directory).at(directory)?;
        }
        let (log, mut stored) = Log::open(disk.clone(), log_directory, settings, log_pool, Box::new(report))?;
        let pacer = WritePacer::new(settings.base_bytes_per_second);
        let bases = Bases::open(disk.clone(), base_directory, pacer.clone(), base_pool).at(base_directory)?;
        let bundles = Bundles::new(disk, base_directory, pacer);

        for (of, position) in bases.list().at(base_directory)? {
            let owner = stored.iter_mut().find_map(|stored| match stored {
                Stored::Member { session, bases, .. } if *session == of => Some(bases),
                _ => None,
            });
            match owner {
                Some(positions) => positions.push(position),
                // Its session retired or left no metadata, so nothing would ever delete it.
                None => bases.remove(of, position).at(base_directory)?,
            }
        }
        Ok((Self { log, bases, bundles }, stored))
    }
}

/// Opening a file makes it private. The log opens its own files, and files that are not the store's are left alone.
fn make_files_private(disk: &dyn Disk, directory: &Path) -> io::Result<()> {
    let is_ours = |path: &PathBuf| {
        path.extension().is_some_and(|it| ["base", "bundle", "draft", "scrap"].iter().any(|ours| it == *ours))
    };
    // Pooled files may be deleted meanwhile, and a file that cannot be opened is reported when it is needed.
    disk.list(directory)?.into_iter().filter(is_ours).for_each(|path| drop(disk.open(&path)));
    Ok(())
}
