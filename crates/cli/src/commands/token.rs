//! `statite token`: what a client needs to open one session.

use std::path::PathBuf;
use std::process::ExitCode;

use miette::{IntoDiagnostic, Result, WrapErr, ensure};
use statite_admin::Operator;
use statite_client::{CellId, Cluster, ClusterKey, Grant};
use statite_protocol::SessionId;

use crate::cluster_files::{CLUSTER_FILE, KEY_FILE, choose_site, load_cluster, read_key};

/// Print a token that opens one session as one client. With one cell, no host is asked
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
    /// The session's cell [default: the only one, or else the hosts are asked]
    #[arg(long, value_name = "N")]
    cell: Option<u16>,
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
    let cells = cluster.file.book.cells();
    let cell = match args.cell.or((cells == 1).then_some(0)) {
        Some(cell) => CellId(cell),
        None => ask_for_cell(&cluster, &key, args.session)
            .wrap_err("cannot find the session's cell; name it with --cell")?,
    };
    ensure!(cell.0 < cells, "the cluster has {cells} cells, numbered from 0");
    println!("{}", key.token(Grant { session: args.session.0, client: args.client, site, cell }));
    Ok(ExitCode::SUCCESS)
}

fn ask_for_cell(cluster: &Cluster, key: &ClusterKey, session: SessionId) -> Result<CellId> {
    let mut operator = Operator::new(cluster, key.operator(), None).into_diagnostic()?;
    match operator.source_of(session) {
        Ok(_) => Ok(operator.cell()),
        Err(_) => operator.find(&session.to_string()).map(|found| found.cell).into_diagnostic(),
    }
}
