//! `statite plan`: what a scenario's sky will do to its sessions, without running anything.

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

use miette::{IntoDiagnostic, WrapErr};
use statite_lab::sizing::{Machine, Sizing, demand};

use crate::cluster_files::warn_of;
use crate::exit;
use crate::scenario_args::ScenarioArgs;

/// Forecast stays, hops, gaps and load, say whether the promises can be met, and size a run
///
/// It uses the same placement code as hosts, and assumes that nothing fails. It ignores all faults except drains. It
/// exits 0 if the sky allows every promise to be kept and the run fits its machines, and 1 if not.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  statite plan scenarios/fleet.toml --out plan
  statite plan scenarios/fleet.toml --machine cores=8,memory_gib=32,log_disk_gib=8,disk_gib=24,pair_mbit=1000
  statite plan scenarios/fleet.toml --duration 1h --set 'sky.shells[0].sats=40'
  statite plan scenarios/fleet.toml --set hosts.limits.memory_mib=16000")]
pub struct Args {
    #[command(flatten)]
    scenario: ScenarioArgs,
    /// Write CSV tables and plan.svg into this directory
    #[arg(long, value_name = "DIR", default_value = "statite-plan")]
    out: PathBuf,
    /// Find how many such machines a run needs, as in cores=8,memory_gib=32,log_disk_gib=8,disk_gib=24,pair_mbit=1000.
    /// Without log_disk_gib, logs share the disk with bases
    #[arg(long, value_name = "KEY=N,...")]
    machine: Option<Machine>,
    /// Size a run on this many machines, instead of on the fewest that will do
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    machines: Option<u16>,
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    let scenario = args.scenario.load()?;
    let sky = scenario.sky.build().inspect(warn_of).into_diagnostic()?;
    let demand = demand(&scenario, &sky, 0);
    let title = format!(
        "{}: {} sessions, {} sites, {} hosts, {}",
        args.scenario.scenario.file_stem().unwrap_or_default().display(),
        demand.sessions.len(),
        sky.site_count(),
        sky.host_count(),
        humantime::format_duration(demand.duration),
    );
    println!("{title}\n");
    let forecast = sky.forecast(&demand);
    println!("{forecast}");
    let sizing = Sizing::of(&scenario, &sky, &forecast, args.machine, args.machines.map(usize::from))?;
    println!("{sizing}");

    let mut files = forecast.csv_files(&sky);
    files.push(("sizing.json", serde_json::to_string_pretty(&sizing).into_diagnostic()? + "\n"));
    files.push(("plan.svg", forecast.picture(&sky, &title)));
    fs::create_dir_all(&args.out)
        .and_then(|()| files.iter().try_for_each(|(name, text)| fs::write(args.out.join(name), text)))
        .into_diagnostic()
        .wrap_err_with(|| {
            format!("cannot write into {}; name another directory with --out", args.out.display())
        })?;
    println!("The tables and the picture are in {}", args.out.display());

    let possible = forecast.verdicts().iter().all(|verdict| verdict.can_be_met);
    Ok(exit::verdict(possible && sizing.fits()))
}
