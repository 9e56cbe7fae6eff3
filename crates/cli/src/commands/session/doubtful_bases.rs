//! Bases that may be a session's newest state, or of a history that an operator has given up.
//!
//! Only an operator can tell, so a save keeps each as a save of its own, and a close deletes none that has not been kept.

use std::fs;
use std::path::{Path, PathBuf};

use miette::{Result, ensure};
use statite_admin::{Operator, SessionSurvey};
use statite_host::archive::{Archive, ArchiveError};
use statite_protocol::{Position, SessionId};

use super::unlogged_save::UnloggedSave;
use crate::output::list;

const PREFIX: &str = "base-";

/// Returns where it is kept, within the save in `directory`.
pub fn keep(
    operator: &mut Operator,
    session: &SessionSurvey,
    base: Position,
    directory: &Path,
    cluster_file: &Path,
) -> Result<PathBuf, ArchiveError> {
    let directory = directory.join(name(base));
    Archive::at(&directory).save_base(operator, session, base)?;
    // Without the record, a close only asks for its flag.
    let _ = record(session.id(), base, cluster_file).record();
    Ok(directory)
}

pub fn ensure_all_are_kept(session: &SessionSurvey, cluster_file: &Path) -> Result<()> {
    let mut bases = session.doubtful_bases();
    bases.retain(|&(_, base)| !record(session.id(), base, cluster_file).exists());
    ensure!(
        bases.is_empty(),
        "nothing was deleted, because inputs that were acknowledged may be only in a base that has not been saved from \
         this machine: {}. `statite session save` keeps it, and --discard-unsaved deletes it",
        list(bases.iter().map(|(host, base)| format!("at {base} on {host}")))
    );
    Ok(())
}

pub fn forget(session: &SessionSurvey, cluster_file: &Path) {
    session
        .doubtful_bases()
        .into_iter()
        .for_each(|(_, base)| record(session.id(), base, cluster_file).forget());
}

/// Those that the save in `directory` has kept.
pub fn kept_in(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let mut kept: Vec<_> = entries
        .filter(|it| it.file_name().to_string_lossy().starts_with(PREFIX))
        .map(|it| it.path())
        .collect();
    kept.sort();
    kept
}

pub fn explain(kept: &Path) -> String {
    format!(
        "{} is another save, of a base from beyond this log. It is either the session's newest state, with inputs \
         that were acknowledged, or of a history that an operator has given up. Restore whichever is right.",
        kept.display()
    )
}

fn name(base: Position) -> String {
    format!("{PREFIX}{}-{}", base.term.0, base.index.0)
}

fn record(session: SessionId, base: Position, cluster_file: &Path) -> UnloggedSave {
    UnloggedSave::named(&format!("{session}.{}.saved", name(base)), cluster_file)
}
