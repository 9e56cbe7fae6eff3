//! `statite token`: what a client needs to open one session.

use std::path::PathBuf;
use std::process::ExitCode;

use miette::{Result, ensure};
use statite_client::Grant;
use statite_protocol::SessionId;

use crate::cluster_files::{CLUSTER_FILE, KEY_FILE, choose_site, load_cluster, read_key};

/// Print a token that opens one session as one client. No host is asked
#[derive(clap::Args)]
#[command(after_help = "Examples:
  statite token 5f0c2b1e9a7d4c38b6e1f2a3d4c5b6a7
  statite token 5f0c2b1e9a7d4c38b6e1f2a3d4c5b6a7 --client 1 --site north")]
pub struct Args {
    /// The session's whole id
    session: SessionId,
    /// The client's number. Each headset of a session needs its own
    #[arg(long, default_value_t = 0, value_name = "N")]
    client: u32,
    /// The session's site [default: the only one]
    #[arg(long, value_name = "NAME")]
    site: Option<String>,
    /// The cluster file
    #[arg(long, env = "STATITE_CLUSTER", default_value = CLUSTER_FILE, value_name = "FILE")]
    cluster: PathBuf,
    /// The cluster's key [default: cluster.key beside the cluster file]
    #[arg(long, env = "STATITE_KEY", value_name = "FILE")]
    key: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let cluster = load_cluster(&args.cluster)?;
    let key_path = args.key.unwrap_or_else(|| args.cluster.with_file_name(KEY_FILE));
    let key = read_key(&key_path)?;
    ensure!(
        key.authority() == cluster.file.authority,
        "{} is not the key of the cluster in {}",
        key_path.display(),
        args.cluster.display()
    );
    let (_, site) = choose_site(&cluster.sky, args.site.as_deref())?;
    println!("{}", key.token(Grant { session: args.session.0, client: args.client, site }));
    Ok(ExitCode::SUCCESS)
}
