//! Reads the configuration that a host or a station has stored: an offer, as gossip would send it.

use std::path::Path;
use std::{fs, io};

use crate::Configuration;
use crate::gossip::Message;

impl Configuration {
    /// As [`recall`](Self::recall), from a file. Hosts have the configuration too, so an unreadable file is passed over.
    pub fn recall_from(&self, path: &Path) -> Self {
        self.try_recall_from(path).unwrap_or_else(|problem| {
            tracing::warn!(problem, path = %path.display(), "ignored the stored configuration");
            self.clone()
        })
    }

    /// Fails if the file is there, and cannot be used.
    pub fn try_recall_from(&self, path: &Path) -> Result<Self, String> {
        match fs::read(path).map(|bytes| Message::decode(&bytes)) {
            Ok(Some(Message::Offer(versions))) => self.recall(versions).map_err(|it| it.to_string()),
            Ok(_) => Err("it is damaged".into()),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(self.clone()),
            Err(error) => Err(error.to_string()),
        }
    }
}
