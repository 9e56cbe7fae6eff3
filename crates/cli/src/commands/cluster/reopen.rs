//! Reopens the sessions whose record some station lacks, on the operator's word that their disks are current.

use std::collections::BTreeSet;
use std::time::Duration;

use miette::{IntoDiagnostic, Result};
use statite_admin::{Call, Operator, OperatorError, SessionSurvey};
use statite_protocol::SessionId;
use statite_protocol::wire::{Request, State};
use statite_sky::{ProcessId, SiteName};

use crate::commands::session::describe;
use crate::operator_args::OperatorArgs;
use crate::output::{count, list};

/// This many silent processes could be the whole crew of a session that nobody else knows.
const CREW: usize = 3;

#[derive(Default)]
pub struct Reopening {
    seeded: BTreeSet<SessionId>,
    /// Those of them that a silent host may have given a save of. Their sites may have no station yet.
    may_be_saved: BTreeSet<(SiteName, SessionId)>,
    left: Vec<SessionSurvey>,
    silent: Vec<ProcessId>,
}

/// It does not wait for the sessions of a site without stations. Call it again once those are listed.
pub fn reopen(operator: &mut Operator, wait: Duration, so_far: &mut Reopening) -> Result<()> {
    let Reopening { seeded, may_be_saved, left, silent } = so_far;
    may_be_saved.iter().for_each(|&(site, session)| operator.assume_a_save(site, session));
    *left = operator.survey().into_diagnostic()?.sessions();
    // A request is lost if its source fails, so it is repeated for as long as the session waits for it.
    let outcome = operator.within(wait, |operator| {
        let survey = operator.survey().ok()?;
        *silent = survey.hosts.iter().filter(|(_, status)| status.is_err()).map(|&(it, _)| it).collect();
        *left = survey.sessions();
        left.retain(has_yet_to_reopen);
        for session in left.iter().filter(|it| matches!(it.state(), Some(State::Unmarked { .. }))) {
            match operator.ensure_source_lists_stations(session) {
                Err(error @ OperatorError::UnlistedStation { .. }) => return Some(Err(error)),
                Err(_) => continue,
                Ok(()) => {}
            }
            if operator.may_hide_a_save(&survey, session) {
                may_be_saved.insert((session.status().site, session.id()));
                operator.assume_a_save(session.status().site, session.id());
            }
            let call = Call::Node(Request::SeedMark(session.id()));
            if session
                .source()
                .is_some_and(|source| operator.call(source.in_cell(session.cell), &call).is_ok())
            {
                seeded.insert(session.id());
            }
        }
        let lacks_stations = |it: &SessionSurvey| {
            seeded.contains(&it.id()) && operator.ensure_site_has_stations(it.status().site).is_err()
        };
        (silent.len() < CREW && left.iter().all(|it| is_stopped(it) || lacks_stations(it))).then_some(Ok(()))
    });
    outcome.unwrap_or(Ok(())).into_diagnostic()
}

/// Returns whether it is sure that no session is left unconfirmed.
pub fn report(out: &OperatorArgs, Reopening { seeded, left, silent, .. }: Reopening) -> bool {
    out.say(&format!("Took your word for {}", count(seeded.len() as u64, "session")));
    if !left.is_empty() {
        eprintln!("Some sessions have not reopened.{}", describe::waiting(&left, &[]));
    }
    if silent.len() >= CREW {
        eprintln!(
            "These hosts do not answer, and may hold other sessions: {}. Repeat the command once they do",
            list(&silent)
        );
    }
    left.is_empty() && silent.len() < CREW
}

fn has_yet_to_reopen(session: &SessionSurvey) -> bool {
    let is_unconfirmed = session.source().is_none() || session.state().is_none_or(State::is_unconfirmed);
    session.is_open() && (is_unconfirmed || is_stopped(session))
}

/// Waiting will not change that.
fn is_stopped(session: &SessionSurvey) -> bool {
    matches!(
        session.state(),
        Some(
            State::BehindStations(_)
                | State::Disputed(_)
                | State::Diverged(_)
                | State::ClosedSince
                | State::Lost
        )
    )
}
