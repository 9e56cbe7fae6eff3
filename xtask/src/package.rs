//! The Rust client and the Rust SDK, as packages.

use anyhow::Result;

use crate::{repository, shell};

/// The client, and the crates that it depends on.
const CLIENT: [&str; 5] = ["client", "cluster", "net", "protocol", "sky"];

/// Cargo is not asked to build the packages, since `crates/cli/tests/standing/packages.rs` builds and runs them.
pub fn build() -> Result<()> {
    let package = "cargo package --quiet --allow-dirty --no-verify --exclude-lockfile --target-dir target";
    let client: String = CLIENT.iter().map(|name| format!(" --package statite-{name}")).collect();
    shell(repository(), &format!("{package}{client}"))?;
    shell(repository(), &format!("{package} --manifest-path sdk/rust/Cargo.toml"))
}
