//! A host's disk: one write-ahead log for all its sessions, base files and bundles.
//!
//! The store knows nothing of what entries, metadata and pages mean. It promises that what it
//! reports as durable survives power loss, and that what it hands back was once handed to it.

mod base;
mod bundles;
mod chore;
mod disk;
mod error;
mod log;
mod settings;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use statite_protocol::Stored;

pub use base::{
    BASE_VERSION, BaseReader, BaseWriter, Bases, CHUNK, HeldBase, IncomingBase, PAGE, Preamble, Verified,
    parse_name as parse_base_name,
};
pub use bundles::{Bundles, MAX_BUNDLE_BYTES};
use disk::WritePacer;
pub use disk::{
    Disk, File, FilePool, FileReader, MemoryDisk, PendingCalls, RealDisk, Urgency, is_unwanted, replace_file,
};
use error::At;
pub use error::{StoreError, is_shortage, with_retries};
pub use log::{
    Damage, LOG_VERSION, Log, LogBuilder, LogEvent, MAX_BACKLOG_BYTES, MAX_BATCH_BYTES, Refused, SessionFacts,
};
use log::{Recovered, set_aside};
pub use settings::Settings;

pub struct Store {
    pub log: Log,
    pub bases: Bases,
    pub bundles: Bundles,
    /// What the disk of the bases and bundles has been asked, and has not answered.
    pub base_calls: PendingCalls,
    /// Describes what was found and belongs to no session that the log knows of. It is kept.
    pub unexplained: Vec<String>,
    /// Directories with earlier logs that the disk refused to read in full. They may hold what this one lacks.
    pub set_aside: Vec<PathBuf>,
}

/// A store whose log has been read. Nothing in its directories has been changed yet.
pub struct Unopened {
    disk: Arc<dyn Disk>,
    log_directory: PathBuf,
    log: Recovered,
    /// What survives of each session, with no bases filled in.
    pub stored: Vec<Stored>,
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
        Self::read(disk, log_directory, |current| current)?.open(base_directory, settings, report)
    }

    /// The first half of [`open`](Self::open), for a caller that may refuse what it finds. Every session's metadata
    /// or tombstone passes through `convert` before it is compared or returned, since an earlier release may have written it.
    pub fn read(
        disk: Arc<dyn Disk>,
        log_directory: &Path,
        convert: fn(Stored) -> Stored,
    ) -> Result<Unopened, StoreError> {
        let log = with_retries(|| {
            disk.create_directory(log_directory).at(log_directory)?;
            Recovered::read(&*disk, log_directory, convert)
        })?;
        Ok(Unopened { disk, log_directory: log_directory.to_owned(), stored: log.stored(), log })
    }
}

impl Unopened {
    pub fn open(
        self,
        base_directory: &Path,
        settings: Settings,
        report: impl Fn(LogEvent) + Send + Sync + 'static,
    ) -> Result<(Store, Vec<Stored>), StoreError> {
        let Self { disk, log_directory, mut log, .. } = self;
        let base_calls = PendingCalls::default();
        let base_disk = base_calls.watch(disk.clone());
        let pool_for = |disk: &Arc<dyn Disk>, home: &Path| {
            with_retries(|| {
                disk.create_directory(home).and_then(|()| make_files_private(&**disk, home)).at(home)?;
                FilePool::open(disk.clone(), home, settings).at(home)
            })
        };
        let base_pool = pool_for(&base_disk, base_directory)?;
        let log_pool = if base_directory == log_directory {
            base_pool.clone()
        } else {
            pool_for(&disk, &log_directory)?
        };
        let pacer = WritePacer::new(settings.base_bytes_per_second);
        let open_bases = || Bases::open(base_disk.clone(), base_directory, pacer.clone(), base_pool.clone());
        let bases = with_retries(|| open_bases().at(base_directory))?;
        let listed = with_retries(|| bases.list().at(base_directory))?;
        if log.was_refused() {
            with_retries(|| set_aside::keep(&*disk, &log_directory, &log))?;
        } else {
            for place in with_retries(|| set_aside::list(&*disk, &log_directory))? {
                log =
                    set_aside::take_back(&disk, (&log_directory, log), &place, &listed, settings, &log_pool)?;
            }
        }
        let (mut stored, set_aside) =
            (log.stored(), with_retries(|| set_aside::list(&*disk, &log_directory))?);
        let mut bundles = Bundles::new(base_disk, base_directory, pacer);

        let mut unexplained = log.unexplained();
        unexplained.extend(set_aside.iter().map(|place| place.display().to_string()));
        for (of, position) in listed {
            let path = bases.path(of, position);
            match stored.iter_mut().find(|stored| stored.session() == of) {
                Some(Stored::Member { bases, .. }) => bases.push(position),
                Some(retired) if retired.has_released(position) => {
                    with_retries(|| bases.remove(of, position).at(&path))?;
                }
                // The log may be on a disk that is not mounted, or be older than the base.
                _ => unexplained.push(path.display().to_string()),
            }
        }
        // A log that is empty, or that has been seen to lack something, cannot show that a bundle is unused.
        if stored.is_empty()
            || !unexplained.is_empty()
            || stored.iter().any(|it| matches!(it, Stored::Member { incomplete: true, .. }))
        {
            let kept = with_retries(|| bundles.keep_all().at(base_directory))?;
            unexplained.extend(kept.iter().filter(|_| stored.is_empty()).map(|it| it.display().to_string()));
        }
        let log = Log::open(disk, &log_directory, log, settings, log_pool, Box::new(report))?;
        Ok((Store { log, bases, bundles, base_calls, unexplained, set_aside }, stored))
    }
}

/// Opening a file makes it private. The log opens its own files, and files that are not the store's are left alone.
fn make_files_private(disk: &dyn Disk, directory: &Path) -> io::Result<()> {
    let is_ours = |path: &PathBuf| {
        base::parse_name(path).is_some() || bundles::parse_name(path).is_some() || is_unwanted(path)
    };
    // Pooled files may be deleted meanwhile, and a file that cannot be opened is reported when it is needed.
    disk.list(directory)?.into_iter().filter(is_ours).for_each(|path| drop(disk.open(&path)));
    Ok(())
}
