//! Files that are no longer needed, kept to be overwritten.
//!
//! Freeing blocks delays every sync on the disk far more than writing them does. So a new base or segment
//! reuses an old file. Hosts that share a disk can also share a pool: a departing satellite frees files just
//! when the arriving one needs them. A file belongs to the host that renames it first.
//!
//! A pool has a size limit. Without one, it would stay as large as its hosts' peak use. Below that limit, it gives up a
//! base's file that has not been needed while many others came and went.

use std::cmp::Reverse;
use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use crossbeam_channel::{Receiver, Sender, bounded};
use parking_lot::Mutex;

use super::stream::{lock_draft, shorten};
use super::{Disk, Draft, File, has_random_name};
use crate::Settings;
use crate::chore::Chore;

const EXTENSION: &str = "scrap";
/// The name of a shared pool, which lies beside its hosts' directories.
const SHARED: &str = "scrapyard";
/// How long a file waits to be overwritten. A host is busy once per orbit, so this is longer than an orbit.
const KEEP_FOR: Duration = Duration::from_secs(2 * 3600);
/// How often a pool that has files is checked, because other processes may be filling the disk.
const CHECK_EVERY: Duration = Duration::from_secs(2);
/// How often an empty pool is checked, because another host may add to it.
const IDLE_INTERVAL: Duration = Duration::from_secs(60);
/// With less room than this on the disk, nothing is kept.
const KEEP_ABOVE_ROOM: u64 = 12 << 30;
/// With less room than this, freeing no longer backs off when the disk is busy.
const YIELD_ABOVE_ROOM: u64 = 8 << 30;
// As a disk fills, freeing must start with backoff before it has to go at full speed.
const _: () = assert!(YIELD_ABOVE_ROOM < KEEP_ABOVE_ROOM);
const LONGEST_BACKOFF: Duration = Duration::from_millis(50);
const MAX_WAITING: usize = 4096;
/// A file is freed once a newer one has been taken in its place so many times, from a pool that was not running down.
const MOST_PASSES: u32 = 12;
const LEAST_RANDOM: u64 = 1 << 32;

/// What is known of a pooled file's bytes.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Contents {
    Unknown,
    /// It was a segment, and every sector but the first has a stamp. So a log can use it without reading it.
    Stamped,
}

/// Takes one directory's unwanted files, and supplies it with files to overwrite.
#[derive(Clone)]
pub struct FilePool {
    pool: Arc<Pool>,
    arrivals: Sender<(PathBuf, Contents)>,
    maintenance: Chore,
}

struct Pool {
    disk: Arc<dyn Disk>,
    /// The host's own directory.
    home: PathBuf,
    directory: PathBuf,
    capacity: u64,
    passed_over: Mutex<PassedOver>,
}

/// The oldest of the files that could have been taken for the last base.
#[derive(Default)]
struct PassedOver {
    path: PathBuf,
    passes: u32,
    /// How many such files there were.
    among: usize,
}

/// A file in the pool. Its age and size are encoded in its name. A zero before the size, which earlier releases ignore, says
/// that it is stamped.
struct PooledFile {
    path: PathBuf,
    since: SystemTime,
    bytes: u64,
    contents: Contents,
}

impl FilePool {
    /// Also takes whatever an earlier process left half written in `home`.
    pub fn open(disk: Arc<dyn Disk>, home: &Path, settings: Settings) -> io::Result<Self> {
        let directory = if settings.shares_file_pool { Self::shared_by(home) } else { home.to_owned() };
        disk.create_directory(home)?;
        disk.create_directory(&directory)?;
        let (arrivals, arrived) = bounded(MAX_WAITING);
        for draft in disk.list(home)?.into_iter().filter(|path| has_random_name(path, Draft::EXTENSION)) {
            arrivals.try_send((draft, Contents::Unknown)).ok();
        }
        let pool = Arc::new(Pool {
            disk,
            home: home.to_owned(),
            directory,
            capacity: settings.file_pool_bytes,
            passed_over: Mutex::default(),
        });
        let maintained = pool.clone();
        let maintenance = Chore::new("file-pool", move || Some(maintained.maintain(&arrived)));
        maintenance.wake();
        Ok(Self { pool, arrivals, maintenance })
    }

