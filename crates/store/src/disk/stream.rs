//! Large files, read and written in small pieces, because a log sync waits for whatever the disk
//! has already been given.

use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

use super::{Aligned, Disk, File};

/// The most that one background read or write asks of the disk.
pub(crate) const PIECE: usize = 256 << 10;
// Direct I/O needs every piece to start on a sector boundary.
const _: () = assert!(PIECE.is_multiple_of(super::ALIGNMENT));
/// The disk flushes unsynced pieces from its cache all at once, which delays some log's sync. So every piece is
/// synced, unless syncs are slow: then one sync covers one piece for each `SYNC_PER_PIECE` that it takes, up to
/// `MOST_UNSYNCED`.
const SYNC_PER_PIECE: Duration = Duration::from_micros(400);
const MOST_UNSYNCED: u32 = 8;
/// How much is freed at a time.
const SLICE: u64 = 512 << 10;
const LONGEST_BACKOFF: Duration = Duration::from_millis(20);

/// Does disk work that has no deadline, and then sleeps for four times as long as that took. So background work
/// uses less of a disk that is busy, whichever host is loading it.
pub(crate) fn with_backoff<T>(work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let outcome = work();
    std::thread::sleep((4 * start.elapsed()).min(LONGEST_BACKOFF));
    outcome
}

/// Spreads the pieces of all a host's bases evenly over time, and gives the disk one at a time. If they
/// could pile up whenever it was slow, each step of a log's sync would wait behind them all.
///
/// Other processes may share the disk. A write that takes much longer than the quickest shows that the disk is
/// busy, so writes that are not urgent are delayed after it.
#[derive(Clone)]
pub(crate) struct WritePacer {
    per_piece: Duration,
    turns: Arc<Mutex<Turns>>,
    /// If files could not be written, how far the longest of them got.
    failed_at: Arc<Mutex<Option<u64>>>,
}

struct Turns {
    next: Instant,
    /// The earliest time for a piece that is not urgent.
    next_unless_urgent: Instant,
    quickest: Duration,
}

impl Turns {
    /// How long to delay writes that are not urgent, after a write that `took` this long.
    fn backoff_after(&mut self, took: Duration) -> Duration {
        const MOST: Duration = Duration::from_millis(4);
        // The minimum rises slowly, so that a disk which has become slower does not count as busy for ever.
        self.quickest = took.min(self.quickest + self.quickest / 4096);
        (2 * took.saturating_sub(2 * self.quickest)).min(MOST)
    }
}

impl WritePacer {
    pub fn new(bytes_per_second: u64) -> Self {
        let now = Instant::now();
        let turns = Turns { next: now, next_unless_urgent: now, quickest: Duration::from_secs(1) };
        Self {
            per_piece: Duration::from_secs_f64(PIECE as f64 / bytes_per_second.max(1) as f64),
            turns: Arc::new(turns.into()),
            failed_at: Arc::default(),
        }
    }

    pub fn failed_at(&self) -> Option<u64> {
        *self.failed_at.lock()
    }

    pub fn forget_failure(&self) {
        *self.failed_at.lock() = None;
    }

    fn note<T>(&self, written: u64, outcome: io::Result<T>) -> io::Result<T> {
        outcome.inspect_err(|_| {
            let mut failed_at = self.failed_at.lock();
            *failed_at = (*failed_at).max(Some(written));
        })
    }

    fn in_turn<T>(&self, urgency: &Urgency, bytes: usize, piece: impl FnOnce() -> T) -> T {
        let mut turns = self.turns.lock();
        // It waits only once. Otherwise urgent pieces could starve this one.
        if !urgency.is_urgent()
            && let Some(back_off) = turns.next_unless_urgent.checked_duration_since(Instant::now())
        {
            MutexGuard::unlocked(&mut turns, || std::thread::sleep(back_off));
        }
        let now = Instant::now();
        let turn = now.max(turns.next);
        turns.next = turn + self.per_piece;
        std::thread::sleep(turn - now);

        let began = Instant::now();
        let outcome = piece();
        if bytes == PIECE {
            turns.next_unless_urgent = Instant::now() + turns.backoff_after(began.elapsed());
        }
        MutexGuard::unlock_fair(turns);
        outcome
    }
}

/// Whether the writing of a file has become urgent, and so no longer backs off. Clones share one flag.
#[derive(Clone, Debug, Default)]
pub struct Urgency(Arc<AtomicBool>);

impl Urgency {
    pub fn set_urgent(&self) {
        self.0.store(true, Relaxed);
    }

    fn is_urgent(&self) -> bool {
        self.0.load(Relaxed)
    }
}

/// A file that is being written under a temporary name. Its end is padded with zeros.
pub(crate) struct Draft {
    pub path: PathBuf,
    file: Box<dyn File>,
    pacer: WritePacer,
    urgency: Urgency,
    piece: Aligned,
    written: u64,
    /// How many pieces have been written since the last sync.
    unsynced: u32,
    quickest_sync: Option<Duration>,
}

impl Draft {
    pub const EXTENSION: &str = "draft";

    pub fn fresh_name() -> String {
        super::random_name(Self::EXTENSION)
    }

