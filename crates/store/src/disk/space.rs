//! When space is given back, and how.
//!
//! Freeing blocks holds up every sync on the disk, far more than writing them does. So a file that is no
//! longer needed is kept to be overwritten, and one that must go is freed a slice at a time.

use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use super::{Disk, File};

/// How long a file waits to be overwritten. A host's busy minutes come round once in an orbit.
pub(crate) const REUSE_WITHIN: Duration = Duration::from_secs(2 * 3600);
/// How often a host with such files looks at the room that is left, since others may be using it up.
pub(crate) const LOOK_EVERY: Duration = Duration::from_secs(1);
/// With less room than this, none is kept.
const PLENTY: u64 = 12 << 30;
/// With less than this, freeing no longer waits for a quiet disk.
const ENOUGH: u64 = 8 << 30;
const SLICE: u64 = 512 << 10;
const LONGEST_REST: Duration = Duration::from_millis(50);

pub(crate) fn has_plenty(disk: &dyn Disk, directory: &Path) -> bool {
    disk.room(directory).is_some_and(|room| room > PLENTY)
}

/// Takes seconds for a base. The file must be under a name that nobody will read again.
pub fn remove_gently(disk: &dyn Disk, path: &Path) -> io::Result<()> {
    let can_wait = disk.room(path).is_some_and(|room| room > ENOUGH);
    let mut quickest = Duration::MAX;
    let rest = |took: Duration| {
        // The quickest slice met an idle disk. The longer the queue that others meet, the more they yield.
        quickest = quickest.min(took).max(Duration::from_micros(1));
        let queued = if can_wait { took.saturating_sub(quickest) } else { Duration::ZERO };
        let rest = 4 * (took + queued.mul_f64(queued.div_duration_f64(quickest)));
        std::thread::sleep(rest.min(LONGEST_REST));
    };
    // Should this fail, the file goes in one piece.
    open_to_spoil(disk, path).and_then(|file| shorten(&*file, 0, rest)).ok();
    disk.remove(path)
}

/// Opens a file that has lately been renamed, for changing its contents.
pub(crate) fn open_to_spoil(disk: &dyn Disk, path: &Path) -> io::Result<Box<dyn File>> {
    // Otherwise power loss could bring the old name back, on other contents.
    disk.sync_directory(path.parent().unwrap_or(path))?;
    let file = disk.open(path)?;
    if file.has_other_names()? {
        return Err(io::Error::other("it is linked elsewhere, perhaps by a backup"));
    }
    Ok(file)
}

/// Cuts a file down to `size`, if it is longer. `rest` is told how long each slice took.
pub(super) fn shorten(file: &dyn File, size: u64, mut rest: impl FnMut(Duration)) -> io::Result<()> {
    for slices in (0..file.size()?.saturating_sub(size).div_ceil(SLICE)).rev() {
        let began = Instant::now();
        file.truncate(size + slices * SLICE)?;
        rest(began.elapsed());
    }
    Ok(())
}
