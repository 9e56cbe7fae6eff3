//! A disk that knows which of its calls have not returned, since one that hangs gives no error.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

use super::{Disk, File};

/// Clones share their calls.
#[derive(Clone, Default)]
pub struct PendingCalls(Arc<Mutex<Calls>>);

#[derive(Default)]
struct Calls {
    begun: u64,
    pending: BTreeSet<u64>,
}

impl PendingCalls {
    /// The number of the oldest call that has not returned. This never waits for the disk.
    pub fn oldest(&self) -> Option<u64> {
        self.0.lock().pending.first().copied()
    }

    pub(crate) fn watch(&self, disk: Arc<dyn Disk>) -> Arc<dyn Disk> {
        Arc::new(Watched { inner: disk, calls: self.clone() })
    }

    /// Counts a call as pending while it lasts.
    pub fn during<T>(&self, call: impl FnOnce() -> T) -> T {
        let number = {
            let Calls { begun, pending } = &mut *self.0.lock();
            *begun += 1;
            pending.insert(*begun);
            *begun
        };
        let outcome = call();
        self.0.lock().pending.remove(&number);
        outcome
    }

    fn opening(&self, open: impl FnOnce() -> io::Result<Box<dyn File>>) -> io::Result<Box<dyn File>> {
        Ok(Box::new(Watched { inner: self.during(open)?, calls: self.clone() }))
    }
}

struct Watched<T> {
    inner: T,
    calls: PendingCalls,
}

impl Disk for Watched<Arc<dyn Disk>> {
    fn create_directory(&self, directory: &Path) -> io::Result<()> {
        self.calls.during(|| self.inner.create_directory(directory))
    }

    fn list(&self, directory: &Path) -> io::Result<Vec<PathBuf>> {
        self.calls.during(|| self.inner.list(directory))
    }

    fn create(&self, path: &Path) -> io::Result<Box<dyn File>> {
        self.calls.opening(|| self.inner.create(path))
    }

    fn open(&self, path: &Path) -> io::Result<Box<dyn File>> {
        self.calls.opening(|| self.inner.open(path))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.calls.during(|| self.inner.rename(from, to))
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.calls.during(|| self.inner.link(from, to))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.calls.during(|| self.inner.remove(path))
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        self.calls.during(|| self.inner.sync_directory(directory))
    }

    fn room(&self, directory: &Path) -> Option<u64> {
        self.calls.during(|| self.inner.room(directory))
    }

    fn capacity(&self, directory: &Path) -> Option<u64> {
        self.calls.during(|| self.inner.capacity(directory))
    }
}

impl File for Watched<Box<dyn File>> {
    fn sector(&self) -> usize {
        self.inner.sector()
    }

    fn size(&self) -> io::Result<u64> {
        self.calls.during(|| self.inner.size())
    }

    fn reserve(&self) -> io::Result<()> {
        self.calls.during(|| self.inner.reserve())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.calls.during(|| self.inner.read_at(offset, buffer))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.calls.during(|| self.inner.write_at(offset, bytes))
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        self.calls.during(|| self.inner.allocate(size))
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.calls.during(|| self.inner.truncate(size))
    }

    fn sync(&self) -> io::Result<()> {
        self.calls.during(|| self.inner.sync())
    }
}
