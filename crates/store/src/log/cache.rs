//! Segments that were read a moment ago, sorted by session.
//!
//! Sessions are interleaved in the log, so reading one session's entries means reading them all. When one
//! session needs old entries, as after a restart, the others usually need theirs too.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::ops::Range;

use statite_protocol::{Entry, SessionId};

use super::extents::Extent;
use super::record::Record;
use super::segment::{self, Header, Segment};
use crate::disk::{Aligned, Disk};

/// Enough for sessions whose bases were cut a quarter of a minute apart on a busy host.
const MOST_BYTES: u64 = 256 << 20;

/// The least recently used comes first.
#[derive(Default)]
pub(super) struct Cache(VecDeque<Sorted>);

struct Sorted {
    header: Header,
    /// How far the segment's frames verified.
    verified: u64,
    /// In the order written, each with the start of its frame.
    entries: HashMap<SessionId, Vec<(u64, Entry)>>,
}

impl Cache {
    /// The session's entries in the frames of `extent`, or `None` if the segment is damaged before their
    /// end. It must be a segment that has stopped growing.
    pub fn entries(
        &mut self,
        disk: &dyn Disk,
        segment: &Segment,
        session: SessionId,
        extent: &Extent,
    ) -> io::Result<Option<Vec<Entry>>> {
        let known = self.0.iter().position(|sorted| sorted.header == segment.header);
        let sorted = match known.and_then(|place| self.0.remove(place)) {
            Some(sorted) => sorted,
            None => Sorted::read(disk, segment)?,
        };
        let found = sorted.within(session, &extent.span.bytes);
        self.0.push_back(sorted);
        while self.0.iter().map(|sorted| sorted.verified).sum::<u64>() > MOST_BYTES {
            self.0.pop_front();
        }
        Ok(found)
    }
}

impl Sorted {
    fn read(disk: &dyn Disk, segment: &Segment) -> io::Result<Self> {
        let (header, mut contents) = (segment.header, Aligned::default());
        segment::read(&*disk.open(&segment.path)?, header.first_frame()..segment.end, &mut contents)?;
        let mut sorted = Self { header, verified: header.first_frame(), entries: HashMap::new() };
        for frame in header.frames(header.first_frame(), &contents) {
            sorted.verified = frame.span.bytes.end;
            for (session, record) in frame.records() {
                if let Record::Append(run) | Record::Carried(run) = record {
                    let placed = run.to_entries().map(|entry| (frame.span.bytes.start, entry));
                    sorted.entries.entry(session).or_default().extend(placed);
                }
            }
        }
        Ok(sorted)
    }

    fn within(&self, session: SessionId, frames: &Range<u64>) -> Option<Vec<Entry>> {
        let all = self.entries.get(&session).filter(|_| frames.end <= self.verified)?;
        Some(all.iter().filter(|(at, _)| frames.contains(at)).map(|(_, entry)| entry.clone()).collect())
    }
}
