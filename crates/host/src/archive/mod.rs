//! A session saved to a directory: making a save, replaying it, and restoring a session from it.
//!
//! `docs/formats.md` describes the files. They hold all that the app has in memory, so only their
//! owner may read them.

mod disagreement;
mod left_out;
mod old;
mod plan;
mod replay;
mod restore;
mod salvage;
mod save;
mod summary;

use std::fs::{self, File};
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use statite_admin::OperatorError;
use statite_membrane::{Bundle, PartHash};
use statite_protocol::{BundleHash, Divergence, HostId, Index, Position, SessionSpec, Term};

pub use self::disagreement::Disagreement;
pub(crate) use self::left_out::LeftOutSaves;
pub use self::replay::{FailedTurn, Replayed};
pub use self::restore::SavedState;

/// The version of the app that the base belongs to. Each version that the log upgrades to has [its own
/// file](upgrade_file).
const BUNDLE: &str = "app.bundle";
const BASE: &str = "state.base";
const LOG: &str = "turns.log";
/// There only if the session's copies disagreed.
const DISAGREEMENT: &str = "disagreement";
/// Written last, so a directory that has it holds a whole save.
const SUMMARY: &str = "session.summary";
/// There while a save is being made. If nothing has the directory locked, that save was cut short.
const UNFINISHED: &str = "unfinished";

fn upgrade_file(bundle: BundleHash) -> String {
    format!("{}.bundle", blake3::Hash::from(bundle))
}

fn part_file(part: PartHash) -> String {
    format!("{}.asset", blake3::Hash::from(part))
}

/// The files that hold a bundle's large assets, with their hashes.
fn part_files(bundle: Bytes) -> Vec<(String, PartHash)> {
    Bundle::decode(bundle).iter().flat_map(Bundle::parts).map(|part| (part_file(part), part)).collect()
}

/// A second name for a host's own file of a part, or of a bundle that it could not read when it made the save.
fn linked_file(bundle: BundleHash) -> String {
    format!("{}.linked.bundle", blake3::Hash::from(bundle))
}

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error("cannot use {}: {cause}", path.display())]
    File { path: PathBuf, cause: io::Error },
    #[error("{} is not empty, and a save never replaces anything; choose a new directory", .0.display())]
    Occupied(PathBuf),
    #[error("{} is damaged ({problem}); save the session again", path.display())]
    Damaged { path: PathBuf, problem: String },
    #[error("{} is a save of version {found}, and this build reads up to version {wanted}; use the build that made it", path.display())]
    Version { path: PathBuf, found: u32, wanted: u32 },
    #[error("the app cannot be run here: {0}")]
    App(String),
    #[error("the save cannot be restored, because its replay {0}")]
    Diverged(Divergence),
    #[error(
        "the save's entry at {0} is of a later protocol version than this build speaks; run a newer build"
    )]
    TooNew(Position),
    #[error("the session's copies disagree, so it is kept; `statite session save` keeps each host's state")]
    CopiesDisagree,
    #[error("the save cannot be restored, because the session's copies had diverged")]
    Disputed,
    #[error(transparent)]
    Host(#[from] OperatorError),
    #[error("the session's log changed on host {} while it was being copied; try again", .0.0)]
    Changed(HostId),
    #[error("no host that answers holds a base and the log after it; try again when more of them do")]
    NoHolder,
    #[error(
        "each of its hosts that answers has lost the app's bundle or a part of its assets; `statite deploy` that version again, and then save"
    )]
    LostApp,
    #[error("no source confirms that a save would lack nothing, so the session is kept; try again")]
    Unconfirmed,
    #[error(
        "{0} and {1} hold different histories, and a loss was accepted in each. Stop the hosts of one to save the other"
    )]
    RivalHistories(HostId, HostId),
}

/// What was saved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Saved {
    pub spec: SessionSpec,
    /// Where the log came from.
    pub host: HostId,
    pub base: Position,
    pub through: Position,
    /// True if a source had committed the whole log, and had acknowledged nothing beyond it when the save
    /// began. Otherwise the save may be stale, and its last entries may never have been committed.
    pub confirmed: bool,
    /// It is confirmed, and the session had stopped for good, so no later save could hold more.
    pub is_last: bool,
    /// The log is known to have been committed up to here.
    pub committed: Index,
    /// The term in which the session was last recovered from disks; zero if it never was.
    pub reformed: Term,
    /// Where the most advanced log ends, if damage kept the save from getting there.
    pub short_of: Option<Position>,
    /// The session's. A build or a cluster that lacks this version could not read all of its state.
    #[serde(default, with = "statite_protocol::wire::since7")]
    pub version: statite_protocol::ProtocolVersion,
}

#[derive(Clone)]
pub struct Archive {
    directory: PathBuf,
    /// Deletes the directory in the end, if that holds only a converted copy.
    _scratch: Option<Arc<tempfile::TempDir>>,
}

impl Archive {
    pub fn at(directory: &Path) -> Self {
        Self { directory: directory.to_owned(), _scratch: None }
    }

    fn read(&self, name: &str) -> Result<Vec<u8>, ArchiveError> {
        fs::read(self.directory.join(name)).map_err(self.failed(name))
    }

    fn open(&self, name: &str) -> Result<BufReader<File>, ArchiveError> {
        File::open(self.directory.join(name)).map(BufReader::new).map_err(self.failed(name))
    }

    fn failed(&self, name: &str) -> impl FnOnce(io::Error) -> ArchiveError + use<> {
        let path = self.directory.join(name);
        |cause| ArchiveError::File { path, cause }
    }

    fn damaged(&self, name: &str, problem: impl ToString) -> ArchiveError {
        ArchiveError::Damaged { path: self.directory.join(name), problem: problem.to_string() }
    }
}
