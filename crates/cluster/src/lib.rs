//! The cluster file: all that a client, an operator or a host must know in advance. It holds no secret.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io::Write;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Instant, SystemTime};
use std::{fs, io};

use serde::{Deserialize, Serialize};
use statite_net::{AddressBook, Authority, Config, Credential, Plane, Trust};
use statite_sky::{SiteName, Sky, SkyConfig, SkyTime};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    /// The certificate that has signed every credential.
    pub authority: Authority,
    /// When the sky's schedule begins, such as `"2027-01-04T09:00:00Z"`.
    #[serde(with = "humantime_serde")]
    pub epoch: SystemTime,
    /// The largest IP packet that every path carries.
    #[serde(default = "default_mtu")]
    pub mtu: u16,
    /// The local address from which clients and operators send, if it matters which.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bind: Option<SocketAddr>,
    /// By site, the local address from which its clients send instead.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub site_binds: BTreeMap<SiteName, SocketAddr>,
    pub book: AddressBook,
    pub sky: SkyConfig,
}

fn default_mtu() -> u16 {
    1500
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
        Self { authority, epoch, mtu: default_mtu(), bind: None, site_binds: BTreeMap::new(), book, sky }
    }

    pub fn load(path: &Path) -> Result<Self, FileError> {
        let mut file: Self = toml::from_str(&read(path)?).map_err(|error| wrong(path, error))?;
        file.sky.embed_files(path.parent().unwrap_or(path)).map_err(|error| wrong(path, error))?;
        Ok(file)
    }

    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        let text = toml::to_string(self).map_err(|error| wrong(path, error))?;
        fs::write(path, text).map_err(|cause| FileError::Write { path: path.to_owned(), cause })
    }

    pub fn trust(&self) -> Trust {
        self.authority.clone().into()
    }

    /// The settings of an endpoint in this cluster.
    pub fn endpoint(&self, bind: SocketAddr, plane: Plane, credential: Credential) -> Config {
        let config = Config::new(bind, plane, self.book.clone(), self.trust(), credential);
        Config { mtu: self.mtu, ..config }
    }
}

/// A cluster file with its sky built. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Cluster {
    pub file: Arc<ClusterFile>,
    pub sky: Arc<Sky>,
    /// The wall clock is read once, so a later jump does not move the sky.
    read_at: (Instant, SystemTime),
}

impl Cluster {
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let file = ClusterFile::load(path)?;
        let sky = file.sky.build().map_err(|error| wrong(path, error))?;
        Ok(Self::new(file, sky))
    }

    /// For a caller that has already built `file.sky`.
    pub fn new(file: ClusterFile, sky: impl Into<Arc<Sky>>) -> Self {
        Self { file: Arc::new(file), sky: sky.into(), read_at: (Instant::now(), SystemTime::now()) }
    }

    /// Zero until the epoch.
    pub fn sky_time(&self, at: Instant) -> SkyTime {
        let (instant, wall) = self.read_at;
        (wall + at.saturating_duration_since(instant)).duration_since(self.file.epoch).unwrap_or_default()
    }

    /// The settings of a client's or an operator's endpoint. `bind` overrides the file's.
    pub fn caller(&self, bind: Option<SocketAddr>, credential: Credential) -> Config {
        let any = match self.file.book.hosts.first() {
            Some(host) if host.live.is_ipv6() => (Ipv6Addr::UNSPECIFIED, 0).into(),
            _ => (Ipv4Addr::UNSPECIFIED, 0).into(),
        };
        let at_site = credential.grant().and_then(|grant| self.file.site_binds.get(&grant.site).copied());
        self.file.endpoint(bind.or(at_site).or(self.file.bind).unwrap_or(any), Plane::Live, credential)
    }
}

/// Reads a [`Credential`] or a [`ClusterKey`](statite_net::ClusterKey) from its one-line file, and makes
/// that private if a copy or an editor has left it open to others.
pub fn read_secret<T: FromStr<Err: Display>>(path: &Path) -> Result<T, FileError> {
    let secret = read(path)?.parse().map_err(|error| wrong(path, error))?;
    let mode = fs::metadata(path).ok().filter(fs::Metadata::is_file).map_or(0, |it| it.permissions().mode());
    // A file that belongs to somebody else can be read only because they chose to share it with a group.
    if mode & 0o077 != 0
        && let Err(error) = fs::set_permissions(path, fs::Permissions::from_mode(mode & 0o700))
        && mode & 0o007 != 0
    {
        tracing::warn!(path = %path.display(), %error, "anybody can read this secret; run `chmod 600` on it");
    }
    Ok(secret)
}

/// Writes one to a file that only its owner can read, replacing any that was there.
pub fn write_secret(path: &Path, secret: &impl Display) -> Result<(), FileError> {
    // An existing file would keep its permissions. If it cannot be removed, creating it says why.
    let _ = fs::remove_file(path);
    let file = fs::OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
    file.and_then(|mut file| file.write_all(format!("{secret}\n").as_bytes()))
        .map_err(|cause| FileError::Write { path: path.to_owned(), cause })
}

fn read(path: &Path) -> Result<String, FileError> {
    fs::read_to_string(path).map_err(|cause| FileError::Read { path: path.to_owned(), cause })
}

fn wrong(path: &Path, problem: impl Display) -> FileError {
    FileError::Wrong { path: path.to_owned(), problem: problem.to_string() }
}

#[cfg(test)]
mod tests {
    use statite_net::{AddressRule, ClusterKey};

    use super::*;

    #[test]
    fn files_read_back_as_written_and_secrets_are_private() {
        let (directory, key) = (tempfile::tempdir().unwrap(), ClusterKey::generate());
        let rule =
            AddressRule { base: [127, 1, 0, 1].into(), count: 9, cells: 2, live_port: 1, bulk_port: 2 };
        let file = ClusterFile::new(
            key.authority(),
            SystemTime::now(),
            AddressBook::following(rule),
            <_>::default(),
        );
        let path = directory.path().join("file");
        file.save(&path).unwrap();
        assert_eq!(ClusterFile::load(&path).unwrap(), file);

        write_secret(&path, &key).unwrap();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
        read_secret::<ClusterKey>(&path).unwrap();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        assert_eq!(read_secret::<ClusterKey>(&path).unwrap().authority(), key.authority());
        assert!(read_secret::<Credential>(&path).unwrap_err().to_string().contains("not a token"));
    }
}
