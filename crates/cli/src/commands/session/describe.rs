//! A session's present state, as text and as JSON.

use std::time::Duration;

use serde_json::{Value, json};
use statite_admin::{SessionSurvey, Unheld};
use statite_protocol::wire::{Duty, Role, SessionStatus};
use statite_protocol::{HostId, JobNeeds, SiteName};
use statite_sky::Sky;

use super::condition::{advice, waits_for};
use super::open_calls;
use crate::output::{mib, millis, or_dash, printable, span};

pub fn table(sky: &Sky, sessions: &[SessionSurvey], unheld: &[Unheld]) -> String {
    let row = |session: &SessionSurvey| {
        let (status, (successor, standby, fence)) = (session.status(), plan(session.status()));
        let columns = [
            format!("{:?}", session.id()),
            printable(&status.name),
            site_name(sky, status.site),
            session.cell.to_string(),
            session.state_name().into(),
            or_dash(session.source()),
            or_dash(successor),
            or_dash(fence.map(span)),
            or_dash(standby),
            status.clients.to_string(),
            mib(status.needs.state_bytes),
        ];
        columns.join("\t") + "\n"
    };
    let head = "ID\tNAME\tSITE\tCELL\tSTATE\tSOURCE\tSUCCESSOR\tMOVES IN\tSTANDBY\tCLIENTS\tMEMORY\n";
    let unheld_row = |it: &Unheld| {
        let (name, site, cell) = (printable(&it.name), site_name(sky, it.site), or_dash(it.cell));
        format!("{:?}\t{name}\t{site}\t{cell}\t{}{}\n", it.id, it.state_name(), "\t-".repeat(6))
    };
    let rows: String = sessions.iter().map(row).chain(unheld.iter().map(unheld_row)).collect();
    head.to_owned() + &rows + &waiting(sessions, unheld)
}

/// A line for each session that waits for something.
pub fn waiting(sessions: &[SessionSurvey], unheld: &[Unheld]) -> String {
    let held = sessions.iter().map(|it| (&it.status().name, it.id(), it.state_name(), waits_for(it)));
    let all = Vec::from_iter(
        held.chain(unheld.iter().map(|it| (&it.name, it.id, it.state_name(), Some(it.waits_for())))),
    );
    let line = |(name, id, state, what): &(&String, _, _, Option<String>)| {
        let what = what.as_ref()?;
        // A command that is given that name could act on the other.
        Some(match all.iter().any(|it| it.0 == *name && it.1 != *id) {
            true => format!(
                "\nSession {id} is {state}, and waits for {what}. Give that id, since another session has its name"
            ),
            false => format!("\n{} is {state}, and waits for {what}", printable(name)),
        })
    };
    all.iter().filter_map(line).collect()
}

/// It has the keys of [`json`], with null for what only a host could say.
pub fn unheld_json(sky: &Sky, session: &Unheld) -> Value {
    json!({
        "id": session.id.to_string(), "name": session.name, "site": session.site,
        "site_known": sky.site_named(&session.site).is_some(), "cell": session.cell,
        "state": session.state_name(), "waits_for": session.waits_for(), "holders": [],
        "unanswered_jobs": null, "job_cores": null, "worker_bytes": null, "jobs_starved": null,
        "app": null, "restored_from": null, "unanswered_effects": null, "calls": null, "term": null, "source": null, "successor": null,
        "standby": null, "moves_in_ms": null, "clients": null, "state_bytes": null, "cores": null,
    })
}

