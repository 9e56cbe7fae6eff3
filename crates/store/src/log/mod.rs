//! One write-ahead log for all of a host's sessions, so that they share each sync.
//!
//! A batch goes through the [`queue`] to the [`writer`], which puts it in a frame of a [`segment`],
//! syncs it, and enters it in the [`catalog`]. The [`reader`] finds entries through the
//! catalog, the [`cleaner`] reclaims segments that it no longer mentions, and [`recovery`] rebuilds it.
//! [`stamps`] tell a torn write from damage.
//!
//! On a full disk, the writes that free space ([`releases`]) go first, into the [`reserve`]. [`damage`] handles
//! frames that become corrupt while the log is open, and [`set_aside`] keeps those that the disk refuses at a start.
//!
//! | Term | Meaning |
//! |---|---|
//! | head | The segment that is being filled |
//! | spare | A file that is ready to become the next head |
//! | fact | A session's record other than an entry: its metadata, its tombstone, where its log starts, or a mark of damage |
//! | pin | An entry or a fact that is still needed. It keeps its segment from being reclaimed |
//! | carry | To write a pin again at the head, as compaction does in any log-structured store |

mod batch;
mod bounds;
mod builder;
mod cache;
mod catalog;
mod cleaner;
mod compaction;
mod damage;
mod extents;
mod extract;
mod files;
mod gaps;
mod head;
mod parity;
mod queue;
mod reader;
mod recent;
mod record;
mod recovery;
mod releases;
mod reserve;
mod room;
mod scrub;
mod segment;
pub(crate) mod set_aside;
mod spares;
mod stamps;
mod writer;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use crossbeam_channel::{Sender, bounded};
use parking_lot::{Mutex, RwLock};
use statite_protocol::{Entry, Index, Position, SessionId, Ticket, Write};
use statite_sys::with_block_cache;

use crate::chore::Chore;
use crate::disk::{ALIGNMENT, Disk, FilePool, PIECE};
use crate::error::with_retries;
use crate::{Settings, StoreError};
use bounds::BoundsFile;
pub use builder::{LogBuilder, SessionFacts};
use catalog::Catalog;
use cleaner::Cleaner;
pub use damage::Damage;
use queue::Queue;
use reader::Reader;
use record::Record;
pub(crate) use recovery::Recovered;
use reserve::Reserve;
pub use segment::VERSION as LOG_VERSION;
use spares::Spares;
use writer::WriterState;

pub const MAX_BATCH_BYTES: usize = 128 << 20;
pub const MAX_BACKLOG_BYTES: usize = 1 << 30;
/// The largest `Settings::segment_bytes`.
const MAX_SEGMENT_SETTING: u64 = segment::MAX_BYTES / 4;
// Otherwise even an empty queue would refuse a batch of the largest size.
const _: () = assert!(MAX_BATCH_BYTES <= MAX_BACKLOG_BYTES);
// Recovery reads at most `MAX_BYTES` of a segment, and one large batch can overrun the configured size.
const _: () = assert!(MAX_SEGMENT_SETTING + MAX_BATCH_BYTES as u64 / 4 * 5 <= segment::MAX_BYTES);
const MAX_WAITING_READS: usize = 1024;

/// What the log reports, from its own threads or from one that [syncs](Log::syncer) it.
#[derive(Debug)]
pub enum LogEvent {
    /// Every batch up to this ticket is durable, and can be read.
    Synced(Ticket),
    /// The answer to [`Log::request`]; empty if the entries could not be read.
    Read {
        session: SessionId,
        from: Index,
        entries: Vec<Entry>,
    },
    /// Some of the session's entries cannot be read, and this is the last of them. It may be reported more than once.
    Damaged {
        session: SessionId,
        through: Position,
    },
    /// The disk is full or failing. Nothing is lost or synced until `Resumed`, but on a full disk trims,
    /// restarts and retirements still free space.
    Stalled(io::Error),
    Resumed,
    /// The disk has begun to run short of space, or has room again. Writes still succeed.
    NearlyFull(bool),
}

