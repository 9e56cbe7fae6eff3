//! The part of `statite session resume` that gives a session without a source a new crew.

use std::time::Duration;

use miette::{Result, bail};
use statite_admin::{Call, Operator, OperatorError, SessionSurvey};
use statite_protocol::wire::{Request, Role, State};

use crate::output::list;

/// Has the hosts that hold the session recover it without its silent voters. Returns what to tell the operator, once the
/// new source has decided whether it may serve, and `None` if it was not recovered.
pub fn without_silent_voters(
    operator: &mut Operator,
    session: &mut SessionSurvey,
    accept_loss: bool,
    wait: Duration,
) -> Result<Option<String>> {
    let (name, before) = (session.status().name.clone(), session.status().crew.clone());
    let mut missing = Vec::from_iter(before.electors().map(|voter| voter.host()));
    missing.retain(|host| session.holders.iter().all(|(holder, _)| holder != host));
    let had_source = session.source().is_some();
    if !session.is_open() || (had_source && (missing.is_empty() || has_source(operator, session))) {
        return Ok(None);
    }

    let call = Call::Node(Request::Recover { session: session.id(), accept_loss });
    let outcome = operator.within(wait, |operator| {
        let replies = operator.call_each(&session.processes(), &call);
        let refusal = replies.into_iter().find_map(|reply| match reply {
            Err(OperatorError::Refused { reason, .. }) => Some(reason),
            _ => None,
        });
        if has_source(operator, session) { Some(Ok(())) } else { refusal.map(Err) }
    });
    match outcome {
        Some(Err(why)) => bail!("{name} cannot be resumed, because {why}"),
        None => return Ok(None),
        Some(Ok(())) => {}
    }
    operator.within(wait, |operator| {
        *session = operator.follow(session)?;
        let is_passing = matches!(
            session.state()?,
            State::Unconfirmed { .. } | State::AwaitsStations(_) | State::Stalled | State::OutOfRange
        );
        (session.source().is_some() && !is_passing).then_some(())
    });
    let without = if missing.is_empty() { String::new() } else { format!(", without {}", list(missing)) };
    let loss =
        if accept_loss { "Whatever was acknowledged beyond those is lost." } else { "No loss was accepted." };
    let is_recovered = session.status().crew.reformed > before.reformed;
    Ok(is_recovered.then(|| format!("{name} was recovered from the logs that are left{without}. {loss}")))
}

/// Asks only the holders. Waiting for silent hosts could take so long that the request lapsed.
fn has_source(operator: &mut Operator, session: &SessionSurvey) -> bool {
    let statuses = operator.status_of(&session.processes()).into_iter().flatten();
    let mut held = statuses.flat_map(|it| it.sessions).filter(|it| it.session == session.id());
    held.any(|it| if let Role::Source { .. } = it.role { it.has_lease } else { it.hears_source })
}
