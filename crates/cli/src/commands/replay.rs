//! `statite replay`: run a saved session again, and compare it with its log.

use std::path::PathBuf;
use std::process::ExitCode;

use miette::{IntoDiagnostic, Result};
use serde_json::{Value, json};
use statite_host::archive::{Archive, FailedTurn, Replayed};
use statite_membrane::{Engine, Reading, readings};

use crate::output::{list, print, printable};

/// How much of a payload or of random bytes is printed. `--json` prints everything.
const BYTES_SHOWN: usize = 64;

/// Rerun a saved session on any engine. Shows each turn that failed, and names the first that differs
#[derive(clap::Args)]
#[command(
    after_help = "A replay has no access to clocks or services, so it causes no effects. Exits with 1 if a turn differs.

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
        let Replayed { from, through, turns, state, divergence, failed_turns } = replayed;
        if !args.json {
            failed_turns.iter().for_each(|turn| _ = print(&failure_text(engine, turn)));
        }
        let agreed = format!("{engine}: {turns} turns agree with the log, from {from} to {through}");
        print(&match (&divergence, args.json) {
            (None, false) => format!("{agreed}; the state's digest is then {state}"),
            (Some(first), false) => format!("{agreed}\nThe first to differ is in entry {}: {}", first.position, first.why),
            (_, true) => json!({
                "engine": engine, "from": from, "through": through, "turns": turns, "state": state.to_string(),
                "failed_turns": failed_turns.iter().map(failure_json).collect::<Value>(),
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

fn failure_text(engine: Engine, turn: &FailedTurn) -> String {
    let FailedTurn { entry, failure, here, .. } = turn;
    let mut text = format!("Entry {entry}: the app failed on {}\n", failure.event);
    if let Some(payload) = failure.event.payload() {
        let shown = &payload[..payload.len().min(BYTES_SHOWN)];
        text += &format!("  payload: \"{}\"{}\n", shown.escape_ascii(), ellipsis(payload, BYTES_SHOWN));
    }
    text += &format!("  host calls: {}\n", list(host_calls(turn, BYTES_SHOWN)));
    text += &format!("  on the source: {}\n", printable(&failure.why));
    text += &match here {
        Some(why) if *why == failure.why => format!("  under {engine}: the same\n"),
        Some(why) => format!("  under {engine}: {}\n", printable(why)),
        None => format!("  under {engine}: it finished\n"),
    };
    text + match (turn.discarded, turn.suspends) {
        (false, true) => "  The turn was kept, and the session suspended until it is tried again",
        (true, true) => "  The turn was discarded, and the session suspended",
        (true, false) => "  The turn was discarded, and the session carried on from the state before it",
        (false, false) => "  The turn was left for another host to try",
    }
}

fn failure_json(turn: &FailedTurn) -> Value {
    let FailedTurn { entry, failure, discarded, suspends, here } = turn;
    json!({
        "entry": entry, "event": failure.event.to_string(), "payload_hex": failure.event.payload().map(|it| hex(it)),
        "host_calls": host_calls(turn, usize::MAX), "why": failure.why, "here": here,
        "discarded": discarded, "suspended": suspends,
    })
}

/// What each call returned, in order.
fn host_calls(turn: &FailedTurn, most_bytes: usize) -> Vec<String> {
    let describe = |reading| match reading {
        Reading::Clock(value) => format!("clock {value}"),
        Reading::WallClock(value) => format!("wall clock {value}"),
        Reading::Probe(value) => format!("probe {value}"),
        Reading::Random(bytes) => {
            format!("random {}{}", hex(&bytes[..bytes.len().min(most_bytes)]), ellipsis(bytes, most_bytes))
        }
    };
    readings(&turn.failure.tape).map(describe).collect()
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn ellipsis(bytes: &[u8], shown: usize) -> &'static str {
    if bytes.len() > shown { "..." } else { "" }
}
