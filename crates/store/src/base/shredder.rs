//! Deletes large files a slice at a time. Freeing a whole base at once occupies the disk, and the
//! file system's locks, for long enough to show in every log on it.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Sender, bounded};

use crate::disk::{Disk, Draft, gently};

const SLICE: u64 = 512 << 10;
/// With this much room on the disk, freeing more is put off while others are using it.
const PLENTY: u64 = 8 << 30;
const LONGEST_REST: Duration = Duration::from_millis(30);
const MAX_WAITING: usize = 4096;

#[derive(Clone)]
pub(super) struct Shredder {
    disk: Arc<dyn Disk>,
    doomed: Sender<PathBuf>,
}

impl Shredder {
    pub fn start(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let (doomed, paths) = bounded::<PathBuf>(MAX_WAITING);
        let shredder = Self { disk: disk.clone(), doomed };
        std::thread::Builder::new().name("shredder".into()).spawn(move || {
            for path in paths {
                if let Err(error) = remove_gently(&*disk, &path) {
                    tracing::warn!(path = %path.display(), %error, "cannot delete until the next start");
                }
            }
        })?;
        Ok(shredder)
    }

    /// Frees the file's name at once and its space soon.
    pub fn shred(&self, path: &Path) -> io::Result<()> {
        let doomed = path.with_file_name(Draft::fresh_name());
        match self.disk.rename(path, &doomed) {
            Ok(()) if self.doomed.try_send(doomed.clone()).is_ok() => Ok(()),
            Ok(()) => self.disk.remove(&doomed),
            // A full disk can refuse a rename.
            Err(_) => self.disk.remove(path),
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
    let file = disk.open(path)?;
    let can_wait = disk.room(path).is_some_and(|room| room > PLENTY);
    let mut quickest = Duration::MAX;
    for slices in (1..file.size()?.div_ceil(SLICE)).rev() {
        let began = Instant::now();
        let took = gently(|| file.truncate(slices * SLICE).map(|()| began.elapsed()))?;
        quickest = quickest.min(took).max(Duration::from_micros(1));
        // The quickest slice met an idle disk. The longer the queue that others meet, the more they yield.
        if can_wait {
            let queued = took.saturating_sub(quickest);
            std::thread::sleep(queued.mul_f64(4.0 * queued.div_duration_f64(quickest)).min(LONGEST_REST));
        }
    }
    Ok(())
}
