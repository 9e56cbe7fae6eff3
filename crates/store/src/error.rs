//! Why a store could not be opened.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("cannot use {}: {source}; check the disk and its permissions", path.display())]
    Disk { path: PathBuf, source: io::Error },
    #[error(
        "{} is in version {version} of the log format, which this build cannot read; run the build that wrote it",
        path.display()
    )]
    Version { path: PathBuf, version: u64 },
    #[error("{} holds a record that this build cannot read; run the build that wrote it", path.display())]
    Record { path: PathBuf },
    #[error(
        "the disk refuses to read part of the log in {}, and has no room for a copy of the rest; start again once it \
         reads, or make room, such as by deleting `refused-*` there",
        path.display()
    )]
    NoRoomToKeep { path: PathBuf },
}

/// Repeats a step of starting while the disk fails it, a few times. One failed call does not make a disk useless.
pub fn with_retries<T>(mut step: impl FnMut() -> Result<T, StoreError>) -> Result<T, StoreError> {
    for pause_ms in [10, 50, 200, 500] {
        match step() {
            Err(error @ StoreError::Disk { .. }) => tracing::warn!(%error, "trying again"),
            outcome => return outcome,
        }
        std::thread::sleep(Duration::from_millis(pause_ms));
    }
    step()
}

/// Names the file that an error is about.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T, StoreError>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T, StoreError> {
        self.map_err(|source| StoreError::Disk { path: path.to_owned(), source })
    }
}

/// Whether the process or the machine has run out of descriptors or memory. That says nothing of the file.
pub fn is_shortage(error: &io::Error) -> bool {
    use rustix::io::Errno;
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}
