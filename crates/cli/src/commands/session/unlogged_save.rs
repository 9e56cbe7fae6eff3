//! A record, on the operator's machine, of a save that its session may not know of.
//!
//! A session without a source logs nothing, and may yet recover and take more inputs. A close must keep those, as it
//! does after any other save.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::{env, io};

use statite_protocol::SessionId;

/// An empty file, beside the cluster file or else in the home directory.
pub struct UnloggedSave(Vec<PathBuf>);

impl UnloggedSave {
    pub fn of(session: SessionId, cluster_file: &Path) -> Self {
        Self::named(&format!("{session}.saved"), cluster_file)
    }

    pub fn named(name: &str, cluster_file: &Path) -> Self {
        let in_home = env::home_dir().map(|home| home.join(".local/state/statite").join(name));
        Self([Path::new(".").join(cluster_file).with_file_name(name)].into_iter().chain(in_home).collect())
    }

    pub fn record(&self) -> io::Result<()> {
        let others = self.0[1..].iter();
        others.fold(create(&self.0[0]), |outcome, path| outcome.or_else(|_| create(path)))
    }

    pub fn exists(&self) -> bool {
        self.0.iter().any(|path| path.exists())
    }

    /// One that stays only makes a later close more careful.
    pub fn forget(&self) {
        self.0.iter().for_each(|path| _ = fs::remove_file(path));
    }
}

fn create(path: &Path) -> io::Result<()> {
    let directory = path.parent().expect("it was joined to a directory");
    fs::create_dir_all(directory)?;
    File::create(path)?.sync_all()?;
    File::open(directory)?.sync_all()
}
