//! `statite replay`: run a saved session again, and compare it with its log.

use std::path::PathBuf;
use std::process::ExitCode;

use miette::{IntoDiagnostic, Result};
use serde_json::json;
use statite_host::archive::{Archive, Replayed};
use statite_membrane::Engine;

use crate::output::print;

/// Rerun a saved session on any engine, and name the first turn that differs
#[derive(clap::Args)]
#[command(
    after_help = "Nothing is bound during a replay, so it causes no effect. Exits with 1 if a turn differs.

Examples:
  statite session save turbine-7 --out saved
  statite replay saved
  statite replay saved --engine cranelift,winch,pulley --json"
)]
pub struct Args {
    /// A directory written by `statite session save`
    saved: PathBuf,
    /// The engines to run it on: cranelift, winch or pulley
    #[arg(long, default_value = "cranelift", value_delimiter = ',')]
    engine: Vec<Engine>,
    /// Print one JSON object for each engine instead of text
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mut status = ExitCode::SUCCESS;
    for engine in args.engine {
        let replayed = Archive::at(&args.saved).replay(engine).into_diagnostic()?;
        let Replayed { from, through, turns, state, divergence } = replayed;
        let agreed = format!("{engine}: {turns} turns agree with the log, from {from} to {through}");
        print(&match (&divergence, args.json) {
            (None, false) => format!("{agreed}; the state's digest is then {state}"),
            (Some(first), false) => format!("{agreed}\nThe first to differ is in entry {}: {}", first.position, first.why),
            (_, true) => json!({
                "engine": engine, "from": from, "through": through, "turns": turns, "state": state.to_string(),
                "differs": divergence.as_ref().map(|first| json!({ "entry": first.position, "how": first.why })),
            })
            .to_string(),
        });
        if divergence.is_some() {
            status = ExitCode::FAILURE;
        }
    }
    Ok(status)
}