pub fn details(sky: &Sky, session: &SessionSurvey) -> String {
    let status = session.status();
    let mut text = format!("Session\t{} ({})\n", printable(&status.name), session.id());
    text += &format!("App\t{}\n", blake3::Hash::from(status.bundle));
    if let Some(original) = status.restored_from.last() {
        text += &format!("Restored from\t{original}\n");
    }
    text += &format!("Site\t{}\n", site_name(sky, status.site));
    text += &format!("Cell\t{}\n", session.cell);
    text += &format!("State\t{}, in term {}\n", session.state_name(), status.term);
    if let Some(waiting) = waits_for(session) {
        text += &format!("Waits for\t{waiting}\n");
    }
    if let Some(advice) = advice(session) {
        text += &format!("To go on\t{advice}\n");
    }
    if let Some(load) = job_load(status) {
        text += &format!("Jobs\t{load}\n");
    }
    if status.unanswered_effects > 0 {
        text += &format!("Effects\t{} unanswered\n", status.unanswered_effects);
    }
    text += &open_calls::lines(&status.calls).map(|line| format!("Call\t{line}\n")).collect::<String>();
    text += &format!("Clients\t{}\n", status.clients);
    if status.pending_inputs > 0 {
        text += &format!("Inputs\t{} pending for over 10 s\n", status.pending_inputs);
    }
    text += &format!(
        "Needs\t{} and {:.2} cores for each copy\n",
        mib(status.needs.state_bytes),
        status.needs.cores
    );
    if let (Some(successor), _, Some(fence)) = plan(status) {
        text += &format!("Next\t{successor}, in {}\n", span(fence));
    }
    text += "\nHOST\tROLE\tLOG\tCOMMITTED\tBASE\tCOPY BEHIND BY\n";
    for (host, held) in &session.holders {
        let (log, base) = (format!("{} to {}", held.log_start, held.log_end), or_dash(held.base));
        text += &format!(
            "{host}\t{}\t{log}\t{}\t{base}\t{}\n",
            role(held.role),
            held.committed,
            or_dash(held.lag.map(span))
        );
    }
    text
}

/// `None` if it has no jobs and no workers.
pub fn job_load(status: &SessionStatus) -> Option<String> {
    let (JobNeeds { cores, memory_bytes, .. }, unanswered) = (status.needs.jobs, status.unanswered_jobs);
    let starved = if status.are_jobs_starved { ", starved" } else { "" };
    (unanswered > 0 || memory_bytes > 0)
        .then(|| format!("{cores:.2} cores, {}, {unanswered} unanswered{starved}", mib(memory_bytes)))
}

pub fn json(sky: &Sky, session: &SessionSurvey) -> Value {
    let (status, (successor, standby, fence)) = (session.status(), plan(session.status()));
    let holder = |(host, held): &(HostId, SessionStatus)| {
        json!({
            "host": host, "role": role(held.role), "term": held.term, "log_start": held.log_start,
            "log_end": held.log_end, "committed": held.committed, "base": held.base, "lag_ms": held.lag.map(millis),
        })
    };
    json!({
        "id": session.id().to_string(),
        "name": status.name,
        "app": blake3::Hash::from(status.bundle).to_string(),
        "site": status.site,
        "site_known": sky.site_named(&status.site).is_some(),
        "restored_from": status.restored_from.last().map(ToString::to_string),
        "cell": session.cell,
        "state": session.state_name(),
        "waits_for": waits_for(session),
        "unanswered_jobs": status.unanswered_jobs,
        "job_cores": status.needs.jobs.cores,
        "worker_bytes": status.needs.jobs.memory_bytes,
        "jobs_starved": status.are_jobs_starved,
        "unanswered_effects": status.unanswered_effects,
        "stuck_call": status.stuck_call.as_ref().map(|it| json!({
            "effect": it.effect, "for_ms": millis(it.age), "status": it.status, "retry_in_ms": millis(it.retry_in),
            "error": it.error,
        })),
        "calls": open_calls::json(&status.calls),
        "term": status.term,
        "source": session.source(),
        "successor": successor,
        "standby": standby,
        "moves_in_ms": fence.map(millis),
        "clients": status.clients,
        "pending_inputs": status.pending_inputs,
        "state_bytes": status.needs.state_bytes,
        "cores": status.needs.cores,
        "holders": session.holders.iter().map(holder).collect::<Value>(),
    })
}

/// The successor, the standby and the time until the fence, which only a source knows.
fn plan(status: &SessionStatus) -> (Option<HostId>, Option<HostId>, Option<Duration>) {
    match status.role {
        Role::Source { successor, standby, fence_after } => (successor, standby, fence_after),
        _ => (None, None, None),
    }
}

fn role(role: Role) -> &'static str {
    match role {
        Role::Source { .. } => "source",
        Role::Follower(Duty::Successor { standby: true, .. }) => "successor and standby",
        Role::Follower(Duty::Successor { .. }) => "successor",
        Role::Follower(Duty::Standby) => "standby",
        Role::Follower(Duty::Follower) => "follower",
        Role::Recovered => "recovered",
    }
}

fn site_name(sky: &Sky, site: SiteName) -> String {
    sky.site_named(&site).map_or_else(|| format!("{site} (not in the cluster file)"), |_| site.to_string())
}
