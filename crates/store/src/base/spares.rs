//! The files of bases that are no longer wanted. They wait to be overwritten by new ones, so a host takes
//! about as much space as it once needed, and no more.

use std::collections::VecDeque;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, bounded};
use parking_lot::Mutex;

use crate::disk::{Disk, Draft, LOOK_EVERY, REUSE_WITHIN, has_plenty, remove_gently};

const MOST: usize = 4096;

struct Spare {
    path: PathBuf,
    bytes: u64,
    since: Instant,
}

/// Oldest first.
type Shelf = Mutex<VecDeque<Spare>>;

#[derive(Clone)]
pub(super) struct Spares {
    disk: Arc<dyn Disk>,
    shelf: Arc<Shelf>,
    shredder: Sender<()>,
}

impl Spares {
    pub fn start(disk: Arc<dyn Disk>, directory: &Path) -> io::Result<Self> {
        let ((shredder, calls), shelf) = (bounded(1), Arc::<Shelf>::default());
        let spares = Self { disk: disk.clone(), shelf: shelf.clone(), shredder };
        let directory = directory.to_owned();
        let work = move || shred(&*disk, &directory, &shelf, &calls);
        std::thread::Builder::new().name("shredder".into()).spawn(work)?;
        Ok(spares)
    }

    /// Frees the file's name at once, and its space when that is wanted.
    pub fn put(&self, old: &Path) -> io::Result<()> {
        let path = old.with_file_name(Draft::fresh_name());
        let is_full = self.shelf.lock().len() >= MOST;
        let rename = |bytes| self.disk.rename(old, &path).map(|()| bytes);
        // A full disk can refuse a rename.
        match (!is_full).then(|| self.disk.open(old)?.size().and_then(rename)) {
            Some(Ok(bytes)) => self.shelf.lock().push_back(Spare { path, bytes, since: Instant::now() }),
            _ => self.disk.remove(old)?,
        }
        self.shredder.try_send(()).ok();
        Ok(())
    }

    /// The largest file that a base of this much memory could fill.
    pub fn take(&self, memory_len: u64) -> Option<PathBuf> {
        let mut shelf = self.shelf.lock();
        let fitting =
            shelf.iter().enumerate().filter(|(_, spare)| spare.bytes <= memory_len + memory_len / 8);
        let (place, _) = fitting.max_by_key(|(_, spare)| spare.bytes)?;
        shelf.remove(place).map(|spare| spare.path)
    }
}

/// Deletes spares that have waited too long, and any while the disk lacks room.
fn shred(disk: &dyn Disk, directory: &Path, shelf: &Shelf, calls: &Receiver<()>) {
    loop {
        let keep = has_plenty(disk, directory);
        let doomed = shelf.lock().pop_front_if(|spare| !keep || spare.since.elapsed() > REUSE_WITHIN);
        if let Some(Spare { path, .. }) = doomed {
            if let Err(error) = remove_gently(disk, &path) {
                tracing::warn!(path = %path.display(), %error, "cannot delete until the next start");
            }
            continue;
        }
        let is_bare = shelf.lock().is_empty();
        let call = if is_bare { calls.recv().map_err(Into::into) } else { calls.recv_timeout(LOOK_EVERY) };
        if call == Err(RecvTimeoutError::Disconnected) {
            return;
        }
    }
}
