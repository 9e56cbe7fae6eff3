//! Saves of a session whose copies disagree.
//!
//! Only an operator can tell which state is right, so each host's is kept as a save of its own.

use std::fs;
use std::path::{Path, PathBuf};

use statite_admin::{Operator, SessionSurvey};
use statite_host::archive::{Archive, ArchiveError, Disagreement};
use statite_protocol::HostId;

use crate::output::list;

const PREFIX: &str = "host-";

/// The hosts that have a base, other than the one whose base has been saved.
pub fn other_hosts(session: &SessionSurvey, saved: &Disagreement) -> Vec<HostId> {
    let holders = session.holders.iter().filter(|(host, held)| {
        *host != saved.base_host
            && (held.base.is_some() || held.former_logs.iter().any(|it| it.base.is_some()))
    });
    holders.map(|&(host, _)| host).collect()
}

/// Returns where this host's state is kept, within the save in `directory`.
pub fn keep(
    operator: &mut Operator,
    session: &SessionSurvey,
    host: HostId,
    directory: &Path,
) -> Result<PathBuf, ArchiveError> {
    let directory = directory.join(format!("{PREFIX}{}", host.0));
    Archive::at(&directory).save_state_of(operator, session, host).map(|_| directory)
}

/// Says whose state the save in `directory` has, and each save within it. `None` unless the copies disagreed.
pub fn explain(directory: &Path) -> Option<String> {
    let read = |save: &Path| Archive::at(save).disagreement().ok().flatten();
    let objectors = read(directory)?.objectors;
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let mut saves: Vec<_> = entries.map(|it| it.path()).chain([directory.to_owned()]).collect();
    saves.sort();
    let mut text = format!(
        "The replay on {} differed from the log, and nothing showed whose memory was damaged.",
        list(&objectors)
    );
    for (save, host) in saves.iter().filter_map(|save| Some((save, read(save)?.base_host))) {
        let verdict = if objectors.contains(&host) { "differed" } else { "had not differed" };
        text += &format!("\n{} has the state of {host}, which {verdict}.", save.display());
    }
    Some(text)
}
