//! `statite dev`: an author's app under a small sky, with the keyboard as its client.

use std::io::{self, BufRead};
use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;

use miette::{IntoDiagnostic, Result, WrapErr, miette};
use statite_admin::{AssetSource, NewSession};
use statite_client::{ClientEvent, ClientSettings, Grant, Options, Session, Tracks};
use statite_lab::feed::{Event, Stamped};
use statite_lab::scenario::Source;
use statite_membrane::Bundle;
use statite_protocol::wire::Reason;
use statite_protocol::{Notice, SiteId};

use super::deploy::movable_bundle;
use crate::cluster_files::CLUSTER_FILE;
use crate::console::ConsoleArgs;
use crate::local_cluster::{LocalCluster, UNTIL_STOPPED};
use crate::output::{print, printable};
use crate::project;
use crate::scenario_args::Overrides;
use crate::service_args::{ServiceArgs, ensure_app_may_call};

const SCENARIO: &str = include_str!("../../../../scenarios/dev.toml");
/// Longer outputs are cut short.
const BYTES_SHOWN: usize = 400;
const BYTE_ORDER_MARK: &str = "\u{feff}";

/// Build an app and run it under a small local sky, with a handover every few seconds
///
/// Each line that you type is sent as one input. The app's outputs and log are shown as they come.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  statite dev notes
  statite dev notes --args 'turbine 7' --set sky.speedup=5
  statite dev notes --services services.toml
  statite dev notes --duration 10s < inputs.txt")]
pub struct Args {
    /// The app's directory or its manifest
    #[arg(default_value = ".")]
    project: PathBuf,
    /// Given to the app's first turn
    #[arg(long, default_value = "", hide_default_value = true)]
    args: String,
    /// Use the module as it is, without running the manifest's build command
    #[arg(long)]
    no_build: bool,
    /// The directory for the cluster's files and the hosts' logs [default: .statite in the project]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    #[command(flatten)]
    overrides: Overrides,
    #[command(flatten)]
    console: ConsoleArgs,
    #[command(flatten)]
    services: ServiceArgs,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mut scenario = args.overrides.apply(&Source { name: "dev.toml".into(), text: SCENARIO.into() })?;
    scenario.duration = args.overrides.duration.unwrap_or(UNTIL_STOPPED);
    let console = args.console.bind()?;
    if !args.no_build {
        project::build(&args.project)?;
    }
    let bundle = movable_bundle(&args.project)?;
    let services = args.services.load()?;
    ensure_app_may_call(&services.0, &bundle, "give --services a file that has it")?;
    let is_command = statite_membrane::check(&bundle).is_ok_and(|summary| summary.is_command);
    let (home, manifest) = Bundle::read_manifest(&args.project).into_diagnostic()?;
    let (name, directory) = (&manifest.name, args.dir.unwrap_or_else(|| home.join(".statite")));

    let local_cluster = LocalCluster::start(scenario, name, &directory, console, services)?;
    let (lab, site) = (local_cluster.lab.handle(), SiteId(0));
    let events = lab.subscribe();
    let new = NewSession { args: args.args.into(), ..NewSession::new(name, site, bundle.bytes().clone()) };
    let mut operator = local_cluster.operator()?;
    operator.assets = AssetSource::Memory(bundle.loaded_parts());
    let id = operator.create(&new).into_diagnostic().wrap_err("cannot start the app")?.id();
    let site = lab.sky.stable_name(site).expect("every sky has a site");
    let token = local_cluster.key.token(Grant { session: id.0, client: 0, site, cell: operator.cell() });
    let options =
        Options { settings: ClientSettings { tracks: Tracks::ALL, ..<_>::default() }, ..<_>::default() };
    let session = Session::open(&local_cluster.cluster, token, options).into_diagnostic()?;
    println!(
        "{name} is session {id}. The console is at {}\n\
         Other commands reach it with --cluster {}\n\
         Type a line to send it as an input. Ctrl-C ends the session.\n",
        local_cluster.console_url,
        directory.join(CLUSTER_FILE).display(),
    );

