//! The station's records on disk: numbered files of whole records, and of the marks that have risen since.

mod file;
mod format;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use statite_protocol::{Initialization, SessionId, StationRecord};

pub(crate) use self::file::RecordFile;
use self::format::Frame;
use crate::directory::{DAMAGED, Directory, RECORDS_LOST};
use crate::error::{StationError, at};

const EXTENSION: &str = "records";
/// A file whose contents are of no more use.
const SPARE: &str = "spare";

pub(crate) type Records = BTreeMap<SessionId, StationRecord>;

/// Reads every file, and replaces them with one new one. What was read may not have been synced, so it is written again.
/// `revoked` are the numbers of the site's revoked stations.
pub(crate) fn open(
    directory: &Directory,
    revoked: &BTreeSet<u32>,
) -> Result<(Records, RecordFile), StationError> {
    let (files, mut records, mut damaged) = (numbered_files(directory)?, Records::new(), Vec::new());
    for (number, path) in &files {
        let bytes = read_around_bad_sectors(path).map_err(at(path))?;
        let contents = format::parse(&bytes, *number).map_err(|_| StationError::OtherFormat(path.clone()))?;
        let mut found = contents.frames.into_iter();
        if let Some(count) = contents.before_damage {
            // What is lost may have been a later record of any of these.
            found.by_ref().take(count).for_each(|frame| apply(&mut records, frame));
            records.values_mut().for_each(StationRecord::require_refill);
            damaged.push((path.clone(), bytes));
        }
        found.for_each(|frame| apply(&mut records, frame));
        if contents.is_of_earlier_version {
            records.values_mut().for_each(|record| infer_revoked(record, revoked));
        }
    }
    if directory.was_used && files.is_empty() {
        damaged.push((directory.path.join("missing"), Vec::new()));
    }
    if !damaged.is_empty() {
        directory.set_flag(RECORDS_LOST, true)?;
    }
    if !damaged.is_empty() && directory.initialization()? == Initialization::FirstDisk {
        directory.set_initialization(Initialization::Done)?;
    }
    for (path, bytes) in damaged {
        let kept = path.with_extension(DAMAGED);
        tracing::error!(
            "records that had been synced are damaged or missing. Running sessions will fill them in again. Check the \
             disk, and then delete {}",
            kept.display()
        );
        statite_cluster::replace_file(&kept, &bytes, 0o600)?;
    }

    // It may have bad sectors, or be a backup's file under a second name.
    directory.set_flag(SPARE, false)?;
    let mut file = RecordFile::create(directory, files.last().map_or(0, |&(number, _)| number), 0)?;
    file.append(&records, Vec::new())?;
    file.sync()?;
    remove_before(directory, &file)?;
    Ok((records, file))
}

/// A source that listed a later station and not this one knew of its revocation, and has noted since.
fn infer_revoked(record: &mut StationRecord, revoked: &BTreeSet<u32>) {
    if let Some(&last) = record.stations.last().filter(|_| record.is_relied_on) {
        record.revoked = revoked.range(..last).copied().filter(|it| !record.stations.contains(it)).collect();
    }
}

/// What the disk cannot read comes back as zeros, and so counts as any other damage.
fn read_around_bad_sectors(path: &Path) -> io::Result<Vec<u8>> {
    const PAGE: usize = 4096;
    const EIO: i32 = 5;
    let file = fs::File::open(path)?;
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    for (page, offset) in bytes.chunks_mut(PAGE).zip((0..).step_by(PAGE)) {
        match file.read_exact_at(page, offset) {
            Err(error) if error.raw_os_error() == Some(EIO) => page.fill(0),
            outcome => outcome?,
        }
    }
    Ok(bytes)
}

fn apply(records: &mut Records, frame: Frame) {
    match frame {
        Frame::Record(session, record) => _ = records.insert(session, *record),
        Frame::Marks(marks) => {
            marks.into_iter().for_each(|(session, mark)| records.entry(session).or_default().raise_mark(mark))
        }
    }
}

/// `file` must have every session's record, and be synced.
fn remove_before(directory: &Directory, file: &RecordFile) -> Result<(), StationError> {
    for (_, path) in numbered_files(directory)?.iter().filter(|(number, _)| *number < file.number) {
        fs::remove_file(path).map_err(at(path))?;
    }
    Ok(())
}

/// The length up to which a file of records says that it has been synced. `None` for any other file.
pub fn synced_length(file: &[u8]) -> Option<u64> {
    format::parse_header(file).ok()?.map(|(_, synced)| synced)
}

fn numbered_files(directory: &Directory) -> Result<Vec<(u64, PathBuf)>, StationError> {
    let number = |path: &Path| {
        let stem = path.file_stem()?.to_str().filter(|stem| stem.len() == 16)?;
        u64::from_str_radix(stem, 16).ok()
    };
    Ok(directory.files(EXTENSION)?.into_iter().filter_map(|path| Some((number(&path)?, path))).collect())
}
