//! `statite cluster seed-stations`: the operator's word stands in for the marks that no station has.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Duration;

use miette::{IntoDiagnostic, Result};
use serde_json::json;
use statite_admin::{Call, Operator, OperatorError, SessionSurvey};
use statite_protocol::wire::{Request, State};

use crate::commands::session::describe;
use crate::exit;
use crate::operator_args::OperatorArgs;
use crate::output::count;

#[derive(clap::Args)]
#[command(after_help = "Exits with 1 if a session is left that is not confirmed.

Examples:
  statite cluster seed-stations --disks-are-current")]
#[group(id = "seed-stations")]
pub struct Args {
    /// Your word that no host has been put back on an older disk. If one has, acknowledged inputs may be lost
    #[arg(long, required = true)]
    disks_are_current: bool,
    /// How long to wait for sessions that are still being recovered
    #[arg(long, default_value = "30s", value_name = "TIME", value_parser = humantime::parse_duration)]
    wait: Duration,
}

pub fn run(out: &OperatorArgs, args: &Args) -> Result<ExitCode> {
    let mut operator = out.connect()?;
    let (mut left, mut seeded) = (operator.survey().into_diagnostic()?.sessions(), BTreeMap::new());
    // A request is lost if its source fails, so it is repeated for as long as the session waits for it.
    let outcome = operator.within(args.wait, |operator| {
        left = operator.survey().ok()?.sessions();
        left.retain(may_need_a_mark);
        for session in left.iter().filter(|it| matches!(it.state(), Some(State::Unmarked { .. }))) {
            match operator.ensure_source_lists_stations(session) {
                Err(error @ OperatorError::UnlistedStation { .. }) => return Some(Err(error)),
                Err(_) => continue,
                Ok(()) => {}
            }
            let call = Call::Node(Request::SeedMark(session.id()));
            if session
                .source()
                .is_some_and(|source| operator.call(source.in_cell(session.cell), &call).is_ok())
            {
                seeded.insert(session.id().to_string(), session.status().name.clone());
            }
        }
        left.iter()
            .all(|it| {
                lacks_stations(operator, it)
                    || matches!(it.state(), Some(State::BehindStations(_) | State::Lost))
            })
            .then_some(Ok(()))
    });
    outcome.transpose().into_diagnostic()?;
    let mut text = format!(
        "Took your word for {}{}",
        count(seeded.len() as u64, "session"),
        describe::waiting(&left, &[])
    );
    if left.iter().any(|it| lacks_stations(&operator, it)) {
        text += "\nRun `statite cluster add-stations` first";
    }
    out.print(
        json!({ "seeded": seeded, "left": Vec::from_iter(left.iter().map(|it| it.id().to_string())) }),
        &text,
    );
    Ok(exit::verdict(left.is_empty()))
}

fn lacks_stations(operator: &Operator, session: &SessionSurvey) -> bool {
    operator.stations_at(session.status().site).is_empty()
}

fn may_need_a_mark(session: &SessionSurvey) -> bool {
    session.is_open()
        && (session.source().is_none() || matches!(session.state_name(), "loading" | "unconfirmed"))
}