    // Nothing can interrupt a read of standard input, so these threads end with the process.
    let session: &Session = Box::leak(Box::new(session));
    thread::spawn(move || events.iter().for_each(show_hosts_side));
    thread::spawn(move || send_lines(session, is_command));
    thread::spawn(move || {
        show_clients_side(session, is_command);
        lab.stop();
    });
    let code = local_cluster.run()?;
    match session.refusal().filter(|refusal| !refusal.can_reopen()) {
        Some(refusal) => Err(miette!("{name} has ended: {}", printable(&refusal.reason.to_string()))),
        None => Ok(code),
    }
}

fn say(kind: &str, text: &str) {
    print(&format!("{kind:>8}  {}", printable(text)));
}

/// A command reads a stream, so its lines keep their endings.
fn send_lines(session: &Session, is_command: bool) {
    for (index, line) in io::stdin().lock().split(b'\n').map_while(Result::ok).enumerate() {
        let input = if is_command {
            [&line[..], b"\n"].concat()
        } else {
            let line = line.strip_prefix(BYTE_ORDER_MARK.as_bytes()).filter(|_| index == 0).unwrap_or(&line);
            line.strip_suffix(b"\r").unwrap_or(line).to_vec()
        };
        if let Err(error) = session.send(input) {
            say("not sent", &error.to_string());
        }
    }
}

/// Returns when the session has ended for good.
fn show_clients_side(session: &Session, is_command: bool) {
    let (mut source, mut pending) = (None, std::collections::BTreeSet::new());
    let mut is_refused = false;
    while let Some(event) = session.next_event() {
        match event {
            ClientEvent::Moved { host, .. } => match source.replace(host) {
                Some(from) => say("moved", &format!("from {from} to {host}")),
                None => say("started", &format!("on {host}")),
            },
            ClientEvent::Output { payload, .. } if is_command => {
                String::from_utf8_lossy(&payload).lines().for_each(|line| say("output", line));
            }
            ClientEvent::Output { payload, .. } => say("output", &describe(&payload)),
            ClientEvent::Transient(output) => {
                say(&format!("track {}", output.track), &describe(&output.payload))
            }
            // Hosts serve nobody until they have compiled the app and run its start.
            ClientEvent::Refused(refusal) if source.is_none() && refusal.reason == Reason::Unreachable => {
                say("starting", "the app has not answered yet");
            }
            ClientEvent::Refused(refusal) => {
                is_refused = true;
                say("refused", &refusal.reason.to_string());
            }
            ClientEvent::Failed(failed) => {
                let caveat = if failed.undone { "" } else { " (its work may be done all the same)" };
                say("failed", &format!("input {}: {}{caveat}", failed.number, failed.why))
            }
            ClientEvent::Pending(number) => {
                pending.insert(number);
                say("pending", &format!("the app has been handling input {number} for 10 s"))
            }
            ClientEvent::Settled(inputs) => pending
                .extract_if(inputs, |_| true)
                .for_each(|number| say("settled", &format!("input {number}"))),
            ClientEvent::Reopened if std::mem::take(&mut is_refused) => {
                say("reopened", "the session answers again")
            }
            _ => {}
        }
    }
}

fn show_hosts_side(Stamped { event, .. }: Stamped) {
    match event {
        Event::AppLog { host, line, .. } => say("log", &format!("{host}: {line}")),
        Event::Notice { host, notice: Notice::CopyFailed(why) | Notice::Diverged { why, .. }, .. } => {
            say("failed", &format!("{host}: {why}"));
        }
        _ => {}
    }
}

/// Text as it is, and anything else in hexadecimal.
fn describe(payload: &[u8]) -> String {
    match str::from_utf8(payload).ok().filter(|text| !text.contains('\0')) {
        Some(text) if text.len() <= BYTES_SHOWN => text.to_owned(),
        Some(text) => format!("{}… ({} bytes)", &text[..text.floor_char_boundary(BYTES_SHOWN)], text.len()),
        None => {
            let start: String = payload.iter().take(24).map(|byte| format!(" {byte:02x}")).collect();
            format!("{} bytes, beginning{start}", payload.len())
        }
    }
}
