//! Bases that are no longer wanted. Their files wait to be overwritten by new ones, so a host never takes
//! more space than it has once needed. Any that are not are deleted a slice at a time: freeing a whole base
//! at once occupies the disk, and the file system's locks, for long enough to show in every log on it.

use std::collections::VecDeque;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, bounded};
use parking_lot::Mutex;

use crate::disk::{Disk, Draft, REUSE_WITHIN, has_plenty, shorten};

const MAX_WAITING: usize = 4096;
/// How often the disk's room is looked at while files wait.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Oldest first, each with when it was given up.
type Waiting = Mutex<VecDeque<(PathBuf, Instant)>>;

#[derive(Clone)]
pub(super) struct Shredder {
    disk: Arc<dyn Disk>,
    waiting: Arc<Waiting>,
    call: Sender<()>,
}

impl Shredder {
    pub fn start(disk: Arc<dyn Disk>, directory: &Path) -> io::Result<Self> {
        let ((call, calls), waiting) = (bounded(1), Arc::<Waiting>::default());
        let shredder = Self { disk: disk.clone(), waiting: waiting.clone(), call };
        let directory = directory.to_owned();
        std::thread::Builder::new()
            .name("shredder".into())
            .spawn(move || run(&*disk, &directory, &waiting, &calls))?;
        Ok(shredder)
    }

    /// Frees the file's name at once, and its space when that is wanted.
    pub fn shred(&self, path: &Path) -> io::Result<()> {
        let doomed = path.with_file_name(Draft::fresh_name());
        // A full disk can refuse a rename.
        if self.waiting.lock().len() >= MAX_WAITING || self.disk.rename(path, &doomed).is_err() {
            return self.disk.remove(path);
        }
        self.waiting.lock().push_back((doomed, Instant::now()));
        self.call.try_send(()).ok();
        Ok(())
    }

    /// A file to overwrite, if one is waiting.
    pub fn rescue(&self) -> Option<PathBuf> {
        self.waiting.lock().pop_back().map(|(path, _)| path)
    }
}

fn run(disk: &dyn Disk, directory: &Path, waiting: &Waiting, calls: &Receiver<()>) {
    loop {
        let patience = if has_plenty(disk, directory) { REUSE_WITHIN } else { Duration::ZERO };
        let due = waiting.lock().pop_front_if(|(_, since)| since.elapsed() >= patience);
        if let Some((path, _)) = due {
            if let Err(error) = remove_gently(disk, &path) {
                tracing::warn!(path = %path.display(), %error, "cannot delete until the next start");
            }
            continue;
        }
        let is_idle = waiting.lock().is_empty();
        let call = if is_idle { calls.recv().map_err(Into::into) } else { calls.recv_timeout(LOOK_EVERY) };
        if call == Err(RecvTimeoutError::Disconnected) {
            return;
        }
    }
}

/// Takes seconds for a base. The file must be under a name that nobody will read again.
pub fn remove_gently(disk: &dyn Disk, path: &Path) -> io::Result<()> {
    // Should this fail, the file goes in one piece.
    shrink(disk, path).ok();
    disk.remove(path)
}

fn shrink(disk: &dyn Disk, path: &Path) -> io::Result<()> {
    // Otherwise power loss could bring the old name back, on a file that has been cut short.
    disk.sync_directory(path.parent().unwrap_or(path))?;
    shorten(&*disk.open(path)?, 0)
}
