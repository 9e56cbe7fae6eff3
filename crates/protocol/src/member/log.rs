//! A member's log: the outline of all of it, and the entries near its end. Older entries are on
//! disk only, and are read back when a follower or a copy needs them.

use std::cell::Cell;
use std::collections::VecDeque;
use std::time::Duration;

use raft::eraftpb as pb;
use raft::{GetEntriesContext, RaftState, StorageError};

use super::{Damage, translate};
use crate::context::Context;
use crate::{Action, Crew, Entry, Index, Position, StoredLog, Term, Time};

const READ_BYTES: usize = 1 << 20;
/// Runs of old entries kept at once, so that readers at different places do not evict each other.
const COLD_RUNS: usize = 4;
const COLD_LIFE: Duration = Duration::from_secs(2);
/// Followers catch up over links that carry live traffic, and all of a host's sessions do so at once. So the
/// sessions take turns, and each reads this much in its turn.
const FOLLOWER_READ_BYTES: usize = 256 << 10;
const FOLLOWER_READ_INTERVAL: Duration = Duration::from_millis(4);
const REREAD_AFTER: Duration = Duration::from_millis(250);
/// The cache budget drops by about a minute of log when a copy becomes hot, and freeing all of that at once would
/// stall the host.
const EVICT_AT_ONCE: usize = 256;
const ENTRY_OVERHEAD: usize = 64;

pub(crate) struct Log {
    pub outline: StoredLog,
    pub damage: Damage,
    /// The crew in force. Raft reads it from here at its start and for snapshots.
    pub crew: Crew,
    /// Crews in entries that are not committed yet, oldest first.
    pub proposed: VecDeque<Crew>,
    /// All that was ever appended here, to tell when the log has outgrown a base.
    pub appended_bytes: u64,
    /// The last entry that was on the disk already.
    found_through: Index,
    /// How many of those entries have been read back, and their bytes.
    sampled: (usize, usize),
    recent: VecDeque<Entry>,
    pub recent_bytes: usize,
    cold: VecDeque<(Vec<Entry>, Time)>,
    /// The entry that Raft last wanted for a follower, and did not get.
    missed: Cell<Option<Index>>,
    /// Reads in progress, and reads that failed a moment ago.
    reading: Vec<(Index, Time)>,
    /// This session's next turn to read for a follower, once it has asked for one.
    follower_read_at: Option<Time>,
}

fn size(entry: &Entry) -> usize {
    entry.data.len() + ENTRY_OVERHEAD
}

impl Log {
    pub fn new(outline: StoredLog, crew: Crew) -> Self {
        Self {
            found_through: outline.last,
            sampled: (0, 0),
            outline,
            damage: Damage::default(),
            crew,
            proposed: VecDeque::new(),
            appended_bytes: 0,
            recent: VecDeque::new(),
            recent_bytes: 0,
            cold: VecDeque::new(),
            missed: Cell::new(None),
            reading: Vec::new(),
            follower_read_at: None,
        }
    }

    /// The crew that a recovery must ask: the newest in the log, whether committed or not.
    ///
    /// A joint crew counts until its end is committed, because until then the outgoing half may
    /// still hold an election of its own.
    pub fn newest_crew(&self) -> &Crew {
        let mut newest_first = self.proposed.iter().rev().chain([&self.crew]);
        let newest = newest_first.next().unwrap_or(&self.crew);
        newest_first.next().filter(|previous| previous.is_joint()).unwrap_or(newest)
    }

    /// Appends consecutive entries, in place of any from the first one's index on.
    pub fn append(&mut self, entries: &[Entry]) {
        let Some(first) = entries.first().map(|entry| entry.position.index) else { return };
        if first <= self.outline.last {
            self.outline.term_starts.retain(|start| start.index < first);
            self.proposed.retain(|crew| crew.since.index < first);
            self.recent.retain(|entry| entry.position.index < first);
            self.recent_bytes = self.recent.iter().map(size).sum();
            self.cold.clear();
        }
        for entry in entries {
            if self.outline.term_starts.last().is_none_or(|start| start.term != entry.position.term) {
                self.outline.term_starts.push(entry.position);
            }
            self.outline.last = entry.position.index;
            // A member that joins, or is re-formed, starts with a crew that is ahead of its log.
            self.proposed.extend(translate::crew_in(entry).filter(|crew| crew.since > self.crew.since));
            self.appended_bytes += size(entry) as u64;
            self.recent_bytes += size(entry);
            self.recent.push_back(entry.clone());
        }
    }

    /// About how many bytes the entries after `base` take that were on the disk already. It is exact once a copy has
    /// replayed them all.
    pub fn found_bytes_after(&self, base: Index) -> u64 {
        let (entries, bytes) = self.sampled;
        let count = self.found_through.beyond(base.max(self.outline.start.index));
        count.saturating_mul((bytes / entries.max(1)) as u64)
    }

    pub fn readable_after(&self) -> Index {
        self.damage.readable_after(&self.outline)
    }

    pub fn trim(&mut self, through: Position) {
        let next = self.outline.position(through.index.next());
        self.outline.term_starts.retain(|start| start.index > through.index.next());
        self.outline.term_starts.splice(0..0, next);
        self.outline.start = through;
    }

