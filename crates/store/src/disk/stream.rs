//! Large files, read and written in small pieces, because a log sync waits for whatever the disk
//! has already been given.

use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

use super::{Aligned, Disk, File};

/// The most that one background read or write asks of the disk.
pub(crate) const PIECE: usize = 256 << 10;
/// The most that one file leaves in the disk's own cache, for somebody's log sync to flush.
const UNSYNCED: u64 = 2 << 20;
const LONGEST_REST: Duration = Duration::from_millis(20);

/// Does a chore that has no deadline, and then leaves the disk alone for several times as long. The
/// busier the disk is, with whichever host's work, the less of it such chores ask for.
pub(crate) fn gently<T>(chore: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let outcome = chore();
    std::thread::sleep((4 * start.elapsed()).min(LONGEST_REST));
    outcome
}

/// Spreads the pieces of all a host's bases evenly over time, and gives the disk one at a time. If they
/// could pile up whenever it was slow, each step of a log's sync would wait behind them all.
#[derive(Clone)]
pub(crate) struct Pace {
    per_piece: Duration,
    next: Arc<Mutex<Instant>>,
}

impl Pace {
    pub fn new(bytes_per_second: u64) -> Self {
        Self {
            per_piece: Duration::from_secs_f64(PIECE as f64 / bytes_per_second.max(1) as f64),
            next: Arc::new(Mutex::new(Instant::now())),
        }
    }

    fn in_turn<T>(&self, piece: impl FnOnce() -> T) -> T {
        let mut next = self.next.lock();
        let now = Instant::now();
        let turn = now.max(*next);
        *next = turn + self.per_piece;
        std::thread::sleep(turn - now);
        let outcome = piece();
        MutexGuard::unlock_fair(next);
        outcome
    }
}

/// A file being written under a name that nobody looks for. Its end is padded with zeros.
pub(crate) struct Draft {
    pub path: PathBuf,
    file: Box<dyn File>,
    pace: Pace,
    piece: Aligned,
    written: u64,
}

impl Draft {
    pub const EXTENSION: &str = "draft";

    pub fn fresh_name() -> String {
        format!("{:016x}.{}", rand::random::<u64>(), Self::EXTENSION)
    }

    pub fn create(disk: &dyn Disk, directory: &Path, pace: Pace) -> io::Result<Self> {
        let path = directory.join(Self::fresh_name());
        let file = disk.create(&path)?;
        Ok(Self { path, file, pace, piece: Aligned::default(), written: 0 })
    }

    /// Gives the file its real name. After any crash, that name is either absent or complete.
    pub fn publish(&mut self, disk: &dyn Disk, path: &Path) -> io::Result<()> {
        self.piece.resize(self.piece.len().next_multiple_of(self.file.sector()));
        self.write_piece()?;
        self.file.sync()?;
        disk.rename(&self.path, path)?;
        disk.sync_directory(path.parent().unwrap_or(path))
    }

    fn write_piece(&mut self) -> io::Result<()> {
        let end = self.written + self.piece.len() as u64;
        self.pace.in_turn(|| {
            self.file.write_at(self.written, &self.piece)?;
            if end.is_multiple_of(UNSYNCED) { self.file.sync() } else { Ok(()) }
        })?;
        self.written = end;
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

/// Reads a file from start to end.
pub struct FileReader {
    file: Box<dyn File>,
    offset: u64,
    piece: Aligned,
    consumed: usize,
}

impl FileReader {
    pub(crate) fn new(file: Box<dyn File>) -> Self {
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
