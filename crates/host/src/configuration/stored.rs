//! The configuration and the agreed time, as stored on a host's disk. Any peer can supply both again, so an
//! unreadable file only causes a warning.

use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{fs, io};

use statite_cluster::gossip::Message;
use statite_cluster::{Configuration, FileError, Signed, replace_file};

const CONFIGURATION: &str = "configuration";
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
        let recalled = self.configuration_paths().iter().fold(file.clone(), |known, path| {
            recall_from(path, &known).unwrap_or_else(|problem| {
                tracing::warn!(problem, path = %path.display(), "ignored the stored configuration");
                known
            })
        });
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
            let (bytes, paths) = (Message::Offer(offer.clone()).encode(), self.configuration_paths());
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
        let copies: Vec<_> = self.configuration_paths().iter().map(read).collect();
        let are_readable = copies.iter().all(|it| matches!(it, Ok(_) | Err(io::ErrorKind::NotFound)));
        if are_readable && copies.first() != copies.last() { self.save(configuration) } else { Ok(()) }
    }

    fn configuration_paths(&self) -> Vec<PathBuf> {
        let mut paths = Vec::from_iter(self.directories.iter().map(|it| it.join(CONFIGURATION)));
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

fn recall_from(path: &Path, known: &Configuration) -> Result<Configuration, String> {
    match fs::read(path).map(|bytes| Message::decode(&bytes)) {
        Ok(Some(Message::Offer(versions))) => known.recall(versions).map_err(|it| it.to_string()),
        Ok(_) => Err("it is damaged".into()),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(known.clone()),
        Err(error) => Err(error.to_string()),
    }
}
