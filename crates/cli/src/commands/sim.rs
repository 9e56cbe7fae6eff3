//! `statite sim`: the protocol under a virtual clock, network and disk.

use std::num::NonZero;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Instant;

use statite_sim::{Detail, Plan, Report, Trace, World};

use crate::exit;
use crate::output::print_line;

/// More failures than this are counted and not printed.
const FAILURES_SHOWN: usize = 20;
const SEEDS_PER_PROGRESS_LINE: u64 = 10_000;

/// Run the protocol for a whole cluster in virtual time, with faults drawn from a seed
#[derive(clap::Args)]
#[command(after_help = "One seed always gives the same run. The exit status is 1 if any check fails.

Examples:
  statite sim --seed 7 --trace
  statite sim --seed 0 --count 100000")]
pub struct Args {
    /// The seed, or the first of several
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many consecutive seeds to run
    #[arg(long, default_value = "1")]
    count: NonZero<u64>,
    /// How many seeds to run at once [default: one per core]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    // It reaches faults and orders of inputs that plain seeds never draw. How many more bugs that finds was not
    // measured. It is off so that a plain seed goes on naming the same run. Turn it on as well after a change
    // to recovery, repair or the store. See journal/bugs/h2-removed-source-aborts.md.
    /// Draw more kinds of damage to disks, and long turns, and give hosts several inputs between two polls
    #[arg(long)]
    harsh: bool,
    /// Print the run line by line
    #[arg(long, num_args = 0..=1, default_missing_value = "story", conflicts_with = "count")]
    trace: Option<Level>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Level {
    /// Faults, changes of role and crew, and what clients are told
    Story,
    /// Also every message, write and order
    Everything,
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    let plan = if args.harsh { Plan::harsh } else { Plan::draw };
    let passed =
        if args.count.get() == 1 { run_one(plan(args.seed), args.trace) } else { run_many(plan, &args) };
    Ok(exit::verdict(passed))
}

fn run_one(plan: Plan, level: Option<Level>) -> bool {
    let trace = match level {
        None => Trace::off(),
        Some(Level::Story) => Trace::to(Detail::Story, print_line),
        Some(Level::Everything) => Trace::to(Detail::Everything, print_line),
    };
    let report = World::new(plan, trace).finish();
    print_line(&format!("{}\n{report}", report.tally));
    report.violation.is_none()
}

fn run_many(plan: fn(u64) -> Plan, args: &Args) -> bool {
    let threads = args.threads.or(thread::available_parallelism().ok()).map_or(1, NonZero::get);
    let (began, done) = (Instant::now(), AtomicU64::new(0));
    let progress = |_: &Report| {
        let done = done.fetch_add(1, Ordering::Relaxed) + 1;
        if done % SEEDS_PER_PROGRESS_LINE == 0 {
            eprintln!("{done} of {} seeds", args.count);
        }
    };
    let sweep = statite_sim::sweep_plans(
        plan,
        args.seed..args.seed.saturating_add(args.count.get()),
        threads,
        progress,
    );
    print_line(&sweep.tally.to_string());
    sweep.failures.iter().take(FAILURES_SHOWN).for_each(|report| print_line(&report.to_string()));
    print_line(&format!(
        "{} of {} seeds failed; {:.1} simulated hours in {:.1} s",
        sweep.failures.len(),
        sweep.seeds,
        sweep.simulated.as_secs_f64() / 3600.0,
        began.elapsed().as_secs_f64(),
    ));
    sweep.failures.is_empty()
}
