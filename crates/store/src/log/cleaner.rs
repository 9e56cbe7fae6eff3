//! The cleaner reclaims old segments, keeps the reserve and a spare segment ready, and between
//! those passes notes the log's bounds and checks its segments.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use statite_protocol::{Entry, SessionId};

use super::bounds::{self, BoundsFile};
use super::catalog::SessionState;
use super::compaction::{self, CARRIES_PER_SEGMENT, Pins};
use super::extract::extract;
use super::queue::{Carry, Payload};
use super::record::OVERHEAD;
use super::scrub::Scrubber;
use super::segment::{self, Segment, SegmentNumber};
use super::{Shared, damage, reserve, room, spares};
use crate::disk::{Aligned, with_backoff};

const RETRY: Duration = Duration::from_millis(200);
/// How many sessions' metadata and tombstones go into one frame.
const FACTS_AT_ONCE: usize = 64;

pub(super) struct Cleaner {
    bounds: BoundsFile,
    scrubber: Scrubber,
    is_failing: bool,
    next_pass: Instant,
    follow_at: Instant,
}

impl Cleaner {
    pub fn new(bounds: BoundsFile) -> Self {
        let now = Instant::now();
        Self { bounds, scrubber: Scrubber::new(), is_failing: false, next_pass: now, follow_at: now }
    }

    /// Does what is due, and returns when more will be.
    pub fn step(&mut self, shared: &Shared) -> Option<Instant> {
        if shared.wants_pass.swap(false, SeqCst) || Instant::now() >= self.next_pass {
            self.pass(shared);
        }
        if shared.catalog.lock().segments.is_empty() {
            return Some(self.next_pass);
        }
        if Instant::now() >= self.follow_at {
            self.bounds.follow(shared);
            self.scrubber.step_if_due(shared);
            self.follow_at = Instant::now() + bounds::INTERVAL;
        }
        let may_grow = shared.has_sessions() || self.bounds.is_behind(shared);
        Some(self.next_pass.min(if may_grow {
            self.follow_at
        } else {
            self.follow_at.max(self.scrubber.due(shared))
        }))
    }

    fn pass(&mut self, shared: &Shared) {
        let in_use = shared.queue.last_taken().is_some_and(|at| at.elapsed() < spares::KEEP_FOR);
        self.bounds.create_if_missing(shared);
        let outcome = run_pass(shared, in_use, &mut self.bounds);
        if let (Err(error), false) = (&outcome, self.is_failing) {
            tracing::warn!(%error, "cannot reclaim or prepare log segments; will keep trying");
        }
        self.is_failing = outcome.is_err();
        let nearly_full = room::review(shared);
        self.next_pass =
            Instant::now() + if self.is_failing || nearly_full { RETRY } else { spares::KEEP_FOR };
    }
}

fn run_pass(shared: &Shared, in_use: bool, bounds: &mut BoundsFile) -> io::Result<()> {
    let reserved = maintain_reserve(shared, in_use);
    // Segments that are recycled can refill the reserve even on a disk that has no room at all.
    let is_full = reserved.is_err()
        || shared.disk.room(&shared.directory).is_some_and(|room| room < shared.settings.segment_bytes);
    let reclaimed = reclaim(shared, is_full, bounds);
    let wants_spare = in_use && reserved.is_ok() && shared.spares.is_empty();
    let prepared = if wants_spare { spares::make(shared) } else { Ok(()) };
    spares::expire(shared, usize::from(in_use)).and(reclaimed).and(reserved).and(prepared)
}

/// A log gets its reserve with its first entries, and keeps it until it is idle and holds no session.
fn maintain_reserve(shared: &Shared, in_use: bool) -> io::Result<()> {
    let (mut has_sessions, mut has_entries) = (false, false);
    for state in shared.catalog.lock().sessions.values() {
        has_sessions |= !state.is_retired();
        has_entries |= state.extents.iter().next().is_some();
    }
    if !has_sessions && !in_use {
        reserve::release(shared)
    } else if has_entries || shared.reserve.is_in_use() || shared.reserve.len() > 0 {
        reserve::refill(shared)
    } else {
        Ok(())
    }
}

