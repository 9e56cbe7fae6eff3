//! Why something could not be converted.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
#[error("cannot convert {} to the current format: {cause}; {}", path.display(), self.advice())]
pub struct MigrationError {
    pub path: PathBuf,
    pub cause: io::Error,
}

impl MigrationError {
    /// Whether the fault is in what the file holds, so that trying again is of no use.
    pub fn is_damage(&self) -> bool {
        matches!(self.cause.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof)
    }

    pub fn is_lack_of_room(&self) -> bool {
        matches!(self.cause.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
    }

    fn advice(&self) -> &'static str {
        if self.is_damage() {
            "check that it is this host's directory, or run the build that wrote it"
        } else if self.is_lack_of_room() {
            "nothing is lost. Make room for a copy of it, and start again"
        } else {
            "check the disk and its permissions"
        }
    }
}

pub fn at(path: &Path) -> impl FnOnce(io::Error) -> MigrationError {
    |cause| MigrationError { path: path.to_owned(), cause }
}

pub fn invalid(why: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, why.to_string())
}
