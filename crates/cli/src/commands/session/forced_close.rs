//! `statite session close --force`, which needs neither a source nor any host of the session's crew.

use miette::{IntoDiagnostic, Result};
use serde_json::json;
use statite_admin::{Discarded, ForcedClose, Operator, SessionSurvey, Unheld};
use statite_protocol::SessionId;
use statite_protocol::wire::State;

use super::condition::numbers;
use super::doubtful_bases;
use super::outcome::{Context, Outcome};
use super::owed::Debts;
use super::unlogged_save::UnloggedSave;
use crate::output::{list, printable};

const UNCOUNTED: &str =
    "any unanswered effects, open calls, unfinished work and untaken outputs, which no host can count now";

/// `through_source` returns whether a source has logged the close.
pub fn of_held(
    name: &str,
    mut session: SessionSurvey,
    through_source: impl FnOnce(&mut Operator, &mut SessionSurvey) -> bool,
    operator: &mut Operator,
    out: &Context,
) -> Result<Outcome> {
    let (id, discarded) = (session.id(), owed(&session));
    out.say(&format!("Discarding the state of {name} ({id}), with {discarded}"));
    let before = session.clone();
    // A source still needs its stations' notes to tell its clients.
    let is_logged = through_source(operator, &mut session);
    let outcome = operator.close_by_force(&session, is_logged).into_diagnostic()?;
    if outcome.is_closed() {
        doubtful_bases::forget(&before, out.cluster_path);
    }
    Ok(report(&outcome, name, id, &discarded, out))
}

pub fn of_unheld(session: &Unheld, operator: &mut Operator, out: &Context) -> Outcome {
    let (name, id) = (printable(&session.name), session.id);
    out.say(&format!("Discarding the state of {name} ({id}), with {UNCOUNTED}"));
    report(&operator.close_unheld(session), &name, id, UNCOUNTED, out)
}

/// `None` if nothing is left to do for this session, which no host that answers holds any longer.
pub fn of_deleted(id: SessionId, operator: &mut Operator, out: &Context) -> Result<Option<Outcome>> {
    let outcome = operator.finish_forced_close(id).into_diagnostic()?;
    Ok(outcome.map(|it| report(&it, &id.to_string(), id, UNCOUNTED, out)))
}

fn report(outcome: &ForcedClose, name: &str, id: SessionId, discarded: &str, out: &Context) -> Outcome {
    let (Discarded { unreached, may_serve }, silent, is_closed) =
        (&outcome.hosts, outcome.stations.silent(), outcome.is_closed());
    let (hosts, again) = (list(unreached), format!("`statite session close --force {id}`"));
    let mut text = match (is_closed, may_serve) {
        (false, _) if !outcome.was_held => format!(
            "{name} is not closed. No host that answers holds it, so every station of its site must record the close. \
                 Start those that are silent, or revoke any that is gone for good, and run {again}"
        ),
        (false, false) if outcome.stations.has_any_answer() => format!(
            "{name} is deleted on the hosts that answer, but may not be closed. Not every station has recorded that, so silent \
                 hosts or old disks could still serve it. Run {again} when every station answers"
        ),
        (false, true) => format!(
            "{name} is deleted on the hosts that answer, but may not be closed. {hosts} did not answer or could not \
                 store that, and are a majority of its crew: if they are running or restart, they go on serving it. Run \
                 {again} when they answer"
        ),
        (false, false) => format!(
            "{name} is deleted, but no station has recorded that, so old disks could bring it back. Run {again} when \
                 one answers"
        ),
        (true, true) => format!(
            "{name} is closed, and its stations let nothing more of it be seen. {hosts} did not answer. If they still \
                 hold it when they return, {again} deletes it"
        ),
        (true, false) if unreached.is_empty() => format!("{name} is closed"),
        (true, false) => format!(
            "{name} is closed. {hosts} did not answer or could not store that, and will delete it on hearing from the others"
        ),
    };
    if !silent.is_empty() {
        text += &format!("\nNot every station answered: {}", list(&silent));
    }
    if is_closed {
        UnloggedSave::of(id, out.cluster_path).forget();
    }
    let json = json!({
        "id": id.to_string(), "closed": is_closed, "state": if is_closed { "closed" } else { "unknown" },
        "discarded": discarded, "unreached": unreached,
        "silent_stations": Vec::from_iter(silent.iter().map(ToString::to_string)),
    });
    // A majority of the crew may still have the data, even if it can never be served.
    Outcome { json, text, is_success: is_closed && !may_serve }
}

fn owed(session: &SessionSurvey) -> String {
    let outputs = match session.state().filter(|_| session.source().is_some()) {
        None | Some(State::Diverged(_)) => return UNCOUNTED.into(),
        Some(State::Closing { clients, .. }) if !clients.is_empty() => {
            format!("the last outputs for {}", numbers(clients))
        }
        Some(_) => "any outputs that clients have not taken".into(),
    };
    let Debts { requests, work, missed, awaited: _, clients: _ } = Debts::of(&session.status().owed());
    let discarded = [requests, work, vec![outputs]].concat().join(" and ");
    [vec![discarded], missed].concat().join("; ")
}
