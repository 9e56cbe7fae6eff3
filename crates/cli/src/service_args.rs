//! The outside services of a local cluster, and whether a cluster has those that an app calls.

use std::path::{self, PathBuf};

use miette::{IntoDiagnostic, Result, miette};
use statite_cluster::{Services, read_services, service_for};
use statite_membrane::Bundle;

pub const APPLY_IT: &str = "add it there, and run `statite cluster apply`";

#[derive(clap::Args)]
pub struct ServiceArgs {
    /// A file with the cluster file's `services`. The secrets that it names are in the directory `secrets` beside it
    #[arg(long, value_name = "FILE")]
    services: Option<PathBuf>,
}

impl ServiceArgs {
    /// The services, and the directory of their secrets.
    pub fn load(&self) -> Result<(Services, PathBuf)> {
        let Some(file) = &self.services else { return Ok(Default::default()) };
        let secrets = path::absolute(file).into_diagnostic()?.with_file_name("secrets");
        Ok((read_services(file).into_diagnostic()?, secrets))
    }
}

/// Hosts check this for each call. A session that failed it would only have its calls stuck.
pub fn ensure_app_may_call(services: &Services, bundle: &Bundle, help: &str) -> Result<()> {
    let manifest = bundle.manifest();
    for name in &manifest.capabilities.services {
        service_for(services, name, &manifest.name, bundle.hash())
            .map_err(|why| miette!(help = help, "{why}"))?;
    }
    Ok(())
}
