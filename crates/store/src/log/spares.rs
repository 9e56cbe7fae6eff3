//! Files ready to become segments. Their blocks have all been written before, so a sync into them
//! has no file system metadata to update.

use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::{Shared, segment};
use crate::disk::{Aligned, PIECE, REUSE_WITHIN, gently, has_plenty};

/// A trim frees many segments at once, and the log then grows into them again. So even a disk without
/// plenty of room keeps this many, for this long.
const MOST: usize = 32;
pub(super) const SHELF_LIFE: Duration = Duration::from_secs(30);

/// A stack, so that the ones at the bottom age while demand is low.
#[derive(Default)]
pub(super) struct Spares(Mutex<Vec<(PathBuf, Instant)>>);

impl Spares {
    pub fn take(&self) -> Option<PathBuf> {
        self.0.lock().pop().map(|(path, _)| path)
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    fn put(&self, path: PathBuf) {
        self.0.lock().push((path, Instant::now()));
    }
}

/// Writes a new spare.
pub(super) fn make(shared: &Shared) -> io::Result<()> {
    let path = shared.directory.join(segment::fresh_name());
    let file = shared.disk.create(&path)?;
    let size = shared.settings.segment_bytes;
    let zeros = Aligned::zeroed(PIECE);
    let fill = |offset: u64| gently(|| file.write_at(offset, &zeros[..PIECE.min((size - offset) as usize)]));
    (0..size)
        .step_by(PIECE)
        .try_for_each(fill)
        .and_then(|()| file.sync())
        .and_then(|()| shared.disk.sync_directory(&shared.directory))
        .inspect(|()| shared.spares.put(path.clone()))
        .inspect_err(|_| drop(shared.disk.remove(&path)))
}

/// Takes on the blank files that an earlier process left. This must come before any segment is recycled:
/// one of them may not be durably blank, and its old header would then open a chain with a gap in it.
pub(super) fn adopt(shared: &Shared, blanks: &mut Vec<PathBuf>) -> io::Result<()> {
    while let Some(path) = blanks.last() {
        recycle(shared, path)?;
        blanks.pop();
        if shared.queue.is_closed() {
            break;
        }
    }
    Ok(())
}

/// Durably takes a file out of the chain of segments, and keeps it as a spare if one is useful.
pub(super) fn recycle(shared: &Shared, path: &Path) -> io::Result<()> {
    let blank = || {
        let file = shared.disk.open(path)?;
        let size = shared.settings.segment_bytes;
        let is_wanted = has_plenty(&*shared.disk, &shared.directory) || shared.spares.0.lock().len() < MOST;
        if !is_wanted || !(size / 2..=size).contains(&file.size()?) {
            return Ok(false);
        }
        // The header's sector alone. A write that tore could otherwise leave it standing over broken frames.
        file.write_at(0, &Aligned::zeroed(file.sector()))?;
        file.sync().map(|()| true)
    };
    // A full disk may refuse the write, and is better off with the space anyway.
    if gently(blank).unwrap_or(false) {
        shared.spares.put(path.to_owned());
        return Ok(());
    }
    match gently(|| shared.disk.remove(path)) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => shared.disk.sync_directory(&shared.directory),
    }
}

/// Deletes the spares that are past their shelf life, except for the last `keep`.
pub(super) fn expire(shared: &Shared, keep: usize) -> io::Result<()> {
    loop {
        let plenty = has_plenty(&*shared.disk, &shared.directory);
        let mut spares = shared.spares.0.lock();
        let life = match spares.len() {
            _ if plenty => REUSE_WITHIN,
            ..=MOST => SHELF_LIFE,
            _ => Duration::ZERO,
        };
        if spares.len() <= keep || spares[0].1.elapsed() < life {
            return Ok(());
        }
        let (path, _) = spares.remove(0);
        drop(spares);
        gently(|| shared.disk.remove(&path))?;
    }
}
