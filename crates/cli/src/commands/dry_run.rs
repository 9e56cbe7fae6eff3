//! `statite dry-run`: a scenario in virtual time, with bytes counted and not copied.

use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::{fs, thread};

use miette::{IntoDiagnostic, WrapErr};
use statite_dryrun::{RealRun, Report, Setup};
use statite_lab::scenario::Source;

use crate::exit;
use crate::output::print_line;
use crate::scenario_args::Overrides;

/// Run a scenario in virtual time, to see whether its sessions get across the links in time
///
/// Placement, the protocol and the pacing of bases are the real ones. Apps, disks and links are models, so a run takes
/// seconds, and one seed always gives the same result. It exits 0 if no session is refused, or if the load is above 1
/// and few enough are. See docs/dry-run.md.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  statite dry-run scenarios/plane-pass.toml --seed 2
  statite dry-run --draw 0 --count 200
  statite dry-run --draw 17 --trace")]
pub struct Args {
    /// The scenario's TOML file
    #[arg(required_unless_present = "draw")]
    scenario: Option<PathBuf>,
    #[command(flatten)]
    overrides: Overrides,
    /// Draw the scenario from this seed instead
    #[arg(long, value_name = "SEED", conflicts_with_all = ["scenario", "Overrides"])]
    draw: Option<u64>,
    /// Draw from this many consecutive seeds, and print a table by band of load
    #[arg(long, value_name = "N", requires = "draw")]
    count: Option<NonZero<u64>>,
    /// How many seeds to run at once [default: one per core]
    #[arg(long, value_name = "N", requires = "count")]
    threads: Option<NonZero<usize>>,
    /// Print the scenario, and then all that happens to each session
    #[arg(long, conflicts_with = "count")]
    trace: bool,
    /// Make the same choices as the real run in this directory, and compare the bytes on each link
    #[arg(long, value_name = "DIR", conflicts_with = "draw")]
    compare: Option<PathBuf>,
    /// Write the figures of every session and link to this file
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    let first = args.draw.unwrap_or_default();
    let passed = match (&args.scenario, args.count) {
        (Some(path), _) => {
            run_one(&args, Setup::new(args.overrides.apply(&Source::read(path)?)?).into_diagnostic()?)
        }
        (None, None) => run_one(&args, statite_dryrun::draw(first).into_diagnostic()?),
        (None, Some(count)) => run_many(&args, first..first.saturating_add(count.get())),
    };
    passed.map(exit::verdict)
}

fn run_one(args: &Args, mut setup: Setup) -> miette::Result<bool> {
    let real = args.compare.as_deref().map(RealRun::read).transpose().into_diagnostic()?;
    real.iter().for_each(|real| real.guide(&mut setup));
    if args.trace {
        print_line(&toml::to_string(&setup.scenario).into_diagnostic()?);
    }
    for number in &setup.left_out {
        print_line(&format!(
            "faults[{number}] is left out: see docs/dry-run.md for the faults that a dry run injects"
        ));
    }
    let report = statite_dryrun::run(&setup, args.trace.then_some(&print_line)).into_diagnostic()?;
    print_line(&report.to_string());
    real.iter().for_each(|real| print_line(&format!("\n{}", real.compare(&report))));
    args.json.as_deref().map_or(Ok(()), |path| save(path, &report))?;
    Ok(report.contains_overload())
}

fn run_many(args: &Args, seeds: std::ops::Range<u64>) -> miette::Result<bool> {
    let threads = args.threads.or(thread::available_parallelism().ok()).map_or(1, NonZero::get);
    let progress = |seed, report: &Report| {
        let verdict = if report.contains_overload() { "contained" } else { "NOT CONTAINED" };
        eprintln!("seed {seed}: {verdict}, {} refusals at a load of {}", report.refusals(), report.load);
    };
    let sweep = statite_dryrun::sweep(seeds, threads, progress).into_diagnostic()?;
    print_line(&sweep.to_string());
    args.json.as_deref().map_or(Ok(()), |path| save(path, &sweep.0))?;
    Ok(sweep.0.values().all(Report::contains_overload))
}

fn save(path: &Path, figures: &impl serde::Serialize) -> miette::Result<()> {
    let text = serde_json::to_string_pretty(figures).into_diagnostic()? + "\n";
    fs::write(path, text).into_diagnostic().wrap_err_with(|| format!("cannot write {}", path.display()))
}
