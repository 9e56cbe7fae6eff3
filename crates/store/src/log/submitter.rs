//! Writes the log from the thread that submits its batches, without ever making that thread wait.
//!
//! Going through the [`writer`](super::writer) costs four or five wake-ups for each sync. So while the log's head is a
//! spare with room in it, the writer lends the head out and sleeps. Everything else is still the writer's: a new
//! segment, a full or failing disk, and the cleaner's carries. Only the head's holder writes, so frames stay in order.

use std::io;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use statite_protocol::Ticket;
use statite_sys::Ring;

use super::batch::{Batch, last_ticket};
use super::head::Head;
use super::queue::Returned;
use super::{LogEvent, Shared, record, segment};
use crate::disk::Aligned;

/// A write that nobody is waiting for wakes the thread only after this long. The thread has usually woken by
/// then anyway.
const POLL_AFTER: Duration = Duration::from_millis(1);
/// The cleaner can hold the catalog for longer than the thread may wait.
const CATALOG_RETRY: Duration = Duration::from_micros(200);
/// A larger frame takes too long to encode and checksum.
const MOST_BYTES: usize = 256 << 10;

/// Call [`start`](Self::start) after submitting batches, sleep as [`wakes`](Self::wakes) says, and then call
/// [`finish`](Self::finish).
pub struct Submitter {
    shared: Arc<Shared>,
    ring: Ring<Aligned>,
    /// The last frame's buffer.
    idle_frame: Aligned,
    in_flight: Option<InFlight>,
}

struct InFlight {
    head: Head,
    batches: Vec<Batch>,
    poll_at: Instant,
    /// The frame, once it is durable.
    written: Option<Aligned>,
    /// Whether its receipt is durable too.
    has_receipt: bool,
}

impl Submitter {
    pub(super) fn new(shared: Arc<Shared>) -> io::Result<Self> {
        let ring = Ring::new()?;
        shared.queue.set_lending(true);
        Ok(Self { shared, ring, idle_frame: Aligned::default(), in_flight: None })
    }

    /// Begins the next frame, if one is due and the head is on loan.
    pub fn start(&mut self, now: Instant) {
        let shared = &*self.shared;
        let most_bytes = shared.frame_bytes().min(MOST_BYTES);
        let Some((head, batches)) = shared.queue.borrow_head(now, most_bytes) else { return };
        let mut frame = std::mem::take(&mut self.idle_frame);
        segment::begin_frame(&mut frame);
        let writes = batches.iter().flat_map(|batch| &batch.writes);
        writes.for_each(|(session, write)| record::encode_write(*session, write, &mut frame));
        if segment::is_empty(&frame) {
            self.idle_frame = frame;

            last_ticket(&batches).into_iter().for_each(|ticket| (shared.report)(LogEvent::Synced(ticket)));
            return shared.queue.return_head(Returned::Idle(head));
        }

        shared.end_frame(&mut frame);
        let started = match head.prepare(shared, &mut frame) {
            Some((file, offset)) => self.ring.start(file, offset, frame),
            None => Err(frame),
        };
        if let Err(frame) = started {
            self.idle_frame = frame;
            shared.queue.put_back(batches);
            return shared.queue.return_head(Returned::Unusable(head));
        }
        let poll_at = if batches.iter().any(|batch| batch.is_urgent) { now } else { now + POLL_AFTER };
        self.in_flight = Some(InFlight { head, batches, poll_at, written: None, has_receipt: false });
    }

    /// Returns the ticket up to which a frame that has just ended made batches durable.
    pub fn finish(&mut self) -> Option<Ticket> {
        if let Err(error) = self.follow_writes()? {
            tracing::warn!(%error, "a write of the log through io_uring failed, and is being repeated");
            let InFlight { head, batches, written, .. } = self.in_flight.take()?;
            self.shared.queue.return_head(Returned::Failed { head, frame: written?, batches });
            return None;
        }
        let mut catalog = self.shared.catalog.try_lock()?;
        let InFlight { mut head, batches, written, .. } = self.in_flight.take()?;
        self.idle_frame = written?;
        *self.shared.previous.lock() = catalog.enter(&head.advance(self.idle_frame.len()), &self.idle_frame);
        drop(catalog);

        if batches.iter().any(Batch::frees_space) {
            self.shared.wake_cleaner();
        }
        self.shared.queue.return_head(Returned::Idle(head));
        last_ticket(&batches)
    }

    /// Follows a frame that has become durable with its receipt. Returns `None` while a write is under way.
    fn follow_writes(&mut self) -> Option<io::Result<()>> {
        let in_flight = self.in_flight.as_mut()?;
        if in_flight.has_receipt {
            return Some(Ok(()));
        }
        let (buffer, outcome) = self.ring.finish()?;
        if in_flight.written.is_some() {
            in_flight.has_receipt = outcome.is_ok();
            return Some(outcome);
        }
        let receipt = in_flight.head.receipt_for(buffer.len());
        in_flight.written = Some(buffer);
        let started = outcome.and_then(|()| {
            let started = in_flight.head.descriptor().and_then(|file| self.ring.start(file, 0, receipt).ok());
            started.ok_or_else(|| io::Error::other("the write of its receipt could not begin"))
        });
        started.err().map(Err)
    }

    /// The thread must wake by this time, or when this descriptor becomes readable.
    pub fn wakes(&self, now: Instant) -> (Option<Instant>, Option<BorrowedFd<'_>>) {
        let due = self.shared.queue.due_for_borrower();
        let Some(in_flight) = &self.in_flight else { return (due, None) };
        let poll_at = due.map_or(in_flight.poll_at, |due| due.min(in_flight.poll_at));
        match in_flight.has_receipt {
            true => (Some(now + CATALOG_RETRY), None),
            false if now < poll_at => (Some(poll_at), None),
            false => (None, self.ring.descriptor()),
        }
    }
}

/// A frame in flight is handed to the writer, which writes the same bytes to the same offset.
impl Drop for Submitter {
    fn drop(&mut self) {
        self.shared.queue.set_lending(false);
        // A receipt that landed late would replace a newer one.
        let last_write = self.ring.wait();
        if let Some(InFlight { head, batches, written, .. }) = self.in_flight.take()
            && let Some(frame) = written.or(last_write)
        {
            self.shared.queue.return_head(Returned::Failed { head, frame, batches });
        }
    }
}
