//! `statite token`: what a client needs to open one session.

use std::path::PathBuf;
use std::process::ExitCode;

use miette::{Result, ensure, miette};
use statite_client::{Cluster, Grant};
use statite_protocol::{SessionId, SiteId};

use super::keys::{KEY_FILE, read_key};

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
    #[arg(long, env = "STATITE_CLUSTER", default_value = "cluster.toml", value_name = "FILE")]
    cluster: PathBuf,
    /// The cluster's key [default: cluster.key beside the cluster file]
    #[arg(long, env = "STATITE_KEY", value_name = "FILE")]
    key: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let cluster = super::terminal::load_cluster(&args.cluster)?;
    let key_path = args.key.unwrap_or_else(|| args.cluster.with_file_name(KEY_FILE));
    let key = read_key(&key_path)?;
    ensure!(
        key.authority() == cluster.file.authority,
        "{} is not the key of the cluster in {}",
        key_path.display(),
        args.cluster.display()
    );
    let site = match args.site {
        None if cluster.sky.site_count() == 1 => SiteId(0),
        name => site_named(&cluster, name.as_deref().unwrap_or_default())?,
    };
    println!("{}", key.token(Grant { session: args.session.0, client: args.client, site }));
    Ok(ExitCode::SUCCESS)
}

pub fn site_named(cluster: &Cluster, name: &str) -> Result<SiteId> {
    cluster.sky.site_named(name).ok_or_else(|| {
        let names: Vec<_> = cluster.sky.sites().filter_map(|site| cluster.sky.site_name(site)).collect();
        miette!("--site must name one of the cluster's sites: {}", names.join(", "))
    })
}
