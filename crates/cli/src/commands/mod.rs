//! The subcommands. An error means that the command could not run.

mod api;
mod check;
pub mod cluster;
mod completions;
mod console;
mod demo;
mod deploy;
mod dev;
mod dry_run;
mod forwarder;
mod host;
mod keys;
mod logs;
mod new;
mod plan;
mod replay;
mod report;
mod run;
mod scenario;
pub mod session;
mod sim;
mod station;
pub mod status;
mod terminal;
pub mod token;
mod up;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    Plan(plan::Args),
    DryRun(dry_run::Args),
    Demo(demo::Args),
    Run(run::Args),
    Report(report::Args),
    Up(up::Args),
    Scenario(scenario::Args),
    Keys(keys::Args),
    Token(token::Args),
    Api(api::Args),
    Station(station::Args),
    Terminal(terminal::Args),
    Forwarder(forwarder::Args),
    Sim(sim::Args),
    Host(host::Args),
    Status(status::Args),
    Console(console::Args),
    Cluster(cluster::Args),
    Session(session::Args),
    New(new::Args),
    Check(check::Args),
    Dev(dev::Args),
    Deploy(deploy::Args),
    Logs(logs::Args),
    Replay(replay::Args),
    Completions(completions::Args),
}

impl Command {
    pub fn run(self) -> miette::Result<ExitCode> {
        match self {
            Self::Plan(args) => plan::run(args),
            Self::DryRun(args) => dry_run::run(args),
            Self::Demo(args) => demo::run(args),
            Self::Run(args) => run::run(args),
            Self::Report(args) => report::run(args),
            Self::Up(args) => up::run(args),
            Self::Scenario(args) => scenario::run(args),
            Self::Keys(args) => keys::run(args),
            Self::Token(args) => token::run(args),
            Self::Api(args) => api::run(args),
            Self::Station(args) => station::run(args),
            Self::Terminal(args) => terminal::run(args),
            Self::Forwarder(args) => forwarder::run(args),
            Self::Sim(args) => sim::run(args),
            Self::Host(args) => host::run(args),
            Self::Status(args) => status::run(args),
            Self::Console(args) => console::run(args),
            Self::Cluster(args) => cluster::run(args),
            Self::Session(args) => session::run(args),
            Self::New(args) => new::run(args),
            Self::Check(args) => check::run(args),
            Self::Dev(args) => dev::run(args),
            Self::Deploy(args) => deploy::run(args),
            Self::Logs(args) => logs::run(args),
            Self::Replay(args) => replay::run(args),
            Self::Completions(args) => completions::run(args),
        }
    }
}
