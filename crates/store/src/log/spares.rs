//! Files ready to become segments. Their blocks have all been written before, with [stamps](super::stamps). So a frame
//! needs one sync, which has no file system metadata to update.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::{Shared, reserve, segment, stamps};
use crate::disk::{Aligned, Contents, File, PIECE, with_backoff};

/// A trim frees many segments at once, and the log then grows into them again. This many are kept even if the
/// disk is short of room, or the log is not expected to need them.
const MOST: usize = 32 - reserve::SEGMENTS;
/// A spare that nobody has wanted for this long is recycled.
pub(super) const KEEP_FOR: Duration = Duration::from_secs(30);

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

    pub fn len(&self) -> usize {
        self.0.lock().len()
    }

    fn put(&self, path: PathBuf) {
        self.0.lock().push((path, Instant::now()));
    }
}

/// Makes a new spare, out of a pooled file if there is one.
pub(super) fn make(shared: &Shared) -> io::Result<()> {
    let (path, size) = (shared.directory.join(segment::fresh_name()), shared.settings.segment_bytes);
    if let Some((draft, file, contents)) = shared.file_pool.take(size..=size) {
        let stamped = if contents == Contents::Stamped { size } else { 0 };
        // It may begin like a segment of some other log, so it is blanked before it is named as one of ours.
        return blank(&*file)
            .and_then(|()| stamp(&*file, stamped..size))
            .and_then(|()| shared.disk.rename(&draft, &path))
            .inspect_err(|_| drop(shared.disk.remove(&draft)))
            .and_then(|()| shared.disk.sync_directory(&shared.directory))
            .map(|()| shared.spares.put(path));
    }
    let file = shared.disk.create(&path)?;
    blank(&*file)
        .and_then(|()| stamp(&*file, 0..size))
        .and_then(|()| shared.disk.sync_directory(&shared.directory))
        .inspect(|()| shared.spares.put(path.clone()))
        .inspect_err(|_| drop(shared.disk.remove(&path)))
}

/// How much of a file of this length can serve as a segment of `size` again.
pub(super) fn reusable(length: u64, size: u64) -> u64 {
    if (size / 2..=size).contains(&length) { length } else { 0 }
}

/// Durably takes a file out of the chain of segments, and keeps it for the reserve or as a spare if it is of use.
/// Its sectors below `stamped` are known to have their stamps.
pub(super) fn recycle(shared: &Shared, path: &Path, stamped: u64, kept: u64) -> io::Result<()> {
    let keep = || {
        let (file, size) = (shared.disk.open(path)?, shared.settings.segment_bytes);
        let has = file.size()?;
        if has == size && shared.reserve.missing() > 0 {
            blank(&*file).map(|()| shared.reserve.put(path))?;
        } else if (shared.spares.len() < MOST || bytes_in_all(shared) <= kept)
            && reusable(has, size) > 0
            && has.is_multiple_of(file.sector() as u64)
        {
            blank(&*file)
                .and_then(|()| stamp(&*file, stamped..has))
                .map(|()| shared.spares.put(path.to_owned()))?;
        } else {
            return Ok(false);
        }
        io::Result::Ok(true)
    };
    // If a full disk refuses the write, the file is given up, which frees space.
    if keep().unwrap_or(false) {
        return Ok(());
    }
    match with_backoff(|| shared.file_pool.put_with(path, contents_of(shared, path, stamped))) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => shared.disk.sync_directory(&shared.directory),
    }
}

/// Reads only what lies beyond `stamped`, and only if that is little, as it is in a segment that was filled.
fn contents_of(shared: &Shared, path: &Path, stamped: u64) -> Contents {
    let (rest, mut bytes) = (stamped..shared.settings.segment_bytes, Aligned::default());
    let is_stamped = rest.end.saturating_sub(rest.start) <= PIECE as u64
        && shared.disk.open(path).and_then(|file| has_stamps(&*file, rest, &mut bytes)).unwrap_or(false);
    if is_stamped { Contents::Stamped } else { Contents::Unknown }
}

fn has_stamps(file: &dyn File, range: Range<u64>, buffer: &mut Aligned) -> io::Result<bool> {
    segment::read(file, range.clone(), buffer)?;
    Ok(range.start + buffer.len() as u64 == range.end && stamps::are_all_present(range.start, buffer))
}

/// Deletes a segment, so that its blocks are not used again for the log.
pub(super) fn discard(shared: &Shared, path: &Path) -> io::Result<()> {
    match shared.disk.remove(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => shared.disk.sync_directory(&shared.directory),
    }
}

fn blank(file: &dyn File) -> io::Result<()> {
    // Only the header's sector is written. If a longer write were torn, the header could survive while frames
    // behind it were destroyed.
    file.write_at(0, &Aligned::zeroed(file.sector()))?;
    file.sync()
}

/// Writes blanks over each piece of `range` that lacks a stamp, the header's sector aside.
fn stamp(file: &dyn File, range: Range<u64>) -> io::Result<()> {
    let (sector, mut bytes, mut has_written) = (file.sector() as u64, Aligned::default(), false);
    for start in ((range.start / sector).max(1) * sector..range.end).step_by(PIECE) {
        let piece = start..range.end.min(start + PIECE as u64);
        with_backoff(|| {
            if has_stamps(file, piece.clone(), &mut bytes)? {
                return Ok(());
            }
            has_written = true;
            stamps::write_blanks(file, piece)
        })?;
    }
    if has_written { file.sync() } else { Ok(()) }
}

/// Recycles the spares that have gone unused for too long, except for the last `keep`, while they and the segments take more
/// than `kept` bytes.
pub(super) fn expire(shared: &Shared, keep: usize, kept: u64) -> io::Result<()> {
    while bytes_in_all(shared) > kept {
        let mut spares = shared.spares.0.lock();
        if spares.len() <= keep || spares[0].1.elapsed() < KEEP_FOR {
            return Ok(());
        }
        let (path, _) = spares.remove(0);
        drop(spares);
        with_backoff(|| shared.file_pool.put_with(&path, Contents::Stamped))?;
    }
    Ok(())
}

fn bytes_in_all(shared: &Shared) -> u64 {
    let segments = shared.catalog.lock().segments.len();
    (segments + shared.spares.len()) as u64 * shared.settings.segment_bytes
}
