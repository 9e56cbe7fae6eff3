//! `statite host`: run a host, or drain one.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use miette::{IntoDiagnostic, Result, ensure};
use serde_json::json;
use statite_host::{Host, HostConfig, RealEnvironment};
use statite_lab::FaultInjector;
use statite_protocol::wire::SessionStatus;
use tracing_subscriber::filter::Targets;

use crate::exit;
use crate::operator_args::{HostOrProcess, OperatorArgs};
use crate::output::list;
use crate::server::{self, LogFormat};

/// How long after the end of a drain's wait the host may still answer.
const LAST_ANSWER_TIME: Duration = Duration::from_millis(500);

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
    Drain(Drain),
    /// Print the JSON schema of hosts' configuration files
    Schema,
}

/// Make a host hand over its sessions and decline new ones. It keeps running
#[derive(clap::Args)]
#[command(after_help = "Exits with 1 if some session still needs the host when the wait is over.

Examples:
  statite host drain 7 && ssh sat7 systemctl restart statite
  statite host drain 7 --wait 0s --json
  statite host drain 7 --undo")]
struct Drain {
    /// A host with all its cells, such as 7, or one of its processes, such as 7.2
    #[arg(value_parser = HostOrProcess::parse)]
    host: HostOrProcess,
    /// Let the host take sessions again
    #[arg(long)]
    undo: bool,
    /// How long to wait for the last session to leave
    #[arg(long, default_value = "2m", value_parser = crate::lifetime::duration, value_name = "TIME")]
    wait: Duration,
    #[command(flatten)]
    operator: OperatorArgs,
}

pub fn run(args: Args) -> Result<ExitCode> {
    match args.action {
        Some(Action::Drain(args)) => return drain(&args),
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
    let start = || match &fault_injector {
        Some(fault_injector) => {
            Host::start(config, fault_injector.clone()).inspect(|_| fault_injector.listening())
        }
        None => Host::start(config, Arc::new(RealEnvironment)),
    };
    Host::serve(start).into_diagnostic()
}

fn drain(args: &Drain) -> Result<ExitCode> {
    let mut operator = args.operator.connect()?;
    let give_up = Instant::now() + args.wait;
    // The hosts' configuration may have cells that the operator's file lacks.
    operator.survey_in_haste(args.wait).into_diagnostic()?;
    let processes = args.host.processes(operator.cluster().file.book.cells());
    let (host, cells) = (processes[0].host, processes.iter().map(|it| it.cell).collect::<Vec<_>>());
    let name = match args.host {
        HostOrProcess::Host(host) => host.to_string(),
        HostOrProcess::Process(process) => format!("{host}.{}", process.cell),
    };
    operator.drain_each(&processes, !args.undo).into_diagnostic()?;
    if args.undo {
        args.operator.print(
            json!({ "host": host, "cells": cells, "draining": false }),
            &format!("{name} takes sessions again"),
        );
        return Ok(ExitCode::SUCCESS);
    }

    let remaining = loop {
        let mut sessions = Vec::new();
        for (&process, status) in processes.iter().zip(operator.status_of(&processes)) {
            let status = status.into_diagnostic()?;
            ensure!(
                status.draining,
                "{process} has restarted or been told to take sessions again; drain it anew"
            );
            sessions.extend(status.sessions.into_iter().filter(SessionStatus::needs_host));
        }
        if sessions.is_empty() || Instant::now() >= give_up {
            break sessions;
        }
        thread::sleep(Duration::from_millis(100));
        operator.timeout = give_up.saturating_duration_since(Instant::now()) + LAST_ANSWER_TIME;
    };
    let ids: Vec<_> = remaining.iter().map(|held| held.session.to_string()).collect();
    let text = match &remaining[..] {
        [] => format!("{name} is drained, and may be stopped"),
        some => {
            format!("{name} is draining, but is still needed by {}", list(some.iter().map(|held| &held.name)))
        }
    };
    args.operator.print(json!({ "host": host, "cells": cells, "draining": true, "remaining": ids }), &text);
    Ok(exit::verdict(remaining.is_empty()))
}