    /// Where the pool is that `home` would share with its neighbours.
    pub fn shared_by(home: &Path) -> PathBuf {
        home.with_file_name(SHARED)
    }

    /// Removes the file's name at once. Its blocks are reused or freed later.
    pub fn put(&self, path: &Path) -> io::Result<()> {
        self.put_with(path, Contents::Unknown)
    }

    pub(crate) fn put_with(&self, path: &Path, contents: Contents) -> io::Result<()> {
        let (disk, draft) = (&self.pool.disk, self.pool.home.join(Draft::fresh_name()));
        match disk.rename(path, &draft) {
            Ok(()) if self.arrivals.try_send((draft.clone(), contents)).is_ok() => {
                self.maintenance.wake();
                Ok(())
            }
            Ok(()) => disk.remove(&draft),
            // A full disk can refuse a rename.
            Err(_) => disk.remove(path),
        }
    }

    /// Takes one of the largest files within `sizes`, and gives it a draft's name. Among files of similar size
    /// it takes the newest, which is likeliest to be cached.
    pub(crate) fn take(&self, sizes: RangeInclusive<u64>) -> Option<(PathBuf, Box<dyn File>, Contents)> {
        let mut fitting: Vec<_> = self.pool.list().filter(|pooled| sizes.contains(&pooled.bytes)).collect();
        fitting.sort_by_key(|pooled| Reverse((pooled.bytes.checked_ilog2(), pooled.since)));
        fitting
            .iter()
            .find_map(|pooled| self.pool.claim(pooled).ok().map(|(path, file)| (path, file, pooled.contents)))
    }

    /// The same, and notes which file of a similar size was not needed. Segments are taken too often for that to mean anything.
    pub(crate) fn take_for_base(&self, sizes: RangeInclusive<u64>) -> Option<(PathBuf, Box<dyn File>)> {
        let (path, file, _) = self.take(sizes)?;
        let size = file.size().unwrap_or_default().checked_ilog2();
        let alike: Vec<_> = self.pool.list().filter(|pooled| pooled.bytes.checked_ilog2() == size).collect();
        let oldest = alike.iter().min_by_key(|it| (it.since, &it.path)).map(|it| it.path.clone());
        let mut last = self.pool.passed_over.lock();
        let is_same = oldest.as_ref() == Some(&last.path);
        let passes = if is_same { last.passes + u32::from(alike.len() >= last.among) } else { 0 };
        *last = PassedOver { path: oldest.unwrap_or_default(), passes, among: alike.len() };
        Some((path, file))
    }
}

impl Pool {
    /// Adds incoming files to the pool. Deletes the oldest file if it has waited too long, or the pool or the
    /// disk is too full. Returns when to look again.
    fn maintain(&self, arrived: &Receiver<(PathBuf, Contents)>) -> Instant {
        for (draft, contents) in arrived.try_iter() {
            if let Err(error) = self.admit(&draft, contents).or_else(|_| self.disk.remove(&draft)) {
                tracing::warn!(path = %draft.display(), %error, "cannot delete until the next start");
            }
        }
        let room = self.disk.room(&self.directory).unwrap_or(0);
        let all: Vec<_> = self.list().collect();
        let is_full =
            room < KEEP_ABOVE_ROOM || all.iter().map(|pooled| pooled.bytes).sum::<u64>() > self.capacity;
        let is_surplus = |pooled: &PooledFile| {
            let passed_over = self.passed_over.lock();
            passed_over.passes >= MOST_PASSES && passed_over.path == pooled.path
        };
        let oldest = all.into_iter().min_by_key(|pooled| (!is_surplus(pooled), pooled.since));
        let should_delete = |pooled: &&PooledFile| {
            is_full || is_surplus(pooled) || pooled.since.elapsed().is_ok_and(|age| age > KEEP_FOR)
        };
        let freed = oldest.as_ref().filter(should_delete).is_some_and(|pooled| self.free(pooled, room));
        let pause = if oldest.is_some() { CHECK_EVERY } else { IDLE_INTERVAL };
        Instant::now() + if freed { Duration::ZERO } else { pause }
    }

