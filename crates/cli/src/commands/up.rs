//! `statite up`: a scenario's hosts and sky, left running for real clients.

use std::path::{self, PathBuf};
use std::process::ExitCode;

use miette::{IntoDiagnostic, Result};

use crate::cluster_files::CLUSTER_FILE;
use crate::console::ConsoleArgs;
use crate::local_cluster::{LocalCluster, UNTIL_STOPPED};
use crate::scenario_args::ScenarioArgs;
use crate::service_args::ServiceArgs;

/// Start a scenario's hosts and stations under its sky, and leave them running for real clients until Ctrl-C
#[derive(clap::Args)]
#[command(after_help = "Examples:
  statite up scenarios/demo.toml
  statite up scenarios/smoke.toml --with-load --dir out/smoke --console 127.0.0.1:8080

Then, in another terminal:
  export STATITE_CLUSTER=out/up/cluster.toml
  statite session create turbine-7 --app apps/maintenance
  statite status")]
pub struct Args {
    #[command(flatten)]
    scenario: ScenarioArgs,
    /// The directory for cluster.toml, cluster.key, operator.credential and the hosts' logs
    #[arg(long, visible_alias = "out", value_name = "DIR", default_value = "out/up")]
    dir: PathBuf,
    /// Also run the scenario's own sessions and faults, and check them
    #[arg(long)]
    with_load: bool,
    #[command(flatten)]
    console: ConsoleArgs,
    #[command(flatten)]
    services: ServiceArgs,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mut scenario = args.scenario.load()?;
    scenario.duration = args.scenario.overrides.duration.unwrap_or(UNTIL_STOPPED);
    if !args.with_load {
        (scenario.sessions, scenario.faults, scenario.description) = Default::default();
    }
    let name = args.scenario.scenario.file_stem().unwrap_or_default().to_string_lossy();
    let local_cluster =
        LocalCluster::start(scenario, &name, &args.dir, args.console.bind()?, args.services.load()?)?;

    let sky = &local_cluster.cluster.sky;
    let site = sky.sites().find_map(|site| sky.site_name(site)).unwrap_or_default();
    let file = path::absolute(args.dir.join(CLUSTER_FILE)).into_diagnostic()?;
    let stations = local_cluster.serve_headsets()?;
    let pages: String = stations
        .iter()
        .map(|(id, address)| format!("  station {id}: http://{address}/#token=TOKEN\n"))
        .collect();
    println!(
        "{hosts} hosts are up. The console is at {console}

In another terminal:
  export STATITE_CLUSTER='{file}'
  statite session create turbine-7 --site {site} --app apps/maintenance
  statite status
  statite token SESSION_ID --site {site}

A headset then opens one of these, at its site:
{pages}  with `statite terminal` running: http://127.0.0.1:7300/#token=TOKEN

Ctrl-C stops the hosts and removes their data.",
        hosts = sky.host_count(),
        console = local_cluster.console_url,
        file = file.display(),
    );
    local_cluster.run()
}
