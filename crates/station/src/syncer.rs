//! Writes and syncs the records, and keeps their file short. Nothing else waits for the disk, and no lock is held meanwhile.
//!
//! Every output waits for these syncs, so another thread makes the next file.

use std::sync::mpsc::{self, Receiver};
use std::thread::{self, Scope};

use crate::directory::Directory;
use crate::error::StationError;
use crate::records::RecordFile;
use crate::witness::{Witness, Write};

/// A file is replaced once it is this much longer than twice its sessions' latest records.
const SLACK_BYTES: u64 = 2 << 20;
/// The same for the file that a start makes. That one has no room, so a busy station soon leaves it.
const FIRST_SLACK_BYTES: u64 = 256 << 10;
/// What may be appended while the next file is being made.
const MARGIN_BYTES: u64 = 64 << 10;

pub(crate) struct Syncer<'a, 'env> {
    witness: &'a Witness,
    directory: &'a Directory,
    scope: &'a Scope<'a, 'env>,
    file: RecordFile,
    /// The file's length when it had only each session's latest record.
    live_bytes: u64,
    slack: u64,
    /// While the next file is being made.
    next: Option<Receiver<Result<RecordFile, StationError>>>,
}

impl<'a, 'env> Syncer<'a, 'env> {
    pub fn new(
        witness: &'a Witness,
        directory: &'a Directory,
        file: RecordFile,
        scope: &'a Scope<'a, 'env>,
    ) -> Self {
        Self {
            witness,
            directory,
            scope,
            live_bytes: file.length,
            file,
            slack: FIRST_SLACK_BYTES,
            next: None,
        }
    }

    /// Makes all that the station has changed durable, and tells it so.
    pub fn sync(&mut self) -> Result<(), StationError> {
        self.write_and_sync()?;
        match self.next.as_ref().map(Receiver::try_recv) {
            Some(Ok(new)) => self.compact(new?),
            None if self.file.length > 2 * self.live_bytes + self.slack => self.begin_next_file(),
            _ => Ok(()),
        }
    }

    fn write_and_sync(&mut self) -> Result<(), StationError> {
        let Some((writes, ticket)) = self.witness.take_writes() else { return Ok(()) };
        for Write { records, marks } in writes {
            self.file.append(records.iter().map(|(session, record)| (session, record)), marks)?;
        }
        self.file.sync()?;
        self.witness.on_synced(ticket);
        Ok(())
    }

    fn begin_next_file(&mut self) -> Result<(), StationError> {
        let (witness, directory, last_number) = (self.witness, self.directory, self.file.number);
        let (room, (made, next)) = (2 * self.live_bytes + SLACK_BYTES + MARGIN_BYTES, mpsc::channel());
        let make = move || {
            let _ = made.send(RecordFile::create(directory, last_number, room));
            witness.ask_for_sync();
        };
        let thread = thread::Builder::new().name("station-next".into());
        thread.spawn_scoped(self.scope, make).map_err(StationError::Thread)?;
        self.next = Some(next);
        Ok(())
    }

    /// Moves to a new file while notes go on.
    fn compact(&mut self, new: RecordFile) -> Result<(), StationError> {
        let (old, mut copied) = (std::mem::replace(&mut self.file, new), None);
        loop {
            copied = self.witness.copy_records_after(copied);
            self.write_and_sync()?;
            if !self.witness.is_running() {
                return Ok(());
            }
            if copied.is_none() {
                (self.live_bytes, self.slack, self.next) = (self.file.length, SLACK_BYTES, None);
                return old.keep_as_spare(self.directory);
            }
        }
    }
}
