//! The reference app's module is committed, so that the demo needs no WebAssembly toolchain. The stamp
//! beside it holds the hashes of that module and of every file it was built from.

use std::{
    fmt::Write,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};

pub const APP: &str = "maintenance";
pub const MODULE: &str = "apps/maintenance/maintenance.wasm";
pub const STAMP: &str = "apps/maintenance/maintenance.b3sums";

const COVERED: [&str; 9] = [
    MODULE,
    "apps/maintenance/Cargo.lock",
    "apps/maintenance/Cargo.toml",
    "apps/maintenance/format/Cargo.toml",
    "apps/maintenance/format/src",
    "apps/maintenance/src",
    "sdk/rust/Cargo.toml",
    "sdk/rust/build.sh",
    "sdk/rust/src",
];

pub fn write(root: &Path) -> Result<()> {
    Ok(fs::write(root.join(STAMP), current(root)?)?)
}

pub fn check(root: &Path) -> Result<()> {
    let (stamped, current) = (fs::read_to_string(root.join(STAMP))?, current(root)?);
    let only_in = |one: &str, other: &str| one.lines().find(|line| !other.contains(line)).map(str::to_owned);
    if let Some(line) = only_in(&current, &stamped).or_else(|| only_in(&stamped, &current)) {
        let path = line.split_once("  ").map_or(&*line, |(_, path)| path);
        bail!(
            "{path} has changed since {MODULE} was built; run `cargo xtask apps {APP}` and commit the result"
        );
    }
    Ok(())
}

/// In the format of `b3sum`.
fn current(root: &Path) -> Result<String> {
    let mut lines = String::new();
    for file in files(root)? {
        let bytes = fs::read(root.join(&file)).with_context(|| format!("cannot read {}", file.display()))?;
        writeln!(lines, "{}  {}", blake3::hash(&bytes), file.display())?;
    }
    Ok(lines)
}

fn files(root: &Path) -> Result<Vec<PathBuf>> {
    let (mut pending, mut files) = (Vec::from(COVERED.map(PathBuf::from)), Vec::new());
    while let Some(path) = pending.pop() {
        if root.join(&path).is_dir() {
            for entry in fs::read_dir(root.join(&path))? {
                pending.push(path.join(entry?.file_name()));
            }
        } else {
            files.push(path);
        }
    }
    files.sort();
    Ok(files)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::repository;

    #[test]
    fn the_committed_module_is_current() {
        check(repository()).unwrap();
    }

    #[test]
    fn a_changed_source_or_module_is_noticed() {
        let copy = tempfile::tempdir().unwrap();
        let root = copy.path();
        for file in files(repository()).unwrap() {
            fs::create_dir_all(root.join(&file).parent().unwrap()).unwrap();
            fs::copy(repository().join(&file), root.join(&file)).unwrap();
        }
        for file in ["sdk/rust/src/sys.rs", "apps/maintenance/src/new.rs", MODULE] {
            write(root).unwrap();
            check(root).unwrap();
            fs::write(root.join(file), "changed").unwrap();
            assert!(check(root).unwrap_err().to_string().starts_with(file));
        }
    }
}
