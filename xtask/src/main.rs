//! The repository's chores.

mod apps;
mod arm64;
mod mutants;
mod package;
mod stamp;

use std::{env, path::Path, process::Command};

use anyhow::{Context, Result, ensure};
use clap::Parser;

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Build the apps in apps/ for WebAssembly. See apps/README.md for the tools that this needs
    Apps {
        /// The default is all of them
        names: Vec<String>,
    },
    /// Put the Rust client and the Rust SDK in target/package, as `.crate` files. Nothing is published
    Package,
    /// Build every app from its source, and run the tests that need a WebAssembly toolchain
    TestApps {
        /// The default is both
        part: Option<apps::Part>,
    },
    /// Build for ARM64, and move a session to such hosts, under qemu-user, and back
    Arm64,
    /// Change the protocol's safety code in one place at a time, and see whether its tests notice
    Mutants(mutants::Options),
}

fn main() -> Result<()> {
    match Task::parse() {
        Task::Apps { names } => apps::build(&names),
        Task::Package => package::build(),
        Task::TestApps { part } => apps::test(part),
        Task::Arm64 => arm64::test(),
        Task::Mutants(options) => mutants::run(options),
    }
}

fn repository() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("xtask is inside the repository")
}

fn shell(directory: &Path, command: &str) -> Result<()> {
    eprintln!("$ {command}");
    let mut sh = Command::new("sh");
    // `cargo run` sets these for this program. Ring's build script watches them, so Cargo would rebuild most crates.
    let describes_xtask = |name: &str| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_");
    for (name, _) in env::vars_os().filter(|(name, _)| name.to_str().is_some_and(describes_xtask)) {
        sh.env_remove(name);
    }
    let status = sh.args(["-c", command]).current_dir(directory).status();
    let status = status.with_context(|| format!("cannot start `sh` in {}", directory.display()))?;
    ensure!(status.success(), "`{command}` failed in {} ({status})", directory.display());
    Ok(())
}
