//! Group commit: whatever is waiting becomes one frame, one write and one sync.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use statite_protocol::{SessionId, Write};

use super::catalog::Catalog;
use super::queue::{Batch, Cargo, Carry};
use super::record::{self, Record, Run};
use super::segment::{self, Header, Segment, Span};
use super::{LogEvent, Shared};
use crate::disk::{Aligned, File, PIECE};

/// How long a failing disk is left alone between attempts.
const RETRY: Duration = Duration::from_millis(20);
/// A sync that takes this long is more than a whole handover may cost, and worth a line in the log.
const SLOW: Duration = Duration::from_millis(10);

pub(super) struct Writer {
    shared: Arc<Shared>,
    /// None until the first write, so that an idle host has no files. A segment found on disk is
    /// never continued: a torn frame may lie at its end.
    head: Option<Head>,
    frame: Aligned,
}

/// The segment being filled.
struct Head {
    file: Box<dyn File>,
    path: PathBuf,
    header: Header,
    end: u64,
    /// It grows as it is written, which makes each sync slower, because no spare was ready.
    makeshift: bool,
}

impl Head {
    /// The header goes with the first frame, or clients would wait for two syncs at each new segment.
    fn append(&mut self, shared: &Shared, frame: &[u8]) -> Option<()> {
        let Self { header, end, .. } = *self;
        if end == header.sector {
            let mut both = header.encode();
            both.extend(frame);
            write_durably(shared, &*self.file, 0, &both)?;
            shared.catalog.lock().segments.push_back(Segment { path: self.path.clone(), header, end });
            shared.call_janitor();
        } else {
            write_durably(shared, &*self.file, end, frame)?;
        }
        self.end += frame.len() as u64;
        Some(())
    }
}

impl Writer {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, head: None, frame: Aligned::default() }
    }

    /// Returns once the log is closed.
    pub fn run(mut self, remnants: Vec<SessionId>) -> Option<()> {
        segment::begin_frame(&mut self.frame);
        for session in remnants {
            Record::Erase.encode(session, &mut self.frame);
        }
        self.commit()?;
        loop {
            let (carry, batches) = self.shared.queue.take()?;
            // A carry goes first in its frame, where the catalog is exactly the state it meets.
            if let Some(carry) = &carry {
                encode_carry(carry, &self.shared.catalog.lock(), &mut self.frame);
            }
            let writes = || batches.iter().flat_map(|batch| &batch.writes);
            for (session, write) in writes() {
                record::encode_write(*session, write, &mut self.frame);
            }
            self.commit()?;
            if let Some(Batch { ticket, .. }) = batches.last() {
                (self.shared.report)(LogEvent::Synced(*ticket));
            }
            if writes().any(|(_, w)| !matches!(w, Write::Append(_) | Write::Papers(_))) {
                self.shared.call_janitor();
            }
        }
    }

    /// Makes the frame durable, enters it in the catalog, and begins the next.
    fn commit(&mut self) -> Option<()> {
        if segment::is_empty(&self.frame) {
            return Some(());
        }
        let (shared, began) = (&*self.shared, Instant::now());
        let fits = |head: &Head| {
            head.end + self.frame.len() as u64 <= shared.settings.segment_bytes
                && (!head.makeshift || shared.spares.is_empty())
        };
        let head = self.head.take().filter(fits);
        let head = self.head.insert(head.or_else(|| open_segment(shared))?);
        head.header.seal(&mut self.frame, head.end);
        head.append(shared, &self.frame)?;
        if began.elapsed() > SLOW {
            tracing::warn!(took = ?began.elapsed(), head.makeshift, "a sync of the log was slow");
        }
        let bytes = head.end - self.frame.len() as u64..head.end;

        let records = segment::body(&self.frame).and_then(record::decode);
        let span = Span { segment: head.header.number, bytes };
        shared.catalog.lock().apply(&span, records.expect("the frame was encoded here"));

        if self.frame.len() > PIECE {
            self.frame = Aligned::default();
        }
        segment::begin_frame(&mut self.frame);
        Some(())
    }
}

fn open_segment(shared: &Shared) -> Option<Head> {
    let spare = shared.spares.take();
    let makeshift = spare.is_none();
    let path = spare.unwrap_or_else(|| shared.directory.join(segment::fresh_name()));
    let file = persevere(shared, || {
        if !makeshift && let Ok(file) = shared.disk.open(&path) {
            return Ok(file);
        }
        let file = shared.disk.create(&path)?;
        shared.disk.sync_directory(&shared.directory)?;
        Ok(file)
    })?;
    let header = Header::after(shared.catalog.lock().segments.back(), file.sector());
    Some(Head { file, path, header, end: header.sector, makeshift })
}

/// A failed sync may have dropped the write and need not fail again, so both are repeated.
fn write_durably(shared: &Shared, file: &dyn File, offset: u64, bytes: &[u8]) -> Option<()> {
    persevere(shared, || file.write_at(offset, bytes).and_then(|()| file.sync()))
}

/// Repeats `attempt` until it succeeds or the log is closed.
fn persevere<T>(shared: &Shared, mut attempt: impl FnMut() -> io::Result<T>) -> Option<T> {
    match attempt() {
        Ok(value) => return Some(value),
        Err(error) => (shared.report)(LogEvent::Stalled(error)),
    }
    while !shared.queue.is_closed() {
        std::thread::sleep(RETRY);
        if let Ok(value) = attempt() {
            (shared.report)(LogEvent::Resumed);
            return Some(value);
        }
    }
    None
}

/// Restates only what still lives in the old segment. The rest was cancelled while the janitor
/// was reading it, and writing it again would bring it back.
fn encode_carry(carry: &Carry, catalog: &Catalog, frame: &mut Aligned) {
    match &carry.cargo {
        Cargo::Facts(sessions) => {
            for session in sessions {
                let facts = catalog.sessions.get(session).into_iter().flat_map(|h| h.facts());
                for (record, _) in facts.filter(|(_, at)| *at == carry.from) {
                    record.encode(*session, frame);
                }
            }
        }
        Cargo::Entries(session, entries) => {
            let home = |index| catalog.sessions.get(session)?.extents.find(index);
            let mut entries = entries.clone();
            entries.retain(|e| home(e.position.index).is_some_and(|x| x.span.segment == carry.from));
            for run in Run::split(&entries) {
                Record::Carried(run).encode(*session, frame);
            }
        }
    }
}
