//! `statite session close`.

use std::process::ExitCode;
use std::time::Duration;

use miette::{IntoDiagnostic, Result};
use serde_json::json;
use statite_admin::{Call, Liveness, Operator, SessionSurvey};
use statite_protocol::wire::{Request, State};
use statite_protocol::{HostId, SessionId};

use super::condition::{numbers, waits_for};
use super::{find, within};
use crate::exit;
use crate::operator_args::OperatorArgs;
use crate::output::{count, list};

/// How long a forced close waits for a source to log it, before it tells each host directly.
const SOURCE_TIME: Duration = Duration::from_secs(3);

/// End a session permanently. Pending outputs and effects are delivered, its clients are told, and its state is deleted
#[derive(clap::Args)]
#[command(
    after_help = "It stops running turns at once. It is closed when the outside service has answered every effect,
and every connected client has its outputs. Exits with 1 if it is not closed when the wait is over.

Examples:
  statite session save turbine-7 --out last && statite session close turbine-7
  statite session close turbine-7 --force"
)]
pub struct Args {
    session: String,
    /// Discard pending outputs and effects. This works even if the session has no source
    #[arg(long)]
    force: bool,
    /// How long to wait for it to close
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration, value_name = "TIME")]
    wait: Duration,
}

pub fn run(args: Args, operator: &mut Operator, out: &OperatorArgs) -> Result<ExitCode> {
    let session = match find(operator, &args.session) {
        Ok(session) => session,
        // A closed session is soon deleted, and its tombstones know it only by its id.
        Err(error) => {
            let id = args.session.parse().ok().filter(|&id| is_deleted(operator, id)).ok_or(error)?;
            let json = json!({ "id": id.to_string(), "closed": true, "state": "closed", "waits_for": null });
            out.print(json, &format!("{id} is closed"));
            return Ok(ExitCode::SUCCESS);
        }
    };
    if args.force && session.is_open() {
        return force(&args, session, operator, out);
    }
    let (name, id) = (&args.session, session.id().to_string());
    let open = through_source(operator, session, false, args.wait).err();
    let text = match &open {
        None => format!("{name} is closed"),
        Some(session) => {
            let next = match session.state() {
                Some(State::Closing { unconfirmed: true, .. }) => {
                    "If nobody is left to confirm it, `session resume --accept-loss` lets it deliver what it owes"
                }
                Some(State::Closing { .. }) => "It will close by itself then",
                Some(State::Disputed(_)) => {
                    "It can deliver what it owes once `session resume` has settled that"
                }
                _ => "It has not begun to close, so try again",
            };
            let waiting = waits_for(session).unwrap_or_else(|| "its source to log the close".into());
            format!(
                "{name} is not closed: when last seen, it waited for {waiting}.\n{next}; or --force discards what it owes.\n\
                 `statite session close {id}` tells whether it has closed since."
            )
        }
    };
    let state = open.as_ref().map_or("closed", SessionSurvey::state_name);
    let waiting = open.as_ref().and_then(waits_for);
    out.print(json!({ "id": id, "closed": open.is_none(), "state": state, "waits_for": waiting }), &text);
    Ok(exit::verdict(open.is_none()))
}

fn force(
    args: &Args,
    session: SessionSurvey,
    operator: &mut Operator,
    out: &OperatorArgs,
) -> Result<ExitCode> {
    let (name, id, discarded) = (&args.session, session.id().to_string(), owed(&session));
    out.say(&format!("Discarding the state of {name}, with {discarded}"));
    let mut unreached = Vec::new();
    if let Err(session) = through_source(operator, session, true, args.wait.min(SOURCE_TIME)) {
        operator.discard(&session).into_diagnostic()?;
        let crew = session.status().crew.hosts();
        let statuses = operator.status_of(&crew);
        unreached.extend(crew.into_iter().zip(statuses).filter(|(_, it)| it.is_err()).map(|(host, _)| host));
    }
    let json = json!({ "id": id, "closed": true, "state": "closed", "discarded": discarded, "unreached": unreached });
    out.print(json, &format!("{name} is closed{}", caveat(&unreached)));
    Ok(ExitCode::SUCCESS)
}

fn owed(session: &SessionSurvey) -> String {
    let effects = count(session.status().unanswered_effects, "unanswered effect");
    match session.state().filter(|_| session.source().is_some()) {
        Some(State::Closing { clients, .. }) if clients.is_empty() => effects,
        Some(State::Closing { clients, .. }) => {
            format!("{effects} and the last outputs for {}", numbers(clients))
        }
        Some(_) => format!("{effects} and any outputs that clients have not taken"),
        None => "any unanswered effects and untaken outputs, which no host can count now".into(),
    }
}

fn caveat(unreached: &[HostId]) -> String {
    match unreached {
        [] => String::new(),
        _ => format!(
            " on the hosts that answer. {} did not, and may still hold it, or even serve it if a majority of \
             its crew is running out of reach. A host that restarts deletes it once it hears from the others",
            list(unreached)
        ),
    }
}

/// Returns the session as last seen, if it is not closed in time. The request is lost if the source fails before
/// committing it, so it is repeated to each new source until the close is committed.
fn through_source(
    operator: &mut Operator,
    mut session: SessionSurvey,
    force: bool,
    wait: Duration,
) -> Result<(), SessionSurvey> {
    let id = session.id();
    let closed = within(wait, || {
        if let Some(source) = session.source().filter(|_| session.is_open()) {
            // Ignore the reply: the next poll shows the outcome.
            let _ = operator.call(source, &Call::Node(Request::Close { session: id, force }));
        }
        match operator.follow(&session) {
            Some(newer) => session = newer,
            None => return is_deleted(operator, id).then_some(()),
        }
        (!session.is_open()).then_some(())
    });
    closed.ok_or(session)
}

/// That no host reports the session does not prove that it closed. Hosts must have left tombstones.
fn is_deleted(operator: &mut Operator, id: SessionId) -> bool {
    let survey = operator.survey().ok().filter(|survey| survey.get(id).is_none());
    survey.is_some_and(|survey| matches!(operator.liveness(&survey, id), Liveness::Stopped(_)))
}
