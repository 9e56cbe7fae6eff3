//! The arguments of every command that takes a scenario.

use std::path::PathBuf;
use std::time::Duration;

use statite_lab::scenario::{Override, Scenario, ScenarioError, Source};

#[derive(clap::Args)]
pub struct ScenarioArgs {
    /// The scenario's TOML file
    pub scenario: PathBuf,
    #[command(flatten)]
    pub overrides: Overrides,
}

#[derive(clap::Args)]
pub struct Overrides {
    /// Use this seed instead of the scenario's
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(i64).range(0..))]
    seed: Option<i64>,
    /// Offer load for this long, such as 90s or 10m; a bare number is seconds
    #[arg(long, value_name = "TIME", value_parser = duration)]
    pub duration: Option<Duration>,
    /// Change any key, such as load.state_mib=16 or 'sessions[0].count=4'; may be repeated
    #[arg(long = "set", value_name = "KEY=VALUE")]
    sets: Vec<Override>,
}

impl ScenarioArgs {
    pub fn load(&self) -> Result<Scenario, ScenarioError> {
        self.overrides.apply(&Source::read(&self.scenario)?)
    }
}

impl Overrides {
    pub fn apply(&self, source: &Source) -> Result<Scenario, ScenarioError> {
        let mut all = self.sets.clone();
        all.extend(self.seed.map(|seed| Override::new("seed", seed)));
        all.extend(
            self.duration.map(|t| Override::new("duration", humantime::format_duration(t).to_string())),
        );
        source.parse(&all)
    }
}

fn duration(text: &str) -> Result<Duration, humantime::DurationError> {
    text.parse().map(Duration::from_secs).or_else(|_| humantime::parse_duration(text))
}
