//! Writes a whole log into an empty directory, on the caller's thread. The migration of earlier formats uses it.

use std::io;
use std::path::Path;

use statite_protocol::{Entry, Index, Position, SessionId};

use super::bounds::Bounds;
use super::record::{Record, Run};
use super::segment::{self, Header};
use super::stamps;
use crate::Settings;
use crate::disk::{ALIGNMENT, Aligned, Disk};

/// Damage costs a whole frame, so they are kept small.
const FRAME_BYTES: usize = 64 << 10;

/// All that a log holds of a session, apart from its entries.
#[derive(Default)]
pub struct SessionFacts<'a> {
    pub metadata: Option<&'a [u8]>,
    /// Records may have been lost to damage.
    pub is_incomplete: bool,
    pub tombstone: Option<&'a [u8]>,
    pub start: Option<Position>,
    /// Whether entries before the start are kept on purpose.
    pub keeps_earlier: bool,
    /// The first position and the length of each run of entries that was lost to damage.
    pub unreadable: Vec<(Position, u64)>,
    /// Entries that are not known to continue those before them.
    pub breaks: Vec<Index>,
}

/// The directory holds a usable log only once [`finish`](Self::finish) has succeeded.
pub struct LogBuilder<'a> {
    disk: &'a dyn Disk,
    directory: &'a Path,
    header: Header,
    segment: Aligned,
    frame: Vec<u8>,
}

impl<'a> LogBuilder<'a> {
    pub fn new(disk: &'a dyn Disk, directory: &'a Path) -> Self {
        let (salt, sector) = (rand::random(), ALIGNMENT as u64);
        let header = Header { number: 1, salt, sector, previous: (0, 0), allocated: 0 };
        Self { disk, directory, header, segment: header.encode(), frame: Vec::new() }
    }

    /// This must come before any of the session's entries.
    pub fn add_facts(&mut self, session: SessionId, facts: SessionFacts) -> io::Result<()> {
        let metadata =
            facts.metadata.map(if facts.is_incomplete { Record::Incomplete } else { Record::Metadata });
        metadata
            .into_iter()
            .chain(facts.tombstone.map(Record::Retire))
            .chain(facts.start.map(if facts.keeps_earlier { Record::Start } else { Record::Trim }))
            .chain(facts.unreadable.into_iter().map(|(first, count)| Record::Unreadable { first, count }))
            .chain(facts.breaks.into_iter().map(Record::Break))
            .try_for_each(|record| self.add(session, &record))
    }

    /// Entries may come in any order.
    pub fn add_entries(&mut self, session: SessionId, entries: &[Entry]) -> io::Result<()> {
        Run::split(entries).try_for_each(|run| self.add(session, &Record::Carried(run)))
    }

    pub fn finish(mut self) -> io::Result<()> {
        Record::Nothing.encode(SessionId([0; 16]), &mut self.frame);
        self.end_frame();
        let end = self.segment.len() as u64;
        self.write_segment(&stamps::blanks(end..end + self.header.sector))?;
        Bounds { oldest: 1, end: (self.header.number, end), newest: Some(self.header) }
            .write(self.disk, self.directory)?;
        self.disk.sync_directory(self.directory)
    }

    fn add(&mut self, session: SessionId, record: &Record) -> io::Result<()> {
        record.encode(session, &mut self.frame);
        if self.frame.len() >= FRAME_BYTES {
            self.end_frame();
        }
        let (before, end) = (self.header, self.segment.len() as u64);
        if end + 2 * FRAME_BYTES as u64 > Settings::default().segment_bytes {
            self.write_segment(&stamps::continuation(&before, end..end + before.sector))?;
            self.header = Header {
                number: before.number + 1,
                salt: rand::random(),
                previous: (before.salt, end),
                ..before
            };
            self.segment = self.header.encode();
            before.back_up_in(&mut self.segment);
        }
        Ok(())
    }

    fn end_frame(&mut self) {
        let mut sealed = Aligned::default();
        self.header.seal(&self.frame, self.segment.len() as u64, &mut sealed);
        self.segment.extend(&sealed);
        self.frame.clear();
    }

    fn write_segment(&mut self, last_sector: &[u8]) -> io::Result<()> {
        self.segment.extend(last_sector);
        let file = self.disk.create(&self.directory.join(segment::fresh_name()))?;
        file.write_at(0, &self.segment).and_then(|()| file.sync())
    }
}
