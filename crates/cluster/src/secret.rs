//! Files that hold a key or a credential.

use std::fmt::Display;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::str::FromStr;

use statite_net::ClusterKey;

use crate::file::{FileError, read_text, wrong};
use crate::replace_file;

/// Reads a [`Credential`](statite_net::Credential) or a [`ClusterKey`] from its one-line file, and makes
/// that private if a copy or an editor has left it open to others.
pub fn read_secret<T: FromStr<Err: Display>>(path: &Path) -> Result<T, FileError> {
    let secret = read_text(path)?.parse().map_err(|error| wrong(path, error))?;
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

/// Writes a secret to a file that only its owner can read, replacing any that was there but a cluster's key.
pub fn write_secret(path: &Path, secret: &impl Display) -> Result<(), FileError> {
    if path.is_file() && read_text(path).is_ok_and(|text| text.parse::<ClusterKey>().is_ok()) {
        return Err(wrong(
            path,
            "it holds a cluster's key, which could not be made again; name another file",
        ));
    }
    replace_file(path, format!("{secret}\n").as_bytes(), 0o600)
}
