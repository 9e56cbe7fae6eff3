//! The subcommands. An error means that the command could not run.

mod demo;
mod keys;
mod plan;
mod run;
mod scenario;
mod sim;
mod terminal;
mod token;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    Plan(plan::Args),
    Demo(demo::Args),
    Run(run::Args),
    Scenario(scenario::Args),
    Keys(keys::Args),
    Token(token::Args),
    Terminal(terminal::Args),
    Sim(sim::Args),
}

impl Command {
    pub fn run(self) -> miette::Result<ExitCode> {
        match self {
            Self::Plan(args) => plan::run(args),
            Self::Demo(args) => demo::run(args),
            Self::Run(args) => run::run(args),
            Self::Scenario(args) => scenario::run(args),
            Self::Keys(args) => keys::run(args),
            Self::Token(args) => token::run(args),
            Self::Terminal(args) => terminal::run(args),
            Self::Sim(args) => sim::run(args),
        }
    }
}
