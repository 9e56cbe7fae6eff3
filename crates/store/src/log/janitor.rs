//! Gives space back and keeps a spare ready, away from the writer's thread.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use crossbeam_channel::{Receiver, RecvTimeoutError};
use statite_protocol::SessionId;

use super::catalog::Holdings;
use super::queue::{Cargo, Carry};
use super::segment::{self, Segment, SegmentNumber};
use super::{LogEvent, Shared, reader, spares};
use crate::disk::{Aligned, gently};

const RETRY: Duration = Duration::from_millis(200);
/// How many sessions' papers and tombstones go into one frame.
const FACTS_AT_ONCE: usize = 64;

/// Freeing space takes a record in the log, so a log that has filled its disk is stuck. The host is
/// warned while this much is left, which is ten seconds of a busy one's log.
const LEAST_ROOM: u64 = 256 << 20;

pub(super) fn run(shared: &Shared, calls: &Receiver<()>) {
    let (mut failing, mut cramped) = (false, false);
    while !shared.queue.is_closed() {
        let in_use = shared.queue.last_taken().is_some_and(|at| at.elapsed() < spares::SHELF_LIFE);
        let outcome = tidy(shared, in_use);
        if let (Err(error), false) = (&outcome, failing) {
            tracing::warn!(%error, "cannot reclaim or prepare log segments; will keep trying");
        }
        failing = outcome.is_err();
        let wanted = if cramped { 2 * LEAST_ROOM } else { LEAST_ROOM };
        if cramped != shared.disk.room(&shared.directory).is_some_and(|room| room < wanted) {
            cramped = !cramped;
            (shared.report)(LogEvent::Cramped(cramped));
        }
        let _: Result<(), RecvTimeoutError> = match (failing || cramped, shared.spares.is_empty()) {
            (true, _) => calls.recv_timeout(RETRY),
            (false, false) => calls.recv_timeout(spares::SHELF_LIFE),
            (false, true) => calls.recv().map_err(Into::into),
        };
    }
}

fn tidy(shared: &Shared, in_use: bool) -> io::Result<()> {
    let reclaimed = reclaim(shared);
    if in_use && shared.spares.is_empty() {
        spares::make(shared)?;
    }
    spares::expire(shared, usize::from(in_use)).and(reclaimed)
}

/// Frees segments from the old end, for as long as that is free or the log is mostly garbage.
fn reclaim(shared: &Shared) -> io::Result<()> {
    let numbers: Vec<_> = shared.catalog.lock().segments.iter().map(|s| s.header.number).collect();
    let Some((_head, sealed)) = numbers.split_last() else {
        return Ok(());
    };
    // A sealed segment only ever loses pins, so a count taken piecemeal errs on the safe side.
    let mut pinned = BTreeMap::<SegmentNumber, u64>::new();
    visit(shared, |_, holdings| {
        holdings.pins().for_each(|(at, bytes)| *pinned.entry(at).or_default() += bytes);
    });
    let size = shared.settings.segment_bytes;
    // Twice the live data bounds the copying at about one byte for each byte logged.
    let allowed = 2 * pinned.values().sum::<u64>() / size + 2;

    for (number, left) in sealed.iter().zip((1..=sealed.len() as u64).rev()) {
        let oldest = shared.catalog.lock().segments[0].clone();
        match pinned.get(number) {
            Some(&bytes) if left <= allowed && bytes > size / 16 => break,
            Some(_) => evacuate(shared, &oldest)?,
            None => {}
        }
        if shared.queue.is_closed() {
            // The last carry may have been dropped instead of written.
            break;
        }
        spares::recycle(shared, &oldest.path)?;
        shared.catalog.lock().segments.pop_front();
    }
    Ok(())
}

/// Has everything that lives in `segment` written again at the log's end.
fn evacuate(shared: &Shared, segment: &Segment) -> io::Result<()> {
    let from = segment.header.number;
    let (mut with_facts, mut extents) = (Vec::new(), Vec::new());
    visit(shared, |session, holdings| {
        with_facts.extend(holdings.facts().any(|(_, at)| at == from).then_some(session));
        let here = holdings.extents.iter().filter(|e| e.span.segment == from);
        extents.extend(here.map(|extent| (session, extent.clone())));
    });
    let carry = |cargo| {
        let (_done, written) = crossbeam_channel::bounded(0);
        shared.queue.push_carry(Carry { from, cargo, _done });
        gently(|| written.recv().ok());
    };
    for sessions in with_facts.chunks(FACTS_AT_ONCE) {
        carry(Cargo::Facts(sessions.to_vec()));
    }
    if extents.is_empty() {
        return Ok(());
    }

    let mut contents = Aligned::default();
    segment::read(&*shared.disk.open(&segment.path)?, 0..segment.end, &mut contents)?;
    for (session, extent) in extents {
        let span = extent.span.bytes.start as usize..extent.span.bytes.end as usize;
        let bytes = contents.get(span).unwrap_or_default();
        let entries = reader::extract(segment.header, session, &extent, bytes)?;
        carry(Cargo::Entries(session, entries));
    }
    Ok(())
}

/// Takes the lock anew for each session, so that the writer never waits for the whole walk.
fn visit(shared: &Shared, mut visitor: impl FnMut(SessionId, &Holdings)) {
    let sessions: Vec<_> = shared.catalog.lock().sessions.keys().copied().collect();
    for session in sessions {
        if let Some(holdings) = shared.catalog.lock().sessions.get(&session) {
            visitor(session, holdings);
        }
    }
}
