//! Whether this station's configuration covers for a host that is on an old disk.
//!
//! A bare majority of the hosts confirms a change once one station has stored it. That copy is lost if the station is
//! emptied, or revoked while it is silent. It is no longer needed once more than a bare majority has had the same version,
//! since that version then has every change that was confirmed before.

use std::collections::BTreeSet;
use std::fs;

use parking_lot::Mutex;
use statite_cluster::{Cluster, Heard, Quorum, Stamp, replace_file};
use statite_net::{HostId, StationId};
use statite_terminal::Uplink;

use crate::directory::Directory;

pub(crate) const FILE: &str = "answers-for";

/// The revoked stations that had no confirmed change which is now lost. It is `None` if this station may have had one.
#[derive(Default)]
pub(crate) struct AnswersFor {
    known: Mutex<Option<BTreeSet<StationId>>>,
    stored: Mutex<Option<BTreeSet<StationId>>>,
}

impl AnswersFor {
    pub fn load(&self, directory: &Directory) {
        let text = fs::read_to_string(directory.path.join(FILE)).ok();
        let stations: Option<BTreeSet<StationId>> =
            text.map(|text| text.lines().filter_map(|it| it.parse().ok()).collect());
        (*self.known.lock(), *self.stored.lock()) = (stations.clone(), stations);
    }

    pub fn get(&self) -> Option<BTreeSet<StationId>> {
        self.known.lock().clone()
    }

    /// Nothing that this station has stored is lost.
    pub fn include_itself(&self) {
        self.known.lock().get_or_insert_default();
    }

    pub fn include(&self, revoked: &BTreeSet<StationId>) {
        if let Some(known) = &mut *self.known.lock() {
            known.extend(revoked);
        }
    }

    /// A failure only makes a restart compare again.
    pub fn store(&self, directory: &Directory) {
        let Some(known) = self.get().filter(|it| self.stored.lock().as_ref() != Some(it)) else { return };
        let text = Vec::from_iter(known.iter().map(ToString::to_string)).join("\n");
        if replace_file(&directory.path.join(FILE), text.as_bytes(), 0o600).is_ok() {
            *self.stored.lock() = Some(known);
        }
    }
}

/// Collects the hosts that have reported one version, as they pass.
pub(crate) struct Comparison {
    stamp: Stamp,
    quorum: Quorum,
    agreeing: Heard,
}

impl Comparison {
    pub fn with(Cluster { configuration, .. }: &Cluster) -> Self {
        Self { stamp: configuration.stamp, quorum: configuration.quorum(), agreeing: Heard::default() }
    }

    /// Returns whether the present reports complete it.
    pub fn take(&mut self, uplink: &Uplink, revoked: &BTreeSet<HostId>) -> bool {
        let mut has_grown = false;
        for (&host, _) in uplink.reported().iter().filter(|(_, it)| **it == self.stamp) {
            has_grown |= self.agreeing.add(host, uplink.is_in_doubt(host));
        }
        has_grown && self.quorum.needs_no_other_host(&self.agreeing, revoked)
    }
}
