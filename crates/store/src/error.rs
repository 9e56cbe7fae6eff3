//! Why a store could not be opened.

use std::io;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("cannot use {}: {source}; check the disk and its permissions", path.display())]
    Disk { path: PathBuf, source: io::Error },
    #[error(
        "{} is in version {version} of the log format, which this build cannot read; run the build that wrote it",
        path.display()
    )]
    Version { path: PathBuf, version: u64 },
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
