//! `statite plan`: what a scenario's sky will do to its sessions, without running anything.

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

use miette::{IntoDiagnostic, WrapErr};
use statite_lab::scenario::{Scenario, SessionPlan};
use statite_sky::Sky;
use statite_sky::forecast::{Demand, Resources, SessionDemand};

use crate::exit;
use crate::scenario_args::ScenarioArgs;

const MIB: f64 = (1 << 20) as f64;
/// What the log and the transport add to each input on the wire, roughly.
const FRAMING_BYTES: f64 = 32.0;

/// Forecast stays, hops, gaps and load, and say whether the promises can be met
///
/// It follows the advice that hosts follow, with a runtime that never fails and no faults. It exits
/// 0 if the sky leaves room for every promise, and 1 if not.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  statite plan scenarios/fleet.toml --out plan
  statite plan scenarios/fleet.toml --duration 1h --set 'sky.shells[0].sats=40'
  statite plan scenarios/fleet.toml --set hosts.limits.memory_mib=16000")]
pub struct Args {
    #[command(flatten)]
    scenario: ScenarioArgs,
    /// Write CSV tables and plan.svg into this directory
    #[arg(long, value_name = "DIR", default_value = "statite-plan")]
    out: PathBuf,
    /// The processor time that the runtime adds to each input on each copy; a run with no app
    /// compute measures three times this as its cost
    #[arg(long, value_name = "MICROSECONDS", default_value_t = 10)]
    runtime_us: u16,
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    let scenario = args.scenario.load()?;
    let sky = scenario.sky.build().into_diagnostic()?;
    let demand = demand(&scenario, &sky, f64::from(args.runtime_us));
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

    let mut files = forecast.csv_files(&sky);
    files.push(("plan.svg", forecast.picture(&sky, &title)));
    fs::create_dir_all(&args.out)
        .and_then(|()| files.iter().try_for_each(|(name, text)| fs::write(args.out.join(name), text)))
        .into_diagnostic()
        .wrap_err_with(|| {
            format!("cannot write into {}; name another directory with --out", args.out.display())
        })?;
    println!("The tables and the picture are in {}", args.out.display());

    let possible = forecast.verdicts().iter().all(|verdict| verdict.can_be_met);
    Ok(exit::verdict(possible))
}

fn demand(scenario: &Scenario, sky: &Sky, runtime_us: f64) -> Demand {
    let session = |(SessionPlan { site, load, .. }, number): (SessionPlan, u64)| {
        let state_mib = f64::from(load.state_mib);
        let base_mib = state_mib * load.incompressible;
        let log_bytes = load.bytes_per_second() + load.input_rate() * FRAMING_BYTES;
        // A log is trimmed once it has outgrown the state, and the base that allows it lies beside the old one.
        let log_mib = state_mib.min(log_bytes / MIB * scenario.duration.as_secs_f64());
        let copy = Resources {
            cores: load.input_rate() * (load.compute_us + runtime_us) / 1e6,
            memory_mib: state_mib,
            disk_mib: 2.0 * base_mib + log_mib,
            log_disk_mib: log_mib,
            base_disk_mib: 2.0 * base_mib,
        };
        let salt = scenario.seed.rotate_left(32) ^ number;
        SessionDemand { site, salt, copy, base_mib, log_mbit: log_bytes * 8.0 / 1e6 }
    };
    let limits = &scenario.hosts.limits;
    let mib = |limit: Option<u64>| limit.map_or(f64::INFINITY, |mib| mib as f64);
    Demand {
        sessions: scenario.session_plans(sky).into_iter().zip(0..).map(session).collect(),
        duration: scenario.duration,
        host_limit: Resources {
            cores: limits.cores.map_or(f64::INFINITY, f64::from),
            memory_mib: mib(limits.memory_mib),
            disk_mib: mib(limits.disk_mib),
            log_disk_mib: mib(limits.log_disk_mib),
            base_disk_mib: mib(limits.base_disk_mib),
        },
    }
}
