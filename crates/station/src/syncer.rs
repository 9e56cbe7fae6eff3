//! The thread that syncs the records, and keeps their file short. Nobody else waits for the disk.
//!
//! Every output waits for this thread, so another makes the next file.

use std::sync::mpsc;
use std::thread::{self, Scope};

use crate::directory::Directory;
use crate::error::StationError;
use crate::records::RecordFile;
use crate::witness::Witness;

/// A file is replaced once it is this much longer than twice its sessions' latest records.
const SLACK_BYTES: u64 = 2 << 20;
/// The same for the file that a start makes. That one has no room, so a busy station soon leaves it.
const FIRST_SLACK_BYTES: u64 = 256 << 10;
/// What may be appended while the next file is being made.
const MARGIN_BYTES: u64 = 64 << 10;

pub(crate) fn run(witness: &Witness, directory: &Directory) {
    // After a failed sync the kernel may have dropped the pages, so a later one that succeeds would prove nothing.
    thread::scope(|scope| witness.stop(keep_syncing(witness, directory, scope).err()));
}

fn keep_syncing<'a>(
    witness: &'a Witness,
    directory: &'a Directory,
    scope: &'a Scope<'a, '_>,
) -> Result<(), StationError> {
    let (mut live_bytes, mut is_making_next) = (witness.written().0.length, false);
    let (mut slack, (made, next)) = (FIRST_SLACK_BYTES, mpsc::channel());
    while witness.wait_until_sync_is_due() {
        let file = sync(witness)?;
        if let Ok(new) = next.try_recv() {
            (live_bytes, slack, is_making_next) = (compact(witness, directory, new?)?, SLACK_BYTES, false);
        } else if file.length > 2 * live_bytes + slack && !is_making_next {
            let (made, room) = (made.clone(), 2 * live_bytes + SLACK_BYTES + MARGIN_BYTES);
            let make = move || {
                let _ = made.send(RecordFile::create(directory, file.number, room));
                witness.ask_for_sync();
            };
            let thread = thread::Builder::new().name("station-next".into());
            thread.spawn_scoped(scope, make).map_err(StationError::Thread)?;
            is_making_next = true;
        }
    }
    Ok(())
}

fn sync(witness: &Witness) -> Result<RecordFile, StationError> {
    let (file, ticket) = witness.written();
    file.sync()?;
    witness.on_synced(ticket);
    Ok(file)
}

/// Moves to a new file while notes go on. Returns its length.
fn compact(witness: &Witness, directory: &Directory, new: RecordFile) -> Result<u64, StationError> {
    let old = witness.replace_file(new);
    old.sync()?;
    let mut copied = None;
    loop {
        copied = witness.copy_records_after(copied)?;
        let file = sync(witness)?;
        if copied.is_none() {
            return old.keep_as_spare(directory).map(|()| file.length);
        }
    }
}