    pub fn create(
        disk: &dyn Disk,
        directory: &Path,
        pacer: WritePacer,
        urgency: Urgency,
    ) -> io::Result<Self> {
        let path = directory.join(Self::fresh_name());
        let file = pacer.note(0, disk.create(&path))?;
        Ok(Self::over(lock_draft(disk, &path, file)?, path, pacer, urgency))
    }

    /// Overwrites a file that has a draft's name.
    pub fn over(file: Box<dyn File>, path: PathBuf, pacer: WritePacer, urgency: Urgency) -> Self {
        Self {
            path,
            file,
            pacer,
            urgency,
            piece: Aligned::default(),
            written: 0,
            unsynced: 0,
            quickest_sync: None,
        }
    }

    /// Gives the file its real name. After any crash, that name is either absent or complete.
    pub fn publish(&mut self, disk: &dyn Disk, path: &Path) -> io::Result<()> {
        self.piece.resize(self.piece.len().next_multiple_of(self.file.sector()));
        self.write_piece()?;
        // Anything beyond this is left over from the file's previous use. A copy may be waiting, so there is no
        // backoff.
        let published = shorten(&*self.file, self.written, drop)
            .and_then(|()| self.file.sync())
            .and_then(|()| disk.rename(&self.path, path))
            .and_then(|()| disk.sync_directory(path.parent().unwrap_or(path)));
        self.pacer.note(self.written, published)
    }

    fn write_piece(&mut self) -> io::Result<()> {
        let outcome = self.pacer.in_turn(&self.urgency, self.piece.len(), || {
            self.file.write_at(self.written, &self.piece)?;
            self.unsynced += 1;
            let sync_is_slow =
                self.quickest_sync.is_some_and(|sync| sync > SYNC_PER_PIECE * (self.unsynced + 1));
            static SKIP: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var_os("FEWER").is_some());
            if (!sync_is_slow && !*SKIP) || self.unsynced == MOST_UNSYNCED {
                let began = Instant::now();
                self.file.sync()?;
                self.quickest_sync = self.quickest_sync.into_iter().chain([began.elapsed()]).min();
                self.unsynced = 0;
            }
            io::Result::Ok(())
        });
        self.pacer.note(self.written, outcome)?;
        self.written += self.piece.len() as u64;
        self.piece.resize(0);
        Ok(())
    }
}

impl Write for Draft {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let taken = bytes.len().min(PIECE - self.piece.len());
        self.piece.extend(&bytes[..taken]);
        if self.piece.len() == PIECE {
            self.write_piece()?;
        }
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Replaces a file with what `write` writes, as fast as the disk allows. After a failure or a crash it is the old file or
/// the new one.
pub fn replace_file(
    disk: &dyn Disk,
    path: &Path,
    write: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> io::Result<()> {
    let directory = path.parent().unwrap_or(path);
    let mut draft =
        Draft::create(disk, directory, WritePacer::new(u64::MAX), Urgency(Arc::new(true.into())))?;
    write(&mut draft).and_then(|()| draft.publish(disk, path)).inspect_err(|_| _ = disk.remove(&draft.path))
}

/// Reads a file from start to end.
pub struct FileReader {
    file: Box<dyn File>,
    offset: u64,
    piece: Aligned,
    consumed: usize,
}

impl FileReader {
    pub fn new(file: Box<dyn File>) -> Self {
        Self { file, offset: 0, piece: Aligned::default(), consumed: 0 }
    }
}

impl Read for FileReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.consumed == self.piece.len() {
            self.piece.resize(PIECE);
            let outcome = self.file.read_at(self.offset, &mut self.piece);
            self.piece.resize(*outcome.as_ref().unwrap_or(&0));
            self.consumed = 0;
            self.offset += outcome? as u64;
        }
        let read = (&self.piece[self.consumed..]).read(buffer)?;
        self.consumed += read;
        Ok(read)
    }
}

/// Locks a draft for writing. Having its name is not enough: a thread can outlive its store, and the next store
/// recycles every draft that it finds.
pub(super) fn lock_draft(disk: &dyn Disk, draft: &Path, file: Box<dyn File>) -> io::Result<Box<dyn File>> {
    file.reserve()?;
    // The file may have been recycled since it was opened. Draft names are never reused, so check that this one
    // still exists.
    disk.open(draft).map(|_| file)
}

/// Cuts a file down to `size`, if it is longer, a slice at a time. `back_off` is told how long each took.
pub(super) fn shorten(file: &dyn File, size: u64, mut back_off: impl FnMut(Duration)) -> io::Result<()> {
    for slices in (0..file.size()?.saturating_sub(size).div_ceil(SLICE)).rev() {
        let began = Instant::now();
        file.truncate(size + slices * SLICE)?;
        back_off(began.elapsed());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_back_off_on_a_busy_disk_but_not_on_a_slow_one() {
        let pacer = WritePacer::new(1);
        let backoff_after = |us| pacer.turns.lock().backoff_after(Duration::from_micros(us)).as_micros();
        assert_eq!(
            [backoff_after(2000), backoff_after(3000), backoff_after(200), backoff_after(300)],
            [0; 4]
        );
        assert!((1100..=1200).contains(&backoff_after(1000)));
        assert_eq!(backoff_after(1_000_000), 4000);
        assert_eq!((0..10_000).map(|_| backoff_after(2000)).min(), Some(0), "it has been slow for a while");
    }
}
