//! Whether the disk that holds bases and bundles can take more.
//!
//! Nothing waits for that disk as it does for the log's. A write that fails only costs one transfer, so without this
//! a host would go on accepting sessions whose bases it can never store.

use std::io;

use super::Bases;
use crate::disk::{Aligned, Draft, PIECE, wanted_room};

impl Bases {
    /// Says why the disk should be given no more sessions, if it should not. `was_unfit` is the last answer.
    pub fn unfitness(&self, was_unfit: bool) -> Option<io::Error> {
        // What failed was longer than what it managed to write, by an amount that is not known.
        let (disk, needed) = (&*self.disk, self.pacer.failed_at().map(|written| written + written / 4));
        let wanted = wanted_room(disk, &self.directory, was_unfit).max(needed.unwrap_or(0));
        if disk.room(&self.directory).is_some_and(|room| room < wanted) {
            return Some(io::ErrorKind::StorageFull.into());
        }
        // A quota or a broken disk shows only when it is written to.
        let error = self.try_out(needed?).err();
        if error.is_none() {
            self.pacer.forget_failure();
        }
        error
    }

    fn try_out(&self, size: u64) -> io::Result<()> {
        let path = self.directory.join(Draft::fresh_name());
        let written = self.disk.create(&path).and_then(|file| {
            file.allocate(size.max(1).next_multiple_of(PIECE as u64))?;
            file.write_at(0, &Aligned::zeroed(file.sector()))?;
            file.sync()
        });
        written.and(self.disk.remove(&path))
    }
}
