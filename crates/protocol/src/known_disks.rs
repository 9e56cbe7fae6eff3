//! Which disk each host runs on.
//!
//! An empty disk answers a census as one that never held the session. So a serving source logs the disks that it has
//! heard of. Whatever came after the end of a log came after those disks were made, and they can speak for it. No
//! other disk can, whatever any clock says of its age.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::HostId;

/// Drawn at random when a log directory is first used. The lower half changes whenever it has lost records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DiskId(pub u64);

/// Cheap to clone, and to compare with a clone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownDisks(Arc<BTreeMap<HostId, DiskId>>);

impl KnownDisks {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn of(&self, host: HostId) -> Option<DiskId> {
        self.0.get(&host).copied()
    }

    /// Those that `other` lacks.
    pub(crate) fn beyond(&self, other: &Self) -> Self {
        self.iter().filter(|&(host, disk)| other.of(host) != Some(disk)).collect()
    }

    /// Those of these hosts that are the directories which `other` has, after a loss of records.
    pub(crate) fn damaged_since(&self, other: &Self, hosts: &[HostId]) -> Self {
        let is_damaged = |disk: DiskId, before: DiskId| disk != before && disk.0 >> 32 == before.0 >> 32;
        let disks = hosts.iter().filter_map(|&host| Some((host, self.of(host)?)));
        disks.filter(|&(host, disk)| other.of(host).is_some_and(|before| is_damaged(disk, before))).collect()
    }

    /// Each replaces its host's earlier disk, which has missed whatever the host has done since.
    pub(crate) fn add(&mut self, newer: &Self) {
        Arc::make_mut(&mut self.0).extend(newer.iter());
    }

    fn iter(&self) -> impl Iterator<Item = (HostId, DiskId)> {
        self.0.iter().map(|(&host, &disk)| (host, disk))
    }
}

impl FromIterator<(HostId, DiskId)> for KnownDisks {
    fn from_iter<T: IntoIterator<Item = (HostId, DiskId)>>(disks: T) -> Self {
        Self(Arc::new(disks.into_iter().collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A disk that has only lost records may still speak for a session, and one that was replaced may not.
    #[test]
    fn a_disk_counts_as_damaged_only_if_it_is_the_same_directory() {
        let disks = |ids: [u64; 3]| KnownDisks::from_iter((0..).map(HostId).zip(ids.map(DiskId)));
        let damaged = disks([1, 2, 1 << 32]).damaged_since(&disks([1; 3]), &[0, 1, 2].map(HostId));
        assert_eq!(Vec::from_iter(damaged.iter()), [(HostId(1), DiskId(2))]);
    }
}
