//! The subcommands. An error means that the command could not run.

mod scenario;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    Scenario(scenario::Args),
}

impl Command {
    pub fn run(self) -> miette::Result<ExitCode> {
        match self {
            Self::Scenario(args) => scenario::run(args),
        }
    }
}
