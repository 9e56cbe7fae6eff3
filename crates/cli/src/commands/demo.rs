//! `statite demo`: a scenario that is built in, with every handover shown.

use std::path::PathBuf;
use std::process::ExitCode;

use statite_lab::Options;
use statite_lab::scenario::Source;

use crate::console::ConsoleArgs;
use crate::interrupts;
use crate::progress::{self, Detail};
use crate::scenario_args::Overrides;

const SCENARIO: &str = include_str!("../../../../scenarios/demo.toml");

/// Watch live sessions move across a fast sky for a minute, and survive a killed host
#[derive(clap::Args)]
#[command(after_help = "It needs 4 cores and 8 GiB of memory.
On so few cores it serves every input, but fails its limits on latency.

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
    #[command(flatten)]
    console: ConsoleArgs,
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    let scenario = args.overrides.apply(&Source { name: "demo.toml".into(), text: SCENARIO.into() })?;
    let console = args.console.bind()?;
    eprintln!("{}\n", scenario.description);
    println!("Watch it, and kill a host yourself, at {}\n", console.url());
    let lab = interrupts::start_lab(scenario, Options::new("demo", &args.out)?, || ())?;
    console.serve("demo", &lab, None)?;
    let report = progress::run(lab, Detail::Handovers)?;
    println!();
    progress::conclude(&report, &args.out, &[&args.out])
}
