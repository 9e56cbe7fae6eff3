//! Reads old entries back, verifying them again on the way.

use std::io::{self, ErrorKind};

use statite_protocol::{Entry, Index, SessionId};

use super::Shared;
use super::extents::Extent;
use super::record::{OVERHEAD, Record};
use super::segment::{self, Header, Segment};
use crate::disk::Aligned;

/// Consecutive entries from `from` on, ending with the one that reaches `max_bytes`.
pub(super) fn read(
    shared: &Shared,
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
    let mut buffer = Aligned::default();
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
        let found = match read_extent(shared, session, &segment, &extent, &mut buffer) {
            Ok(found) => found,
            // The segment was reclaimed under the read, so the entries have moved or gone.
            Err(_) if locate(next).is_none_or(|(now, _)| now.header != segment.header) => continue,
            Err(error) if entries.is_empty() => return Err(error),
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
    session: SessionId,
    segment: &Segment,
    extent: &Extent,
    buffer: &mut Aligned,
) -> io::Result<Vec<Entry>> {
    let file = shared.disk.open(&segment.path)?;
    segment::read(&*file, extent.span.bytes.clone(), buffer)?;
    extract(segment.header, session, extent, buffer)
}

/// Picks an extent's entries out of the `bytes` of its span.
pub(super) fn extract(
    header: Header,
    session: SessionId,
    extent: &Extent,
    bytes: &[u8],
) -> io::Result<Vec<Entry>> {
    let indexes = &extent.indexes;
    let mut slots = vec![None; indexes.end.beyond(indexes.start) as usize];
    let mut verified = extent.span.bytes.start;
    for (span, records) in header.frames(verified, bytes) {
        verified = span.bytes.end;
        for (_, record) in records.iter().filter(|(of, _)| *of == session) {
            if let Record::Append(run) | Record::Carried(run) = record {
                for entry in run.to_entries().filter(|e| indexes.contains(&e.position.index)) {
                    let slot = entry.position.index.beyond(indexes.start);
                    slots[slot as usize] = Some(entry);
                }
            }
        }
    }
    // Every frame has to verify: a damaged one may hold the replacement of an entry found earlier.
    let entries: Option<_> = slots.into_iter().collect();
    entries.filter(|_| verified == extent.span.bytes.end).ok_or_else(|| {
        let what = format!("log segment {} is damaged at byte {verified}", header.number);
        io::Error::new(ErrorKind::InvalidData, what)
    })
}
