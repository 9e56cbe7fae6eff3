//! A disk in memory for tests. It loses and tears writes in every way that the [`Disk`] contract permits.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::{Disk, File};

const SECTOR: usize = 512;

/// Clones share one disk.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    names: BTreeMap<PathBuf, usize>,
    synced_names: BTreeMap<PathBuf, usize>,
    files: Vec<Contents>,
    changes_until_failure: Option<u64>,
    calls_until_error: Option<u64>,
    room: Option<u64>,
    capacity: Option<usize>,
    /// Something else takes all the space there is, and any that comes free.
    crowded: bool,
    sync_delays: VecDeque<Duration>,
    holds_allocations: bool,
    holds_writes: bool,
    /// Files whose first sector cannot be read.
    bad_starts: Vec<usize>,
    read_bytes: usize,
}

impl State {
    fn free_bytes(&self) -> Option<usize> {
        let used = self.names.values().map(|&number| self.files[number].len()).sum();
        if self.crowded { Some(0) } else { Some(self.capacity?.saturating_sub(used)) }
    }

    /// How long a file could become.
    fn limit(&self, number: usize) -> usize {
        self.free_bytes().map_or(usize::MAX, |free| self.files[number].len() + free / SECTOR * SECTOR)
    }
}

#[derive(Clone, Default)]
struct Contents {
    synced: Vec<u8>,
    unsynced: Vec<(usize, Vec<u8>)>,
}

impl Contents {
    fn len(&self) -> usize {
        self.unsynced.iter().map(|(offset, bytes)| offset + bytes.len()).fold(self.synced.len(), usize::max)
    }

    fn settle(&mut self, mut survives: impl FnMut() -> bool) {
        for (offset, bytes) in self.unsynced.drain(..) {
            for (n, sector) in bytes.chunks(SECTOR).enumerate().filter(|_| survives()) {
                let at = offset + n * SECTOR;
                self.synced.resize(self.synced.len().max(at + SECTOR), 0);
                self.synced[at..at + SECTOR].copy_from_slice(sector);
            }
        }
    }
}

impl MemoryDisk {
    /// Allows this many more changes, then fails every one until [`heal`](Self::heal).
    pub fn fail_after(&self, changes: u64) {
        self.0.lock().changes_until_failure = Some(changes);
    }

    /// Whether [`fail_after`](Self::fail_after) allows no more changes.
    pub fn has_stopped(&self) -> bool {
        self.0.lock().changes_until_failure == Some(0)
    }

    /// Allows this many more calls, reads included, and fails the next one alone.
    pub fn fail_once_after(&self, calls: u64) {
        self.0.lock().calls_until_error = Some(calls);
    }

    pub fn has_failed_once(&self) -> bool {
        self.0.lock().calls_until_error.is_none()
    }

    /// Makes every read of a file's first sector fail.
    pub fn spoil_start(&self, path: &Path) {
        let state = &mut *self.0.lock();
        state.bad_starts.push(state.names[path]);
    }

    pub fn heal(&self) {
        self.0.lock().changes_until_failure = None;
    }

    /// Makes the next syncs of files take this long, one after another.
    pub fn delay_syncs(&self, delays: impl IntoIterator<Item = Duration>) {
        self.0.lock().sync_delays.extend(delays);
    }

    /// Makes whoever allocates a file wait, until this is called with false.
    pub fn hold_allocations(&self, hold: bool) {
        self.0.lock().holds_allocations = hold;
    }

    /// The same for whoever writes to one.
    pub fn hold_writes(&self, hold: bool) {
        self.0.lock().holds_writes = hold;
    }

    /// Makes the disk report this much free space, whatever is written.
    pub fn claim_room(&self, bytes: u64) {
        self.0.lock().room = Some(bytes);
    }

    /// Files cannot grow beyond this in all. What they already take can be overwritten.
    pub fn limit_to(&self, bytes: usize) {
        self.0.lock().capacity = Some(bytes);
    }

    /// While crowded, no file can grow, whatever is deleted.
    pub fn crowd(&self, crowded: bool) {
        self.0.lock().crowded = crowded;
    }

    /// Flips a bit wherever the files hold `marker`, and returns how many it flipped.
    pub fn corrupt_marker(&self, marker: &[u8]) -> usize {
        let state = &mut *self.0.lock();
        let flip = |&number: &usize| {
            let bytes = &mut state.files[number].synced;
            bytes.windows(marker.len()).position(|window| window == marker).map(|at| bytes[at] ^= 1)
        };
        state.names.values().filter_map(flip).count()
    }

    /// What this disk would hold if power were lost now. `seed` picks which unsynced sectors and
    /// names survive.
    pub fn after_power_loss(&self, seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let survival = [0.0, 0.5, 0.9, 1.0][random.random_range(0..4)];
        let state = self.0.lock();
        let mut files = state.files.clone();
        for file in &mut files {
            file.settle(|| random.random_bool(survival));
        }
        let names = match random.random_bool(survival) {
            true => &state.names,
            false => &state.synced_names,
        };
        Self(Arc::new(Mutex::new(State {
            names: names.clone(),
            synced_names: names.clone(),
            files,
            capacity: state.capacity,
            crowded: state.crowded,
            ..State::default()
        })))
    }

    /// All that has been read from it.
    pub fn read_bytes(&self) -> usize {
        self.0.lock().read_bytes
    }

