//! The cleaner reclaims old segments, keeps the reserve and a spare segment ready, and between
//! those passes notes the log's bounds and checks its segments.
//!
//! Segments are reclaimed strictly oldest first, each after its live records have been written again.
//! That is done when those records are under 1/256 of the segment, or a sixteenth if none is an entry, or when the log is
//! two segments over its limit. The limit is twice the live size.
//! On a disk with plenty of room it is the live size plus what each session's log reaches between trims, and it falls only
//! after five minutes.
//! Spares are kept while they fit within that sum. Up to 24 others are kept, for 30 s each, and then recycled. Eight more
//! blank segments are the reserve for a
//! full disk, and are kept across restarts. On a full disk `Restart`, `Trim`, `Retire` and `Start` may be written ahead of
//! other batches, and segments are
//! reclaimed whenever that gains space. A segment that is found to be damaged is reclaimed at once.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use statite_protocol::{Entry, SessionId};
use statite_sys::{give_way, thread_time};

use super::bounds::{self, BoundsFile};
use super::catalog::SessionState;
use super::compaction::{self, Allowance, CARRIES_PER_SEGMENT, Pins};
use super::extract::extract;
use super::queue::{Carry, Payload};
use super::record::OVERHEAD;
use super::scrub::Scrubber;
use super::segment::{self, Pace, Segment, SegmentNumber};
use super::{Shared, damage, reserve, room, spares};
use crate::disk::{Aligned, wanted_room, with_backoff};

const RETRY: Duration = Duration::from_millis(200);
/// How many sessions' metadata and tombstones go into one frame.
const FACTS_AT_ONCE: usize = 64;
/// A carry shares its frame with batches that clients wait for.
const CARRY_BYTES: usize = 128 << 10;
/// A spare can take longer to make than a busy log takes to fill one.
const SPARES_AHEAD: usize = 3;
/// Finding what can be reclaimed goes through the whole catalog, which takes milliseconds for a long log. While the disk has
/// room, it is done again only after this many times what it took beyond `FREE_COUNT`.
const REST_PER_COUNT: u32 = 200;
const FREE_COUNT: Duration = Duration::from_micros(200);

pub(super) struct Cleaner {
    bounds: BoundsFile,
    scrubber: Scrubber,
    allowance: Allowance,
    is_failing: bool,
    next_pass: Instant,
    next_count: Instant,
    follow_at: Instant,
}

impl Cleaner {
    pub fn new(bounds: BoundsFile) -> Self {
        let now = Instant::now();
        Self {
            bounds,
            scrubber: Scrubber::new(),
            allowance: Allowance::default(),
            is_failing: false,
            next_pass: now,
            next_count: now,
            follow_at: now,
        }
    }

    /// Does what is due, and returns when more will be.
    pub fn step(&mut self, shared: &Shared) -> Option<Instant> {
        statite_sys::prefer(statite_sys::Slices::Long);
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
        let rests = Instant::now() < self.next_count && !self.is_failing && !room::is_short(shared, true);
        let outcome = if rests {
            maintain_reserve(shared, in_use).and_then(|()| prepare_spares(shared, in_use))
        } else {
            self.run_pass(shared, in_use)
        };
        if let (Err(error), false) = (&outcome, self.is_failing) {
            tracing::warn!(%error, "cannot reclaim or prepare log segments; will keep trying");
        }
        self.is_failing = outcome.is_err();
        let nearly_full = room::review(shared);
        self.next_pass =
            Instant::now() + if self.is_failing || nearly_full { RETRY } else { spares::KEEP_FOR };
        if rests {
            self.next_pass = self.next_pass.min(self.next_count);
        }
    }

    fn run_pass(&mut self, shared: &Shared, in_use: bool) -> io::Result<()> {
        let reserved = maintain_reserve(shared, in_use);
        // Segments that are recycled can refill the reserve even on a disk that has no room at all.
        let room = shared.disk.room(&shared.directory).unwrap_or(u64::MAX);
        let is_full = reserved.is_err() || room < shared.settings.segment_bytes;
        let (had_run, usage) = (thread_time(), Usage::of(shared));
        self.next_count =
            Instant::now() + (thread_time() - had_run).saturating_sub(FREE_COUNT) * REST_PER_COUNT;
        let allowance = self.allowance.update(Instant::now(), usage.live + usage.peak);
        let may_grow =
            in_use && !is_full && room > allowance + wanted_room(&*shared.disk, &shared.directory, true);
        let (allowed, kept) =
            if may_grow { (allowance, usage.live + usage.peak) } else { (2 * usage.live, 0) };

        let reclaimed = reclaim(shared, &usage, (!is_full).then_some(allowed), kept, &mut self.bounds);
        let prepared = reserved.and_then(|()| prepare_spares(shared, in_use));
        spares::expire(shared, spares_ahead(shared, in_use), kept).and(reclaimed).and(prepared)
    }
}

