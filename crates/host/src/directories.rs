//! Locks a process's data directories, and ties them permanently to one cell.

use std::path::{Path, PathBuf};
use std::{fs, io};

use statite_sky::CellId;
use statite_store::{Disk, RealDisk};

use crate::{HostConfig, HostError};

/// An empty file, named with this prefix and a cell's number, marks the directory. Unlike contents, a name
/// cannot be half written.
const MARK: &str = "cell-";

/// Two processes writing one log would destroy it. The locks end with the process, however it ends. Also
/// returns the canonical paths, so that the store can tell whether the two directories are the same.
pub(crate) fn claim(config: &HostConfig) -> Result<([PathBuf; 2], Vec<fs::File>), HostError> {
    let failed = |path: &Path, cause| HostError::Lock { path: path.to_owned(), cause };
    let make = |path: &Path| {
        RealDisk
            .create_directory(path)
            .and_then(|()| path.canonicalize())
            .map_err(|cause| failed(path, cause))
    };
    let directories = [make(&config.log_directory)?, make(&config.base_directory)?];
    let distinct = if directories[0] == directories[1] { &directories[..1] } else { &directories[..] };

    let (cell, mut locks) = (CellId(config.cell), Vec::new());
    for path in distinct {
        locks.push(lock(path).map_err(|cause| failed(path, cause))?);
        if let Some(found) = cell_of(path).map_err(|cause| failed(path, cause))?.filter(|&it| it != cell) {
            return Err(HostError::OtherCell { path: path.clone(), found, cell });
        }
    }
    for path in distinct.iter().filter(|_| !cell.is_first()) {
        mark(path, cell).map_err(|cause| failed(path, cause))?;
    }
    Ok((directories, locks))
}

fn lock(path: &Path) -> io::Result<fs::File> {
    let directory = fs::File::open(path)?;
    directory.try_lock()?;
    Ok(directory)
}

/// `None` if it has no files. Cell 0 leaves no mark, so a directory with files and no mark is cell 0's.
fn cell_of(directory: &Path) -> io::Result<Option<CellId>> {
    let mut found = None;
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        match entry.file_name().to_str().and_then(|name| name.strip_prefix(MARK)?.parse().ok()) {
            _ if entry.file_type()?.is_dir() => {}
            Some(cell) => return Ok(Some(CellId(cell))),
            None => found = Some(CellId::FIRST),
        }
    }
    Ok(found)
}

/// The mark is durable before the store makes its first file.
fn mark(directory: &Path, cell: CellId) -> io::Result<()> {
    fs::File::create(directory.join(format!("{MARK}{cell}")))?;
    RealDisk.sync_directory(directory)
}