/// Frees segments from the old end, as far as that is worth while or a damaged one remains.
fn reclaim(shared: &Shared, is_full: bool, bounds: &mut BoundsFile) -> io::Result<()> {
    let last = shared.catalog.lock().segments.back().map(|segment| segment.header.number);
    if let Some(last) = last.filter(|&last| shared.damage.reaches(last)) {
        carry(shared, last, Payload::Nothing)?;
    }
    let size = shared.settings.segment_bytes;
    let describe = |it: &Segment| (it.header.number, spares::reusable(it.header.allocated.max(it.end), size));
    let (numbers, reusable): (Vec<_>, Vec<_>) = shared.catalog.lock().segments.iter().map(describe).unzip();
    let Some((_head, sealed)) = numbers.split_last() else {
        return Ok(());
    };
    // A sealed segment only ever loses pins, so counting one session at a time can only overestimate.
    let mut pinned = BTreeMap::<SegmentNumber, Pins>::new();
    visit(shared, |_, state| {
        state.pins().for_each(|(at, bytes)| pinned.entry(at).or_default().bytes += bytes);
        state.extents.iter().for_each(|extent| pinned.entry(extent.span.segment).or_default().extents += 1);
    });
    let pins_of = |(number, reusable)| Pins { reusable, ..pinned.get(number).copied().unwrap_or_default() };
    let pins: Vec<_> = sealed.iter().zip(reusable).map(pins_of).collect();
    let count = if is_full {
        compaction::without_room(&pins, size)
    } else {
        let damaged = sealed.partition_point(|&number| shared.damage.reaches(number));
        compaction::with_room(&pins, pinned.values().map(|pins| pins.bytes).sum(), size).max(damaged)
    };

    let frame_bytes = if is_full { (size / CARRIES_PER_SEGMENT) as usize } else { usize::MAX };
    for (&number, pins) in sealed.iter().zip(pins).take(count) {
        if is_full && !compaction::is_affordable(pins, shared.reserve.len() + shared.spares.len(), size) {
            break;
        }
        let oldest = shared.catalog.lock().segments[0].clone();
        if pinned.contains_key(&number) && !carry_all(shared, &oldest, frame_bytes)? {
            break;
        }
        if shared.queue.is_closed() {
            // Another process may have the directory by now.
            break;
        }
        // One write of the bounds serves for all the empty segments that follow.
        let next_pinned = pinned.range(number + 1..).next().map_or(numbers[count], |(&next, _)| next);
        bounds.give_up_below(shared, next_pinned.min(numbers[count]))?;
        if shared.damage.is_in(number) {
            spares::discard(shared, &oldest.path)?;
        } else {
            spares::recycle(
                shared,
                &oldest.path,
                if shared.damage.reaches(number) { 0 } else { oldest.end },
            )?;
        }
        shared.catalog.lock().segments.pop_front();
    }
    Ok(())
}

/// Has everything that lives in `segment` written again at the log's end. Returns false if the segment must stay.
fn carry_all(shared: &Shared, segment: &Segment, frame_bytes: usize) -> io::Result<bool> {
    let from = segment.header.number;
    let must_stay = || damage::has_refused_entries(shared, from);
    if must_stay() {
        return Ok(false);
    }
    // Entries that have been carried no longer show what a gap meant for them, so that is written down first.
    carry_facts(shared, from)?;
    if !carry_entries(shared, segment, frame_bytes, || Ok(read_whole(shared, segment)))?
        && !carry_entries(shared, segment, frame_bytes, || damage::assess(shared, segment))?
    {
        let what = format!("{} reads differently each time", segment.path.display());
        return Err(io::Error::new(ErrorKind::InvalidData, what));
    }
    if must_stay() {
        return Ok(false);
    }
    // Entries that were found to be unreadable have become facts.
    carry_facts(shared, from).map(|()| true)
}

fn carry_facts(shared: &Shared, from: SegmentNumber) -> io::Result<()> {
    let mut with_facts = Vec::new();
    visit(shared, |session, state| {
        with_facts.extend(state.facts().any(|(_, at)| at == from).then_some(session));
    });
    with_facts
        .chunks(FACTS_AT_ONCE)
        .try_for_each(|sessions| carry(shared, from, Payload::Facts(sessions.to_vec())))
}

/// Returns an empty buffer if the read fails. [`damage::assess`] then finds out what is damaged.
fn read_whole(shared: &Shared, segment: &Segment) -> Aligned {
    let (file, mut contents) = (shared.disk.open(&segment.path), Aligned::default());
    let read = file.and_then(|file| segment::read(&*file, 0..segment.end, &mut contents));
    read.map(|()| contents).unwrap_or_default()
}

/// Carries the segment's entries, out of what `read` returns. Returns false if an entry is missing from that.
fn carry_entries(
    shared: &Shared,
    segment: &Segment,
    frame_bytes: usize,
    read: impl FnOnce() -> io::Result<Aligned>,
) -> io::Result<bool> {
    let from = segment.header.number;
    let extents = || {
        let mut extents = Vec::new();
        visit(shared, |session, state| {
            extents.extend(state.extents.readable_in(from).map(|extent| (session, extent.clone())));
        });
        extents
    };
    if extents().is_empty() {
        return Ok(true);
    }
    let contents = read()?;
    for (session, extent) in extents() {
        let found = extract(segment.header, session, &extent, extent.bytes_in(&contents));
        let Some(entries) = found.into_iter().collect::<Option<Vec<_>>>() else { return Ok(false) };
        for part in split(entries, frame_bytes) {
            carry(shared, from, Payload::Entries(session, part))?;
        }
    }
    Ok(true)
}

fn split(entries: Vec<Entry>, most_bytes: usize) -> Vec<Vec<Entry>> {
    let (mut parts, mut bytes) = (Vec::<Vec<Entry>>::new(), 0);
    for entry in entries {
        let size = OVERHEAD + entry.data.len();
        match parts.last_mut() {
            Some(part) if bytes + size <= most_bytes => part.push(entry),
            _ => {
                parts.push(vec![entry]);
                bytes = 0;
            }
        }
        bytes += size;
    }
    parts
}

fn carry(shared: &Shared, from: SegmentNumber, payload: Payload) -> io::Result<()> {
    let (written, outcome) = crossbeam_channel::bounded(1);
    shared.queue.push_carry(Carry { from, payload, written });
    shared.writer.wake();
    with_backoff(|| outcome.recv()).map_err(|_| ErrorKind::StorageFull.into())
}

/// Takes the lock anew for each session, so that the writer never waits for the whole walk.
fn visit(shared: &Shared, mut visitor: impl FnMut(SessionId, &SessionState)) {
    let sessions: Vec<_> = shared.catalog.lock().sessions.keys().copied().collect();
    for session in sessions {
        if let Some(state) = shared.catalog.lock().sessions.get(&session) {
            visitor(session, state);
        }
    }
}
