//! Warns the host that the log's disk is running short, while sessions can still commit and leave.
//!
//! The writer raises the warning, because it is what uses space up. One pass of the cleaner sleeps between its
//! steps, and can last longer than the disk takes to fill. Only the cleaner ends the warning, once a pass is
//! complete.

use parking_lot::Mutex;

use super::{LogEvent, Shared};
use crate::disk::wanted_room;

/// What the host was last told. It is locked while the host is told, so that reports stay in order.
#[derive(Default)]
pub(super) struct Warning(Mutex<bool>);

/// For the writer, whenever it has begun a segment or found no room for one.
pub(super) fn warn_if_short(shared: &Shared) {
    if is_short(shared, false) {
        report(shared, &mut shared.warning.0.lock(), true);
        shared.wake_cleaner();
    }
}

/// For the cleaner. Returns whether the host is warned.
pub(super) fn review(shared: &Shared) -> bool {
    // Measured under the lock, or an old reading could end a warning that the writer has raised since.
    let mut warned = shared.warning.0.lock();
    let short = is_short(shared, *warned);
    report(shared, &mut warned, short);
    short
}

fn report(shared: &Shared, warned: &mut bool, short: bool) {
    if std::mem::replace(warned, short) != short {
        (shared.report)(LogEvent::NearlyFull(short));
    }
}

/// Spares count as room.
pub(super) fn is_short(shared: &Shared, warned: bool) -> bool {
    let spare = shared.spares.len() as u64 * shared.settings.segment_bytes;
    let wanted = wanted_room(&*shared.disk, &shared.directory, warned);
    // A quota shows only in that the log has had to take from its reserve.
    shared.reserve.is_in_use()
        || shared.disk.room(&shared.directory).is_some_and(|room| room.saturating_add(spare) < wanted)
}
