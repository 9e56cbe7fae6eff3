//! Converts a host's two directories in place. Each file says what version it is, so any mixture that a crash or a restored
//! backup leaves is converted at the next start.
//!
//! The steps of converting a host's directories from versions 1 to 3:
//!
//! 1. The live records of the log are written into `migrating/`, and then an empty file `complete`. Until the next step, an
//!    earlier release can still use the directory.
//! 2. The new segments are moved in among the old ones, the old files are deleted, and then `complete`. The same is done in
//!    each `refused-N`.
//! 3. Each base is written again as a draft, which replaces it.
//! 4. The marks are renamed.

use std::io::{self};
use std::path::Path;

use bytes::Bytes;
use statite_protocol::{Entry, HostId, Position, SessionId, Stored, StoredLog};
use statite_store::{Disk, FilePool, FileReader, is_unwanted, parse_base_name, replace_file};

use crate::log::Convert;
use crate::{MigrationError, at, base, convert, invalid, swap};

/// The caller must have locked the directories, and have no store open on them. The log goes first, because an earlier
/// release refuses a new log, and would take a new base for a damaged one.
pub fn migrate(disk: &dyn Disk, host: HostId, log: &Path, bases: &Path) -> Result<(), MigrationError> {
    making_room(disk, [log, bases], || {
        swap::migrate_logs(disk, log, &mut Records { host }).map_err(at(log))
    })?;
    for path in disk.list(bases).map_err(at(bases))? {
        if parse_base_name(&path).is_some() {
            making_room(disk, [log, bases], || migrate_base(disk, &path))?;
        }
    }
    Ok(())
}

/// The last step, after which the earlier release refuses the directories. It comes once the caller has accepted the log's
/// records, and before it opens the store.
pub fn migrate_marks(disk: &dyn Disk, log: &Path, bases: &Path) -> Result<(), MigrationError> {
    [log, bases]
        .into_iter()
        .try_for_each(|it| making_room(disk, [log, bases], || migrate_names(disk, it).map_err(at(it))))
}

fn making_room(
    disk: &dyn Disk,
    directories: [&Path; 2],
    step: impl Fn() -> Result<(), MigrationError>,
) -> Result<(), MigrationError> {
    match step() {
        Err(error) if error.is_lack_of_room() => directories
            .into_iter()
            // The shared pool may not exist, or be another user's.
            .inspect(|it| _ = delete_unwanted(disk, &FilePool::shared_by(it)))
            .try_for_each(|it| delete_unwanted(disk, it).map_err(at(it)))
            .and_then(|()| step()),
        outcome => outcome,
    }
}

/// The name that [`migrate_marks`] gives the mark of a directory's owner. Before version 4 it ended in the time of its first use.
pub fn current_mark_name(name: &str) -> Option<String> {
    let (start, end) = name.strip_suffix(".owner")?.rsplit_once('-')?;
    let is_mark = matches!(Vec::from_iter(start.split('-'))[..], ["log" | "bases", _, _, _, _]);
    (is_mark && (matches!(end, "v4" | "v5") || end.parse::<u64>().is_ok()))
        .then(|| format!("{start}-v6.owner"))
}

/// A base that is damaged or cannot be read stays as it is. The host then finds it unusable, as it would have before.
fn migrate_base(disk: &dyn Disk, path: &Path) -> Result<(), MigrationError> {
    let open = || disk.open(path).map(FileReader::new);
    let attempt = || {
        let mut start = [0; 512];
        disk.open(path)?.read_at(0, &mut start)?;
        if base::is_old(&start) {
            replace_file(disk, path, |new| base::rewrite(open()?, new))
        } else {
            Ok(())
        }
    };
    let is_unreadable = || open().and_then(|mut file| io::copy(&mut file, &mut io::sink())).is_err();
    match attempt().or_else(|_| attempt()).map_err(at(path)) {
        Err(error) if error.is_damage() || is_unreadable() => {
            tracing::error!(path = %path.display(), error = %error.cause, "cannot convert a base");
            Ok(())
        }
        outcome => outcome,
    }
}

/// The marks are all that changes in directories of versions 4 and 5, and either one makes those releases refuse both. The store
/// syncs the directories as it opens them, so the names are durable before any new record is.
fn migrate_names(disk: &dyn Disk, directory: &Path) -> io::Result<()> {
    for path in disk.list(directory)? {
        let name = path.file_name().and_then(|name| name.to_str()).unwrap_or_default();
        if let Some(mark) = current_mark_name(name) {
            if mark.starts_with("bases") {
                // Version 3 may have left this list of other hosts' disks.
                let _ = disk.remove(&directory.join("disks"));
            }
            disk.rename(&path, &directory.join(mark))?;
        }
    }
    Ok(())
}

fn delete_unwanted(disk: &dyn Disk, directory: &Path) -> io::Result<()> {
    disk.list(directory)?.iter().filter(|path| is_unwanted(path)).try_for_each(|path| {
        match disk.remove(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    })
}

struct Records {
    host: HostId,
}

impl Convert for Records {
    /// Another host's log is refused before anything in it has been changed.
    fn metadata(&mut self, session: SessionId, old: &[u8]) -> io::Result<Bytes> {
        let (metadata, log, bases) = (convert::metadata(old)?, StoredLog::default(), Vec::new());
        let stored = Stored::Member { session, metadata: metadata.clone(), log, bases, incomplete: false };
        let refuse = |problem| invalid(format!("it has a record of session {session} {problem}"));
        stored.check(self.host).map(|()| metadata).map_err(refuse)
    }

    fn tombstone(&mut self, _: SessionId, old: &[u8]) -> io::Result<Bytes> {
        convert::tombstone(old)
    }

    fn entry(&mut self, _: SessionId, position: Position, kind: u32, old: &[u8]) -> io::Result<Entry> {
        convert::entry(position, kind, old)
    }
}
