//! The configuration, the reserved layout, operators' notices, peers' keys and the agreed time, as stored on a host's
//! disk. Other hosts have them too, so an unreadable file is passed over.

use std::io;
use std::path::PathBuf;
use std::time::SystemTime;

use serde::Serialize;
use serde::de::DeserializeOwned;
use statite_cluster::gossip::Message;
use statite_cluster::{Configuration, FileError, LayoutOrigin, Signed};
use statite_net::Fingerprint;
use statite_store::PendingCalls;

use super::catch_up::DiskIds;
use super::contact::KnownPeers;
use super::directory::Directory;
use super::notices::Notices;

const CONFIGURATION: &str = "configuration";
const RESERVATION: &str = "reserved-layout";
const NOTICES: &str = "notices";
const KNOWN_PEERS: &str = "known-peers";
const DISK_IDS: &str = "disk-ids";
const TIME: &str = "agreed-time";

pub(crate) struct Stored {
    /// The log's and the bases', which may be one. Each has the configuration, since a host runs without a base disk that
    /// is not mounted.
    directories: Vec<Directory>,
    /// What was last written, so that it is not written twice.
    saved: Vec<Signed>,
}

impl Stored {
    pub fn new(directories: [PathBuf; 2]) -> Self {
        let mut paths = Vec::from(directories);
        paths.dedup();
        Self { directories: paths.into_iter().map(Directory::new).collect(), saved: Vec::new() }
    }

    /// From now on, calls to the log's directory and to the bases' count among these.
    pub fn count_calls_in(&mut self, calls: [&PendingCalls; 2]) {
        for (directory, calls) in self.directories.iter_mut().rev().zip(calls.into_iter().rev()) {
            directory.calls = calls.clone();
        }
    }

    /// The cluster file, brought up to date with what was learnt before the restart.
    pub fn recall(&self, file: Configuration) -> Configuration {
        if self.has_lost_configuration(&file)
            && let Some(mut disks) = self.disk_ids()
        {
            disks.lose_configuration();
            if let Err(error) = self.save_disk_ids(&disks) {
                tracing::warn!(%error, "cannot record that the stored configuration is lost");
            }
        }
        let recalled = self
            .directories
            .iter()
            .fold(file.clone(), |known, it| known.recall_from(&it.path.join(CONFIGURATION)));
        if recalled.stamp.version > file.stamp.version {
            tracing::info!(
                version = recalled.stamp.version,
                "the stored configuration is newer than the cluster file"
            );
        }
        recalled
    }

    /// Damage to every copy has cost as much as an empty disk.
    fn has_lost_configuration(&self, file: &Configuration) -> bool {
        let paths = self.directories.iter().map(|it| it.path.join(CONFIGURATION));
        let (intact, damaged): (Vec<_>, Vec<_>) = paths.partition(|it| file.try_recall_from(it).is_ok());
        !damaged.is_empty() && !intact.iter().any(|it| it.exists())
    }

    /// Fails unless both directories have it. One that fails does not keep it from the other.
    pub fn save(&mut self, configuration: &Configuration) -> Result<(), FileError> {
        let offer = configuration.offer();
        if offer != self.saved {
            let bytes = Message::Offer(offer.clone()).encode();
            let outcomes: Vec<_> =
                self.directories.iter().map(|it| it.replace(CONFIGURATION, bytes.clone())).collect();
            outcomes.into_iter().collect::<Result<(), _>>()?;
            self.saved = offer;
        }
        Ok(())
    }

    /// Otherwise a directory that lacks what the other has would get it only with the next change. A file that cannot
    /// be read now may be the newer one, so nothing is written then.
    pub fn save_if_copies_differ(&mut self, configuration: &Configuration) -> Result<(), FileError> {
        let read = |it: &Directory| it.read(CONFIGURATION).map_err(|error| error.kind());
        let copies: Vec<_> = self.directories.iter().map(read).collect();
        let are_readable = copies.iter().all(|it| matches!(it, Ok(_) | Err(io::ErrorKind::NotFound)));
        if are_readable && copies.first() != copies.last() { self.save(configuration) } else { Ok(()) }
    }

    /// The latest that was made under this authority.
    pub fn reservation(&self, authority: Fingerprint) -> Option<LayoutOrigin> {
        let copies = self.json_copies::<(Fingerprint, _)>(RESERVATION);
        copies.filter(|(under, _)| *under == authority).map(|(_, layout)| layout).max()
    }

    pub fn save_reservation(&self, authority: Fingerprint, layout: LayoutOrigin) -> Result<(), FileError> {
        self.save_json(RESERVATION, &(authority, layout))
    }

    pub fn notices(&self) -> Notices {
        self.json_copies::<Notices>(NOTICES).max_by_key(|it| it.serial).unwrap_or_default()
    }

    pub fn save_notices(&self, notices: &Notices) -> Result<(), FileError> {
        self.save_json(NOTICES, notices)
    }

    pub fn known_peers(&self) -> Option<KnownPeers> {
        self.json_copies(KNOWN_PEERS).next()
    }

    pub fn save_known_peers(&self, peers: &KnownPeers) -> Result<(), FileError> {
        self.save_json(KNOWN_PEERS, peers)
    }

    pub fn disk_ids(&self) -> Option<DiskIds> {
        self.json_copies(DISK_IDS).next()
    }

    pub fn save_disk_ids(&self, disks: &DiskIds) -> Result<(), FileError> {
        self.save_json(DISK_IDS, disks)
    }

    fn save_json(&self, name: &str, value: &impl Serialize) -> Result<(), FileError> {
        let bytes = serde_json::to_vec(value).expect("its maps have numbers as keys");
        self.directories.iter().try_for_each(|it| it.replace(name, bytes.clone()))
    }

    fn json_copies<T: DeserializeOwned>(&self, name: &str) -> impl Iterator<Item = T> {
        self.directories.iter().filter_map(|it| serde_json::from_slice(&it.read(name).ok()?).ok())
    }

    fn base_directory(&self) -> &Directory {
        self.directories.last().expect("there are one or two")
    }

    pub fn time(&self) -> Option<SystemTime> {
        let text = String::from_utf8(self.base_directory().read(TIME).ok()?).ok()?;
        humantime_serde::re::humantime::parse_rfc3339(&text).ok()
    }

    pub fn save_time(&self, time: SystemTime) -> Result<(), FileError> {
        let text = humantime_serde::re::humantime::format_rfc3339_seconds(time).to_string();
        self.base_directory().replace(TIME, text.into_bytes())
    }
}
