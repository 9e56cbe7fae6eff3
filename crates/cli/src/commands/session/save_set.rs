//! A directory with a save of each of many sessions.
//!
//! A file in it lists the saves that have succeeded, so that another run can carry on. The run that completes the set
//! renames that file. A later command then refuses the directory, and cannot take its old saves for its own.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use statite_admin::SessionSurvey;
use statite_host::archive::{Archive, ArchiveError};
use statite_protocol::SessionId;

use crate::output::timestamp;

/// Each line has a session's id, its save's directory, and when that was made.
const UNFINISHED_INDEX: &str = "unfinished.tsv";
const INDEX: &str = "index.tsv";
/// A run that comes later than this is another day's work, and makes its own saves.
const COUNTS_FOR: Duration = Duration::from_secs(6 * 3600);

pub struct SaveSet {
    directory: PathBuf,
    /// It is locked.
    index: File,
}

/// The saves of earlier runs, each with its time.
pub struct EarlierSaves(BTreeMap<SessionId, (PathBuf, String)>);

impl EarlierSaves {
    pub fn read(directory: &Path) -> Self {
        let entry = |line: &str| {
            let [id, name, time] = Vec::from_iter(line.split('\t')).try_into().ok()?;
            let is_recent = humantime::parse_rfc3339(time).ok()?.elapsed().ok()? < COUNTS_FOR;
            is_recent.then_some((id.parse().ok()?, (directory.join(name), time.to_owned())))
        };
        Self(
            fs::read_to_string(directory.join(UNFINISHED_INDEX))
                .unwrap_or_default()
                .lines()
                .filter_map(entry)
                .collect(),
        )
    }

    /// When the oldest was made.
    pub fn since(&self) -> Option<&String> {
        self.0.values().map(|(_, time)| time).min()
    }

    pub fn has_whole_save_of(&self, session: SessionId) -> bool {
        let saved = self.0.get(&session).and_then(|(path, _)| Archive::at(path).verify().ok());
        saved.is_some_and(|saved| saved.spec.id() == session)
    }
}

impl SaveSet {
    pub fn open(directory: &Path) -> io::Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
        let path = directory.join(UNFINISHED_INDEX);
        if !path.exists() && fs::read_dir(directory)?.next().is_some() {
            return Err(io::Error::other(
                "it is neither empty nor from a run that has yet to finish; choose a new directory",
            ));
        }
        let mut index = File::options().create(true).append(true).open(path)?;
        index.try_lock().map_err(|_| io::Error::other("another command is saving to it"))?;
        // An earlier run may have been cut short within a line.
        if index.metadata()?.len() > 0 {
            writeln!(index)?;
        }
        File::open(directory)?.sync_all()?;
        Ok(Self { directory: directory.to_owned(), index })
    }

    /// A save that has failed may still be the best there is, so the next goes beside it.
    pub fn free_place_for(&self, session: &SessionSurvey) -> PathBuf {
        let first = place_of(session, &self.directory);
        let mut places =
            [first.clone()].into_iter().chain((2..).map(|number| first.with_extension(number.to_string())));
        let is_free =
            |it: &PathBuf| !matches!(Archive::at(it).check_directory(), Err(ArchiveError::Occupied(_)));
        places.find(is_free).expect("there is no end of them")
    }

    /// Lists a save that has succeeded, and returns where it is now. It takes the first place from any earlier one.
    pub fn add(&self, session: &SessionSurvey, saved: &Path) -> io::Result<PathBuf> {
        let first = place_of(session, &self.directory);
        if saved != first {
            fs::rename(&first, self.free_place_for(session))?;
            fs::rename(saved, &first)?;
            File::open(&self.directory)?.sync_all()?;
        }
        let (id, name) = (session.id(), first.file_name().unwrap_or_default().display());
        (&self.index).write_all(format!("{id}\t{name}\t{}\n", timestamp(SystemTime::now())).as_bytes())?;
        Ok(first)
    }

    pub fn finish(self) -> io::Result<()> {
        self.index.sync_all()?;
        fs::rename(self.directory.join(UNFINISHED_INDEX), self.directory.join(INDEX))?;
        File::open(&self.directory)?.sync_all()
    }
}

/// As much of the session's name as is safe in a path, and its id.
pub fn place_of(session: &SessionSurvey, directory: &Path) -> PathBuf {
    let letters = session.status().name.chars().take(64);
    let name =
        String::from_iter(letters.map(|it| if it.is_ascii_alphanumeric() || it == '-' { it } else { '_' }));
    directory.join(format!("{name}-{}", session.id()))
}
