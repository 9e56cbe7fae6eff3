//! `statite scenario`: the scenario format, without running anything.

use std::process::ExitCode;

use miette::IntoDiagnostic;
use statite_lab::scenario::Scenario;

use crate::scenario_args::ScenarioArgs;

/// Check a scenario, or print the format's JSON schema
#[derive(clap::Args)]
#[command(after_help = "Examples:
  statite scenario show scenarios/farm.toml --set load.compute_us=0
  statite scenario schema > scenario.schema.json")]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Check a scenario and print it as JSON, with every default filled in
    Show(ScenarioArgs),
    /// Print the JSON schema of scenario files
    Schema,
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    let json = match args.action {
        Action::Show(scenario) => serde_json::to_string_pretty(&scenario.load()?),
        Action::Schema => serde_json::to_string_pretty(&Scenario::json_schema()),
    };
    println!("{}", json.into_diagnostic()?);
    Ok(ExitCode::SUCCESS)
}
