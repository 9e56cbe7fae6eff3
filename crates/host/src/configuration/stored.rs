//! The configuration, the reserved layout, operators' notices, peers' keys and the agreed time, as stored on a host's
//! disk. Other hosts have them too, so an unreadable file is passed over.

use std::path::PathBuf;
use std::time::SystemTime;
use std::{fs, io};

use serde::Serialize;
use serde::de::DeserializeOwned;
use statite_cluster::gossip::Message;
use statite_cluster::{Configuration, FileError, LayoutOrigin, Signed, replace_file};
use statite_net::Fingerprint;

use super::catch_up::DiskIds;
use super::contact::KnownPeers;
use super::notices::Notices;

const CONFIGURATION: &str = "configuration";
const RESERVATION: &str = "reserved-layout";
const NOTICES: &str = "notices";
const KNOWN_PEERS: &str = "known-peers";
const DISK_IDS: &str = "disk-ids";
const TIME: &str = "agreed-time";

pub(crate) struct Stored {
    /// The log's and the bases'. Each has the configuration, since a host runs without a base disk that is not mounted.
    directories: [PathBuf; 2],
    /// What was last written, so that it is not written twice.
    saved: Vec<Signed>,
}

impl Stored {
    pub fn new(directories: [PathBuf; 2]) -> Self {
        Self { directories, saved: Vec::new() }
    }

    /// The cluster file, brought up to date with what was learnt before the restart.
    pub fn recall(&self, file: Configuration) -> Configuration {
        let recalled =
            self.paths(CONFIGURATION).iter().fold(file.clone(), |known, path| known.recall_from(path));
        if recalled.stamp.version > file.stamp.version {
            tracing::info!(
                version = recalled.stamp.version,
                "the stored configuration is newer than the cluster file"
            );
        }
        recalled
    }

    /// Fails unless both directories have it. One that fails does not keep it from the other.
    pub fn save(&mut self, configuration: &Configuration) -> Result<(), FileError> {
        let offer = configuration.offer();
        if offer != self.saved {
            let (bytes, paths) = (Message::Offer(offer.clone()).encode(), self.paths(CONFIGURATION));
            let outcomes: Vec<_> = paths.iter().map(|path| replace_file(path, &bytes, 0o600)).collect();
            outcomes.into_iter().collect::<Result<(), _>>()?;
            self.saved = offer;
        }
        Ok(())
    }

    /// Otherwise a directory that lacks what the other has would get it only with the next change. A file that cannot
    /// be read now may be the newer one, so nothing is written then.
    pub fn save_if_copies_differ(&mut self, configuration: &Configuration) -> Result<(), FileError> {
        let read = |path: &PathBuf| fs::read(path).map_err(|error| error.kind());
        let copies: Vec<_> = self.paths(CONFIGURATION).iter().map(read).collect();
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
        self.paths(name).iter().try_for_each(|path| replace_file(path, &bytes, 0o600))
    }

    fn json_copies<T: DeserializeOwned>(&self, name: &str) -> impl Iterator<Item = T> {
        self.paths(name).into_iter().filter_map(|path| serde_json::from_slice(&fs::read(path).ok()?).ok())
    }

    fn paths(&self, name: &str) -> Vec<PathBuf> {
        let mut paths = Vec::from_iter(self.directories.iter().map(|it| it.join(name)));
        paths.dedup();
        paths
    }

    fn time_path(&self) -> PathBuf {
        self.directories[1].join(TIME)
    }

    pub fn time(&self) -> Option<SystemTime> {
        let text = fs::read_to_string(self.time_path()).ok()?;
        humantime_serde::re::humantime::parse_rfc3339(&text).ok()
    }

    pub fn save_time(&self, time: SystemTime) -> Result<(), FileError> {
        let text = humantime_serde::re::humantime::format_rfc3339_seconds(time).to_string();
        replace_file(&self.time_path(), text.as_bytes(), 0o600)
    }
}
