//! Reopens the sessions of which no station has a mark, on the operator's word that their disks are current.

use std::collections::BTreeSet;
use std::time::Duration;

use miette::{IntoDiagnostic, Result};
use statite_admin::{Call, Operator, OperatorError, SessionSurvey};
use statite_protocol::wire::{Request, State};

use crate::commands::session::describe;
use crate::operator_args::OperatorArgs;
use crate::output::count;

/// Returns whether no session is left unconfirmed.
pub fn reopen(out: &OperatorArgs, operator: &mut Operator, wait: Duration) -> Result<bool> {
    let (mut left, mut seeded) = (operator.survey().into_diagnostic()?.sessions(), BTreeSet::new());
    // A request is lost if its source fails, so it is repeated for as long as the session waits for it.
    let outcome = operator.within(wait, |operator| {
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
                seeded.insert(session.id());
            }
        }
        left.iter()
            .all(|it| matches!(it.state(), Some(State::BehindStations(_) | State::Lost)))
            .then_some(Ok(()))
    });
    outcome.transpose().into_diagnostic()?;
    out.say(&format!("Took your word for {}", count(seeded.len() as u64, "session")));
    if !left.is_empty() {
        eprintln!("Some sessions have not reopened.{}", describe::waiting(&left, &[]));
    }
    Ok(left.is_empty())
}

fn may_need_a_mark(session: &SessionSurvey) -> bool {
    session.is_open()
        && (session.source().is_none() || matches!(session.state_name(), "loading" | "unconfirmed"))
}
