//! Everything that the store asks of a disk. It is small so that tests can substitute a disk that is slow, is
//! full or loses writes.

mod aligned;
mod file_pool;
mod memory;
mod real;
mod stream;
mod watched;

use std::io;
use std::path::{Path, PathBuf};

pub(crate) use aligned::{ALIGNMENT, Aligned};
pub use file_pool::FilePool;
pub(crate) use file_pool::{Contents, is_pooled};
pub use memory::MemoryDisk;
pub use real::RealDisk;
pub(crate) use stream::{Draft, PIECE, WritePacer, with_backoff};
pub use stream::{FileReader, Urgency, replace_file};
pub use watched::PendingCalls;

/// With less room than this, or than an eighth of a small disk, a host is warned. It is ten seconds of a busy host's log.
const LEAST_ROOM: u64 = 256 << 20;

/// A warning ends only at twice the threshold, so that it does not flap.
pub(crate) fn wanted_room(disk: &dyn Disk, directory: &Path, is_warned: bool) -> u64 {
    let least = disk.capacity(directory).map_or(LEAST_ROOM, |all| LEAST_ROOM.min(all / 8));
    if is_warned { 2 * least } else { least }
}

pub(crate) fn random_name(extension: &str) -> String {
    format!("{:016x}.{extension}", rand::random::<u64>())
}

/// Whether [`random_name`] could have made it. An extension alone does not show that a file is the store's.
pub(crate) fn has_random_name(path: &Path, extension: &str) -> bool {
    let stem = || path.file_name()?.to_str()?.strip_suffix(extension)?.strip_suffix('.');
    stem().is_some_and(|stem| u64::from_str_radix(stem, 16).is_ok_and(|it| format!("{it:016x}") == stem))
}

/// Whether a file is a draft or in the pool, and so may be deleted while no store is open.
pub fn is_unwanted(path: &Path) -> bool {
    has_random_name(path, Draft::EXTENSION) || is_pooled(path)
}

/// Files and their names. Creating, renaming and removing become durable at the next
/// [`sync_directory`](Disk::sync_directory).
pub trait Disk: Send + Sync {
    /// Makes a directory and its parents, durably, unless they exist. Either way it ends up private.
    fn create_directory(&self, directory: &Path) -> io::Result<()>;
    /// The files in a directory, in no particular order.
    fn list(&self, directory: &Path) -> io::Result<Vec<PathBuf>>;
    /// Makes an empty file, replacing any of that name.
    fn create(&self, path: &Path) -> io::Result<Box<dyn File>>;
    /// Opens an existing file for reading and writing, and makes it private.
    fn open(&self, path: &Path) -> io::Result<Box<dyn File>>;
    /// Renames atomically, between directories too, replacing any file at `to`.
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    /// Gives a file a second name, which must be free.
    fn link(&self, _from: &Path, _to: &Path) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    fn remove(&self, path: &Path) -> io::Result<()>;
    /// Removes a directory that is empty.
    fn remove_directory(&self, _directory: &Path) -> io::Result<()> {
        Ok(())
    }
    fn sync_directory(&self, directory: &Path) -> io::Result<()>;

    /// How many more bytes would fit beside the files in a directory, if that can be known.
    fn room(&self, _directory: &Path) -> Option<u64> {
        None
    }

    /// The size of the whole disk that a directory is on, if that can be known.
    fn capacity(&self, _directory: &Path) -> Option<u64> {
        None
    }
}

/// An open file. A write is durable only once a later [`sync`](File::sync) has succeeded; until
/// then power loss may keep any of its sectors, or none. The store never reads what it has not
/// synced.
pub trait File: Send + Sync {
    /// The unit of writing: a power of two from 512 to 4096 that divides every write's offset and
    /// length. A write never disturbs a sector that it does not cover.
    fn sector(&self) -> usize;
    fn size(&self) -> io::Result<u64>;
    /// Keeps others from reserving the file until this handle is dropped. Fails if another handle has
    /// reserved it, or if it has a second name, which a backup may have given it.
    fn reserve(&self) -> io::Result<()>;
    /// Fills `buffer` unless the file ends first, and returns how many bytes were read.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize>;
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Makes an empty file `size` bytes of zeros, which can then be overwritten however full the disk is.
    fn allocate(&self, size: u64) -> io::Result<()>;
    fn truncate(&self, size: u64) -> io::Result<()>;
    /// After a failure, nothing written since the last success may be assumed to be on the disk,
    /// even if a later sync succeeds. It has to be written again. Only the caller may ever learn of the
    /// failure, so a file must have one writer at a time.
    fn sync(&self) -> io::Result<()>;
}
