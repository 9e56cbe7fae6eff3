//! An app author's project: a directory with a manifest.

use std::{path::Path, process::Command};

use miette::{IntoDiagnostic, WrapErr, bail};
use statite_membrane::Bundle;

/// Runs the manifest's build command, if it has one. `project` is the directory or the manifest.
pub fn build(project: &Path) -> miette::Result<()> {
    let (directory, manifest) = Bundle::read_manifest(project).into_diagnostic()?;
    let Some(command) = manifest.build else { return Ok(()) };
    let mut grants: Vec<_> =
        manifest.capabilities.granted().map(|capability| capability.to_string()).collect();
    grants.extend((!manifest.workers.is_empty()).then(|| "workers".into()));
    grants.extend(manifest.limits.closing_time.map(|_| "closing_time".into()));
    let shell = Command::new("sh")
        .args(["-c", &command])
        .env("STATITE_GRANTS", grants.join(" "))
        .current_dir(directory)
        .stdout(std::io::stderr())
        .status();
    let status = shell.into_diagnostic().wrap_err("cannot start `sh` to build the app")?;
    if !status.success() {
        bail!("the app's build command `{command}` failed ({status}); its own messages are above");
    }
    Ok(())
}
