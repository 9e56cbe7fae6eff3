//! Empty segments that are kept for when the disk is full.
//!
//! Freeing space takes space: a trim or a retirement is a record, and what pins an old segment has to be
//! written again. The reserve's blocks are allocated in advance, so nothing else on the disk can take them.
//! It survives a restart, and a reclaimed segment refills it before anything else.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;

use super::{Shared, segment};
use crate::disk::with_backoff;

pub(super) const SEGMENTS: usize = 8;
/// How many of them ordinary frames must leave for the frames that free space.
const KEPT_FOR_FREEING: u64 = 4;
// Ordinary frames need a share too; see `Priority::Ordinary`.
const _: () = assert!(KEPT_FOR_FREEING < SEGMENTS as u64);

/// What a frame is for, which decides how much of the reserve it may use.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Priority {
    /// Batches in their order. They may use part of the reserve, because a member can leave its crew only
    /// through a committed entry.
    Ordinary,
    /// What pins the oldest segment.
    Carry,
    /// Trims, restarts and retirements.
    Release,
}

impl Priority {
    /// How many bytes of the reserve must be left for frames of a higher priority.
    pub fn floor(self, segment_bytes: u64) -> u64 {
        match self {
            Self::Ordinary => KEPT_FOR_FREEING * segment_bytes,
            Self::Carry => segment_bytes / 8,
            Self::Release => 0,
        }
    }
}

pub(super) struct Reserve {
    files: Mutex<Vec<PathBuf>>,
    in_use: AtomicBool,
}

impl Reserve {
    pub fn new(files: Vec<PathBuf>) -> Self {
        Self { files: Mutex::new(files), in_use: AtomicBool::new(false) }
    }

    pub fn len(&self) -> usize {
        self.files.lock().len()
    }

    pub fn missing(&self) -> usize {
        SEGMENTS.saturating_sub(self.len())
    }

    /// Whether the log has had to take from it, and it has not been refilled since.
    pub fn is_in_use(&self) -> bool {
        self.in_use.load(Relaxed)
    }

    pub fn take(&self) -> Option<PathBuf> {
        self.files.lock().pop().inspect(|_| self.in_use.store(true, Relaxed))
    }

    /// The file must have a segment's size and a blank header.
    pub fn put(&self, path: &Path) {
        let mut files = self.files.lock();
        files.push(path.to_owned());
        self.in_use.fetch_and(files.len() < SEGMENTS, Relaxed);
    }
}

/// Allocates as many of the missing segments as the disk has room for.
pub(super) fn refill(shared: &Shared) -> io::Result<()> {
    let (disk, mut made) = (&shared.disk, Vec::new());
    let allocated = (0..shared.reserve.missing()).try_for_each(|_| {
        let path = shared.directory.join(segment::fresh_name());
        let allocated = disk.create(&path)?.allocate(shared.settings.segment_bytes);
        allocated.inspect_err(|_| drop(disk.remove(&path))).map(|()| made.push(path))
    });
    if !made.is_empty() {
        let discard = |_: &_| made.iter().for_each(|path| drop(disk.remove(path)));
        disk.sync_directory(&shared.directory).inspect_err(discard)?;
        made.iter().for_each(|path| shared.reserve.put(path));
    }
    allocated
}

/// Gives the reserve back to the disk. A log that holds no session has nothing to free.
pub(super) fn release(shared: &Shared) -> io::Result<()> {
    let files = std::mem::take(&mut *shared.reserve.files.lock());
    shared.reserve.in_use.store(false, Relaxed);
    // A disk may answer nothing else while it is told of freed blocks.
    files.iter().try_for_each(|path| with_backoff(|| shared.disk.remove(path)))
}
