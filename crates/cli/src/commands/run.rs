//! `statite run`: a scenario on real processes, judged against the promises.

use std::path::PathBuf;
use std::process::ExitCode;

use statite_lab::{Lab, Options};

use crate::progress::{self, Detail};
use crate::scenario_args::ScenarioArgs;

/// Run a scenario on this machine, check every promise, and write a report
#[derive(clap::Args)]
#[command(
    after_help = "Exits with 0 if every check passed, 1 if one failed, and 2 if it could not run to its end.

Examples:
  statite run scenarios/farm.toml --out out/farm
  statite run scenarios/faults.toml --out out/faults --seed 2
  statite run scenarios/smoke.toml --out out/smoke --duration 30s --set load.state_mib=64 --record"
)]
pub struct Args {
    #[command(flatten)]
    scenario: ScenarioArgs,
    /// The directory for report.json, handovers.csv and the rest
    #[arg(long, value_name = "DIR", default_value = "out")]
    out: PathBuf,
    /// Also keep everything that clients sent and got, as docs/record.md describes: about 3 MB a
    /// second for each session at the reference load
    #[arg(long)]
    record: bool,
    /// Print every handover
    #[arg(long, short)]
    verbose: bool,
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    let scenario = args.scenario.load()?;
    let name = args.scenario.scenario.file_stem().unwrap_or_default().to_string_lossy();
    let options = Options { record: args.record, ..Options::new(name, &args.out)? };
    let detail = if args.verbose { Detail::Handovers } else { Detail::Incidents };
    let report = progress::run(Lab::start(scenario, options)?, detail)?;
    println!("\nThe report is in {}.\n{report}", args.out.display());
    Ok(progress::exit_code(&report))
}
