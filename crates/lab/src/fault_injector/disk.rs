//! A real disk that can be full, slow, or lose its power.
//!
//! Killing a process loses nothing that it has written, synced or not. So a volatile disk keeps
//! writes in the process until they are synced, and remembers which names are not yet durable.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::{fs, thread};

use parking_lot::{Mutex, RwLock};
use statite_store::{Disk, File, RealDisk};

use super::wire::Conditions;

pub(super) struct FaultyDisk(Arc<Shared>);

struct Shared {
    volatile: bool,
    conditions: Mutex<Conditions>,
    was_hit: AtomicBool,
    on_first_hit: Box<dyn Fn() + Send + Sync>,
    /// Every change to the real disk holds this for reading. A power loss takes it for writing.
    power: RwLock<()>,
    caches: Mutex<Vec<Weak<Cache>>>,
    /// Oldest first.
    unsynced_names: Mutex<Vec<Naming>>,
}

/// A file was given the name `to`: by renaming, or with no `from` by creating it.
struct Naming {
    from: Option<PathBuf>,
    to: PathBuf,
}

struct Cache {
    real: Box<dyn File>,
    /// Offsets and bytes, oldest first. Closing the file drops them, since nothing made them durable.
    unsynced: Mutex<Vec<(u64, Vec<u8>)>>,
}

struct FaultyFile {
    disk: Arc<Shared>,
    cache: Arc<Cache>,
}

impl FaultyDisk {
    pub fn new(volatile: bool, on_first_hit: impl Fn() + Send + Sync + 'static) -> Self {
        Self(Arc::new(Shared {
            volatile,
            conditions: Mutex::default(),
            was_hit: AtomicBool::new(false),
            on_first_hit: Box::new(on_first_hit),
            power: RwLock::new(()),
            caches: Mutex::default(),
            unsynced_names: Mutex::default(),
        }))
    }

    pub fn set(&self, conditions: &Conditions) {
        *self.0.conditions.lock() = *conditions;
        self.0.was_hit.store(false, Relaxed);
    }

    /// Leaves the real disk as a power cut might, and calls `die` before anything else can change it.
    pub fn lose_power(&self, die: impl FnOnce()) {
        // A drive writes its cache in any order, so a few sectors of the latest writes may survive.
        const STRAYS: usize = 8;
        let _off = self.0.power.write();
        for cache in self.0.caches.lock().iter().filter_map(Weak::upgrade) {
            let sector = cache.real.sector();
            if let Some((offset, bytes)) = cache.unsynced.lock().drain(..).next_back() {
                for (n, bytes) in bytes.chunks(sector).enumerate().take(STRAYS).filter(|_| rand::random()) {
                    let _ = cache.real.write_at(offset + (n * sector) as u64, bytes);
                }
            }
        }
        for Naming { from, to } in self.0.unsynced_names.lock().drain(..).rev() {
            // The file may have been removed since.
            let _ = from.map_or_else(|| fs::remove_file(&to), |from| fs::rename(&to, from));
        }
        die();
    }

    fn wrap(&self, real: Box<dyn File>) -> Box<dyn File> {
        let cache = Arc::new(Cache { real, unsynced: Mutex::default() });
        let mut caches = self.0.caches.lock();
        caches.retain(|cache| cache.strong_count() > 0);
        caches.push(Arc::downgrade(&cache));
        Box::new(FaultyFile { disk: self.0.clone(), cache })
    }

    /// Runs `change`, which gives a file the name `to`, and remembers how to undo it. A change that replaces a file is
    /// never undone.
    fn name<T>(
        &self,
        from: Option<&Path>,
        to: &Path,
        change: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        let _on = self.0.power.read();
        let undoable = self.0.volatile && !to.exists();
        let done = change()?;
        if undoable {
            self.0.unsynced_names.lock().push(Naming { from: from.map(Path::to_owned), to: to.to_owned() });
        }
        Ok(done)
    }
}

impl Shared {
    fn require_space(&self) -> io::Result<()> {
        if !self.conditions.lock().disk_full {
            return Ok(());
        }
        self.note_hit();
        Err(ErrorKind::StorageFull.into())
    }

    fn delay(&self) {
        let delay = self.conditions.lock().sync_delay;
        if !delay.is_zero() {
            self.note_hit();
            thread::sleep(delay);
        }
    }