/// The batch was not queued. Submitting a later one instead would leave a gap in the log.
#[derive(Debug, thiserror::Error)]
pub enum Refused {
    #[error("one session's batch of {0} bytes exceeds the log's limit of {MAX_BATCH_BYTES}; split it")]
    TooLarge(usize),
    #[error("{0} bytes are waiting for the log's disk; free some space, or replace the disk")]
    Backlog(usize),
}

/// Dropping the log abandons the batches that are not yet synced, as a crash would.
pub struct Log {
    shared: Arc<Shared>,
    reads: Sender<(SessionId, Index, usize)>,
    reader: Chore,
}

struct Shared {
    disk: Arc<dyn Disk>,
    directory: PathBuf,
    settings: Settings,
    queue: Queue,
    writer_state: Mutex<WriterState>,
    /// Never held across a call to the disk.
    catalog: Mutex<Catalog>,
    /// Describes the last frames, for the next. Only the holder of the head uses it.
    previous: Mutex<Record<'static>>,
    spares: Spares,
    reserve: Reserve,
    warning: room::Warning,
    damage: damage::Tracker,
    file_pool: FilePool,
    writer: Chore,
    cleaner: Chore,
    /// The cleaner has been woken for a pass, and not only by its timer.
    wants_pass: AtomicBool,
    /// Each step of a chore holds it for reading, so that closing can wait for them all.
    steps: RwLock<()>,
    report: Box<dyn Fn(LogEvent) + Send + Sync>,
}

impl Shared {
    /// How much is gathered into a frame, unless a single batch is larger.
    fn frame_bytes(&self) -> usize {
        (4 * PIECE).min(self.settings.segment_bytes as usize / 4)
    }

    /// Adds the last record of a frame.
    fn end_frame(&self, frame: &mut Vec<u8>) {
        self.previous.lock().encode(SessionId([0; 16]), frame);
    }

    fn sync_by(&self, due: Instant) {
        self.queue.start_by(due);
        self.writer.wake();
    }

    fn wake_cleaner(&self) {
        self.wants_pass.store(true, SeqCst);
        self.cleaner.wake();
    }

    fn has_sessions(&self) -> bool {
        !self.catalog.lock().sessions.values().all(|state| state.is_retired())
    }

    /// A chore that runs only while the log is open.
    fn chore(
        shared: &Weak<Self>,
        name: &'static str,
        mut step: impl FnMut(&Self) -> Option<Instant> + Send + 'static,
    ) -> Chore {
        let shared = shared.clone();
        Chore::new(name, move || {
            let shared = shared.upgrade()?;
            let _running = shared.steps.read();
            if shared.queue.is_closed() { None } else { step(&shared) }
        })
    }
}

impl Log {
    pub(crate) fn open(
        disk: Arc<dyn Disk>,
        directory: &Path,
        recovered: Recovered,
        mut settings: Settings,
        file_pool: FilePool,
        report: Box<dyn Fn(LogEvent) + Send + Sync>,
    ) -> Result<Self, StoreError> {
        let size = settings.segment_bytes.clamp(2 * ALIGNMENT as u64, MAX_SEGMENT_SETTING);
        settings.segment_bytes = size.next_multiple_of(ALIGNMENT as u64);

        let reserve = with_retries(|| recovered.prepare(&*disk, directory, settings.segment_bytes))?;
        let Recovered { catalog, bounds, damaged, .. } = recovered;
        let newest = catalog.segments.back().map_or(0, |newest| newest.header.number);
        let sessions: Vec<_> = catalog.sessions.keys().copied().collect();

        let (reads, requests) = bounded(MAX_WAITING_READS);
        let (mut cleaner, mut reader) = (Cleaner::new(BoundsFile::new(bounds)), Reader::new(requests));
        let shared = Arc::new_cyclic(|own| Shared {
            disk,
            directory: directory.to_owned(),
            settings,
            queue: Queue::default(),
            writer_state: Mutex::default(),
            catalog: Mutex::new(catalog),
            previous: Mutex::new(Record::Nothing),
            spares: Spares::default(),
            reserve: Reserve::new(reserve),
            warning: room::Warning::default(),
            damage: damage::Tracker::new(damaged.then_some(newest)),
            file_pool,
            writer: Shared::chore(own, "log-writer", |shared| {
                with_block_cache(|| writer::run(shared)).and(None)
            }),
            cleaner: Shared::chore(own, "log-cleaner", move |shared| cleaner.step(shared)),
            wants_pass: AtomicBool::default(),
            steps: RwLock::default(),
            report,
        });
        sessions.into_iter().for_each(|session| damage::report(&shared, session));
        shared.wake_cleaner();
        let reader = Shared::chore(&Arc::downgrade(&shared), "log-reader", move |shared| reader.step(shared));
        Ok(Self { shared, reads, reader })
    }

