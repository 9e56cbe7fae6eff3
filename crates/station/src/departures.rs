//! The marks of commands that are revoking this station. Each is an empty file, named by its number.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use statite_admin::Departure;

use crate::directory::Directory;
use crate::error::StationError;

const EXTENSION: &str = "leaving";

#[derive(Default)]
pub(crate) struct Departures {
    wanted: Mutex<BTreeSet<u64>>,
    stored: Mutex<BTreeSet<u64>>,
}

impl Departures {
    pub fn load(&self, directory: &Directory) -> Result<(), StationError> {
        let files = directory.files(EXTENSION)?;
        let marks: BTreeSet<_> =
            files.iter().filter_map(|it| it.file_stem()?.to_str()?.parse().ok()).collect();
        (*self.wanted.lock(), *self.stored.lock()) = (marks.clone(), marks);
        Ok(())
    }

    /// It does not wait for the disk, so the operator asks again.
    pub fn answer(&self, departure: Departure) -> bool {
        match departure {
            Departure::Mark(mark) => {
                self.wanted.lock().insert(mark);
                self.stored.lock().contains(&mark)
            }
            Departure::Unmark(mark) => {
                self.wanted.lock().remove(&mark);
                self.stored.lock().contains(&mark)
            }
            Departure::Ask => !self.stored.lock().is_empty(),
        }
    }

    pub fn store(&self, directory: &Directory) -> Result<(), StationError> {
        let wanted = self.wanted.lock().clone();
        let changed = &wanted ^ &*self.stored.lock();
        for mark in changed {
            directory.set_flag(&format!("{mark}.{EXTENSION}"), wanted.contains(&mark))?;
            directory.sync()?;
        }
        *self.stored.lock() = wanted;
        Ok(())
    }
}
