//! Rewriting a file, so that only its contents change.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use crate::file::FileError;

/// The permissions of the group, and of everybody else.
const SHARED: u32 = 0o077;

/// A crash leaves either the old contents or the new. A symbolic link stays, and the file behind it is replaced.
///
/// `mode` is for a new file. An existing one keeps its owner and its permissions, but is made private if `mode` is.
pub fn replace_file(path: &Path, contents: &[u8], mode: u32) -> Result<(), FileError> {
    let replace = || {
        let old = match fs::metadata(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            found => Some(found?),
        };
        let real = behind_links(path);
        // Whatever has this name is removed, so it is none that a person would choose.
        let draft = real.with_added_extension("statite-draft");
        let mut file = create_anew(&draft, mode)?;
        old.map_or(Ok(()), |old| keep_access(&file, &old, mode))?;
        file.write_all(contents)?;
        file.sync_all()?;
        fs::rename(&draft, &real)?;
        File::open(real.parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new(".")))?.sync_all()
    };
    replace().map_err(|cause| FileError::Write { path: path.to_owned(), cause })
}

/// Unlike `canonicalize`, this also follows a link to a file that does not exist yet. The links must form no loop.
fn behind_links(path: &Path) -> PathBuf {
    let mut real = path.to_owned();
    while let Ok(target) = fs::read_link(&real) {
        real.set_file_name(target);
    }
    real
}

/// Removes any file at `path` first, because it would keep its old permissions.
fn create_anew(path: &Path, mode: u32) -> io::Result<File> {
    // If it cannot be removed, creating it fails and reports why.
    let _ = fs::remove_file(path);
    File::options().write(true).create_new(true).mode(mode).open(path)
}

fn keep_access(file: &File, old: &Metadata, mode: u32) -> io::Result<()> {
    // Only root can give a file away. Any member of its group can keep that.
    let _ = fchown(file, Some(old.uid()), Some(old.gid())).or_else(|_| fchown(file, None, Some(old.gid())));
    let allowed = if mode & SHARED == 0 { 0o700 } else { 0o777 };
    // Some file systems refuse any change, and give every file the same permissions.
    match old.mode() & allowed {
        kept if kept == file.metadata()?.mode() & allowed => Ok(()),
        kept => file.set_permissions(Permissions::from_mode(kept)),
    }
}
