//! The first disk that each host has named to this station.
//!
//! A host that starts on an empty disk learns from this that it has run before, even if every host that knew it is emptied
//! or silent.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;

use parking_lot::Mutex;
use statite_cluster::gossip::DiskId;
use statite_cluster::replace_file;
use statite_net::HostId;

use crate::directory::Directory;

const FILE: &str = "hosts-disks";

#[derive(Default)]
pub(crate) struct FirstDisks {
    /// It only grows.
    pub known: Arc<Mutex<BTreeMap<HostId, DiskId>>>,
    stored: Mutex<usize>,
}

impl FirstDisks {
    /// A file that cannot be read is passed over, since the hosts' neighbours remember the same.
    pub fn load(&self, directory: &Directory) {
        let bytes = fs::read(directory.path.join(FILE)).unwrap_or_default();
        let known: BTreeMap<_, _> = postcard::from_bytes(&bytes).unwrap_or_default();
        (*self.stored.lock(), *self.known.lock()) = (known.len(), known);
    }

    pub fn store(&self, directory: &Directory) {
        if self.known.lock().len() == *self.stored.lock() {
            return;
        }
        let known = self.known.lock().clone();
        let bytes = postcard::to_stdvec(&known).expect("a map knows its length");
        if replace_file(&directory.path.join(FILE), &bytes, 0o600).is_ok() {
            *self.stored.lock() = known.len();
        }
    }
}
