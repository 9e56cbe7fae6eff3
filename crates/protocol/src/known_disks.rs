//! The identities of hosts' disks, which logs and bases of format 3 may hold. Nothing uses them, but they must be read.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::HostId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DiskId(pub u64);

/// Cheap to clone, and to compare with a clone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownDisks(Arc<BTreeMap<HostId, DiskId>>);

impl KnownDisks {
    pub(crate) fn add(&mut self, newer: &Self) {
        Arc::make_mut(&mut self.0).extend(newer.0.iter());
    }
}

impl FromIterator<(HostId, DiskId)> for KnownDisks {
    fn from_iter<T: IntoIterator<Item = (HostId, DiskId)>>(disks: T) -> Self {
        Self(Arc::new(disks.into_iter().collect()))
    }
}
