//! The sessions that were saved while neither their source nor all their stations could record it. A close from any
//! machine finds them in this host's status, and then keeps what came after the save.
//!
//! Each is an empty file, which is never deleted: one that is no longer needed only has a close log what the log has.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use statite_protocol::SessionId;
use statite_store::{Disk, RealDisk};

/// Within the base directory.
const DIRECTORY: &str = "unrecorded-saves";

pub(crate) struct UnrecordedSaves {
    directory: PathBuf,
    /// The live thread reads this, so it is never held while the disk is used.
    sessions: Mutex<BTreeSet<SessionId>>,
}

impl UnrecordedSaves {
    pub fn kept_in(base_directory: &Path) -> Self {
        let directory = base_directory.join(DIRECTORY);
        let files = RealDisk.list(&directory).unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::error!(%error, "cannot read {}", directory.display());
            }
            Vec::new()
        });
        let sessions = files.iter().filter_map(|file| file.file_name()?.to_str()?.parse().ok());
        Self { sessions: Mutex::new(sessions.collect()), directory }
    }

    pub fn add(&self, session: SessionId) -> io::Result<()> {
        self.sessions.lock().insert(session);
        RealDisk.create_directory(&self.directory)?;
        RealDisk.create(&self.directory.join(session.to_string()))?;
        RealDisk.sync_directory(&self.directory)
    }

    pub fn list(&self) -> Vec<SessionId> {
        self.sessions.lock().iter().copied().collect()
    }
}
