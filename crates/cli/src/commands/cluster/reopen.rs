//! Reopens the sessions that their stations cannot vouch for, on the operator's word that their disks are current.

use std::collections::BTreeSet;
use std::time::Duration;

use miette::{IntoDiagnostic, Result};
use statite_admin::{Call, Operator, OperatorError, SessionSurvey, StationInfo};
use statite_protocol::wire::{Request, State};
use statite_protocol::{SessionId, StationReadiness};
use statite_sky::{ProcessId, SiteName};

use crate::commands::session::describe;
use crate::operator_args::OperatorArgs;
use crate::output::{count, list};

/// This many silent processes could be the whole crew of a session that nobody else knows.
const CREW: usize = 3;

#[derive(Default)]
pub struct Reopening {
    seeded: BTreeSet<SessionId>,
    left: Vec<SessionSurvey>,
    silent: Vec<ProcessId>,
    /// Sites where no session asks for the word, but one may yet.
    unsettled: BTreeSet<SiteName>,
}

/// It does not wait for the sessions of a site without stations. Call it again once those are listed.
pub fn reopen(operator: &mut Operator, wait: Duration, so_far: &mut Reopening) -> Result<()> {
    let Reopening { seeded, left, silent, unsettled } = so_far;
    *left = operator.survey().into_diagnostic()?.sessions();
    // A request is lost if its source fails, so it is repeated for as long as the session waits for it.
    let outcome = operator.within(wait, |operator| {
        let survey = operator.survey().ok()?;
        *silent = survey.hosts.iter().filter(|(_, status)| status.is_err()).map(|&(it, _)| it).collect();
        let running: Vec<_>;
        (*left, running) =
            survey.sessions().into_iter().filter(|it| it.is_open()).partition(has_yet_to_reopen);
        *unsettled = running.iter().map(|it| it.status().site).collect();
        unsettled.retain(|&site| {
            left.iter().all(|it| it.status().site != site) && awaits_stations(operator, site, &running)
        });
        for session in left
            .iter()
            .filter(|it| matches!(it.state(), Some(State::Unmarked { .. } | State::Unwitnessed(_))))
        {
            match operator.ensure_source_lists_stations(session) {
                Err(error @ OperatorError::UnlistedStation { .. }) => return Some(Err(error)),
                Err(_) => continue,
                Ok(()) => {}
            }
            if operator.may_hide_a_save(&survey, session) && !operator.assume_a_save(session) {
                continue;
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
        let are_all_known = silent.len() < CREW && unsettled.is_empty();
        (are_all_known && left.iter().all(|it| is_stopped(it) || lacks_stations(it))).then_some(Ok(()))
    });
    outcome.unwrap_or(Ok(())).into_diagnostic()
}

/// Returns whether it is sure that no session is left unconfirmed.
pub fn report(out: &OperatorArgs, Reopening { seeded, left, silent, unsettled, .. }: Reopening) -> bool {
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
    for site in &unsettled {
        eprintln!(
            "The stations of site {site} are silent or not ready, so its sessions may yet need your word. See `statite \
             status`, and repeat the command"
        );
    }
    left.is_empty() && silent.len() < CREW && unsettled.is_empty()
}

fn has_yet_to_reopen(session: &SessionSurvey) -> bool {
    session.source().is_none() || session.state().is_none_or(State::is_unconfirmed) || is_stopped(session)
}

/// A running session asks for the word only once restarted stations have answered its source. That source takes a while
/// to miss them, so they are asked too. One with no record at all has yet to hear of the site's sessions.
fn awaits_stations(operator: &mut Operator, site: SiteName, running: &[SessionSurvey]) -> bool {
    let stations = operator.stations_at(site);
    let is_unnoted =
        |it: &SessionSurvey| it.status().site == site && matches!(it.state(), Some(State::Unnoted(_)));
    let is_ready = |it: StationInfo| it.readiness == StationReadiness::Ready && it.sessions > 0;
    !stations.is_empty()
        && (running.iter().any(is_unnoted)
            || !operator.info_of_stations(&stations).into_iter().flatten().any(is_ready))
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
