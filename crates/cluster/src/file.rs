//! The cluster file.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{fs, io};

use serde::{Deserialize, Serialize};
use statite_net::{
    AddressBook, Authority, Config, Credential, Endorsement, Fingerprint, Plane, ProcessId, Trust,
};
use statite_protocol::ProtocolVersion;
use statite_sky::{SiteName, SkyConfig, StationId};

use crate::apps::Apps;
use crate::revoked::Revoked;
use crate::services::Services;
use crate::signature_line::{self, SignedPart};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    /// Rises with each change that an operator applies. A file that has never been signed has none.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub version: u64,
    /// Every host and station must speak it. Only `statite cluster raise` changes it.
    #[serde(default, skip_serializing_if = "ProtocolVersion::is_first")]
    pub protocol: ProtocolVersion,
    /// The certificate that has signed every credential.
    pub authority: Authority,
    /// The authority that is replacing `authority`. Both are trusted meanwhile.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_authority: Option<Authority>,
    /// In the file in force, the authorities that rival versions have added. They are trusted too, but no version
    /// names more than two, so that signing one never vouches for what a rival added.
    #[serde(skip)]
    pub rival_authorities: Vec<Authority>,
    /// Each key's signature of the next, for hosts that have missed a replacement.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub endorsements: Vec<Endorsement>,
    /// When the sky's schedule begins, such as `"2027-01-04T09:00:00Z"`.
    #[serde(with = "statite_sky::input::time")]
    pub epoch: SystemTime,
    /// The largest IP packet to send. Smaller ones are used on a path that does not carry it.
    #[serde(default = "default_mtu")]
    pub mtu: u16,
    /// The local address from which clients and operators send, if it matters which.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bind: Option<SocketAddr>,
    /// By site, the local address from which its clients send instead.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub site_binds: BTreeMap<SiteName, SocketAddr>,
    #[serde(default, skip_serializing_if = "Revoked::is_empty")]
    pub revoked: Revoked,
    pub book: AddressBook,
    pub sky: SkyConfig,
    /// The outside services that apps may call, by name.
    #[serde(default, skip_serializing_if = "Services::is_empty")]
    pub services: Services,
    /// The HTTP API can create sessions only of these. No host deletes one that it has.
    #[serde(default, skip_serializing_if = "Apps::is_empty")]
    pub apps: Apps,
}

fn default_mtu() -> u16 {
    1500
}

fn is_zero(version: &u64) -> bool {
    *version == 0
}

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("cannot read {}: {cause}", path.display())]
    Read { path: PathBuf, cause: io::Error },
    #[error("cannot write {}: {cause}", path.display())]
    Write { path: PathBuf, cause: io::Error },
    #[error("{} is wrong: {problem}", path.display())]
    Wrong { path: PathBuf, problem: String },
}

impl ClusterFile {
    pub fn new(authority: Authority, epoch: SystemTime, book: AddressBook, sky: SkyConfig) -> Self {
        let (version, next_authority, rival_authorities, endorsements, bind, site_binds, revoked) =
            <_>::default();
        Self {
            version,
            protocol: ProtocolVersion::newest(),
            authority,
            next_authority,
            rival_authorities,
            endorsements,
            epoch,
            mtu: default_mtu(),
            bind,
            site_binds,
            revoked,
            book,
            sky,
            services: Services::new(),
            apps: Apps::new(),
        }
    }

