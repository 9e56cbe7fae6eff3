//! The marks of commands that are revoking this station. Each is an empty file, named by its number.
//!
//! A command's last step is to have the station withdraw. A crew that has not heard of the revocation would otherwise serve
//! through it, and no later command would ask it.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use statite_admin::Departure;

use crate::directory::Directory;
use crate::error::StationError;

const EXTENSION: &str = "leaving";
const WITHDRAWN: &str = "withdrawn";

#[derive(Default)]
pub(crate) struct Departures {
    wanted: Mutex<BTreeSet<u64>>,
    stored: Mutex<BTreeSet<u64>>,
    has_withdrawn: AtomicBool,
    is_withdrawal_stored: AtomicBool,
}

impl Departures {
    pub fn load(&self, directory: &Directory) -> Result<(), StationError> {
        let files = directory.files(EXTENSION)?;
        let marks: BTreeSet<_> =
            files.iter().filter_map(|it| it.file_stem()?.to_str()?.parse().ok()).collect();
        (*self.wanted.lock(), *self.stored.lock()) = (marks.clone(), marks);
        self.has_withdrawn.store(directory.has_flag(WITHDRAWN)?, SeqCst);
        Ok(())
    }

    pub fn has_withdrawn(&self) -> bool {
        self.has_withdrawn.load(SeqCst)
    }

    /// Returns whether that is on the disk yet.
    pub fn withdraw(&self) -> bool {
        self.has_withdrawn.store(true, SeqCst);
        self.is_withdrawal_stored.load(SeqCst)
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
        if self.has_withdrawn() && !self.is_withdrawal_stored.load(SeqCst) {
            directory.set_flag(WITHDRAWN, true)?;
            directory.sync()?;
            self.is_withdrawal_stored.store(true, SeqCst);
            tracing::warn!(
                "this station is being revoked, and serves no session any more; if `statite cluster revoke station` did \
                 not finish, run it again"
            );
        }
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
