//! `statite host drain`.

use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use miette::{IntoDiagnostic, Result, ensure};
use serde_json::json;
use statite_admin::{Call, Operator, OperatorError};
use statite_net::ProcessId;
use statite_protocol::SessionId;
use statite_protocol::wire::{Request, SessionStatus};

use crate::exit;
use crate::operator_args::{HostOrProcess, OperatorArgs};
use crate::output::{count, list, printable};

/// How long after the end of a drain's wait the host may still answer.
const LAST_ANSWER_TIME: Duration = Duration::from_millis(500);
const LIST_EVERY: Duration = Duration::from_secs(1);

/// Make a host, or a whole plane, hand over its sessions and decline new ones. It keeps running
#[derive(clap::Args)]
#[command(
    after_help = "Exits with 1 if some session still needs such a host when the wait is over. It is safe to repeat.

Examples:
  statite host drain 7 && ssh sat7 systemctl restart statite
  statite host drain 7 --wait 0s --json
  statite host drain --plane 3
  statite host drain 7 --undo"
)]
pub struct Args {
    /// A host with all its cells, such as 7, or one of its processes, such as 7.2
    #[arg(value_parser = HostOrProcess::parse, required_unless_present = "plane")]
    host: Option<HostOrProcess>,
    /// Every host in this orbital plane. Planes are numbered from 0
    #[arg(long, value_name = "N", conflicts_with = "host")]
    plane: Option<u32>,
    /// Let it take sessions again
    #[arg(long)]
    undo: bool,
    /// How long to wait for the last session to leave
    #[arg(long, default_value = "2m", value_parser = humantime::parse_duration, value_name = "TIME")]
    wait: Duration,
    #[command(flatten)]
    operator: OperatorArgs,
}

/// With their names.
type Sessions = BTreeMap<SessionId, String>;

pub fn run(args: &Args) -> Result<ExitCode> {
    let operator = &mut args.operator.connect()?;
    let give_up = Instant::now() + args.wait;
    // The hosts' configuration may have cells that the operator's file lacks.
    operator.survey_in_haste(args.wait).into_diagnostic()?;
    match args.plane {
        Some(plane) => drain_plane(operator, plane, args, give_up),
        None => drain_host(operator, args.host.expect("clap requires it"), args, give_up),
    }
}

