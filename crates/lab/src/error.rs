//! Why a scenario could not run. A promise that is broken is not an error: it is in the report.

use std::fmt::Display;

#[derive(Debug, thiserror::Error, miette::Diagnostic)]
pub enum Error {
    #[error("this scenario needs about {needed_mib} MiB of {what}, and {available_mib} MiB are available")]
    #[diagnostic(help("use fewer or smaller sessions, as in `--set load.state_mib=64`{hint}"))]
    TooLarge { what: String, needed_mib: u64, available_mib: u64, hint: &'static str },
    #[error("cannot {doing}: {cause}")]
    Failed { doing: String, cause: String },
    #[error("interrupted")]
    Interrupted,
}

impl Error {
    pub(crate) fn failed(doing: impl Display, cause: impl Display) -> Self {
        Self::Failed { doing: doing.to_string(), cause: cause.to_string() }
    }
}

pub(crate) trait Doing<T> {
    /// Says what was being done, in words that follow "cannot".
    fn doing(self, doing: impl Display) -> Result<T, Error>;
}

impl<T, E: Display> Doing<T> for Result<T, E> {
    fn doing(self, doing: impl Display) -> Result<T, Error> {
        self.map_err(|cause| Error::failed(doing, cause))
    }
}
