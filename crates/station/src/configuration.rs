//! Stores the configuration that hosts have sent. With only an old cluster file, a station that restarts might look for
//! them by orbits or addresses that no longer hold.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::thread;
use std::time::Duration;

use statite_client::catch_up;
use statite_cluster::gossip::Message;
use statite_cluster::{Cluster, Configuration, FileError, replace_file};
use statite_net::{Credential, Invalid, SiteName};

use crate::comparison;
use crate::directory::{Directory, RECORDS_LOST};
use crate::witness::Witness;

const FILE: &str = "configuration";
const LOOK_EVERY: Duration = Duration::from_millis(250);

pub(crate) fn recall(directory: &Directory, cluster: &Cluster) -> Cluster {
    let path = directory.path.join(FILE);
    // Damage has cost as much as an empty disk.
    if cluster.configuration.try_recall_from(&path).is_err()
        && let Err(error) = directory.set_flag(comparison::FILE, false)
    {
        tracing::warn!(%error, "cannot record that the stored configuration is lost");
    }
    if let Err(problem) = cluster.update(|known| Ok(known.recall_from(&path))) {
        tracing::warn!(%problem, "ignored the stored configuration");
    }
    cluster.newest()
}

/// The numbers of a site's revoked stations.
pub(crate) fn revoked_at(cluster: &Cluster, site: SiteName) -> BTreeSet<u32> {
    cluster.file.revoked.stations.iter().filter(|it| it.site == site).map(|it| it.number).collect()
}

/// A credential is replaced whenever the key is, and a cluster file is not. So if the configuration lacks the credential's
/// issuer, this waits until a host has sent one that has it, or the hosts have refused the credential.
pub(crate) fn learn_issuer(
    directory: &Directory,
    cluster: Cluster,
    credential: &Credential,
    site: SiteName,
    bind: Option<SocketAddr>,
) -> Cluster {
    let is_unknown = || {
        cluster.newest().file.trust().check_issuer(credential.certificate()) == Err(Invalid::UnknownAuthority)
    };
    let Some(issuer) =
        credential.issuer().filter(|_| cluster.configuration.stamp.is_versioned() && is_unknown())
    else {
        return cluster;
    };
    tracing::warn!(
        "this station's credential is from a key that its configuration lacks, so it waits for a host to send that; if \
         none does, check that the credential is of this cluster, and restart it with the current cluster file"
    );
    let _ = cluster.update(|known| Ok(known.with_installed(issuer)));
    let bind = bind.or(cluster.file.site_binds.get(&site).copied());
    while !catch_up(&cluster.newest(), credential, bind) && is_unknown() {
        thread::sleep(LOOK_EVERY);
    }
    let newest = cluster.newest();
    if !is_unknown()
        && let Err(error) = store(directory, &newest.configuration)
    {
        tracing::warn!(%error, "cannot store the configuration");
    }
    newest
}

/// Runs until the station stops. It has a thread to itself, because a large file would delay the records' syncs. That
/// thread also notices when an operator has deleted the damaged files, and records what operators have said of the station.
pub(crate) fn keep(witness: &Witness, directory: &Directory, cluster: &Cluster) {
    let mut has_warned = false;
    while witness.is_running_after(LOOK_EVERY) {
        witness.set_kept_damage(directory.has_kept_damage());
        let initialization = witness.initialization_to_store();
        witness.answers_for.store(directory);
        witness.first_disks.store(directory);
        // First, or a new site's stations could restart as ones that were emptied.
        if !witness.has_lost_records()
            && let Err(failure) = directory.set_flag(RECORDS_LOST, false)
        {
            witness.stop(Some(failure));
        }
        if *witness.stored_initialization.lock() != initialization {
            match directory.set_initialization(initialization) {
                Ok(()) => *witness.stored_initialization.lock() = initialization,
                Err(failure) => witness.stop(Some(failure)),
            }
        }
        if let Err(failure) = witness.departures.store(directory) {
            witness.stop(Some(failure));
        }
        let newest = cluster.newest().configuration;
        if *witness.stored_configuration.lock() == newest.stamp {
            continue;
        }
        let stored = store(directory, &newest);
        match &stored {
            Ok(()) => *witness.stored_configuration.lock() = newest.stamp,
            Err(error) if !has_warned => tracing::warn!(%error, "cannot store the configuration"),
            Err(_) => {}
        }
        has_warned = stored.is_err();
    }
}

fn store(directory: &Directory, configuration: &Configuration) -> Result<(), FileError> {
    replace_file(&directory.path.join(FILE), &Message::Offer(configuration.offer()).encode(), 0o600)
}