    /// Reads the file without checking its signature.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        read(path).map(|(file, _)| file)
    }

    /// Writes the file without a signature.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        let text = toml::to_string(self).map_err(|error| wrong(path, error))?;
        fs::write(path, text).map_err(|cause| FileError::Write { path: path.to_owned(), cause })
    }

    pub fn trust(&self) -> Trust {
        let mut authorities: Vec<_> = self.authorities().cloned().collect();
        authorities.retain(|authority| !self.revoked.authorities.contains(&authority.fingerprint()));
        Trust {
            authorities,
            revoked_hosts: self.revoked.hosts.clone(),
            revoked_stations: self.revoked.stations.clone(),
            revoked_keys: self.revoked.credentials.clone(),
            retired: self.revoked.authorities.clone(),
            dials_only_retired: false,
            protocol: self.protocol.0,
        }
    }

    /// The authority that is replacing the other, or else the only one.
    pub fn newest_authority(&self) -> &Authority {
        self.next_authority.as_ref().unwrap_or(&self.authority)
    }

    /// Whether sessions can be placed on a process.
    pub fn is_usable(&self, process: ProcessId) -> bool {
        !self.revoked.hosts.contains(&process.host) && self.book.address(process, Plane::Live).is_some()
    }

    /// The stations that are listed and not revoked, in order.
    pub fn stations(&self) -> impl Iterator<Item = StationId> {
        self.book.stations.difference(&self.revoked.stations).copied()
    }

    pub fn stations_at(&self, site: SiteName) -> impl Iterator<Item = StationId> {
        self.stations().filter(move |station| station.site == site)
    }

    /// The settings of an endpoint in this cluster.
    pub fn endpoint(&self, bind: SocketAddr, plane: Plane, credential: Credential) -> Config {
        let config = Config::new(bind, plane, self.book.clone(), self.trust(), credential);
        Config { mtu: self.mtu, versions: crate::spoken_versions(), ..config }
    }

    /// The file as TOML, without the settings that are local to one machine.
    pub fn shared_text(&self) -> String {
        let shared = Self { bind: None, site_binds: BTreeMap::new(), ..self.clone() };
        toml::to_string(&shared).expect("what was read from TOML can be written to it")
    }

    /// The local settings, as TOML lines that may precede all others.
    pub(crate) fn local_text(&self) -> String {
        let site = |(site, bind): (&SiteName, _)| {
            format!("site_binds.{} = \"{bind}\"\n", toml::Value::from(&**site))
        };
        self.bind
            .map(|bind| format!("bind = \"{bind}\"\n"))
            .into_iter()
            .chain(self.site_binds.iter().map(site))
            .collect()
    }

    pub(crate) fn with_local_settings_of(&self, other: &Self) -> Self {
        Self { bind: other.bind, site_binds: other.site_binds.clone(), ..self.clone() }
    }

    /// The *layout* is every field but those named here, which are local or are merged from rival versions. So a new table
    /// is protected like the sky.
    pub fn with_layout_of(&self, other: &Self) -> Self {
        Self {
            version: self.version,
            protocol: self.protocol,
            authority: self.authority.clone(),
            next_authority: self.next_authority.clone(),
            rival_authorities: self.rival_authorities.clone(),
            endorsements: self.endorsements.clone(),
            revoked: self.revoked.clone(),
            ..other.with_local_settings_of(self)
        }
    }

    pub fn has_layout_of(&self, other: &Self) -> bool {
        self.with_layout_of(other) == *self
    }

    /// The current authorities and the retired ones.
    pub fn every_authority(&self) -> BTreeSet<Fingerprint> {
        self.authorities()
            .map(Authority::fingerprint)
            .chain(self.revoked.authorities.iter().copied())
            .collect()
    }

    fn authorities(&self) -> impl Iterator<Item = &Authority> {
        [&self.authority].into_iter().chain(&self.next_authority).chain(&self.rival_authorities)
    }
}

/// Also returns the part of it that claims to be signed.
pub(crate) fn read(path: &Path) -> Result<(ClusterFile, Option<SignedPart>), FileError> {
    let (text, signed) = signature_line::split(&read_text(path)?);
    let mut file: ClusterFile = toml::from_str(&text).map_err(|error| wrong(path, error))?;
    if file.protocol < ProtocolVersion::SEVEN && file.services.values().any(crate::Service::needs_version_7) {
        return Err(wrong(path, "`retrying_gateway` and `secret_part` need `statite cluster raise 7` first"));
    }
    file.sky.embed_files(path.parent().unwrap_or(path)).map_err(|error| wrong(path, error))?;
    Ok((file, signed))
}

/// Without the byte-order mark and the carriage returns that an editor may have added.
pub(crate) fn read_text(path: &Path) -> Result<String, FileError> {
    let text = fs::read_to_string(path).map_err(|cause| FileError::Read { path: path.to_owned(), cause })?;
    Ok(text.trim_start_matches('\u{feff}').replace("\r\n", "\n"))
}

pub(crate) fn wrong(path: &Path, problem: impl Display) -> FileError {
    FileError::Wrong { path: path.to_owned(), problem: problem.to_string() }
}
