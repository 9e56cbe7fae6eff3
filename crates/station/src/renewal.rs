//! Takes a new credential while the station runs.
//!
//! It may be from a key that was added while the station was down. Hosts that have been renewed since are strangers to the
//! station, so it has to ask them for the configuration under the new credential.

use std::net::SocketAddr;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use statite_client::catch_up;
use statite_cluster::Cluster;
use statite_net::{Credential, Invalid};

use crate::error::StationError;
use crate::witness::Witness;

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// Runs until the station stops. It goes on trying the latest credential that it was sent, unless `None` has followed.
pub(crate) fn run(
    witness: &Witness,
    offered: &Receiver<Option<Credential>>,
    cluster: &Cluster,
    bind: Option<SocketAddr>,
) {
    let mut waiting = None;
    while witness.is_running_after(LOOK_EVERY) {
        waiting = offered.try_iter().last().unwrap_or(waiting);
        let Some(credential) = waiting.take() else { continue };
        match witness.renew(credential.clone()) {
            Ok(()) => tracing::info!("the credential has been renewed"),
            Err(problem) if lacks_issuer(&problem) && !ask_hosts(cluster, &credential, bind) => {
                waiting = Some(credential)
            }
            Err(problem) => tracing::error!(%problem, "cannot reload; the previous credential stays in use"),
        }
    }
}

pub(crate) fn lacks_issuer(error: &StationError) -> bool {
    matches!(error, StationError::Invalid(Invalid::UnknownAuthority))
}

/// Returns whether they have refused the credential. It may be another cluster's, so its issuer is believed only once a
/// host has sent a configuration that has it.
fn ask_hosts(cluster: &Cluster, credential: &Credential, bind: Option<SocketAddr>) -> bool {
    let Some(issuer) = credential.issuer() else { return true };
    let trial = cluster.newest().with_wall_clock(cluster.time(Instant::now()));
    let _ = trial.update(|known| Ok(known.with_installed(issuer)));
    let is_refused = catch_up(&trial.newest(), credential, bind);
    let learnt = trial.newest().configuration;
    if learnt.file.trust().has_issued(credential.certificate()) {
        let _ = cluster.update(|known| known.with_installed(issuer).merge(&learnt.offer()));
    }
    is_refused
}
