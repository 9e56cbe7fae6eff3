//! `statite station`: a site's witness, terminal and forwarder in one process.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;

use miette::{IntoDiagnostic, Result};
use statite_cluster::read_secret;
use statite_station::{LinkSettings, Settings, Station};

use super::terminal::{GroundArgs, announce, catch_sighup};
use crate::cluster_files::load_cluster;
use crate::server;

/// Run one of a site's ground stations, which notes how far each session has got, grants recoveries, and serves headsets
#[derive(clap::Args)]
#[command(after_help = "Examples:
  statite station fleet/station-farm-1.credential --cluster fleet/cluster.toml
  statite station station-farm-2.credential --directory /var/lib/statite --listen 127.0.0.1:7301

Run every station that the cluster file lists, each on a machine of its own. A site is served while one runs,
and a session is recovered from its hosts' disks only when all do.
SIGHUP makes it read its credential and the cluster file again.")]
pub struct Args {
    /// The station's credential, which names its site and its number
    credential: PathBuf,
    /// Where it keeps its records [default: the credential's path, ending in .data]
    #[arg(long, value_name = "DIR")]
    directory: Option<PathBuf>,
    // Without it, an empty directory is never refilled, since it may be a mount point without its disk. There is no gain
    // to measure. Give it once after replacing a disk. See journal/a-first-start.md.
    /// Prepare the directory and exit. Run this once for a new disk or machine. It is your word that the station will
    /// never return to its earlier disk
    #[arg(long)]
    init: bool,
    // It lets sessions be created while some hosts have never run. It is off because a wrong word can give a silent
    // session's name away. See journal/a-first-start.md.
    /// With --init: the site has never had a session, so sessions can be created and listed before every host has run
    #[arg(long, requires = "init")]
    new_site: bool,
    /// The UDP address at which the site's other stations reach this one. They learn it through the hosts [default: any
    /// port of the address from which hosts are called]
    #[arg(long, value_name = "IP:PORT")]
    link: Option<SocketAddr>,
    /// Where to call the site's station with this number, if its own --link is not reachable from here
    #[arg(long, value_name = "NUMBER=IP:PORT", value_parser = parse_link_to)]
    link_to: Vec<(u32, SocketAddr)>,
    /// Serve /metrics here. It asks for no credential, and shows the names of the site's sessions
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    #[command(flatten)]
    ground: GroundArgs,
}

fn parse_link_to(text: &str) -> Result<(u32, SocketAddr), &'static str> {
    let parsed =
        text.split_once('=').and_then(|(number, address)| number.parse().ok().zip(address.parse().ok()));
    parsed.ok_or("give a station's number and its address, such as 2=10.0.0.2:7310")
}

pub fn run(args: Args) -> Result<ExitCode> {
    let Args { credential: path, directory, init, new_site, link, link_to, metrics, ground } = args;
    let sighup = catch_sighup()?;
    ground.check_listen()?;
    let (cluster, credential) = (load_cluster(&ground.cluster)?, read_secret(&path).into_diagnostic()?);
    let settings = Settings {
        directory: directory.unwrap_or_else(|| path.with_extension("data")),
        bind: ground.bind(),
        link: LinkSettings { listen: link, addresses: link_to.into_iter().collect() },
    };
    if init {
        Station::init(&cluster, &credential, &settings.directory, new_site).into_diagnostic()?;
        println!("{} is ready. Start the station without --init", settings.directory.display());
        return Ok(ExitCode::SUCCESS);
    }
    server::run_with_default_log(|| {
        let mut station = Station::open(cluster.clone(), credential, settings).into_diagnostic()?;
        let renew = station.renewer();
        ground.reload_on_sighup(sighup, cluster.clone(), move || {
            renew(read_secret(&path).into_diagnostic()?).into_diagnostic()
        })?;
        let mut terminal = ground.terminal(cluster, Some(station.id().site))?.at_station(station.witness());
        let metrics = metrics.map(|address| station.serve_metrics(address)).transpose().into_diagnostic()?;
        announce(&terminal);
        if let Some((address, meters)) = metrics {
            terminal = terminal.with_meters(meters);
            println!("Metrics are at http://{address}/metrics");
        }
        thread::spawn(move || terminal.serve());
        Err(station.wait_for_failure()).into_diagnostic()
    })
}
