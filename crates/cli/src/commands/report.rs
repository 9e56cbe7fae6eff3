//! `statite report`: one report from what each machine of a fleet found.

use std::path::PathBuf;
use std::process::ExitCode;

use statite_lab::report::{Report, Share};

use crate::{console, progress};

/// Merge the results of a run on several machines, check every promise, and write the report
#[derive(clap::Args)]
#[command(
    after_help = "Exits with 0 if every check passed, 1 if one failed, and 2 if there could be no report.

Examples:
  statite report results/* --out out/fleet
  statite report --page out/farm
  statite report --page out/fleet results/*"
)]
pub struct Args {
    /// Each machine's output directory. The directory of a machine that died may be empty or left out
    #[arg(value_name = "DIR", required_unless_present = "page")]
    directories: Vec<PathBuf>,
    /// The directory for report.html, report.json and handovers.csv
    #[arg(long, value_name = "DIR", default_value = "out")]
    out: PathBuf,
    /// Only rebuild report.html from the files of the finished run in this directory, without checking anything. If the
    /// machines' directories are given, they add the plots and the hosts' reasons for each handover
    #[arg(long, value_name = "DIR", conflicts_with = "out")]
    page: Option<PathBuf>,
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    if let Some(run) = &args.page {
        let machines =
            if args.directories.is_empty() { std::slice::from_ref(run) } else { &args.directories };
        console::write_report(run, machines)?;
        println!("The page is {}.", run.join(Report::PAGE).display());
        return Ok(ExitCode::SUCCESS);
    }
    let (finished, unfinished): (Vec<_>, Vec<_>) =
        args.directories.iter().partition(|directory| directory.join(Share::FILE).exists());
    for directory in unfinished {
        eprintln!("{} has no {}", directory.display(), Share::FILE);
    }
    let shares = finished.into_iter().map(|directory| Share::load(directory)).collect::<Result<_, _>>()?;
    let report = Share::report(shares, &args.out)?;
    progress::conclude(&report, &args.out, &args.directories)
}
