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
    directory: PathBuf,
    /// What was last written, so that it is not written twice.
    saved: Vec<Signed>,
}

impl Stored {
    pub fn new(directory: &Path) -> Self {
        Self { directory: directory.to_owned(), saved: Vec::new() }
    }

    /// The cluster file, brought up to date with what was learnt before the restart.
    pub fn recall(&self, file: Configuration) -> Configuration {
        let recall =
            || match fs::read(self.directory.join(CONFIGURATION)).map(|bytes| Message::decode(&bytes)) {
                Ok(Some(Message::Offer(versions))) => {
                    file.recall(versions).map(Some).map_err(|it| it.to_string())
                }
                Ok(_) => Err("it is damaged".into()),
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
                Err(error) => Err(error.to_string()),
            };
        let recalled =
            recall().inspect_err(|problem| tracing::warn!(problem, "ignored the stored configuration"));
        let recalled = recalled.ok().flatten().unwrap_or_else(|| file.clone());
        if recalled.stamp.version > file.stamp.version {
            tracing::info!(
                version = recalled.stamp.version,
                "the stored configuration is newer than the cluster file"
            );
        }
        recalled
    }

    pub fn save(&mut self, configuration: &Configuration) -> Result<(), FileError> {
        let offer = configuration.offer();
        if offer != self.saved {
            replace_file(
                &self.directory.join(CONFIGURATION),
                &Message::Offer(offer.clone()).encode(),
                0o600,
            )?;
            self.saved = offer;
        }
        Ok(())
    }

    pub fn time(&self) -> Option<SystemTime> {
        let text = fs::read_to_string(self.directory.join(TIME)).ok()?;
        humantime_serde::re::humantime::parse_rfc3339(&text).ok()
    }

    pub fn save_time(&self, time: SystemTime) -> Result<(), FileError> {
        let text = humantime_serde::re::humantime::format_rfc3339_seconds(time).to_string();
        replace_file(&self.directory.join(TIME), text.as_bytes(), 0o600)
    }
}
