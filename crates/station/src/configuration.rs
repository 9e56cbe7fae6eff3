//! Stores the configuration that hosts have sent. With only an old cluster file, a station that restarts might look for
//! them by orbits or addresses that no longer hold.

use std::time::Duration;

use statite_cluster::gossip::Message;
use statite_cluster::{Cluster, replace_file};

use crate::directory::Directory;
use crate::witness::Witness;

const FILE: &str = "configuration";
const LOOK_EVERY: Duration = Duration::from_millis(250);

pub(crate) fn recall(directory: &Directory, cluster: &Cluster) -> Cluster {
    let path = directory.path.join(FILE);
    if let Err(problem) = cluster.update(|known| Ok(known.recall_from(&path))) {
        tracing::warn!(%problem, "ignored the stored configuration");
    }
    cluster.newest()
}

/// Runs until the station stops. It has a thread to itself, because a large file would delay the records' syncs. That
/// thread also notices when an operator has deleted the damaged files.
pub(crate) fn keep(witness: &Witness, directory: &Directory, cluster: &Cluster) {
    let mut stored = cluster.configuration.stamp;
    while witness.is_running_after(LOOK_EVERY) {
        witness.set_kept_damage(directory.has_kept_damage());
        let newest = cluster.newest().configuration;
        if std::mem::replace(&mut stored, newest.stamp) != newest.stamp
            && let Err(error) =
                replace_file(&directory.path.join(FILE), &Message::Offer(newest.offer()).encode(), 0o600)
        {
            tracing::warn!(%error, "cannot store the configuration");
        }
    }
}