fn spares_ahead(shared: &Shared, in_use: bool) -> usize {
    if in_use { SPARES_AHEAD.min(1 + shared.catalog.lock().segments.len() / 4) } else { 0 }
}

fn prepare_spares(shared: &Shared, in_use: bool) -> io::Result<()> {
    (shared.spares.len()..spares_ahead(shared, in_use)).try_for_each(|_| spares::make(shared))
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

/// What the sessions need of the log's segments.
struct Usage {
    /// Each one's number, and how much of its file could be used again.
    segments: Vec<(SegmentNumber, u64)>,
    pinned: BTreeMap<SegmentNumber, Pins>,
    live: u64,
    /// What would be live if every session were about to trim its log.
    peak: u64,
}

impl Usage {
    fn of(shared: &Shared) -> Self {
        let size = shared.settings.segment_bytes;
        let describe =
            |it: &Segment| (it.header.number, spares::reusable(it.header.allocated.max(it.end), size));
        let segments = shared.catalog.lock().segments.iter().map(describe).collect();
        let (mut usage, mut pins) =
            (Self { segments, pinned: BTreeMap::new(), live: 0, peak: 0 }, Vec::new());
        // A sealed segment only ever loses pins, so counting one session at a time can only overestimate.
        visit(shared, |_, state| {
            let mut live = 0;
            for (at, pin) in state.pins() {
                live += pin.bytes;
                match pins.last_mut() {
                    Some((last, sum)) if *last == at => Pins::add(sum, pin),
                    _ => pins.push((at, pin)),
                }
            }
            (usage.live, usage.peak) = (usage.live + live, usage.peak + live.max(state.peak_bytes));
        });
        pins.into_iter().for_each(|(at, pin)| usage.pinned.entry(at).or_default().add(pin));
        usage
    }
}

/// Frees segments from the old end, as far as that is worth while or a damaged one remains. The log may take `allowed`
/// bytes, or the disk is full. Files are kept as spares while they and the segments take less than `kept`.
fn reclaim(
    shared: &Shared,
    usage: &Usage,
    allowed: Option<u64>,
    kept: u64,
    bounds: &mut BoundsFile,
) -> io::Result<()> {
    let last = shared.catalog.lock().segments.back().map(|segment| segment.header.number);
    if let Some(last) = last.filter(|&last| shared.damage.reaches(last)) {
        carry(shared, last, Payload::Nothing)?;
    }
    let (size, pinned, is_full) = (shared.settings.segment_bytes, &usage.pinned, allowed.is_none());
    let (numbers, reusable): (Vec<_>, Vec<_>) = usage.segments.iter().copied().unzip();
    let Some((_head, sealed)) = numbers.split_last() else {
        return Ok(());
    };
    let pins_of = |(number, reusable)| Pins { reusable, ..pinned.get(number).copied().unwrap_or_default() };
    let pins: Vec<_> = sealed.iter().zip(reusable).map(pins_of).collect();
    let damaged = sealed.partition_point(|&number| shared.damage.reaches(number));
    let count = match allowed {
        Some(allowed) => compaction::with_room(&pins, allowed, size).max(damaged),
        None => compaction::without_room(&pins, size),
    };

    let frame_bytes = if is_full { (size / CARRIES_PER_SEGMENT) as usize } else { CARRY_BYTES };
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
            let stamped = if shared.damage.reaches(number) { 0 } else { oldest.end };
            spares::recycle(shared, &oldest.path, stamped, kept)?;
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
        && !carry_entries(shared, segment, frame_bytes, || damage::assess(shared, segment, Pace::Full))?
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
    let pace = if room::is_short(shared, true) { Pace::Full } else { Pace::Unhurried };
    let read = file.and_then(|file| segment::read_at_pace(&*file, 0..segment.end, &mut contents, pace));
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
        give_way();
    }
}
