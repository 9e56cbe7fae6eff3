//! Group commit: whatever is waiting becomes one frame, one write and one sync.
//!
//! A sync is several trips to the device. When those are slow, a batch that had to wait for the frame
//! before it would pay for them twice, so further writers then start frames of their own. Frames take
//! their places in order, reach the disk in any order, and count as synced in order.

use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{io, thread};

use crossbeam_channel::{Receiver, Sender, bounded};
use parking_lot::Mutex;
use statite_protocol::{SessionId, Write};

use super::catalog::Catalog;
use super::queue::{Batch, Cargo, Carry, Hand};
use super::record::{self, Record, Run};
use super::segment::{self, Header, Segment, SegmentNumber, Span};
use super::{LogEvent, Shared};
use crate::disk::{Aligned, File, PIECE};

const RELIEFS: usize = 4;
/// How long a failing disk is left alone between attempts.
const RETRY: Duration = Duration::from_millis(20);
/// A sync that takes this long is more than a whole handover may cost, and worth a line in the log.
const SLOW: Duration = Duration::from_millis(10);

/// Erases the `remnants`, and then writes until the log is closed.
pub(super) fn run(shared: &Shared, remnants: Vec<SessionId>) -> Option<()> {
    let (tail, stalled) = (Mutex::default(), Mutex::default());
    let writer = || Writer { shared, tail: &tail, stalled: &stalled, frame: Aligned::default(), file: None };

    let mut first = writer();
    segment::begin_frame(&mut first.frame);
    remnants.into_iter().for_each(|session| Record::Erase.encode(session, &mut first.frame));
    let place = first.place(&mut tail.lock())?;
    first.commit(place, &[])?;

    // A host that is never given a session needs no more threads.
    shared.queue.wait(Hand::First)?;
    thread::scope(|scope| {
        for _ in 0..RELIEFS {
            let relief = thread::Builder::new().name("log-writer".into());
            // The log works without them.
            relief.spawn_scoped(scope, || writer().serve(Hand::Relief)).ok();
        }
        first.serve(Hand::First)
    })
}

/// Where the log ends, counting frames that are not durable yet.
#[derive(Default)]
struct Tail {
    /// None until the first write, so that an idle host has no files. A segment found on disk is
    /// never continued: a torn frame may lie at its end, and whole ones beyond that.
    head: Option<Head>,
    /// Says when the last frame that was given a place is in the catalog.
    last: Option<Receiver<()>>,
}

impl Tail {
    /// Waits until the catalog has every frame. `None` if the log was closed first.
    fn settle(&mut self) -> Option<()> {
        self.last.take().map_or(Some(()), |last| last.recv().ok())
    }
}

/// The segment being filled.
#[derive(Clone)]
struct Head {
    path: PathBuf,
    header: Header,
    end: u64,
    /// It grows as it is written, which makes each sync slower, because no spare was ready.
    makeshift: bool,
}

/// A frame's place in the log.
struct Place {
    /// As it was just before this frame. `None` if the frame is empty.
    head: Option<Head>,
    before: Option<Receiver<()>>,
    done: Sender<()>,
}

struct Writer<'a> {
    shared: &'a Shared,
    tail: &'a Mutex<Tail>,
    /// How many writers the disk is failing.
    stalled: &'a Mutex<usize>,
    frame: Aligned,
    /// Each has a handle of its own, or one writer's sync could swallow the news of another's failure.
    file: Option<(SegmentNumber, Box<dyn File>)>,
}

