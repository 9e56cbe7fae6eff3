//! Replaces an old log with its conversion, so that a crash at any step loses neither.
//!
//! 1. The new log is written into the directory `migrating`, and then the file `complete` beside it.
//! 2. Its segments are moved in among the old ones. The first to move decides: from then on an earlier release refuses the
//!    directory, and this one finishes the swap. Until then an earlier release may write more, so this one begins again.
//! 3. The old files are deleted, the new log's other files are moved, and `complete` is deleted.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use statite_store::Disk;

use crate::invalid;
use crate::log::{Convert, OldLog};

const STAGING: &str = "migrating";
const COMPLETE: &str = "complete";
/// How many logs that the disk refused to read in full can be kept.
const MOST_KEPT: usize = 16;

/// Converts a host's log, and those that are kept beside it.
pub fn migrate_logs(disk: &dyn Disk, directory: &Path, convert: &mut dyn Convert) -> io::Result<()> {
    let places = || (0..MOST_KEPT).map(|number| directory.join(format!("refused-{number}")));
    migrate_log(disk, directory, convert, |old| {
        let free = places().find(|place| list(disk, place).is_ok_and(|files| files.is_empty()));
        let full =
            || io::Error::other("the disk refuses part of the log, and every `refused-*` there is in use");
        keep(disk, old, &free.ok_or_else(full)?)
    })?;
    for place in places() {
        let outcome =
            migrate_log(disk, &place, convert, |_| Err(io::Error::other("the disk refuses part of it")));
        match outcome {
            // The store keeps and reports a log that it cannot read. But half of a new one would pass for the whole.
            Err(error) if !is_staged(disk, &place)? => {
                tracing::warn!(directory = %place.display(), %error, "cannot convert a kept log yet")
            }
            outcome => outcome?,
        }
    }
    Ok(())
}

/// `if_refused` is called before a log is deleted of which a later read may find more.
fn migrate_log(
    disk: &dyn Disk,
    directory: &Path,
    convert: &mut dyn Convert,
    if_refused: impl FnOnce(&OldLog) -> io::Result<()>,
) -> io::Result<()> {
    if list(disk, directory)?.is_empty() {
        return Ok(());
    }
    let old = OldLog::read(disk, directory)?;
    match (&old, is_staged(disk, directory)?) {
        (None, false) => return unstage(disk, directory),
        (Some(old), _) if !old.is_beside_later_version => {
            stage(disk, directory, old, convert)?;
            if old.was_refused {
                if_refused(old).inspect_err(|_| _ = unstage(disk, directory))?;
            }
        }
        (Some(_), false) => {
            return Err(invalid(
                "it has segments of two versions, as if a backup had been copied over another log",
            ));
        }
        (_, true) => {}
    }
    swap(disk, directory, old.as_ref())
}

fn is_staged(disk: &dyn Disk, directory: &Path) -> io::Result<bool> {
    Ok(list(disk, &directory.join(STAGING))?.iter().any(|path| path.ends_with(COMPLETE)))
}

fn stage(disk: &dyn Disk, directory: &Path, old: &OldLog, convert: &mut dyn Convert) -> io::Result<()> {
    tracing::info!(directory = %directory.display(), version = old.version, "converting the log");
    let staging = directory.join(STAGING);
    unstage(disk, directory)?;
    disk.create_directory(&staging)?;
    old.rewrite(disk, &staging, convert).inspect_err(|_| _ = unstage(disk, directory))?;
    disk.create(&staging.join(COMPLETE))?;
    disk.sync_directory(&staging)
}

fn unstage(disk: &dyn Disk, directory: &Path) -> io::Result<()> {
    let staging = directory.join(STAGING);
    match disk.list(&staging) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        files => files?.iter().try_for_each(|path| disk.remove(path))?,
    }
    disk.sync_directory(&staging)?;
    // An empty directory that stays does no harm.
    let _ = disk.remove_directory(&staging);
    Ok(())
}

fn swap(disk: &dyn Disk, directory: &Path, old: Option<&OldLog>) -> io::Result<()> {
    let staging = directory.join(STAGING);
    let new = disk.list(&staging)?.into_iter().filter(|path| !path.ends_with(COMPLETE));
    let (segments, others): (Vec<_>, Vec<_>) = new.partition(|path| path.extension() == Some("log".as_ref()));
    let move_in = |paths: &[PathBuf]| {
        paths.iter().try_for_each(|path| disk.rename(path, &moved(path, directory)))?;
        disk.sync_directory(directory)
    };
    move_in(&segments)?;
    if let Some(OldLog { files, duplicates, .. }) = old {
        duplicates.iter().try_for_each(|path| disk.rename(path, &path.with_extension("duplicate")))?;
        disk.sync_directory(directory)?;
        files.iter().try_for_each(|path| disk.remove(path))?;
        disk.sync_directory(directory)?;
    }
    move_in(&others)?;
    unstage(disk, directory)
}

/// Gives the old log's files second names in `place`.
fn keep(disk: &dyn Disk, old: &OldLog, place: &Path) -> io::Result<()> {
    disk.create_directory(place)?;
    old.files.iter().try_for_each(|path| disk.link(path, &moved(path, place)))?;
    disk.sync_directory(place)
}

fn moved(path: &Path, directory: &Path) -> PathBuf {
    directory.join(path.file_name().expect("it is a file"))
}

fn list(disk: &dyn Disk, directory: &Path) -> io::Result<Vec<PathBuf>> {
    disk.list(directory)
        .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(Vec::new()) } else { Err(error) })
}
