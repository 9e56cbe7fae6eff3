//! `statite report`: one report from what each machine of a fleet found.

use std::path::PathBuf;
use std::process::ExitCode;

use statite_lab::report::Share;

use crate::progress;

/// Merge the results of a run on several machines, check every promise, and write the report
#[derive(clap::Args)]
#[command(
    after_help = "Exits with 0 if every check passed, 1 if one failed, and 2 if there could be no report.

Example:
  statite report results/* --out out/fleet"
)]
pub struct Args {
    /// Each machine's output directory. That of a machine which died may be empty or left out
    #[arg(value_name = "DIR", required = true)]
    directories: Vec<PathBuf>,
    /// The directory for report.html, report.json and handovers.csv
    #[arg(long, value_name = "DIR", default_value = "out")]
    out: PathBuf,
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    let (finished, unfinished): (Vec<_>, Vec<_>) =
        args.directories.iter().partition(|directory| directory.join(Share::FILE).exists());
    for directory in unfinished {
        eprintln!("{} has no {}", directory.display(), Share::FILE);
    }
    let shares = finished.into_iter().map(|directory| Share::load(directory)).collect::<Result<_, _>>()?;
    let report = Share::report(shares, &args.out)?;
    progress::conclude(&report, &args.out, &args.directories)
}
