//! Spreads which disk each host of the cell runs on, for sources to log.
//!
//! Two hosts compare what they have heard when they connect, and each passes on whatever is news to it. None of it is
//! dated. A disk that a source has not heard of counts as new in a recovery, which can only cause a wait.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use statite_cluster::gossip::{DiskVersion, LANE, Message};
use statite_cluster::{ClusterFile, replace_file};
use statite_net::{Endpoint, HostId, Peer, ProcessId};
use statite_protocol::{DiskId, KnownDisks};

use crate::configuration::neighbours;
use crate::threads::{Spawner, Worker};

pub(crate) struct DiskGossip {
    own: ProcessId,
    disks: BTreeMap<HostId, DiskVersion>,
    /// The hosts whose disks have not been passed on yet.
    news: BTreeSet<HostId>,
}

impl DiskGossip {
    pub fn new(own: ProcessId, DiskId(disk): DiskId) -> Self {
        Self { own, disks: [(own.host, DiskVersion { generation: 0, disk })].into(), news: [own.host].into() }
    }

    /// Its peers heard of these at the time, and the others learn of them when they connect.
    pub fn recall(&mut self, stored: &DisksFile, file: &ClusterFile) {
        self.on_disks(stored.read().unwrap_or_default(), file);
        self.news = [self.own.host].into();
    }

    pub fn on_connected(&self, peer: Peer, endpoint: &mut Endpoint) {
        if matches!(peer, Peer::Host(_)) {
            let _ = endpoint.send(peer, LANE, Message::HaveDisks(self.hash()).encode());
        }
    }

    pub fn on_hash(&self, from: HostId, hash: u64, endpoint: &mut Endpoint) {
        if hash != self.hash() {
            let _ = endpoint.send(from, LANE, self.encode());
        }
    }

    /// A host that this one's configuration lacks is left out, so that no peer can fill its memory.
    pub fn on_disks(&mut self, disks: Vec<(HostId, DiskVersion)>, file: &ClusterFile) {
        let cell = self.own.cell;
        let usable = disks.into_iter().filter(|(host, _)| file.is_usable(host.in_cell(cell)));
        usable.for_each(|(host, heard)| self.learn(host, heard));
    }

    fn learn(&mut self, host: HostId, mut heard: DiskVersion) {
        let known = self.disks.get(&host).copied();
        if known >= Some(heard) {
            return;
        }
        if let Some(own) = known.filter(|own| host == self.own.host && own.disk != heard.disk) {
            heard = DiskVersion { generation: heard.generation.saturating_add(1), ..own };
        }
        if self.disks.insert(host, heard) != Some(heard) {
            self.news.insert(host);
        }
    }

    /// Compares again with everybody, since the new configuration may have hosts that were left out.
    pub fn on_reconfigured(&self, endpoint: &mut Endpoint) {
        Vec::from_iter(endpoint.peers()).into_iter().for_each(|peer| self.on_connected(peer, endpoint));
    }

    /// Neighbours that are down can keep the news of a host from arriving, so a source calls those that matter to it.
    pub fn call_unknown(&self, hosts: &[HostId], endpoint: &mut Endpoint) {
        hosts
            .iter()
            .filter(|host| !self.disks.contains_key(host))
            .for_each(|&host| _ = endpoint.connect(host));
    }

    /// Passes the news on. If there was any, returns all that is known.
    pub fn poll(&mut self, file: &ClusterFile, endpoint: &mut Endpoint) -> Option<KnownDisks> {
        if self.news.is_empty() {
            return None;
        }
        let message = bytes::Bytes::from(self.message(self.news.iter()));
        self.news.clear();
        let neighbours = neighbours(file, self.own).into_iter().map(|it| endpoint.peer_for(it));
        let peers: BTreeSet<_> =
            endpoint.peers().chain(neighbours).filter(|it| matches!(it, Peer::Host(_))).collect();
        peers.into_iter().for_each(|peer| _ = endpoint.send(peer, LANE, message.clone()));
        Some(self.disks.iter().map(|(&host, it)| (host, DiskId(it.disk))).collect())
    }

    pub fn encode(&self) -> Vec<u8> {
        self.message(self.disks.keys())
    }

    fn message<'a>(&self, hosts: impl Iterator<Item = &'a HostId>) -> Vec<u8> {
        Message::Disks(hosts.map(|&host| (host, self.disks[&host])).collect()).encode()
    }

    fn hash(&self) -> u64 {
        let hash = blake3::hash(&self.encode());
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

/// Keeps what has been heard across a restart. Otherwise hosts that are down would be forgotten, and would count as new
/// for every session that is made before they return.
pub(crate) struct DisksFile {
    path: PathBuf,
    /// Only the latest is written, however slow the disk is.
    unwritten: Arc<Mutex<Option<Vec<u8>>>>,
    worker: Worker,
}

impl DisksFile {
    pub fn new(directory: &Path, spawner: &Spawner) -> Self {
        Self {
            path: directory.join("disks"),
            unwritten: Arc::default(),
            worker: Worker::new("disks", spawner),
        }
    }

    /// Peers make up for a file that is missing or damaged. A wrong identity is that of no disk, and each host corrects
    /// its own.
    fn read(&self) -> Option<Vec<(HostId, DiskVersion)>> {
        let Message::Disks(disks) = Message::decode(&fs::read(&self.path).ok()?)? else { return None };
        Some(disks)
    }

    pub fn write(&mut self, bytes: Vec<u8>) {
        if self.unwritten.lock().replace(bytes).is_some() {
            return;
        }
        let (path, unwritten) = (self.path.clone(), self.unwritten.clone());
        self.worker.run(move || {
            let bytes = unwritten.lock().take().expect("each job has its own");
            if let Err(error) = replace_file(&path, &bytes, 0o600) {
                tracing::warn!(%error, "cannot record the other hosts' disks");
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOST: HostId = HostId(0);

    #[test]
    fn a_hosts_own_word_replaces_what_was_said_of_its_earlier_disk() {
        for (earlier, later) in [(1, 2), (2, 1)] {
            let mut peer = DiskGossip::new(HostId(1).into(), DiskId(9));
            let mut host = DiskGossip::new(HOST.into(), DiskId(later));
            let stale = DiskVersion { generation: 0, disk: earlier };
            peer.learn(HOST, stale);
            host.learn(HOST, stale);
            peer.learn(HOST, host.disks[&HOST]);
            peer.learn(HOST, stale);
            assert_eq!((peer.disks[&HOST].disk, host.disks[&HOST].disk), (later, later));
        }
    }
}
