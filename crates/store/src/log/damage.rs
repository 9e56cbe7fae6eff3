//! Frames that stop verifying, or whose file is deleted, while the log is open.
//!
//! The entries in them are marked as unreadable and reported, and everything else is kept. The cleaner then
//! clears the segment out, because reopening could not tell whose entries the frames held. The marks are
//! carried like any other fact, until their session trims or replaces those entries. Entries that the disk only
//! refuses may be read again after a restart, so their segment stays until no session needs them.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use statite_protocol::SessionId;

use super::extents::Extent;
use super::extract::{extract, gaps};
use super::segment::{self, Pace, Segment, SegmentNumber};
use super::{LogEvent, Shared};
use crate::disk::{ALIGNMENT, Aligned, File};

/// What is known to be wrong with a log.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Damage {
    /// How many times a damaged segment has been found, reopening included.
    pub found: u64,
    /// Whether one is still in the log.
    pub segment_remains: bool,
    /// How many sessions have entries that cannot be read, or are incomplete.
    pub sessions: usize,
}

impl Damage {
    pub fn is_healed(&self) -> bool {
        !self.segment_remains && self.sessions == 0
    }
}

pub(super) struct Tracker {
    found: AtomicU64,
    /// The newest damaged segment, or zero.
    newest: AtomicU64,
    /// Those of which the disk has refused a block.
    refused: Mutex<BTreeSet<SegmentNumber>>,
}

impl Tracker {
    /// `found_until` is the newest segment, if reopening found damage. All of such a log is written again.
    pub fn new(found_until: Option<SegmentNumber>) -> Self {
        Self {
            found: u64::from(found_until.is_some()).into(),
            newest: found_until.unwrap_or(0).into(),
            refused: Mutex::default(),
        }
    }

    pub fn is_in(&self, segment: SegmentNumber) -> bool {
        segment == self.newest.load(SeqCst)
    }

    pub fn has_met_a_refusal(&self) -> bool {
        !self.refused.lock().is_empty()
    }

    /// Whether this segment is damaged, or has to be reclaimed before a damaged one can be.
    pub fn reaches(&self, segment: SegmentNumber) -> bool {
        segment <= self.newest.load(SeqCst)
    }
}

/// Whether a session still needs entries of this segment that the disk has refused.
pub(super) fn has_refused_entries(shared: &Shared, segment: SegmentNumber) -> bool {
    let is_there = |extent: &Extent| extent.unreadable && extent.span.segment == segment;
    let was_refused = shared.damage.refused.lock().contains(&segment);
    was_refused && shared.catalog.lock().sessions.values().any(|held| held.extents.iter().any(is_there))
}

pub(super) fn summary(shared: &Shared) -> Damage {
    let catalog = shared.catalog.lock();
    Damage {
        found: shared.damage.found.load(SeqCst),
        segment_remains: catalog.segments.front().is_some_and(|s| shared.damage.reaches(s.header.number)),
        sessions: catalog.sessions.values().filter(|held| held.is_damaged()).count(),
    }
}

/// Reads a segment again after a read of it failed, and marks and reports the entries that still do not
/// verify. Returns what was read.
pub(super) fn assess(shared: &Shared, segment: &Segment, pace: Pace) -> io::Result<Aligned> {
    let (header, mut extents) = (segment.header, Vec::<(SessionId, Extent)>::new());
    let end = {
        let catalog = shared.catalog.lock();
        for (&session, held) in &catalog.sessions {
            extents.extend(held.extents.readable_in(header.number).map(|extent| (session, extent.clone())));
        }
        catalog.segment(header.number).map_or(0, |segment| segment.end)
    };
    let mut contents = Aligned::default();
    match shared.disk.open(&segment.path) {
        // A whole directory that is missing may only have been moved, and come back.
        Err(error) if error.kind() == ErrorKind::NotFound && shared.disk.list(&shared.directory).is_ok() => {}
        file => {
            let is_refused = read_around_refusals(&*file?, end, &mut contents, pace)? > 0;
            shared.damage.refused.lock().extend(is_refused.then_some(header.number));
        }
    }
    if (Segment { end, ..segment.clone() }).verifies_in(&contents) {
        return Ok(contents);
    }

    let mut affected = Vec::new();
    for (session, extent) in extents {
        let found = extract(header, session, &extent, extent.bytes_in(&contents));
        let missing = gaps(&extent, &found);
        let mut catalog = shared.catalog.lock();
        // Only what still lives there: the segment may have been reclaimed under the read.
        if let Some(held) = catalog.sessions.get_mut(&session)
            && missing
                .map(|indexes| held.extents.mark_unreadable(indexes, header.number))
                .filter(|&any| any)
                .count()
                > 0
        {
            affected.push(session);
        }
    }
    let remains =
        shared.catalog.lock().sessions.values().any(|held| held.pins().any(|(at, _)| at == header.number));
    if remains {
        condemn(shared, segment);
    }
    affected.dedup();
    affected.into_iter().for_each(|session| report(shared, session));
    shared.wake_cleaner();
    Ok(contents)
}

/// Has the cleaner clear a segment out.
pub(super) fn condemn(shared: &Shared, Segment { header, path, .. }: &Segment) {
    if shared.damage.newest.fetch_max(header.number, SeqCst) < header.number {
        shared.damage.found.fetch_add(1, SeqCst);
        tracing::error!(path = %path.display(), "a segment of the log is damaged; what can be read of it will be moved");
    }
    shared.wake_cleaner();
}

/// Reports the session's unreadable entries, if it has any.
pub(super) fn report(shared: &Shared, session: SessionId) {
    let last = shared.catalog.lock().sessions.get(&session).and_then(|held| held.extents.last_unreadable());
    if let Some(through) = last {
        (shared.report)(LogEvent::Damaged { session, through });
    }
}

/// A block counts as bad only once the disk has refused it a few times.
pub(super) fn read_block(file: &dyn File, offset: u64, block: &mut [u8]) -> io::Result<usize> {
    const ATTEMPTS: usize = 3;
    (1..ATTEMPTS).fold(file.read_at(offset, block), |read, _| read.or_else(|_| file.read_at(offset, block)))
}

/// Leaves zeros for the blocks that the disk keeps refusing, and returns where the last of them ends. If it refuses
/// them all, the fault is probably not in the medium, so it returns the error and no entry is marked as lost.
pub(super) fn read_what_is_readable(file: &dyn File, end: u64, contents: &mut Aligned) -> io::Result<u64> {
    read_around_refusals(file, end, contents, Pace::Full)
}

fn read_around_refusals(file: &dyn File, end: u64, contents: &mut Aligned, pace: Pace) -> io::Result<u64> {
    let Err(error) = segment::read_at_pace(file, 0..end, contents, pace) else { return Ok(0) };
    *contents = Aligned::zeroed(end as usize);
    let (mut is_any_read, mut refused_until) = (false, 0);
    for (block, offset) in contents.chunks_mut(ALIGNMENT).zip((0..end).step_by(ALIGNMENT)) {
        if read_block(file, offset, block).is_ok() {
            is_any_read = true;
        } else {
            refused_until = offset + block.len() as u64;
        }
    }
    if is_any_read { Ok(refused_until) } else { Err(error) }
}
