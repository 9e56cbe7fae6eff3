//! `statite host`: run a host, or drain one.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use miette::{IntoDiagnostic, Result};
use statite_host::{Host, HostConfig, RealEnvironment};
use statite_lab::FaultInjector;
use tracing_subscriber::filter::Targets;

use super::drain;
use crate::server::{self, LogFormat};

/// Run one host from its configuration file, or drain a running one
#[derive(clap::Args)]
#[command(
    args_conflicts_with_subcommands = true,
    subcommand_negates_reqs = true,
    after_help = "\
On SIGTERM or Ctrl-C the host hands over its sessions and then stops. A second signal stops it at once.
SIGHUP makes it read its credential and the cluster file again.

Examples:
  statite host /etc/statite/host.toml --log-format json
  statite host drain 7
  statite host drain 7 --undo
  statite host schema > host.schema.json"
)]
pub struct Args {
    /// The host's configuration; see docs/operating.md
    #[arg(required = true)]
    config: Option<PathBuf>,
    /// The form of the log on standard error
    #[arg(long, value_enum, default_value_t)]
    log_format: LogFormat,
    /// What to log: a level, and exceptions by source, as in `info,app=off`
    #[arg(long, env = "STATITE_LOG", default_value = "info", value_name = "FILTER")]
    log: Targets,
    // It lets the lab strike at exact points and cut a host's power, so there is no gain to measure. It is off
    // because it can discard writes. Only the lab should turn it on. See journal/lab.md.
    /// Inject faults as ordered by the lab on standard input
    #[arg(long, hide = true)]
    fault_injector: bool,
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    Drain(drain::Args),
    /// Print the JSON schema of hosts' configuration files
    Schema,
}

pub fn run(args: Args) -> Result<ExitCode> {
    match args.action {
        Some(Action::Drain(args)) => return drain::run(&args),
        Some(Action::Schema) => println!("{:#}", HostConfig::json_schema().as_value()),
        None => {
            let config = HostConfig::load(&args.config.expect("clap requires it")).into_diagnostic()?;
            return server::run(args.log_format, args.log, || serve(&config, args.fault_injector));
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn serve(config: &HostConfig, injects_faults: bool) -> Result<()> {
    let fault_injector = injects_faults.then(FaultInjector::attach).transpose().into_diagnostic()?;
    let host = match &fault_injector {
        Some(fault_injector) => {
            Host::start(config, fault_injector.clone()).inspect(|_| fault_injector.listening())
        }
        None => Host::start(config, Arc::new(RealEnvironment)),
    };
    host.and_then(Host::serve).into_diagnostic()
}
