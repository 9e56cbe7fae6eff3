//! Locks a station's directory, and ties it permanently to that station and its cluster.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};

use data_encoding::HEXLOWER;
use statite_cluster::ClusterFile;
use statite_net::{Fingerprint, StationId};
use statite_protocol::Initialization;
use statite_store::{Disk, RealDisk};

use crate::error::{StationError, at};

const OWNER: &str = "owner";
/// This empty file is there from a start on an empty directory until that is initialised.
const UNINITIALIZED: &str = "uninitialized";
/// This one is there from the initialisation of a new site until its first record.
const NEW_SITE: &str = "new-site";
/// This one is there from the station's addition until damage is found.
const FIRST_DISK: &str = "first-disk";
/// This one is there from a start on an empty or damaged directory until the station has made up for that.
pub(crate) const RECORDS_LOST: &str = "records-lost";
/// The extension of a file of records in which damage was found. It stays until an operator deletes it.
pub(crate) const DAMAGED: &str = "damaged";

pub(crate) struct Directory {
    pub path: PathBuf,
    /// Whether a station has run here before, so that there must be records.
    pub was_used: bool,
    /// As for a host, the name of an empty file says whose the directory is.
    owner: PathBuf,
    /// It holds the lock, which ends with the process.
    pub(crate) handle: File,
}

/// Closing is not enough: a child that another thread is starting shares the handle until it runs its program.
impl Drop for Directory {
    fn drop(&mut self) {
        _ = self.handle.unlock();
    }
}

impl Directory {
    /// Puts nothing in it.
    pub fn claim(path: &Path, own: StationId, cluster: &ClusterFile) -> Result<Self, StationError> {
        RealDisk.create_directory(path).map_err(at(path))?;
        let handle = File::open(path).map_err(at(path))?;
        handle.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => StationError::InUse(path.to_owned()),
            TryLockError::Error(cause) => at(path)(cause),
        })?;
        let (site, authority) = (HEXLOWER.encode(own.site.as_bytes()), cluster.authority.fingerprint());
        let owner = path.join(format!("station-{site}-{}-{authority}.{OWNER}", own.number));
        let mut directory = Self { path: path.to_owned(), was_used: false, owner, handle };
        for file in directory.files(OWNER)? {
            match parse_owner(&file) {
                None => return Err(StationError::OtherUse(file)),
                Some((_, authority)) if !cluster.every_authority().contains(&authority) => {
                    return Err(StationError::OtherCluster(file));
                }
                Some((found, _)) if found != own => {
                    return Err(StationError::OtherStation { path: path.to_owned(), found, own });
                }
                Some(_) => directory.was_used = true,
            }
        }
        Ok(directory)
    }

    /// Call it once a file of records is durable, so that a directory with an owner and no records has lost them.
    pub fn mark(&self) -> Result<(), StationError> {
        if !self.was_used {
            self.set_flag(RECORDS_LOST, true)?;
            self.set_initialization(Initialization::None)?;
            RealDisk.create(&self.owner).map_err(at(&self.owner))?;
        }
        self.sync()
    }

    pub fn initialization(&self) -> Result<Initialization, StationError> {
        let has = |name| self.has_flag(name);
        Ok(match () {
            () if has(UNINITIALIZED)? => Initialization::None,
            () if has(NEW_SITE)? => Initialization::OfNewSite,
            () if has(FIRST_DISK)? => Initialization::FirstDisk,
            () => Initialization::Done,
        })
    }

    pub fn set_initialization(&self, wanted: Initialization) -> Result<(), StationError> {
        for (name, meaning) in [
            (NEW_SITE, Initialization::OfNewSite),
            (FIRST_DISK, Initialization::FirstDisk),
            (UNINITIALIZED, Initialization::None),
        ] {
            self.set_flag(name, meaning == wanted)?;
        }
        self.sync()
    }

    pub fn has_flag(&self, name: &str) -> Result<bool, StationError> {
        self.path.join(name).try_exists().map_err(at(&self.path))
    }

    /// Makes or removes an empty file, and does not sync that.
    pub fn set_flag(&self, name: &str, is_set: bool) -> Result<(), StationError> {
        let path = self.path.join(name);
        if is_set {
            File::create(&path).map_err(at(&path))?;
        } else if path.try_exists().map_err(at(&path))? {
            fs::remove_file(&path).map_err(at(&path))?;
        }
        Ok(())
    }

    /// In the order of their names.
    pub fn files(&self, extension: &str) -> Result<Vec<PathBuf>, StationError> {
        let mut files = RealDisk.list(&self.path).map_err(at(&self.path))?;
        files.retain(|file| file.extension().is_some_and(|it| it == extension));
        files.sort();
        Ok(files)
    }

    pub fn has_kept_damage(&self) -> bool {
        self.files(DAMAGED).is_ok_and(|files| !files.is_empty())
    }

    pub fn sync(&self) -> Result<(), StationError> {
        self.handle.sync_all().map_err(at(&self.path))
    }
}

fn parse_owner(file: &Path) -> Option<(StationId, Fingerprint)> {
    let fields: Vec<_> = file.file_stem()?.to_str()?.split('-').collect();
    let ["station", site, number, authority] = fields[..] else { return None };
    let site = str::from_utf8(&HEXLOWER.decode(site.as_bytes()).ok()?).ok()?.parse().ok()?;
    Some((StationId { site, number: number.parse().ok()? }, authority.parse().ok()?))
}
