//! The arguments of every operator command: a cluster, a credential and an output format.

use std::path::{Path, PathBuf};

use miette::{IntoDiagnostic, Result, ensure};
use statite_admin::{Operator, OperatorError};
use statite_client::ProcessId;
use statite_net::Identity;
use statite_protocol::HostId;

use crate::cluster_files::{CLUSTER_FILE, CREDENTIAL_FILE, load_cluster, read_credential};
use crate::output;

#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct OperatorArgs {
    /// The cluster file
    #[arg(long, global = true, env = "STATITE_CLUSTER", default_value = CLUSTER_FILE, value_name = "FILE")]
    cluster: PathBuf,
    /// An operator's credential [default: operator.credential beside the cluster file]
    #[arg(long, global = true, env = "STATITE_CREDENTIAL", value_name = "FILE")]
    credential: Option<PathBuf>,
    /// Print JSON instead of text
    #[arg(long, global = true)]
    pub json: bool,
}

impl OperatorArgs {
    pub fn connect(&self) -> Result<Operator> {
        let cluster = load_cluster(&self.cluster)?;
        let path = self.credential.clone().unwrap_or_else(|| self.cluster.with_file_name(CREDENTIAL_FILE));
        let credential = read_credential(&path)?;
        // Hosts would refuse the API's credential part of the way through a command.
        ensure!(credential.identity() != Identity::Api, "{}", OperatorError::NotAnOperator(Identity::Api));
        Operator::new(&cluster, credential, None).into_diagnostic()
    }

    pub fn cluster_path(&self) -> &Path {
        &self.cluster
    }

    /// Prints a message before acting. With `--json` it prints nothing, so the result must have the information.
    pub fn say(&self, text: &str) {
        if !self.json {
            output::print(text);
        }
    }

    /// The same for what the result lacks. With `--json` it goes to standard error.
    pub fn warn(&self, text: &str) {
        if self.json {
            eprintln!("Warning: {text}");
        } else {
            output::print(text);
        }
    }

    /// Prints whichever of the two was asked for.
    pub fn print(&self, json: serde_json::Value, text: &str) {
        output::print(&if self.json { format!("{json:#}") } else { output::align(text) });
    }
}

/// Takes `7` as well as `h7`, which is how hosts are printed.
pub fn host_id(text: &str) -> Result<HostId, String> {
    let number = text.strip_prefix('h').unwrap_or(text).parse();
    number.map(HostId).map_err(|_| "expected a host's number, such as 7 or h7".into())
}

/// A whole host such as `7`, or one of its processes such as `7.2`.
#[derive(Clone, Copy)]
pub enum HostOrProcess {
    Host(HostId),
    Process(ProcessId),
}

impl HostOrProcess {
    pub fn parse(text: &str) -> Result<Self, &'static str> {
        let process: ProcessId = text.parse()?;
        Ok(if text.contains('.') { Self::Process(process) } else { Self::Host(process.host) })
    }

    pub fn processes(self, cells: u16) -> Vec<ProcessId> {
        match self {
            Self::Host(host) => host.processes(cells).collect(),
            Self::Process(process) => vec![process],
        }
    }
}
