//! `statite run`: a scenario on real processes, judged against the promises.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use miette::{IntoDiagnostic, WrapErr, miette};
use statite_lab::report::Share;
use statite_lab::{Lab, Options, Place, Secret};

use crate::exit::{self, COULD_NOT_RUN};
use crate::interrupts;
use crate::progress::{self, Detail};
use crate::scenario_args::ScenarioArgs;

/// Run a scenario on one machine or many, check every promise, and write a report
#[derive(clap::Args)]
#[command(
    after_help = "Exits with 0 if every check passed, 1 if one failed, and 2 if it could not run to its end.

Examples:
  statite run scenarios/farm.toml --out out/farm
  statite run scenarios/faults.toml --out out/faults --seed 2
  statite run scenarios/smoke.toml --out out/smoke --duration 30s --set load.state_mib=64 --record
  statite run scenarios/fleet.toml --out out/fleet --machines ash,birch,cedar,elm --machine 2 --secret-file secret"
)]
pub struct Args {
    #[command(flatten)]
    scenario: ScenarioArgs,
    /// The directory for report.html, report.json, handovers.csv and the rest
    #[arg(long, value_name = "DIR", default_value = "out")]
    out: PathBuf,
    // It lets a run be checked again afterwards, and by another checker. That gain was not measured. It is off
    // because of the disk that it takes. Turn it on to look into a failed promise. See
    // journal/bugs/k7-unproved-safety-failures.md.
    /// Also keep everything that clients sent and got, as docs/record.md describes. It takes more
    /// disk than the inputs and outputs themselves
    #[arg(long)]
    record: bool,
    /// Print every handover
    #[arg(long, short)]
    verbose: bool,
    /// Share the run between these machines, each HOST or HOST:PORT. Run the same command on all of
    /// them, then merge their results with `statite report`. See docs/fleet.md
    #[arg(long, value_name = "LIST", value_delimiter = ',', requires = "machine")]
    machines: Vec<String>,
    /// This machine's index in the list, from zero
    #[arg(long, value_name = "N", requires = "machines")]
    machine: Option<usize>,
    /// A file with the secret that authenticates the machines to each other: the same 32 random characters or more on
    /// all of them. Without it, the secret is taken from STATITE_FLEET_SECRET
    #[arg(long, value_name = "FILE", requires = "machines")]
    secret_file: Option<PathBuf>,
}

impl Args {
    fn secret(&self) -> miette::Result<Secret> {
        let text = match &self.secret_file {
            Some(path) => std::fs::read_to_string(path)
                .into_diagnostic()
                .wrap_err_with(|| format!("cannot read {}", path.display()))?,
            None => std::env::var(Secret::VARIABLE).map_err(|_| {
                let help = format!(
                    "make one with `openssl rand -hex 32`, and give it to each with --secret-file or in {}",
                    Secret::VARIABLE
                );
                miette!(help = help, "the machines of a fleet need a secret in common")
            })?,
        };
        Ok(text.parse()?)
    }
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    let scenario = args.scenario.load()?;
    let name = args.scenario.scenario.file_stem().unwrap_or_default().to_string_lossy();
    let place = match args.machine {
        Some(this) => Some(Place::new(&args.machines, this, args.secret()?)?),
        None => None,
    };
    if place.is_some() {
        let lead = scenario.fleet.bare_path_lead.as_secs();
        eprintln!("Connecting to the other machines. A new run then measures their bare path for {lead} s.");
    }
    let overloads = statite_dryrun::overloads(&scenario).into_diagnostic()?;
    let options = Options { record: args.record, place, overloads, ..Options::new(name, &args.out)? };
    let detail = if args.verbose { Detail::Handovers } else { Detail::Incidents };
    let lab = interrupts::start_lab(scenario, options, || ())?;
    if args.machine.is_some() {
        return Ok(conclude_share(&progress::follow(lab, detail, Lab::run_share)?, &args.out));
    }
    let report = progress::run(lab, detail)?;
    println!();
    progress::conclude(&report, &args.out, &[&args.out])
}

fn conclude_share(share: &Share, out: &Path) -> ExitCode {
    let complaints = share.complaints();
    complaints.iter().for_each(|complaint| println!("BROKEN: {complaint}"));
    println!("This machine's results are in {}. `statite report` judges the whole run.", out.display());
    match share.evidence.stopped {
        true => ExitCode::from(COULD_NOT_RUN),
        false => exit::verdict(complaints.is_empty()),
    }
}
