//! Reads a log directory of versions 1 to 3, and writes it again in the current version.
//!
//! A log can be larger than memory, so it is read twice. The first pass finds what is left of each [`session`] at the end,
//! and what damage may have cost it. The second copies the entries that are left.

mod chain;
mod record;
mod segment;
mod session;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use statite_protocol::{Entry, Position, SessionId};
use statite_store::{Disk, LogBuilder};

use chain::Chain;
use record::{Record, position};
use segment::{Contents, Segment};
use session::Session;

/// Converts what the log holds. It is called only for what is still in use, and for entries in no particular order.
pub trait Convert {
    fn metadata(&mut self, session: SessionId, old: &[u8]) -> io::Result<Bytes>;
    fn tombstone(&mut self, session: SessionId, old: &[u8]) -> io::Result<Bytes>;
    /// `kind` is the tag of the entry's kind, as postcard stored it. The position must stay the same.
    fn entry(&mut self, session: SessionId, position: Position, kind: u32, old: &[u8]) -> io::Result<Entry>;
}

pub struct OldLog {
    /// That of the newest segment. A log of version 3 may hold records that version 2 wrote.
    pub version: u64,
    /// The files that the new log replaces. Those without a header are among them only if `was_refused`.
    pub files: Vec<PathBuf>,
    /// Segments that have another's number, and were not read.
    pub duplicates: Vec<PathBuf>,
    /// The disk refused a read, and frames are missing that a later read may find.
    pub was_refused: bool,
    /// The directory also has a segment of a later version.
    pub is_beside_later_version: bool,
    segments: Vec<Segment>,
    sessions: BTreeMap<SessionId, Session>,
    has_gap: bool,
    /// A gap may have held records of sessions that have not been met yet.
    has_unexplained_gap: bool,
}

impl OldLog {
    /// Changes nothing. `None` if the directory has no segment of an earlier version.
    pub fn read(disk: &dyn Disk, directory: &Path) -> io::Result<Option<Self>> {
        let Chain { mut segments, bounds, files, duplicates, unread, has_later_version } =
            Chain::find(disk, directory)?;
        let (Some(first), Some(last)) = (segments.first(), segments.last()) else { return Ok(None) };
        let mut log = Self {
            version: last.header.version,
            files,
            duplicates,
            was_refused: !unread.is_empty(),
            is_beside_later_version: has_later_version,
            segments: Vec::new(),
            sessions: BTreeMap::new(),
            has_gap: false,
            has_unexplained_gap: false,
        };
        if (1..first.header.number).contains(&bounds.oldest) {
            log.pass_gap(None);
        }
        let mut gap = None;
        for n in 0..segments.len() {
            let next = segments.get(n + 1).map(|next| next.header);
            let segment = &mut segments[n];
            let stated_end = next.and_then(|next| next.end_of(&segment.header));
            let contents = Contents::read(disk, &segment.path)?;
            log.was_refused |= contents.refused_until > 0;
            segment.end = log.replay(segment, &contents.bytes, stated_end.unwrap_or(u64::MAX), gap.take())?;
            let end = (segment.header.number, segment.end);
            match stated_end {
                Some(stated) => gap = (stated != segment.end).then_some(end),
                None if next.is_some() || end < bounds.end || segment.lacks_end(&contents) => {
                    log.pass_gap(None)
                }
                None => {}
            }
        }
        log.was_refused &= log.has_gap;
        if log.was_refused {
            log.files.extend(unread);
        }
        log.segments = segments;
        log.sessions.values_mut().for_each(Session::settle);
        if log.has_gap {
            tracing::error!(directory = %directory.display(), "the log is damaged; all that can be read is kept");
        }
        Ok(Some(log))
    }

    pub fn metadata(&self) -> impl Iterator<Item = (SessionId, &[u8])> {
        self.sessions.iter().filter_map(|(&id, session)| Some((id, session.metadata.as_deref()?)))
    }

    pub fn tombstones(&self) -> impl Iterator<Item = (SessionId, &[u8])> {
        self.sessions.iter().filter_map(|(&id, session)| Some((id, session.tombstone.as_deref()?)))
    }

    /// Writes a log of the current version into the empty directory `to`, and syncs it.
    pub fn rewrite(&self, disk: &dyn Disk, to: &Path, convert: &mut dyn Convert) -> io::Result<()> {
        let (mut builder, mut wanted) = (LogBuilder::new(disk, to), BTreeMap::new());
        for (&id, session) in &self.sessions {
            let metadata = session.metadata.as_ref().map(|old| convert.metadata(id, old)).transpose()?;
            let tombstone = session.tombstone.as_ref().map(|old| convert.tombstone(id, old)).transpose()?;
            builder.add_facts(id, session.facts(metadata.as_deref(), tombstone.as_deref()))?;
            wanted.insert(id, session.readable_terms());
        }
        for segment in &self.segments {
            let contents = Contents::read(disk, &segment.path)?;
            for (_, body) in segment.header.frames(&contents.bytes, segment.end) {
                for (id, record) in record::decode(&body, segment)? {
                    let (Record::Append(run) | Record::Carried(run), Some(terms)) =
                        (record, wanted.get_mut(&id))
                    else {
                        continue;
                    };
                    let mut entries = Vec::new();
                    for (index, (kind, old)) in run.indexes().zip(&run.entries) {
                        // Two entries with one position are the same entry.
                        if terms.get(&index) == Some(&run.term) {
                            entries.push(convert.entry(id, position((run.term, index)), *kind, old)?);
                            terms.remove(index..index + 1);
                        }
                    }
                    builder.add_entries(id, &entries)?;
                }
            }
        }
        if let Some((id, _)) = wanted.iter().find(|(_, terms)| !terms.is_empty()) {
            return Err(io::Error::other(format!("the log of session {id} reads differently each time")));
        }
        builder.finish()
    }

    /// Applies a segment's frames up to `limit`, and returns where the last one ends. `gap` is the segment and offset at
    /// which the one before broke off.
    fn replay(
        &mut self,
        segment: &Segment,
        bytes: &[u8],
        limit: u64,
        mut gap: Option<(u64, u64)>,
    ) -> io::Result<u64> {
        let header = segment.header;
        let mut end = header.first_frame();
        for (place, body) in header.frames(bytes, limit) {
            let records = record::decode(&body, segment)?;
            if let Some(from) = gap.take().or((place.start != end).then_some((header.number, end))) {
                self.pass_gap(records.last().map(|(_, last)| (from, last)));
            }
            for (id, record) in records {
                if !matches!(record, Record::Nothing | Record::Previous { .. }) {
                    let new = || Session::new(self.has_unexplained_gap);
                    self.sessions.entry(id).or_insert_with(new).apply(record);
                }
            }
            end = place.end;
        }
        if gap.is_some() {
            self.pass_gap(None);
        }
        Ok(end)
    }

    /// Passes lost frames. Given where they begin, the last record of the frame after them may say whose they were.
    fn pass_gap(&mut self, known: Option<((u64, u64), &Record)>) {
        self.has_gap = true;
        match known {
            Some(((number, from), Record::Previous { segment, offset, sessions }))
                if *segment == number && *offset <= from =>
            {
                for &(id, _, last_fact) in sessions.iter().filter(|(_, last_record, _)| *last_record >= from)
                {
                    self.sessions.entry(SessionId(id)).or_default().pass_gap(last_fact >= from);
                }
            }
            _ => {
                self.has_unexplained_gap = true;
                self.sessions.values_mut().for_each(|session| session.pass_gap(true));
            }
        }
    }
}
