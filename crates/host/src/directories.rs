//! Locks a process's data directories, and ties them permanently to it and to each other.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fmt, fs, io, thread};

use statite_cluster::ClusterFile;
use statite_migrate::{MigrationError, current_mark_name};
use statite_net::Fingerprint;
use statite_protocol::{Position, Stored};
use statite_sky::{CellId, HostId, ProcessId};
use statite_store::{Disk, RealDisk, Store, StoreError, with_retries};

use crate::{HostConfig, HostError};

/// What the two directories hold, in the order in which they are listed here.
const USES: [&str; 2] = ["log", "bases"];

/// Of all the formats in a directory together.
const VERSION: u32 = 6;
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);

/// The name of an empty file, which says whose a directory is. Unlike contents, a name cannot be half written.
#[derive(Clone, Copy, PartialEq)]
struct Mark {
    used_for: &'static str,
    process: ProcessId,
    /// The cluster's authority when the directories were first used. Later cluster files still name it, as retired.
    authority: Fingerprint,
    /// Drawn at random, and the same in a log directory and the base directory that goes with it.
    pair: u64,
    version: u32,
}

pub(crate) struct Directories {
    /// Canonical, so that the store can tell whether the two are the same.
    pub paths: [PathBuf; 2],
    process: ProcessId,
    /// As they were found.
    marks: [Option<Mark>; 2],
    /// Two processes writing one log would destroy it. The locks end with the process, however it ends.
    _locks: Vec<fs::File>,
}

impl Directories {
    /// Puts nothing in them.
    pub fn claim(config: &HostConfig) -> Result<Self, HostError> {
        let (given, process) = ([&config.log_directory, &config.base_directory], config.process());
        let make = |path: &Path| {
            on_disk(path, || RealDisk.create_directory(path).and_then(|()| path.canonicalize()))
        };
        let paths = [make(given[0])?, make(given[1])?];
        let distinct = if paths[0] == paths[1] { &paths[..1] } else { &paths[..] };
        let locks = distinct.iter().map(|path| lock(path)).collect::<Result<_, _>>()?;

        let marks = [own_mark(&paths, 0, process)?, own_mark(&paths, 1, process)?];
        if let [Some(log), Some(bases)] = marks
            && log.pair != bases.pair
        {
            let [log, bases] = paths;
            return Err(HostError::UnpairedDirectories { log, bases });
        }
        // It may be a bare mount point. If the host voted from there, the real log would later pass for a whole one.
        if let [None, Some(_)] = marks
            && holds_more_than_a_mark(&paths[1])?
        {
            let [path, bases] = paths;
            return Err(HostError::MissingLog { path, mark: marks_in(&bases)?.1.pop().unwrap_or(bases) });
        }
        Ok(Self { paths, process, marks, _locks: locks })
    }

    pub fn check_cluster(&self, file: &ClusterFile) -> Result<(), HostError> {
        let is_foreign = |mark: &Mark| !file.every_authority().contains(&mark.authority);
        match self
            .paths
            .iter()
            .zip(self.marks)
            .find_map(|(path, mark)| Some((path, mark.filter(is_foreign)?)))
        {
            Some((path, mark)) => Err(HostError::OtherCluster { path: path.clone(), mark: mark.to_string() }),
            None => Ok(()),
        }
    }

    /// Converts whatever an earlier release has left in them, but for their marks.
    pub fn migrate(&self, disk: &dyn Disk) -> Result<(), HostError> {
        let [log, bases] = &self.paths;
        retry_migration(|| statite_migrate::migrate(disk, self.process.host, log, bases))
    }

    pub fn migrate_marks(&self, disk: &dyn Disk) -> Result<(), HostError> {
        let [log, bases] = &self.paths;
        retry_migration(|| statite_migrate::migrate_marks(disk, log, bases))
    }

    /// The file of the log's mark, if the base directory has none.
    pub fn unpaired_mark(&self) -> Option<PathBuf> {
        let [Some(mark), None] = self.marks else { return None };
        Some(self.paths[0].join(mark.to_string()))
    }

    /// Returns whether the base directory is new, and the log misses something that the last one held. The new one
    /// may be a bare mount point, so it is marked only at a start that finds nothing missing.
    pub fn settle_half(
        &mut self,
        file: &ClusterFile,
        store: &Store,
        stored: &[Stored],
    ) -> Result<bool, HostError> {
        let Some(mark) = self.unpaired_mark() else { return Ok(false) };
        let lacks_bases = |it: &Stored| matches!(it, Stored::Member { log, bases, .. } if bases.is_empty() && log.start != Position::GENESIS);
        if store.unexplained.is_empty() && !stored.iter().any(lacks_bases) {
            return self.mark(file).map(|()| false);
        }
        tracing::warn!(
            "{} is new, although this host's other directory is in use; is its disk mounted? The host will catch up \
             where it can. If the disk is lost for good, delete {} and restart",
            self.paths[1].display(),
            mark.display()
        );
        Ok(true)
    }

