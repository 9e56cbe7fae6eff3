//! Why a host could not start, or had to stop.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use statite_cluster::{FileError, Unusable};
use statite_net::{BindError, Identity, Invalid};
use statite_protocol::SessionId;
use statite_sky::{CellId, ProcessId};
use statite_store::StoreError;

#[derive(Debug, thiserror::Error)]
pub enum HostError {
    #[error(transparent)]
    Migration(#[from] statite_migrate::MigrationError),
    #[error("{} was written by a later release; run that release", .0.display())]
    LaterVersion(PathBuf),
    #[error(transparent)]
    File(#[from] FileError),
    #[error("the cluster file is wrong: {0}")]
    Sky(#[from] statite_sky::ConfigError),
    #[error(transparent)]
    Configuration(#[from] Unusable),
    #[error("the new credential {0}")]
    Credential(Invalid),
    #[error("this is host {}, but its credential is that of {holder}; correct `id`, `cell` or `credentials`", id.number())]
    NotThisHost { id: ProcessId, holder: Identity },
    #[error("the cluster file has {count} cells, numbered from 0, so there is no cell {cell}")]
    NoSuchCell { cell: CellId, count: u16 },
    #[error("{} holds files of cell {found}, and this is cell {cell}; give each cell directories of its own", path.display())]
    OtherCell { path: PathBuf, found: CellId, cell: CellId },
    #[error("{} holds files of host {found}, and this is host {id}; give each host directories of its own", path.display())]
    OtherHost { path: PathBuf, found: u32, id: u32 },
    #[error("{} holds files of a cluster whose authority the cluster file does not name; correct the directory or the cluster file. If this is the same cluster with new keys, delete {mark} there, and the like of it in the other directory", path.display())]
    OtherCluster { path: PathBuf, mark: String },
    #[error("{} is given for the {wanted}, but was used for the {found}; correct `log_directory` and `base_directory`", path.display())]
    OtherUse { path: PathBuf, found: &'static str, wanted: &'static str },
    #[error("{} is missing or new, although this host's base directory is in use; mount its disk or correct the path. If that disk is lost for good, delete {}", path.display(), mark.display())]
    MissingLog { path: PathBuf, mark: PathBuf },
    #[error("{} and {} were not used together; bring back the directory that goes with one of them", log.display(), bases.display())]
    UnpairedDirectories { log: PathBuf, bases: PathBuf },
    #[error("the sky has {count} hosts, numbered from 0, so there is no host {id}")]
    NotInSky { id: u32, count: u32 },
    #[error("cannot lock {}: {cause}; is another host using it?", path.display())]
    Lock { path: PathBuf, cause: io::Error },
    #[error("{} holds a record of session {session} {problem}; start the host and the build that wrote it, or drain that host and then empty its directories", path.display())]
    Record { path: PathBuf, session: SessionId, problem: String },
    #[error(transparent)]
    Bind(#[from] BindError),
    #[error("cannot serve metrics at {address}: {cause}")]
    Metrics { address: SocketAddr, cause: io::Error },
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    TransferManager(#[from] statite_transfer::StartError),
    /// Continuing would leave a gap in the log. The protocol handles the stop like any other crash.
    #[error("the host had to stop: {0}")]
    Log(#[from] statite_store::Refused),
    #[error("the system refused a thread or a signal handler: {0}")]
    System(#[from] io::Error),
}