    /// Forgets cached entries beyond `budget`, but only those up to `applied`, which are on disk.
    pub fn evict(&mut self, now: Time, applied: Index, budget: usize) {
        for _ in 0..EVICT_AT_ONCE {
            let is_spare = |entry: &mut Entry| self.recent_bytes > budget && entry.position.index <= applied;
            let Some(oldest) = self.recent.pop_front_if(is_spare) else { break };
            self.recent_bytes -= size(&oldest);
        }
        self.cold.retain(|(_, read_at)| now.since(*read_at) < COLD_LIFE);
    }

    /// Entries from `from` on that are in memory, up to `max_bytes` but at least one if any.
    pub fn cached(&self, from: Index, max_bytes: usize) -> impl Iterator<Item = &Entry> {
        let offset = |first: Option<&Entry>, length: usize| {
            from.0
                .checked_sub(first?.position.index.0)
                .map(|skip| skip as usize)
                .filter(|&skip| skip < length)
        };
        let in_recent = offset(self.recent.front(), self.recent.len());
        let in_cold = self.cold.iter().filter(|_| in_recent.is_none());
        let cold = in_cold.filter_map(|(run, _)| Some(&run[offset(run.first(), run.len())?..])).next();
        let mut bytes = 0;
        let recent = self.recent.range(in_recent.unwrap_or(self.recent.len())..);
        cold.unwrap_or_default().iter().chain(recent).take_while(move |entry| {
            let had_room = bytes < max_bytes.max(1);
            bytes += size(entry);
            had_room
        })
    }

    pub fn read(&mut self, ctx: &mut Context, from: Index) {
        self.read_up_to(ctx, from, READ_BYTES);
    }

    fn read_up_to(&mut self, ctx: &mut Context, from: Index, max_bytes: usize) {
        self.reading.retain(|&(_, again_at)| ctx.now < again_at);
        if self.reading.iter().all(|&(index, _)| index != from) && self.reading.len() < COLD_RUNS {
            self.reading.push((from, Time::NEVER));
            ctx.act(Action::ReadLog { session: ctx.session, from, max_bytes });
        }
    }

    /// Prefetches the run of entries after the one that holds `at`, so that a copy need not wait for the disk.
    pub fn read_ahead(&mut self, ctx: &mut Context, at: Index) {
        let mut ends = self
            .cold
            .iter()
            .filter_map(|(run, _)| Some((run.first()?.position.index, run.last()?.position.index)));
        if let Some((_, last)) = ends.find(|&(first, last)| (first..=last).contains(&at))
            && last < self.outline.last
            && self.cached(last.next(), 0).next().is_none()
        {
            self.read(ctx, last.next());
        }
    }

    pub fn read_for_followers(&mut self, ctx: &mut Context) {
        let Some(from) = self.missed.get() else { return };
        let turn = *self.follower_read_at.get_or_insert_with(|| ctx.book_old_log(FOLLOWER_READ_INTERVAL));
        if ctx.is_due(turn) {
            (self.follower_read_at, self.missed) = Default::default();
            self.read_up_to(ctx, from, FOLLOWER_READ_BYTES);
        }
    }

    pub fn on_read(&mut self, now: Time, from: Index, mut entries: Vec<Entry>) {
        // The log may have been cut or trimmed while the disk was read.
        let valid = |(offset, entry): &(usize, &Entry)| {
            self.outline.position(from + *offset as u64) == Some(entry.position)
        };
        entries.truncate(entries.iter().enumerate().take_while(valid).count());
        self.reading.retain(|&(index, _)| index != from);
        if entries.is_empty() {
            return self.reading.push((from, now + REREAD_AFTER));
        }
        for entry in entries.iter().filter(|entry| entry.position.index <= self.found_through) {
            self.sampled = (self.sampled.0 + 1, self.sampled.1 + size(entry));
        }
        self.cold.truncate(COLD_RUNS - 1);
        self.cold.push_front((entries, now));
    }
}

impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        // No vote is ever stored: an identity does not outlive the process that holds it.
        let term = self.outline.end().term.max(self.crew.since.term - 1).0;
        let hard_state = pb::HardState { term, commit: self.outline.start.index.0, ..Default::default() };
        Ok(RaftState::new(hard_state, translate::conf_state(&self.crew)))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<pb::Entry>> {
        if Index(low) <= self.outline.start.index {
            return Err(StorageError::Compacted.into());
        }
        if !context.can_async() {
            // Raft is only counting changes of crew, which needs no data and so no disk.
            let outline = |index| {
                let changes_crew = self.proposed.iter().any(|crew| crew.since.index == Index(index));
                let entry_type =
                    if changes_crew { pb::EntryType::EntryConfChangeV2 } else { Default::default() };
                pb::Entry { index, entry_type, ..Default::default() }
            };
            return Ok((low..high).map(outline).collect());
        }
        let max_bytes = max_size.into().map_or(usize::MAX, |bytes| bytes as usize);
        let cached = self.cached(Index(low), max_bytes).take((high - low) as usize);
        let entries: Vec<_> = cached.cloned().map(translate::entry_to_raft).collect();
        if entries.is_empty() && low < high {
            self.missed.set(Some(Index(low)));
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.outline.position(Index(index)) {
            Some(Position { term: Term(term), .. }) => Ok(term),
            None if Index(index) < self.outline.start.index => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.outline.start.index.next().0)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.outline.last.0)
    }

    /// Metadata only. A follower that gets one restarts its log there, and fetches a base.
    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<pb::Snapshot> {
        if self.outline.start == Position::GENESIS {
            return Err(StorageError::SnapshotTemporarilyUnavailable.into());
        }
        Ok(translate::snapshot(self.outline.start, &self.crew))
    }
}
