//! Makes a command resumable, by running Binaryen's Asyncify on it.
//!
//! This happens once, on the machine that bundles the app. The result is under the bundle's hash, so hosts need no
//! Binaryen and cannot disagree about it, and they inspect it and count its stack as they do any other module's.

use std::{env, ffi::OsString, fs, io, path::PathBuf, process::Command};

use wasm_encoder::{CustomSection, Section};

/// The custom section that tells this transformation from a program's own use of Asyncify.
pub(crate) const MARK: &str = "statite:resumable";

const ARGUMENTS: &[&str] = &[
    // The features that hosts accept, and no others, since the optimiser uses whichever it is given.
    "--mvp-features",
    "--enable-bulk-memory",
    "--enable-extended-const",
    "--enable-multivalue",
    "--enable-mutable-globals",
    "--enable-nontrapping-float-to-int",
    "--enable-reference-types",
    "--enable-sign-ext",
    "--enable-simd",
    // Keep the functions' names for backtraces, and nothing else.
    "--debuginfo",
    "--strip-dwarf",
    "--strip-target-features",
    "--asyncify",
    "--pass-arg=asyncify-imports@wasi_snapshot_preview1.fd_read,wasi_snapshot_preview1.fd_write,\
     wasi_snapshot_preview1.poll_oneoff",
    // Unoptimised, every operand becomes a local and the module doubles in size. -O2 gives slower code.
    "-O1",
];

#[derive(Debug, thiserror::Error)]
pub enum AsyncifyError {
    #[error("cannot run {0:?}: {1}; install Binaryen (Debian's or npm's `binaryen`), or set WASM_OPT")]
    Missing(OsString, io::Error),
    #[error("wasm-opt failed, and a newer one may not: {0}")]
    Failed(String),
    #[error("cannot keep the result in {0}: {1}; set XDG_CACHE_HOME to a directory that can be written")]
    Cache(PathBuf, io::Error),
}

/// A large module takes seconds, so the result is cached.
pub(crate) fn make_resumable(module: &[u8]) -> Result<Vec<u8>, AsyncifyError> {
    let version = wasm_opt(|command| command.arg("--version"))?;
    let key = blake3::Hasher::new()
        .update(&version)
        .update(ARGUMENTS.join(" ").as_bytes())
        .update(module)
        .finalize();
    let directory = cache_directory("commands");
    let cached = directory.join(format!("{key}.wasm"));
    if let Ok(resumable) = fs::read(&cached) {
        return Ok(resumable);
    }
    let uncached = |error| AsyncifyError::Cache(directory.clone(), error);
    let file = fs::create_dir_all(&directory).and_then(|()| tempfile::NamedTempFile::new_in(&directory));
    let file = file.map_err(uncached)?;
    fs::write(&file, module).map_err(uncached)?;
    wasm_opt(|command| command.args(ARGUMENTS).arg(file.path()).arg("--output").arg(file.path()))?;
    let mut resumable = fs::read(&file).map_err(uncached)?;
    CustomSection { name: MARK.into(), data: [][..].into() }.append_to(&mut resumable);
    fs::write(&file, &resumable).and_then(|()| file.as_file().sync_all()).map_err(uncached)?;
    file.persist(cached).map_err(|failure| uncached(failure.error))?;
    Ok(resumable)
}

/// Returns what it printed.
fn wasm_opt(arguments: impl FnOnce(&mut Command) -> &mut Command) -> Result<Vec<u8>, AsyncifyError> {
    let program = env::var_os("WASM_OPT").unwrap_or_else(|| "wasm-opt".into());
    let output = arguments(&mut Command::new(&program)).output();
    let output = output.map_err(|error| AsyncifyError::Missing(program, error))?;
    if output.status.success() {
        Ok(output.stdout)
    } else {
        let said = String::from_utf8_lossy(&output.stderr);
        Err(AsyncifyError::Failed(format!("{:.500} ({})", said.trim(), output.status)))
    }
}

pub(crate) fn cache_directory(name: &str) -> PathBuf {
    let in_home = || env::home_dir().unwrap_or_default().join(".cache");
    let root = env::var_os("XDG_CACHE_HOME").map_or_else(in_home, PathBuf::from);
    root.join("statite").join(name)
}