fn drain_host(
    operator: &mut Operator,
    which: HostOrProcess,
    args: &Args,
    give_up: Instant,
) -> Result<ExitCode> {
    let processes = which.processes(operator.cluster().file.book.cells());
    let (host, cells) = (processes[0].host, processes.iter().map(|it| it.cell).collect::<Vec<_>>());
    let name = match which {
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
    let remaining = await_leaving(operator, &processes, give_up, |_| ())?;
    let json = json!({ "host": host, "cells": cells, "draining": true, "remaining": ids(&remaining) });
    args.operator.print(json, &verdict(&name, &remaining));
    Ok(exit::verdict(remaining.is_empty()))
}

/// All of its hosts are told at once, so that no session moves from one of them to the next.
fn drain_plane(operator: &mut Operator, plane: u32, args: &Args, give_up: Instant) -> Result<ExitCode> {
    let (cluster, name) = (operator.cluster(), format!("Plane {plane}"));
    let mut processes = cluster.file.book.processes();
    processes.retain(|&it| cluster.sky.plane(it.host) == Some(plane) && cluster.file.is_usable(it));
    ensure!(!processes.is_empty(), "no host is in plane {plane}; planes are numbered from 0");
    let (mut told, mut silent) = (Vec::new(), Vec::new());
    for (&process, reply) in
        processes.iter().zip(operator.call_each(&processes, &Call::Node(Request::Drain(!args.undo))))
    {
        match reply {
            Err(OperatorError::Unreachable(_)) => silent.push(process),
            reply => reply.map(|_| told.push(process)).into_diagnostic()?,
        }
    }
    let (mut remaining, mut doubts, mut text) =
        (Sessions::new(), Vec::new(), format!("{name} takes sessions again"));
    if !args.undo {
        let show = |left| eprintln!("{name} has {} left", count(left as u64, "session"));
        remaining = await_leaving(operator, &told, give_up, show)?;
        doubts = await_replacing(operator, &silent, give_up, &mut remaining)?;
        text = match &doubts[..] {
            [] => verdict(&name, &remaining),
            _ => format!(
                "{name} is draining, and a session may still need its silent hosts:\n{}",
                doubts.join("\n")
            ),
        };
    }
    if !silent.is_empty() {
        text += &format!("\nThese did not answer: {}. Repeat the command if they return", list(&silent));
    }
    let hosts = |processes: &[ProcessId]| BTreeSet::from_iter(processes.iter().map(|it| it.host));
    let json = json!({
        "plane": plane, "hosts": hosts(&processes), "silent": hosts(&silent), "draining": !args.undo,
        "remaining": ids(&remaining), "doubts": doubts,
    });
    args.operator.print(json, &text);
    Ok(exit::verdict(remaining.is_empty() && doubts.is_empty()))
}

/// Returns the sessions that still need `processes`. `show` is told whenever their number changes.
fn await_leaving(
    operator: &mut Operator,
    processes: &[ProcessId],
    give_up: Instant,
    show: impl Fn(usize),
) -> Result<Sessions> {
    let (usual, mut shown) = (operator.timeout, 0);
    loop {
        let mut sessions = Sessions::new();
        for (&process, status) in processes.iter().zip(operator.status_of(processes)) {
            let status = status.into_diagnostic()?;
            ensure!(
                status.draining,
                "{process} has restarted or been told to take sessions again; drain it anew"
            );
            sessions.extend(
                status.sessions.into_iter().filter(SessionStatus::needs_host).map(|it| (it.session, it.name)),
            );
        }
        if sessions.is_empty() || Instant::now() >= give_up {
            operator.timeout = usual;
            return Ok(sessions);
        }
        if std::mem::replace(&mut shown, sessions.len()) != sessions.len() {
            show(shown);
        }
        thread::sleep(Duration::from_millis(100));
        operator.timeout = give_up.saturating_duration_since(Instant::now()) + LAST_ANSWER_TIME;
    }
}

/// A silent host may only be out of the operator's reach, so it must be in no crew before it is stopped. Adds the sessions
/// that still count on one to `remaining`, and returns why there may be more.
fn await_replacing(
    operator: &mut Operator,
    silent: &[ProcessId],
    give_up: Instant,
    remaining: &mut Sessions,
) -> Result<Vec<String>> {
    if silent.is_empty() {
        return Ok(Vec::new());
    }
    loop {
        let (survey, mut found) = (operator.list(None).into_diagnostic()?, Sessions::new());
        for session in survey.sessions().into_iter().filter(|it| it.is_open()) {
            if session
                .status()
                .crew
                .hosts()
                .into_iter()
                .any(|host| silent.contains(&host.in_cell(session.cell)))
            {
                found.insert(session.id(), session.status().name.clone());
            }
        }
        let unheld = survey
            .unheld()
            .into_iter()
            .filter(|it| silent.iter().any(|process| it.silent.contains(&process.host)));
        found.extend(unheld.map(|it| (it.id, it.name)));
        if (found.is_empty() && survey.gaps.is_empty()) || Instant::now() >= give_up {
            remaining.extend(found);
            return Ok(survey.gaps.iter().map(ToString::to_string).collect());
        }
        thread::sleep(LIST_EVERY);
    }
}

fn ids(sessions: &Sessions) -> Vec<String> {
    sessions.keys().map(ToString::to_string).collect()
}

fn verdict(name: &str, remaining: &Sessions) -> String {
    match remaining.is_empty() {
        true => format!("{name} is drained, and may be stopped"),
        false => format!(
            "{name} is draining, but is still needed by {}",
            list(remaining.values().map(|it| printable(it)))
        ),
    }
}
