//! Where deployed apps are kept.
//!
//! Each app puts the hosts in an order of its own, by rendezvous hashing, and the first few that answer keep it. So any
//! operator can find it from its hash alone, its copies are spread over the planes, and a change of the book moves few.

use std::collections::BTreeMap;

use bytes::Bytes;
use statite_cluster::ClusterFile;
use statite_net::{HostId, ProcessId};

use super::{Call, Operator, OperatorError, Reply, done};

/// With a third of all disks lost for good, an app is lost with a chance of two in 10⁸.
const KEEPERS: usize = 16;

impl Operator {
    /// Has an app's keepers store it in every cell, until it is [removed](Self::undeploy). Returns each process that was
    /// tried, in order. Set [`assets`](Self::assets) first.
    pub fn deploy(&mut self, bundle: &Bytes) -> Vec<(ProcessId, Result<(), OperatorError>)> {
        let hash = blake3::hash(bundle).into();
        let (mut untried, mut outcomes, mut lacking) =
            (ranked_for(hash, &self.cluster.file).into_iter(), Vec::new(), KEEPERS);
        while lacking > 0 && untried.len() > 0 {
            let processes = self.processes_of(untried.by_ref().take(lacking), None);
            let mut results = Vec::from_iter(processes.iter().copied().zip(self.upload(&processes, bundle)));
            let holding = Vec::from_iter(results.iter_mut().filter(|(_, result)| result.is_ok()));
            let replies =
                self.call_each(&Vec::from_iter(holding.iter().map(|it| it.0)), &Call::KeepBundle(hash));
            holding.into_iter().zip(replies).for_each(|((it, result), reply)| *result = done(it.host, reply));

            let hosts = results.chunk_by(|one, other| one.0.host == other.0.host);
            lacking -= hosts.filter(|cells| cells.iter().all(|(_, result)| result.is_ok())).count();
            // The next hosts would refuse the app for the same reason.
            let is_refused = results.iter().any(|(_, it)| matches!(it, Err(OperatorError::Refused { .. })));
            outcomes.extend(results);
            if is_refused && lacking == KEEPERS {
                break;
            }
        }
        outcomes.sort_by_key(|&(process, _)| process);
        outcomes
    }

    /// Lets hosts delete an app once their sessions no longer use it. Returns those that did not answer.
    pub fn undeploy(&mut self, hash: [u8; 32]) -> Vec<ProcessId> {
        let mut everybody = self.unrevoked_processes();
        let told = self.tell_each(&everybody, &Call::ReleaseBundle(hash));
        everybody.retain(|it| told.binary_search(it).is_err());
        everybody
    }

    /// The name of each deployed app and its hash, with the processes that have all of it.
    pub fn deployed(&mut self) -> BTreeMap<(String, [u8; 32]), Vec<ProcessId>> {
        let (everybody, mut apps) = (self.unrevoked_processes(), BTreeMap::<_, Vec<_>>::new());
        for (&process, reply) in everybody.iter().zip(self.call_each(&everybody, &Call::KeptBundles)) {
            let Ok(Reply::KeptBundles(kept)) = reply else { continue };
            kept.into_iter().for_each(|app| apps.entry(app).or_default().push(process));
        }
        apps
    }

    /// One process that has all of an app, and then others that probably do. It is empty if none that answers has it.
    ///
    /// An app that was never deployed is only with its sessions.
    pub fn holders_of(&mut self, hash: [u8; 32]) -> Vec<ProcessId> {
        let keepers = self.processes_of(keepers_of(hash, &self.cluster.file), None);
        let places: [&dyn Fn(&Self) -> _; 3] =
            [&|_| keepers.clone(), &Self::processes_over_sites, &Self::unrevoked_processes];
        let mut asked = Vec::new();
        for place in places {
            let mut hosts: Vec<_> = place(self);
            hosts.retain(|it| !asked.contains(it));
            let mut found =
                self.first_to_reply(&hosts, &Call::HasBundle(hash), 1, |it| *it == Reply::HasBundle(true));
            if !found.is_empty() {
                found.extend(Vec::from_iter(keepers.iter().filter(|it| !found.contains(it))));
                return found;
            }
            asked.extend(hosts);
        }
        Vec::new()
    }
}

/// The hosts that should keep an app, in order.
pub fn keepers_of(app: [u8; 32], file: &ClusterFile) -> Vec<HostId> {
    ranked_for(app, file).into_iter().take(KEEPERS).collect()
}

fn ranked_for(app: [u8; 32], file: &ClusterFile) -> Vec<HostId> {
    let mut hosts = file.book.host_ids();
    hosts.retain(|host| !file.revoked.hosts.contains(host));
    hosts.sort_by_cached_key(|host| *blake3::keyed_hash(&app, &host.0.to_le_bytes()).as_bytes());
    hosts
}
