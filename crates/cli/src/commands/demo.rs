//! `statite demo`: a scenario that is built in, with every handover shown.

use std::path::PathBuf;
use std::process::ExitCode;

use statite_lab::scenario::Source;
use statite_lab::{Lab, Options};

use crate::progress::{self, Detail};
use crate::scenario_args::Overrides;

const SCENARIO: &str = include_str!("../../../../scenarios/demo.toml");

/// Watch live sessions move across a fast sky for a minute, and survive a killed host
#[derive(clap::Args)]
#[command(after_help = "It needs 4 cores and 8 GiB of memory.

Examples:
  statite demo
  statite demo --duration 10m
  statite demo --set load.state_mib=64")]
pub struct Args {
    #[command(flatten)]
    overrides: Overrides,
    /// The directory for the report
    #[arg(long, value_name = "DIR", default_value = "out/demo")]
    out: PathBuf,
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    let scenario = args.overrides.apply(&Source { name: "demo.toml".into(), text: SCENARIO.into() })?;
    eprintln!("{}\n", scenario.description);
    let report = progress::run(Lab::start(scenario, Options::new("demo", &args.out)?)?, Detail::Handovers)?;
    println!("\nThe report is in {}.\n{report}", args.out.display());
    Ok(progress::exit_code(&report))
}
