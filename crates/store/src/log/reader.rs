//! Reads old entries back, verifying them again on the way.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use crossbeam_channel::Receiver;
use statite_protocol::{Entry, Index, SessionId};

use super::cache::Cache;
use super::extents::Extent;
use super::extract::{extract, latest};
use super::record::OVERHEAD;
use super::segment::{self, Segment};
use super::{LogEvent, Shared, damage};
use crate::disk::Aligned;

const CACHE_LIFE: Duration = Duration::from_secs(1);

/// Answers requests. Its cache lasts only while they keep coming.
pub(super) struct Reader {
    requests: Receiver<(SessionId, Index, usize)>,
    cache: Cache,
    cache_expires: Instant,
}

impl Reader {
    pub fn new(requests: Receiver<(SessionId, Index, usize)>) -> Self {
        Self { requests, cache: Cache::default(), cache_expires: Instant::now() }
    }

    pub fn step(&mut self, shared: &Shared) -> Option<Instant> {
        let Ok((session, from, max_bytes)) = self.requests.try_recv() else {
            if Instant::now() < self.cache_expires {
                return Some(self.cache_expires);
            }
            self.cache = Cache::default();
            return None;
        };
        let entries = read(shared, Some(&mut self.cache), session, from, max_bytes)
            .inspect_err(|error| tracing::warn!(%session, %from, %error, "cannot read the log"))
            .unwrap_or_default();
        (shared.report)(LogEvent::Read { session, from, entries });
        self.cache_expires = Instant::now() + CACHE_LIFE;
        Some(Instant::now())
    }
}

/// Consecutive entries from `from` on, ending with the one that reaches `max_bytes`.
pub(super) fn read(
    shared: &Shared,
    mut cache: Option<&mut Cache>,
    session: SessionId,
    from: Index,
    max_bytes: usize,
) -> io::Result<Vec<Entry>> {
    let locate = |index| {
        let catalog = shared.catalog.lock();
        let extent = catalog.sessions.get(&session)?.extents.find(index)?.clone();
        Some((catalog.segment(extent.span.segment)?.clone(), extent))
    };
    let (mut entries, mut bytes) = (Vec::<Entry>::new(), 0);
    let (mut buffer, mut assessed) = (Aligned::default(), None);
    while let next = from + entries.len() as u64
        && let Some((segment, mut extent)) = locate(next)
    {
        // If the log was overwritten between two extents, the halves may not belong together.
        if let Some(last) = entries.last()
            && locate(next - 1).is_none_or(|(_, extent)| extent.term != last.position.term)
        {
            break;
        }
        extent.indexes.start = next;
        let found = match read_extent(shared, cache.as_deref_mut(), session, &segment, &extent, &mut buffer) {
            Ok(found) => found,
            // The segment was reclaimed under the read, so the entries have moved or gone.
            Err(_) if locate(next).is_none_or(|(now, _)| now.header != segment.header) => continue,
            // Once the damage is marked, the entries before it are an extent of their own.
            Err(_) if !extent.unreadable && assessed.replace(next) != Some(next) => {
                damage::assess(shared, &segment, segment::Pace::Full).ok();
                continue;
            }
            Err(error) if entries.is_empty() => {
                damage::report(shared, session);
                return Err(error);
            }
            Err(_) => break,
        };
        for entry in found {
            bytes += OVERHEAD + entry.data.len();
            entries.push(entry);
            if bytes >= max_bytes {
                return Ok(entries);
            }
        }
    }
    Ok(entries)
}

fn read_extent(
    shared: &Shared,
    cache: Option<&mut Cache>,
    session: SessionId,
    segment: &Segment,
    extent: &Extent,
    buffer: &mut Aligned,
) -> io::Result<Vec<Entry>> {
    let damaged = || {
        let what = format!("entry {} is in a damaged part of the log", extent.indexes.start);
        io::Error::new(ErrorKind::InvalidData, what)
    };
    if extent.unreadable {
        return Err(damaged());
    }
    // A segment stops growing before the next is begun. `segment` may predate that, so look again.
    let sealed = {
        let catalog = shared.catalog.lock();
        let number = segment.header.number;
        catalog.segment(number.wrapping_add(1)).and(catalog.segment(number)).cloned()
    };
    if let (Some(cache), Some(sealed)) = (cache, sealed)
        && let Ok(Some(written)) = cache.entries(&*shared.disk, &sealed, session, extent)
        && let Some(entries) = latest(extent, written).into_iter().collect()
    {
        return Ok(entries);
    }
    let file = shared.disk.open(&segment.path)?;
    if segment::read(&*file, extent.span.bytes.clone(), buffer).is_ok()
        && let Some(entries) = extract(segment.header, session, extent, buffer).into_iter().collect()
    {
        return Ok(entries);
    }
    Err(damaged())
}
