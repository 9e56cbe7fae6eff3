//! The same session on two instruction sets. journal/arm64.md lists the packages that this needs.

use anyhow::Result;

use crate::{repository, shell};

const TARGET: &str = "aarch64-unknown-linux-gnu";

pub fn test() -> Result<()> {
    // Debian's compiler comes with the standard library's source, and so can build for any target.
    let build = format!(
        "PATH=/usr/bin:$PATH RUSTC_BOOTSTRAP=1 \
         CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER=aarch64-linux-gnu-gcc \
         CARGO_PROFILE_RELEASE_DEBUG=false CARGO_PROFILE_RELEASE_OPT_LEVEL=1 \
         cargo build --release -Zbuild-std=std,panic_abort --target {TARGET} --target-dir target/arm64 -p statite"
    );
    shell(repository(), &build)?;
    let program = format!("STATITE_ARM64=\"$PWD/target/arm64/{TARGET}/release/statite\"");
    shell(repository(), &format!("{program} cargo test --workspace --test arm64 -- --ignored --nocapture"))
}