    /// Marks those that are new. The host may stop between the two, so the bases' goes first: beside an unmarked base
    /// directory, any earlier log would be accepted.
    pub fn mark(&mut self, file: &ClusterFile) -> Result<(), HostError> {
        let (authority, process) = (file.authority.fingerprint(), self.process);
        let new = Mark { used_for: USES[0], process, authority, pair: rand::random(), version: VERSION };
        let model = self.marks[0].or(self.marks[1]).unwrap_or(new);
        for (n, path) in self.paths.iter().enumerate().rev().filter(|&(n, _)| self.marks[n].is_none()) {
            let name = Mark { used_for: USES[n], ..model }.to_string();
            on_disk(path, || RealDisk.create(&path.join(&name)).and_then(|_| RealDisk.sync_directory(path)))?;
        }
        Ok(())
    }
}

/// The mark of the `n`th directory, unless it has not been used for that purpose yet.
fn own_mark(paths: &[PathBuf; 2], n: usize, process: ProcessId) -> Result<Option<Mark>, HostError> {
    let (path, (marks, _)) = (paths[n].clone(), marks_in(&paths[n])?);
    if marks.iter().any(|mark| mark.version > VERSION) {
        return Err(HostError::LaterVersion(path));
    }
    if let Some(Mark { process: found, .. }) = marks.iter().find(|mark| mark.process != process) {
        return Err(if found.host == process.host {
            HostError::OtherCell { path, found: found.cell, cell: process.cell }
        } else {
            HostError::OtherHost { path, found: found.host.0, id: process.host.0 }
        });
    }
    let own = marks.iter().copied().find(|mark| mark.used_for == USES[n]);
    match marks.first() {
        Some(other) if own.is_none() && paths[0] != paths[1] => {
            Err(HostError::OtherUse { path, found: other.used_for, wanted: USES[n] })
        }
        _ => Ok(own),
    }
}

/// The marks in a directory, and their files.
fn marks_in(directory: &Path) -> Result<(Vec<Mark>, Vec<PathBuf>), StoreError> {
    let paths = on_disk(directory, || RealDisk.list(directory))?;
    Ok(paths.into_iter().filter_map(|path| Some((Mark::parse(path.file_name()?.to_str()?)?, path))).collect())
}

fn holds_more_than_a_mark(directory: &Path) -> Result<bool, StoreError> {
    Ok(on_disk(directory, || RealDisk.list(directory))?.iter().filter(|path| path.is_file()).count() > 1)
}

/// A child of the host before shares its lock until it has become the compiler, and may have outlived it.
fn lock(path: &Path) -> Result<fs::File, HostError> {
    let (directory, began) = (on_disk(path, || fs::File::open(path))?, Instant::now());
    loop {
        match directory.try_lock() {
            Ok(()) => return Ok(directory),
            Err(fs::TryLockError::WouldBlock) if began.elapsed() < LOCK_TIMEOUT => {
                thread::sleep(LOCK_TIMEOUT / 100)
            }
            Err(cause) => return Err(HostError::Lock { path: path.to_owned(), cause: cause.into() }),
        }
    }
}

fn retry_migration(step: impl Fn() -> Result<(), MigrationError>) -> Result<(), HostError> {
    let outcome = with_retries(|| match step() {
        Err(error) if !error.is_damage() && !error.is_lack_of_room() => {
            Err(StoreError::Disk { path: error.path, source: error.cause })
        }
        outcome => Ok(outcome),
    });
    Ok(outcome??)
}

fn on_disk<T>(path: &Path, step: impl Fn() -> io::Result<T>) -> Result<T, StoreError> {
    with_retries(|| step().map_err(|source| StoreError::Disk { path: path.to_owned(), source }))
}

impl Mark {
    fn parse(name: &str) -> Option<Self> {
        let name = current_mark_name(name).unwrap_or_else(|| name.to_owned());
        let fields: Vec<_> = name.strip_suffix(".owner")?.split('-').collect();
        let [used_for, host, cell, authority, pair, version] = fields[..] else { return None };
        Some(Self {
            used_for: USES.into_iter().find(|&it| it == used_for)?,
            process: HostId(host.parse().ok()?).in_cell(CellId(cell.parse().ok()?)),
            authority: authority.parse().ok()?,
            pair: u64::from_str_radix(pair, 16).ok()?,
            version: version.strip_prefix('v')?.parse().ok()?,
        })
    }
}

impl fmt::Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { used_for, process, authority, pair, version } = self;
        write!(f, "{used_for}-{}-{}-{authority}-{pair:016x}-v{version}.owner", process.host.0, process.cell.0)
    }
}
