//! Finding an extent's entries in the frames of a segment.

use std::ops::Range;

use statite_protocol::{Entry, Index, SessionId};

use super::extents::Extent;
use super::record::Record;
use super::segment::Header;

/// Picks an extent's entries out of the `bytes` of its span: one for each index, unless its frame is damaged.
pub(super) fn extract(
    header: Header,
    session: SessionId,
    extent: &Extent,
    bytes: &[u8],
) -> Vec<Option<Entry>> {
    let mut written = Vec::new();
    for frame in header.surviving_frames(extent.span.bytes.start, bytes) {
        for (_, record) in frame.records().iter().filter(|(of, _)| *of == session) {
            if let Record::Append(run) | Record::Carried(run) = record {
                written.extend(run.to_entries());
            }
        }
    }
    latest(extent, written)
}

/// The runs of indexes that [`extract`] found nothing for.
pub(super) fn gaps(extent: &Extent, found: &[Option<Entry>]) -> impl Iterator<Item = Range<Index>> {
    let mut next = extent.indexes.start;
    found.chunk_by(|a, b| a.is_some() == b.is_some()).filter_map(move |run| {
        let first = next;
        next = first + run.len() as u64;
        run[0].is_none().then_some(first..next)
    })
}

/// The last entry that was `written` with each of the extent's positions. A damaged frame may have replaced an
/// earlier entry, but then its term differs: two entries with one position are the same entry.
pub(super) fn latest(extent: &Extent, written: Vec<Entry>) -> Vec<Option<Entry>> {
    let indexes = &extent.indexes;
    let belongs =
        |entry: &Entry| entry.position.term == extent.term && indexes.contains(&entry.position.index);
    let mut slots = vec![None; indexes.end.beyond(indexes.start) as usize];
    for entry in written.into_iter().filter(belongs) {
        let slot = entry.position.index.beyond(indexes.start);
        slots[slot as usize] = Some(entry);
    }
    slots
}