    fn list(&self) -> impl Iterator<Item = PooledFile> {
        let paths = self.disk.list(&self.directory).unwrap_or_default();
        paths.into_iter().filter_map(PooledFile::parse)
    }

    fn admit(&self, draft: &Path, contents: Contents) -> io::Result<()> {
        // Otherwise the old name could reappear after power loss, on a file that has since been overwritten.
        self.disk.sync_directory(&self.home)?;
        let bytes = self.disk.open(draft)?.size()?;
        let millis = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
        let mark = if contents == Contents::Stamped { "0" } else { "" };
        let name =
            format!("{millis}-{mark}{bytes}-{}.{EXTENSION}", rand::random_range(LEAST_RANDOM..=u64::MAX));
        self.disk.rename(draft, &self.directory.join(name))?;
        self.disk.sync_directory(&self.home)
    }

    /// Takes the file for this host to overwrite. Fails if another host has taken it, or if it is locked or has
    /// a second link.
    fn claim(&self, pooled: &PooledFile) -> io::Result<(PathBuf, Box<dyn File>)> {
        let draft = self.home.join(Draft::fresh_name());
        self.disk.rename(&pooled.path, &draft)?;
        let open = || {
            self.disk.sync_directory(&self.directory)?;
            lock_draft(&*self.disk, &draft, self.disk.open(&draft)?)
        };
        let file = open().inspect_err(|_| drop(self.disk.remove(&draft)))?;
        Ok((draft, file))
    }

    /// Deletes a file in slices, which takes seconds for a base. Returns whether the file is gone.
    fn free(&self, pooled: &PooledFile, room: u64) -> bool {
        let mut quickest = Duration::MAX;
        let back_off = |took: Duration| {
            // The quickest slice shows what an idle disk takes. The longer a slice queued beyond that, the
            // longer the backoff.
            quickest = quickest.min(took).max(Duration::from_micros(1));
            let queued = if room > YIELD_ABOVE_ROOM { took.saturating_sub(quickest) } else { Duration::ZERO };
            let back_off = 4 * (took + queued.mul_f64(queued.div_duration_f64(quickest)));
            std::thread::sleep(back_off.min(LONGEST_BACKOFF));
        };
        // If either step fails, the file is deleted all at once.
        let claimed = self.claim(pooled).inspect(|(_, file)| drop(shorten(&**file, 0, back_off)));
        let removed = self.disk.remove(claimed.as_ref().map_or(&pooled.path, |(draft, _)| draft));
        removed.err().is_none_or(|error| error.kind() == ErrorKind::NotFound)
    }
}

impl PooledFile {
    fn parse(path: PathBuf) -> Option<Self> {
        let stem = path.file_name()?.to_str()?.strip_suffix(EXTENSION)?.strip_suffix('.')?;
        let numbers: Vec<u64> = stem.split('-').map(|number| number.parse().ok()).collect::<Option<_>>()?;
        // The last is random, and so long: a date is not such a name.
        let [millis, bytes, LEAST_RANDOM..=u64::MAX] = numbers[..] else { return None };
        let since = SystemTime::UNIX_EPOCH.checked_add(Duration::from_millis(millis))?;
        let contents = if bytes > 0 && stem.contains("-0") { Contents::Stamped } else { Contents::Unknown };
        Some(Self { path, since, bytes, contents })
    }
}

pub(crate) fn is_pooled(path: &Path) -> bool {
    PooledFile::parse(path.to_owned()).is_some()
}