    /// Queues a batch, which survives a crash whole or not at all. Never waits for the disk. But on a full disk,
    /// writes that free space go ahead of their batch. And beyond [`MAX_BATCH_BYTES`], only each session's writes stay together.
    ///
    /// Its sync starts within `longest_delay`, or as soon as the disk is free. A sync costs far more than the
    /// bytes in it, so allow as long a delay as possible. An empty batch with a short delay brings the sync of
    /// earlier batches forward.
    pub fn submit(
        &self,
        ticket: Ticket,
        writes: Vec<(SessionId, Write)>,
        longest_delay: Duration,
    ) -> Result<(), Refused> {
        self.queue(ticket, &writes).inspect(|()| self.sync_by(Instant::now() + longest_delay))
    }

    /// The first half of [`submit`](Self::submit), for a caller that keeps the time itself. It wakes no thread.
    pub fn queue(&self, ticket: Ticket, writes: &[(SessionId, Write)]) -> Result<(), Refused> {
        self.shared.queue.push(ticket, writes)
    }

    /// Has the log's own thread start to sync what is queued by then.
    pub fn sync_by(&self, due: Instant) {
        self.shared.sync_by(due);
    }

    /// Returns a function that syncs what is queued on the calling thread, unless another is writing. That saves two
    /// wake-ups. It waits for as long as the disk hangs or fails, or until the log is dropped.
    pub fn syncer(&self) -> impl FnOnce() + use<> {
        let shared = self.shared.clone();
        move || {
            let _running = shared.steps.read();
            let Some(mut state) = shared.writer_state.try_lock() else {
                return shared.sync_by(Instant::now());
            };
            writer::write_next(&shared, &mut state);
            drop(state);
            shared.queue.hand_back();
            // It lets go of the head once the log is idle.
            shared.writer.wake();
        }
    }

    /// Reads synced entries from `from` on, up to about `max_bytes`, and waits for them.
    pub fn read(&self, session: SessionId, from: Index, max_bytes: usize) -> io::Result<Vec<Entry>> {
        reader::read(&self.shared, None, session, from, max_bytes)
    }

    /// Like [`read`](Self::read), but returns at once. The answer is a [`LogEvent::Read`].
    pub fn request(&self, session: SessionId, from: Index, max_bytes: usize) {
        if self.reads.try_send((session, from, max_bytes)).is_ok() {
            self.reader.wake();
        } else {
            (self.shared.report)(LogEvent::Read { session, from, entries: Vec::new() });
        }
    }

    /// The disk space that the segments take, spares aside.
    pub fn disk_bytes(&self) -> u64 {
        self.shared.catalog.lock().segments.len() as u64 * self.shared.settings.segment_bytes
    }

    pub fn damage(&self) -> Damage {
        damage::summary(&self.shared)
    }

    /// Whether some damage is only the disk's refusal to read, which a restart may find to have passed.
    pub fn has_met_a_refusal(&self) -> bool {
        self.shared.damage.has_met_a_refusal()
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        self.shared.queue.close();
        drop(self.shared.steps.write());
    }
}
