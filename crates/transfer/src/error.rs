//! Why a transfer failed.

use std::io;

use statite_net::BindError;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the transfer was cancelled")]
    Cancelled,
    #[error("the donor has stopped answering; try another")]
    Lost,
    #[error("the donor answers, but has sent nothing for too long; try another")]
    Stalled,
    #[error("the donor refused: {0}")]
    Refused(String),
    /// What arrived does not verify, or this host has no room for it.
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for Error {
    /// A pipe's failures travel through the decoders as I/O errors.
    fn from(error: io::Error) -> Self {
        error.downcast().unwrap_or_else(Self::Io)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{cause}")]
pub struct DeltaSyncError {
    pub cause: Error,
    /// The image is half patched and must be thrown away. Otherwise it is untouched.
    pub spoiled: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Bind(#[from] BindError),
    #[error("cannot start the transfer manager's thread: {0}")]
    Thread(#[from] io::Error),
}
