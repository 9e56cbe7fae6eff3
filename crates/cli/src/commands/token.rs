//! `statite token`: what a client needs to open one session.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use miette::{IntoDiagnostic, Result, WrapErr, ensure};
use statite_admin::{NameError, Operator, OperatorError};
use statite_client::{CellId, Grant};
use statite_protocol::SessionId;

use super::cluster::by_urgency;
use crate::cluster_files::{CLUSTER_FILE, choose_site, load_cluster, signing_key};
use crate::lifetime::Lifetime;

/// How many hosts are asked, and for how long. The second round is only for when none answers in the first.
const ROUNDS: [(usize, Duration); 2] = [(8, Duration::from_millis(500)), (128, Duration::from_secs(3))];
/// Some hosts of a large sky are always dead, so the last of a round are not waited for.
const ENOUGH: usize = 6;

/// Print a token that opens one session as one client. Another for the same client renews it
#[derive(clap::Args)]
#[command(
    after_help = "No host has to answer if the session's whole id is given, and its site and cell are given or are the only ones.

Examples:
  statite token turbine-7
  statite token turbine-7 --client 1 --expires 12h
  statite token 5f0c2b1e9a7d4c38b6e1f2a3d4c5b6a7 --site north"
)]
pub struct Args {
    /// The session's name or its id
    session: String,
    /// The client's number. Each headset of a session needs its own
    #[arg(long, default_value_t = 0, value_name = "N")]
    client: u32,
    /// The time after which the token expires, or `never`
    #[arg(long, default_value = "30d", value_name = "TIME")]
    expires: Lifetime,
    /// The session's site [default: the only one, or else the hosts are asked]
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
    let key = signing_key(&cluster, &args.cluster, args.key.as_deref())?;
    let mut operator = Operator::new(&cluster, key.operator(), None).into_diagnostic()?;
    if args.site.is_none() || args.cell.is_none() {
        catch_up_briefly(&mut operator);
    }
    let cluster = operator.cluster().clone();
    let cells = cluster.file.book.cells();
    ensure!(args.cell.is_none_or(|cell| cell < cells), "the cluster has {cells} cells, numbered from 0");
    let cell = args.cell.or((cells == 1).then_some(0)).map(CellId);
    let is_known = args.site.is_some() || cluster.sky.site_count() == 1;
    let site =
        is_known.then(|| choose_site(&cluster.sky, args.site.as_deref())).transpose()?.map(|(_, name)| name);

    let (session, site, cell) = match (args.session.parse::<SessionId>(), site, cell) {
        (Ok(session), Some(site), Some(cell)) => (session, site, cell),
        _ => {
            let advice = "cannot find the session; with its whole id, --site and --cell, no host is asked";
            let (id, site, cell) = match operator.find_for_reading(&args.session) {
                Err(OperatorError::Name(NameError::Unheld(it)))
                    if let Some(cell) = it.cell.or(cell).filter(|_| !it.is_unstarted) =>
                {
                    (it.id, it.site, cell)
                }
                found => {
                    found.map(|it| (it.id(), it.status().site, it.cell)).into_diagnostic().wrap_err(advice)?
                }
            };
            ensure!(args.site.is_none_or(|given| given == *site), "the session is at site {site}");
            ensure!(args.cell.is_none_or(|given| given == cell.0), "the session is in cell {cell}");
            (id, site, cell)
        }
    };
    let grant = Grant { session: session.0, client: args.client, site, cell };
    println!(
        "{}",
        key.next_token(grant, &cluster.file.revoked.credentials, args.expires.end(operator.time()))
    );
    Ok(ExitCode::SUCCESS)
}

/// The file's only site or cell may no longer be the cluster's only one. A token can be issued with no host in reach, so
/// this does not wait for long.
pub fn catch_up_briefly(operator: &mut Operator) {
    let usual = operator.timeout;
    for (count, time) in ROUNDS {
        operator.timeout = time;
        let hosts: Vec<_> = by_urgency(operator.cluster()).into_iter().take(count).collect();
        let answering = operator.first_to_answer(&hosts, ENOUGH);
        if !answering.is_empty() {
            operator.timeout = usual;
            operator.catch_up_with(&answering);
            break;
        }
    }
    operator.timeout = usual;
}
