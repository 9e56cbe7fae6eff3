//! `statite forwarder`: a second route between the hosts over one site.

use std::net::IpAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use miette::{IntoDiagnostic, Result};
use statite_sky::FarHandovers;
use statite_terminal::Forwarder;

use crate::cluster_files::{CLUSTER_FILE, load_cluster, read_credential};
use crate::server;

/// Carry hosts' sealed messages to each other through a site, which shortens the pause of a far handover
#[derive(clap::Args)]
#[command(after_help = "Examples:
  statite keys forwarder north --key fleet/cluster.key --out north.credential
  statite forwarder north.credential --cluster fleet/cluster.toml

Run one for each cell at the site, and set far_handovers = \"forwarded\" in the cluster file's [sky].
It stores nothing, and can neither read nor forge what it carries. Without it, hosts use the mesh.")]
pub struct Args {
    /// The forwarder's credential, which names its site and its cell
    credential: PathBuf,
    /// The cluster file
    #[arg(long, env = "STATITE_CLUSTER", default_value = CLUSTER_FILE, value_name = "FILE")]
    cluster: PathBuf,
    /// The local address from which hosts are called [default: the cluster file's, or any]
    #[arg(long, value_name = "IP")]
    bind: Option<IpAddr>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let (cluster, credential) = (load_cluster(&args.cluster)?, read_credential(&args.credential)?);
    if cluster.file.sky.far_handovers != FarHandovers::Forwarded {
        eprintln!("warning: hosts will send nothing this way until sky.far_handovers is \"forwarded\"");
    }
    let bind = args.bind.map(|ip| (ip, 0).into());
    server::run_with_default_log(|| Forwarder::bind(cluster, credential, bind).into_diagnostic()?.serve())
}