    pub fn used_bytes(&self) -> usize {
        let state = self.0.lock();
        let sizes = state.names.values().map(|&n| state.files[n].synced.len());
        sizes.sum()
    }

    /// Flips a bit in the byte at `offset` of all files laid end to end, wrapping around.
    pub fn corrupt(&self, offset: usize) {
        let mut offset = offset % self.used_bytes().max(1);
        let state = &mut *self.0.lock();
        for &number in state.names.values() {
            let bytes = &mut state.files[number].synced;
            match bytes.get_mut(offset) {
                Some(byte) => return *byte ^= 1,
                None => offset -= bytes.len(),
            }
        }
    }

    fn call(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.0.lock();
        if let Some(left) = state.calls_until_error.take() {
            state.calls_until_error = Some(left.checked_sub(1).ok_or_else(|| io::Error::other("I/O error"))?);
        }
        Ok(state)
    }

    fn change(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.call()?;
        match &mut state.changes_until_failure {
            Some(0) => return Err(ErrorKind::StorageFull.into()),
            Some(left) => *left -= 1,
            None => {}
        }
        Ok(state)
    }

    fn file(&self, number: usize) -> Box<dyn File> {
        let disk = self.clone();
        Box::new(MemoryFile { disk, number })
    }
}

impl Disk for MemoryDisk {
    fn room(&self, _: &Path) -> Option<u64> {
        let state = self.0.lock();
        state.room.or(state.free_bytes().map(|free| free as u64))
    }

    fn capacity(&self, _: &Path) -> Option<u64> {
        self.0.lock().capacity.map(|bytes| bytes as u64)
    }

    fn create_directory(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn list(&self, directory: &Path) -> io::Result<Vec<PathBuf>> {
        let state = self.call()?;
        let inside = |path: &&PathBuf| path.parent() == Some(directory);
        Ok(state.names.keys().filter(inside).cloned().collect())
    }

    fn create(&self, path: &Path) -> io::Result<Box<dyn File>> {
        let mut state = self.change()?;
        let number = state.files.len();
        state.files.push(Contents::default());
        state.names.insert(path.to_owned(), number);
        Ok(self.file(number))
    }

    fn open(&self, path: &Path) -> io::Result<Box<dyn File>> {
        let number = self.call()?.names.get(path).copied();
        Ok(self.file(number.ok_or(ErrorKind::NotFound)?))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut state = self.change()?;
        let number = state.names.remove(from).ok_or(ErrorKind::NotFound)?;
        state.names.insert(to.to_owned(), number);
        Ok(())
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut state = self.change()?;
        let number = *state.names.get(from).ok_or(ErrorKind::NotFound)?;
        state.names.insert(to.to_owned(), number);
        Ok(())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        let mut state = self.change()?;
        state.names.remove(path).ok_or(ErrorKind::NotFound)?;
        Ok(())
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        let state = &mut *self.change()?;
        let inside = |path: &Path| path.parent() == Some(directory);
        state.synced_names.retain(|path, _| !inside(path));
        let names = state.names.iter().filter(|(path, _)| inside(path));
        let names = names.map(|(path, &number)| (path.clone(), number));
        state.synced_names.extend(names);
        Ok(())
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    number: usize,
}

impl File for MemoryFile {
    fn sector(&self) -> usize {
        SECTOR
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.disk.0.lock().files[self.number].synced.len() as u64)
    }

    fn reserve(&self) -> io::Result<()> {
        let names = self.disk.0.lock().names.values().filter(|&&number| number == self.number).count();
        if names > 1 { Err(ErrorKind::ResourceBusy.into()) } else { Ok(()) }
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let mut state = self.disk.call()?;
        if offset < SECTOR as u64 && state.bad_starts.contains(&self.number) {
            return Err(io::Error::other("I/O error"));
        }
        let rest = state.files[self.number].synced.get(offset as usize..);
        io::Read::read(&mut rest.unwrap_or_default(), buffer).inspect(|read| state.read_bytes += read)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let offset = offset as usize;
        assert!((offset | bytes.len()).is_multiple_of(SECTOR));
        while self.disk.0.lock().holds_writes {
            std::thread::sleep(Duration::from_millis(1));
        }
        let mut state = self.disk.change()?;
        let fitting = bytes.len().min(state.limit(self.number).saturating_sub(offset));
        if fitting > 0 {
            state.files[self.number].unsynced.push((offset, bytes[..fitting].to_vec()));
        }
        if fitting < bytes.len() { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        while self.disk.0.lock().holds_allocations {
            std::thread::sleep(Duration::from_millis(1));
        }
        let mut state = self.disk.change()?;
        if size as usize > state.limit(self.number) {
            return Err(ErrorKind::StorageFull.into());
        }
        state.files[self.number].synced.resize(size as usize, 0);
        Ok(())
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let file = &mut self.disk.change()?.files[self.number];
        file.synced.truncate(size as usize);
        file.unsynced.retain_mut(|(offset, bytes)| {
            bytes.truncate((size as usize).saturating_sub(*offset));
            !bytes.is_empty()
        });
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let delay = self.disk.0.lock().sync_delays.pop_front();
        delay.into_iter().for_each(std::thread::sleep);
        let outcome = self.disk.change().map(drop);
        let file = &mut self.disk.0.lock().files[self.number];
        // As on Linux, a failed sync keeps some of the writes and forgets about the others.
        let mut toss = false;
        file.settle(|| {
            toss = !toss;
            toss || outcome.is_ok()
        });
        outcome
    }
}
