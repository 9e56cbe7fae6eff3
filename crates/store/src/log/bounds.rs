//! A small file that says where the log begins, and how far it has reached.
//!
//! Each segment names the one before, which exposes a loss in the middle. Without this file, a lost oldest segment
//! would look reclaimed. The [receipts](super::receipt) expose a lost end, unless they were put back with it.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;

use super::recovery::unless_done;
use super::segment::{Header, SegmentNumber};
use super::{Shared, damage, spares};
use crate::disk::{Aligned, Disk};

pub(super) const NAME: &str = "statite.bounds";
/// An empty file that stands in for it until the log has a segment. Empty bounds would not do: used ones can become that.
const UNUSED: &str = "statite.unused";
/// How often the log's end is noted. No acknowledgement waits for that.
pub(super) const INTERVAL: Duration = Duration::from_millis(250);
const BYTES: usize = 32;
/// Where its two copies are.
const COPIES: [usize; 2] = [0, 256];

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Bounds {
    /// Neither this segment nor a later one has been reclaimed.
    pub oldest: SegmentNumber,
    /// A segment, and an offset up to which it has been synced.
    pub end: (SegmentNumber, u64),
    /// A backup of the newest segment's header.
    pub newest: Option<Header>,
}

impl Bounds {
    /// `None` if the file is missing, empty or unreadable, or neither copy verifies.
    pub fn read(disk: &dyn Disk, directory: &Path) -> io::Result<Option<Self>> {
        let mut sector = [0; 512];
        let read = match disk.open(&directory.join(NAME)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            Ok(file) if file.size().is_ok_and(|size| size == 0) => return Ok(None),
            file => damage::read_block(&*file?, 0, &mut sector),
        };
        if let Err(error) = read {
            tracing::error!(directory = %directory.display(), %error, "cannot read {NAME}; starting without it");
            return Ok(None);
        }
        let decode = |at: usize| {
            let word = |n: usize| u64::from_le_bytes(sector[at..].as_chunks().0[n]);
            let bounds =
                Self { oldest: word(0), end: (word(1), word(2)), newest: Header::backed_up_in(&sector) };
            (bounds.encode() == sector[at..at + BYTES]).then_some(bounds)
        };
        Ok(COPIES.into_iter().find_map(decode))
    }

    pub fn is_unused(disk: &dyn Disk, directory: &Path) -> io::Result<bool> {
        Ok(disk.list(directory)?.contains(&directory.join(UNUSED)))
    }

    pub fn mark_unused(disk: &dyn Disk, directory: &Path) -> io::Result<()> {
        disk.create(&directory.join(UNUSED)).and_then(|_| disk.sync_directory(directory))
    }

    fn encode(self) -> Vec<u8> {
        let mut bytes = [self.oldest, self.end.0, self.end.1].map(u64::to_le_bytes).concat();
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    /// It is one sector, overwritten in place, so neither a power cut nor a full disk can spoil it.
    pub fn write(self, disk: &dyn Disk, directory: &Path) -> io::Result<()> {
        let path = directory.join(NAME);
        let file = match disk.open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                disk.create(&path).and_then(|file| disk.sync_directory(directory).map(|()| file))?
            }
            file => file?,
        };
        let mut sector = Aligned::zeroed(file.sector());
        COPIES.into_iter().for_each(|at| sector[at..at + BYTES].copy_from_slice(&self.encode()));
        self.newest.inspect(|newest| newest.back_up_in(&mut sector));
        file.write_at(0, &sector)?;
        file.sync()
    }
}

/// Keeps the file up to date, on the cleaner's thread.
pub(super) struct BoundsFile {
    written: Bounds,
    /// The log's end one interval ago. That is what is written, so that a copy of a running host's directory, which
    /// takes its files one after another, is not called damaged for it.
    earlier_end: (SegmentNumber, u64),
}

impl BoundsFile {
    pub fn new(written: Bounds) -> Self {
        Self { written, earlier_end: written.end }
    }

    /// Makes the file as soon as the log has a segment, while there is still room for it.
    pub fn create_if_missing(&mut self, shared: &Shared) {
        if self.written == Bounds::default() {
            self.follow(shared);
        }
    }

    /// A failure costs only evidence, and the next call tries again.
    pub fn follow(&mut self, shared: &Shared) {
        let catalog = shared.catalog.lock();
        let (Some(first), Some(last)) = (catalog.segments.front(), catalog.segments.back()) else { return };
        let (first, now, newest) = (first.header.number, (last.header.number, last.end), Some(last.header));
        drop(catalog);
        // The trace of a lost oldest segment stays until its consequences have been written down.
        let oldest = if shared.damage.reaches(first) { 0 } else { first };
        let end = std::mem::replace(&mut self.earlier_end, now);
        self.raise(shared, Bounds { oldest, end, newest }).ok();
    }

    /// Whether the file has yet to be told of the log's end.
    pub fn is_behind(&self, shared: &Shared) -> bool {
        shared
            .catalog
            .lock()
            .segments
            .back()
            .is_some_and(|last| self.written.end < (last.header.number, last.end))
    }

    /// Must succeed before any segment below `oldest` is reclaimed.
    pub fn give_up_below(&mut self, shared: &Shared, oldest: SegmentNumber) -> io::Result<()> {
        // A file that cannot be written must not stop reclaiming, nor stay to call that a loss.
        self.raise(shared, Bounds { oldest, ..self.written })
            .or_else(|_| spares::discard(shared, &shared.directory.join(NAME)))
    }

    fn raise(&mut self, shared: &Shared, to: Bounds) -> io::Result<()> {
        let raised =
            Bounds { oldest: to.oldest.max(self.written.oldest), end: to.end.max(self.written.end), ..to };
        if raised != self.written {
            if self.written == Bounds::default() {
                unless_done(shared.disk.remove(&shared.directory.join(UNUSED)))?;
            }
            raised.write(&*shared.disk, &shared.directory)?;
            self.written = raised;
        }
        Ok(())
    }
}
