//! A save of an earlier version is read through a converted copy, and stays as it is.

use std::sync::Arc;

use statite_migrate::{MigrationError, OldSave};
use statite_protocol::Entry;

use super::{Archive, ArchiveError, BASE, BUNDLE, LOG, upgrade_file};

impl Archive {
    /// This save, in the current version.
    pub(super) fn current(&self) -> Result<Self, ArchiveError> {
        let Some(old) = OldSave::open(&self.directory)? else { return Ok(self.clone()) };
        let scratch =
            tempfile::tempdir().map_err(|cause| ArchiveError::File { path: std::env::temp_dir(), cause })?;
        let copy = Self { directory: scratch.path().to_owned(), _scratch: Some(Arc::new(scratch)) };
        old.write_base(copy.create(BASE)?).map_err(|error| match error.is_lack_of_room() {
            true => copy.failed(BASE)(error.cause),
            false => error.into(),
        })?;
        let (mut log, mut bundles) = (copy.create(LOG)?, vec![BUNDLE.to_owned()]);
        for entries in old.parts()? {
            let entries = entries?;
            bundles.extend(entries.iter().filter_map(Entry::upgrade).map(upgrade_file));
            copy.append(&mut log, &entries)?;
        }
        bundles.sort();
        bundles.dedup();
        for name in &bundles {
            copy.write(name, &self.read(name)?)?;
        }
        copy.write_summary(&old.saved()?, &[])?;
        Ok(copy)
    }
}

impl From<MigrationError> for ArchiveError {
    fn from(error: MigrationError) -> Self {
        match error.is_damage() {
            true => Self::Damaged { path: error.path, problem: error.cause.to_string() },
            false => Self::File { path: error.path, cause: error.cause },
        }
    }
}