impl Writer<'_> {
    /// Returns once the log is closed.
    fn serve(mut self, hand: Hand) -> Option<()> {
        loop {
            self.shared.queue.wait(hand)?;
            let mut tail = self.tail.lock();
            let (carry, batches) = self.shared.queue.take();
            segment::begin_frame(&mut self.frame);
            // A carry goes first in its frame, where the catalog is exactly the state it meets.
            if let Some(carry) = &carry {
                tail.settle()?;
                encode_carry(carry, &self.shared.catalog.lock(), &mut self.frame);
            }
            for (session, write) in batches.iter().flat_map(|batch| &batch.writes) {
                record::encode_write(*session, write, &mut self.frame);
            }
            let place = self.place(&mut tail)?;
            drop(tail);

            self.commit(place, &batches)?;
            if self.frame.len() > PIECE {
                self.frame = Aligned::default();
            }
            // A relief may sleep for hours, and must not keep a deleted segment's space.
            self.file.take_if(|_| hand == Hand::Relief);
        }
    }

    /// Seals the frame, and moves the tail past it.
    fn place(&mut self, tail: &mut Tail) -> Option<Place> {
        let mut taken = None;
        if !segment::is_empty(&self.frame) {
            let fits = |head: &Head| {
                head.end + self.frame.len() as u64 <= self.shared.settings.segment_bytes
                    && (!head.makeshift || self.shared.spares.is_empty())
            };
            let head = match tail.head.take().filter(fits) {
                Some(head) => head,
                // A header says where the segment before it ends.
                None => tail.settle().and_then(|()| self.begin_segment())?,
            };
            head.header.seal(&mut self.frame, head.end);
            tail.head = Some(Head { end: head.end + self.frame.len() as u64, ..head.clone() });
            taken = Some(head);
        }
        let (done, last) = bounded(1);
        Some(Place { head: taken, before: tail.last.replace(last), done })
    }

    /// Makes the frame durable and, once all before it are too, enters it in the catalog and says so.
    fn commit(&mut self, Place { head, before, done }: Place, batches: &[Batch]) -> Option<()> {
        let shared = self.shared;
        head.iter().try_for_each(|head| self.write_durably(head))?;
        before.iter().try_for_each(|before| before.recv().ok())?;

        let begins_segment = head.as_ref().is_some_and(|head| head.end == head.header.sector);
        if let Some(Head { path, header, end, .. }) = head {
            let records = segment::body(&self.frame).and_then(record::decode);
            let span = Span { segment: header.number, bytes: end..end + self.frame.len() as u64 };
            let mut catalog = shared.catalog.lock();
            catalog.segments.extend(begins_segment.then_some(Segment { path, header, end }));
            catalog.apply(&span, records.expect("the frame was encoded here"));
        }
        if let Some(Batch { ticket, .. }) = batches.last() {
            (shared.report)(LogEvent::Synced(*ticket));
        }
        done.send(()).ok();

        let mut writes = batches.iter().flat_map(|batch| &batch.writes);
        if begins_segment || writes.any(|(_, write)| !matches!(write, Write::Append(_) | Write::Papers(_))) {
            shared.call_janitor();
        }
        Some(())
    }

    fn write_durably(&mut self, &Head { ref path, header, end, makeshift }: &Head) -> Option<()> {
        let began = Instant::now();
        let file = match self.file.take() {
            Some((number, file)) if number == header.number => file,
            _ => self.persevere(|| self.shared.disk.open(path))?,
        };
        // The header goes with the first frame, or clients would wait for two syncs at each new segment.
        let mut with_header = (end == header.sector).then(|| header.encode());
        with_header.iter_mut().for_each(|both| both.extend(&self.frame));
        let (offset, bytes) = with_header.as_ref().map_or((end, &self.frame), |both| (0, both));
        // A failed sync may have dropped the write and need not fail again, so both are repeated.
        self.persevere(|| file.write_at(offset, bytes).and_then(|()| file.sync()))?;

        self.file = Some((header.number, file));
        if began.elapsed() > SLOW {
            tracing::warn!(took = ?began.elapsed(), makeshift, "a sync of the log was slow");
        }
        Some(())
    }

    fn begin_segment(&mut self) -> Option<Head> {
        let shared = self.shared;
        let spare = shared.spares.take();
        let makeshift = spare.is_none();
        let path = spare.unwrap_or_else(|| shared.directory.join(segment::fresh_name()));
        let file = self.persevere(|| {
            if !makeshift && let Ok(file) = shared.disk.open(&path) {
                return Ok(file);
            }
            let file = shared.disk.create(&path)?;
            shared.disk.sync_directory(&shared.directory)?;
            Ok(file)
        })?;
        let header = Header::after(shared.catalog.lock().segments.back(), file.sector());
        self.file = Some((header.number, file));
        Some(Head { path, header, end: header.sector, makeshift })
    }

    /// Repeats `attempt` until it succeeds or the log is closed.
    fn persevere<T>(&self, mut attempt: impl FnMut() -> io::Result<T>) -> Option<T> {
        let error = match attempt() {
            Ok(value) => return Some(value),
            Err(error) => error,
        };
        let mut stalled = self.stalled.lock();
        *stalled += 1;
        if *stalled == 1 {
            (self.shared.report)(LogEvent::Stalled(error));
        }
        drop(stalled);

        while !self.shared.queue.is_closed() {
            thread::sleep(RETRY);
            let Ok(value) = attempt() else { continue };
            let mut stalled = self.stalled.lock();
            *stalled -= 1;
            if *stalled == 0 {
                (self.shared.report)(LogEvent::Resumed);
            }
            return Some(value);
        }
        None
    }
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
