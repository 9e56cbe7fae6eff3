//! Why a station cannot start, or has stopped.

use std::io;
use std::path::{Path, PathBuf};

use statite_cluster::FileError;
use statite_net::{BindError, Identity, Invalid, StationId};

#[derive(Debug, thiserror::Error)]
pub enum StationError {
    #[error("cannot serve metrics on {address}: {cause}")]
    Metrics { address: std::net::SocketAddr, cause: io::Error },
    #[error("this is the credential of {0}; a station's is named station-SITE-N.credential")]
    NotAStation(Identity),
    #[error("the new credential is that of {0}, and a station cannot become another while it runs")]
    OtherIdentity(Identity),
    #[error("the credential {0}; give the station a current credential and the current cluster file")]
    Invalid(#[from] Invalid),
    #[error("{} belongs to station {found}, and this is {own}; give each station a directory of its own", path.display())]
    OtherStation { path: PathBuf, found: StationId, own: StationId },
    #[error("{} shows that the directory belongs to another cluster; use that cluster's file, or another directory", .0.display())]
    OtherCluster(PathBuf),
    #[error("{} shows that the directory is not a station's; give the station one of its own", .0.display())]
    OtherUse(PathBuf),
    #[error("another process is using {}; give each station a directory of its own", .0.display())]
    InUse(PathBuf),
    #[error("{} is in a format that this build cannot read; run the build that wrote it, or a later one", .0.display())]
    OtherFormat(PathBuf),
    #[error("{} has had records of sessions, so its site is not new; leave out --new-site", .0.display())]
    SiteIsNotNew(PathBuf),
    #[error("cannot use {}: {cause}", path.display())]
    Disk { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Unspoken(#[from] statite_cluster::Unspoken),
    #[error(transparent)]
    Bind(#[from] BindError),
    #[error("cannot start a thread: {0}")]
    Thread(io::Error),
}

/// For `map_err`.
pub(crate) fn at(path: &Path) -> impl FnOnce(io::Error) -> StationError {
    move |cause| StationError::Disk { path: path.to_owned(), cause }
}