    fn note_hit(&self) {
        if !self.was_hit.swap(true, Relaxed) {
            (self.on_first_hit)();
        }
    }
}

impl Disk for FaultyDisk {
    fn create_directory(&self, directory: &Path) -> io::Result<()> {
        RealDisk.create_directory(directory)
    }

    fn list(&self, directory: &Path) -> io::Result<Vec<PathBuf>> {
        RealDisk.list(directory)
    }

    fn room(&self, directory: &Path) -> Option<u64> {
        RealDisk.room(directory)
    }

    fn capacity(&self, directory: &Path) -> Option<u64> {
        RealDisk.capacity(directory)
    }

    fn create(&self, path: &Path) -> io::Result<Box<dyn File>> {
        self.0.require_space()?;
        Ok(self.wrap(self.name(None, path, || RealDisk.create(path))?))
    }

    fn open(&self, path: &Path) -> io::Result<Box<dyn File>> {
        Ok(self.wrap(RealDisk.open(path)?))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.name(Some(from), to, || RealDisk.rename(from, to))
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        RealDisk.link(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        let _on = self.0.power.read();
        RealDisk.remove(path)
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        self.0.delay();
        let _on = self.0.power.read();
        self.0.unsynced_names.lock().retain(|naming| naming.to.parent() != Some(directory));
        RealDisk.sync_directory(directory)
    }
}

impl File for FaultyFile {
    fn sector(&self) -> usize {
        self.cache.real.sector()
    }

    fn size(&self) -> io::Result<u64> {
        let unsynced = self.cache.unsynced.lock();
        let ends = unsynced.iter().map(|(offset, bytes)| offset + bytes.len() as u64);
        Ok(ends.fold(self.cache.real.size()?, u64::max))
    }

    fn reserve(&self) -> io::Result<()> {
        self.cache.real.reserve()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.cache.real.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.disk.require_space()?;
        if !self.disk.volatile {
            return self.cache.real.write_at(offset, bytes);
        }
        self.cache.unsynced.lock().push((offset, bytes.to_vec()));
        Ok(())
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        self.disk.require_space()?;
        let _on = self.disk.power.read();
        self.cache.real.allocate(size)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let _on = self.disk.power.read();
        self.cache.unsynced.lock().retain_mut(|(offset, bytes)| {
            bytes.truncate(size.saturating_sub(*offset) as usize);
            !bytes.is_empty()
        });
        self.cache.real.truncate(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.delay();
        {
            let _on = self.disk.power.read();
            for (offset, bytes) in self.cache.unsynced.lock().drain(..) {
                self.cache.real.write_at(offset, &bytes)?;
            }
        }
        self.cache.real.sync()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn power_loss_keeps_what_was_synced_and_no_more() {
        let directory = tempfile::tempdir().unwrap();
        let path = |name: &str| directory.path().join(name);
        let disk = FaultyDisk::new(true, || {});
        let file = disk.create(&path("kept")).unwrap();
        disk.sync_directory(directory.path()).unwrap();
        file.write_at(0, &[1; 4096]).unwrap();
        file.sync().unwrap();
        file.write_at(0, &[2; 4096]).unwrap();
        file.write_at(4096, &[3; 1 << 20]).unwrap();
        disk.rename(&path("kept"), &path("renamed")).unwrap();
        disk.create(&path("new")).unwrap().sync().unwrap();

        disk.lose_power(|| {});
        assert_eq!(disk.list(directory.path()).unwrap(), [path("kept")]);
        let bytes = fs::read(path("kept")).unwrap();
        assert_eq!(bytes[..4096], [1; 4096]);
        assert!(bytes.len() < 1 << 20);
    }

    #[test]
    fn a_full_disk_refuses_writes_until_it_is_mended() {
        let directory = tempfile::tempdir().unwrap();
        let disk = FaultyDisk::new(false, || {});
        let file = disk.create(&directory.path().join("log")).unwrap();
        disk.set(&Conditions { disk_full: true, ..Conditions::default() });
        assert_eq!(file.write_at(0, &[1; 4096]).unwrap_err().kind(), ErrorKind::StorageFull);
        disk.set(&Conditions::default());
        file.write_at(0, &[1; 4096]).unwrap();
    }
}
