//! The thread that syncs the records, and keeps their file short. Nobody else waits for the disk.

use crate::directory::Directory;
use crate::error::StationError;
use crate::records::{self, RecordFile};
use crate::witness::Witness;

/// A file is replaced once it is this much longer than twice its sessions' latest records.
const SLACK_BYTES: u64 = 4 << 20;

pub(crate) fn run(witness: &Witness, directory: &Directory) {
    // After a failed sync the kernel may have dropped the pages, so a later one that succeeds would prove nothing.
    witness.stop(keep_syncing(witness, directory).err());
}

fn keep_syncing(witness: &Witness, directory: &Directory) -> Result<(), StationError> {
    let mut live_bytes = witness.written().0.length;
    while witness.wait_until_sync_is_due() {
        let file = sync(witness)?;
        if file.length > 2 * live_bytes + SLACK_BYTES {
            live_bytes = compact(witness, directory, file.number)?;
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
fn compact(witness: &Witness, directory: &Directory, last_number: u64) -> Result<u64, StationError> {
    witness.replace_file(RecordFile::create(directory, last_number)?).sync()?;
    let mut copied = None;
    loop {
        copied = witness.copy_records_after(copied)?;
        let file = sync(witness)?;
        if copied.is_none() {
            return records::remove_before(directory, &file).map(|()| file.length);
        }
    }
}
