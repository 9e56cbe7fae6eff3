//! What a disk's log holds of one session.

use bytes::Bytes;
use statite_protocol::{Entry, Index, Position, SessionId, Stored, StoredLog, Write};

/// A write that the store's contract does not allow.
#[derive(Debug, thiserror::Error)]
pub enum BadWrite {
    #[error("a session's log was written before its metadata")]
    BeforeMetadata,
    #[error("a trim to {0} is not in the log")]
    Trim(Position),
    #[error("{entry} does not fit a log from {start} to {end}")]
    Append { entry: Position, start: Position, end: Position },
}

#[derive(Clone, Debug, Default)]
enum Record {
    #[default]
    None,
    Metadata(Bytes),
    Tombstone(Bytes),
}

/// The default is that of a session which the disk has never held.
#[derive(Clone, Debug, Default)]
pub struct Log {
    record: Record,
    pub start: Position,
    pub entries: Vec<Entry>,
    /// What skips have left before the start.
    pub former: Vec<Entry>,
    /// Where each of those logs started and ended.
    pub former_spans: Vec<(Position, Position)>,
}

impl Log {
    pub fn apply(&mut self, write: &Write) -> Result<(), BadWrite> {
        match *write {
            Write::Metadata(ref metadata) => self.record = Record::Metadata(metadata.clone()),
            Write::Retire(ref tombstone) => {
                *self = Self { record: Record::Tombstone(tombstone.clone()), ..Self::default() }
            }
            _ if !self.is_member() => return Err(BadWrite::BeforeMetadata),
            Write::Restart(start) => *self = Self { record: self.record.clone(), start, ..Self::default() },
            Write::Skip(start) => {
                self.former_spans.push((self.start, self.end()));
                self.former.append(&mut self.entries);
                self.former.retain(|entry| entry.position.index < start.index);
                let kept = self.former.last().map_or(Position::GENESIS, |entry| entry.position);
                self.former_spans.iter_mut().for_each(|(_, end)| *end = kept.min(*end));
                self.start = start;
            }
            Write::Trim(through) if self.at(through.index) != Some(through) => {
                return Err(BadWrite::Trim(through));
            }
            Write::Trim(through) => {
                self.entries.drain(..through.index.beyond(self.start.index) as usize);
                self.former.clear();
                self.former_spans.clear();
                self.start = through;
            }
            Write::Append(ref entries) => entries.iter().try_for_each(|entry| self.append(entry))?,
        }
        Ok(())
    }

    fn append(&mut self, entry: &Entry) -> Result<(), BadWrite> {
        let position = entry.position;
        if self.at(position.index - 1).is_none_or(|before| before >= position) {
            return Err(BadWrite::Append { entry: position, start: self.start, end: self.end() });
        }
        self.entries.truncate(position.index.beyond(self.start.index) as usize - 1);
        self.entries.push(entry.clone());
        Ok(())
    }

    pub fn is_member(&self) -> bool {
        matches!(self.record, Record::Metadata(_))
    }

    pub fn is_retired(&self) -> bool {
        matches!(self.record, Record::Tombstone(_))
    }

    pub fn at(&self, index: Index) -> Option<Position> {
        match index.0.checked_sub(self.start.index.0)? {
            0 => Some(self.start),
            offset => self.entries.get(offset as usize - 1).map(|entry| entry.position),
        }
    }

    pub fn end(&self) -> Position {
        self.entries.last().map_or(self.start, |entry| entry.position)
    }

    /// At least one entry, if the log has the first.
    pub fn read(&self, from: Index, max_bytes: usize) -> Vec<Entry> {
        let Ok(first) = self.entries.binary_search_by_key(&from, |entry| entry.position.index) else {
            return Vec::new();
        };
        let mut bytes = 0;
        let fits = |entry: &&Entry| {
            let before = bytes;
            bytes += entry.data.len() + 1;
            before <= max_bytes
        };
        self.entries[first..].iter().take_while(fits).cloned().collect()
    }

    /// What a starting host finds. It is `incomplete` if the store knows that records may have been lost.
    pub fn stored(&self, session: SessionId, bases: Vec<Position>, incomplete: bool) -> Option<Stored> {
        let mut term_starts: Vec<_> = self.entries.iter().map(|entry| entry.position).collect();
        term_starts.dedup_by_key(|position| position.term);
        let log = StoredLog { start: self.start, term_starts, last: self.end().index };
        match self.record.clone() {
            Record::None => None,
            Record::Metadata(metadata) => Some(Stored::Member { session, metadata, log, bases, incomplete }),
            Record::Tombstone(tombstone) => Some(Stored::Retired { session, tombstone }),
        }
    }

    pub fn bytes(&self) -> usize {
        let (Record::Metadata(record) | Record::Tombstone(record)) = &self.record else { return 0 };
        record.len() + self.entries.iter().chain(&self.former).map(|entry| entry.data.len()).sum::<usize>()
    }
}
