//! What a session that is not serving waits for, and what an operator can do about it.

use statite_admin::SessionSurvey;
use statite_protocol::wire::{State, TAKEN_OVER};
use statite_protocol::{ClientId, Dispute, StationId};

use super::open_calls;
use super::owed::Debts;
use crate::output::{count, list, printable, span};

/// `None` if it waits for nothing.
pub fn waits_for(session: &SessionSurvey) -> Option<String> {
    Some(match session.state() {
        Some(State::Serving) => return stuck_call(session).or_else(|| starved_jobs(session)),
        Some(State::Closed) => return None,
        Some(State::OutOfRange) => format!("a host in range of {} to take it over", session.status().site),
        Some(State::Overloaded) => format!(
            "processor time on a host in range of {}, or the memory that unconfirmed outputs and open requests take",
            session.status().site
        ),
        Some(State::Stalled) => {
            "a majority of its crew to answer its source, and to have its state on their disks".into()
        }
        Some(State::Diverged(hosts)) => format!(
            "an operator, unless a second replay agrees: the replay on {} differs from the log, and nothing shows whose \
             memory is damaged. `statite session save` keeps each host's state",
            list(hosts)
        ),
        Some(State::Unsaved) => format!("an operator, because {}", why_unsaved(session)),
        Some(State::Finishing) => {
            let Debts { awaited, work, .. } = Debts::of(&session.status().owed());
            let parts = [
                (!awaited.is_empty()).then(|| format!("the outside service to answer {}", awaited.join(" and "))),
                Some("its app to be given its last results".into()),
                (!work.is_empty()).then(|| format!("it has {}", work.join(" and "))),
            ];
            Vec::from_iter(parts.into_iter().flatten()).join(", and ")
        }
        Some(State::Suspended { position, event, why }) => {
            format!("an operator, because the app failed on {event}, in entry {position}: {}", printable(why))
        }
        Some(State::Disputed(dispute)) => {
            format!(
                "an operator, because its recovered log is contradicted: {}",
                objections(dispute).join("; ")
            )
        }
        Some(State::Unconfirmed { .. } | State::AwaitsStations(_)) if session.status().is_out_of_range => {
            format!("a host in range of {} to take it over, and to hear from the site", session.status().site)
        }
        Some(State::Unconfirmed { awaits_service: true, .. }) => {
            "the outside service to say how many effects it has applied".into()
        }
        Some(State::Unconfirmed { .. }) => {
            "up to 2 s, in which hosts and clients may object to its recovered log".into()
        }
        Some(State::AwaitsStations(stations)) => {
            format!(
                "{} to answer, since a recovery needs the grant of every station of its site",
                named(stations)
            )
        }
        Some(State::BehindStations(stations)) => format!(
            "an operator, because the session went on beyond its recovered log, as shown by {}",
            named(stations)
        ),
        Some(State::Unmarked { has_stations: true }) => {
            "an operator, because no station has a record of how far it had got, or one has lost its record or been \
             revoked. If no host's disk was put back, and it was not closed by force or restored while its hosts were out of \
             reach, run `statite cluster add-stations --disks-are-current`".into()
        }
        Some(State::Unwitnessed(stations)) => format!(
            "an operator, because it was recovered without one of its hosts' disks, and {} restarted, so nothing shows that the \
             other disks are current. If no disk was put back, run `statite cluster add-stations --disks-are-current`",
            named(stations)
        ),
        Some(State::Unmarked { has_stations: false }) => {
            format!("an operator, because {} has no station. Run `statite cluster add-stations`", session.status().site)
        }
        Some(State::Unnoted(stations)) if stations.is_empty() => {
            "`statite cluster add-stations`, since its site has no station".into()
        }
        Some(State::Unnoted(stations)) => {
            format!("{} to answer, since nothing is shown until a station has noted it. `statite status` says what each needs", named(stations))
        }
        Some(State::AwaitsHosts { ahead, .. }) => {
            format!(
                "an operator, because the session went on beyond its recovered log, as shown by {}",
                list(ahead)
            )
        }
        Some(State::Recovering { silent }) if silent.is_empty() => {
            "its hosts to recover it from their disks".into()
        }
        Some(State::Recovering { silent }) => {
            format!(
                "{} to answer with both disks mounted, since a recovery needs every host that could hold it",
                list(silent)
            )
        }
        Some(State::Lost) if session.source().is_some() => {
            "an operator, because every base of it is corrupt".into()
        }
        Some(State::Lost) => {
            "an operator, because too few of its disks are left to be sure of its log".into()
        }
        Some(State::Closing { clients, unconfirmed }) => {
            let awaited = Debts::of(&session.status().owed()).awaited;
            let owed = [
                unconfirmed
                    .then(|| "its recovered log to be confirmed, or `session resume --accept-loss`".into()),
                (!awaited.is_empty()).then(|| format!("the outside service to answer {}", awaited.join(" and "))),
                (!clients.is_empty()).then(|| format!("{} to take the last outputs", numbers(clients))),
            ];
            let owed: Vec<String> = owed.into_iter().flatten().collect();
            if owed.is_empty() {
                "a station of its site to record the close, and its last entry to be committed".into()
            } else {
                owed.join(", and ")
            }
        }
        Some(State::ClosedSince) => {
            "an operator, because it has been closed, and these disks are from before that".into()
        }
        Some(State::Restoring) => {
            "`session restore` to make it the one copy of its state that may run".into()
        }
        None if session.source().is_some() => "its source to load its state".into(),
        None => "a majority of its crew to elect a source".into(),
    })
}

fn starved_jobs(session: &SessionSurvey) -> Option<String> {
    let source = session.source().filter(|_| session.status().are_jobs_starved)?;
    Some(format!("an idle core on {source}, where its jobs are starved"))
}

/// What its effects or calls wait for, if that has taken long.
pub fn stuck_call(session: &SessionSurvey) -> Option<String> {
    let Some(stuck) = &session.status().stuck_call else { return open_calls::stuck(&session.status().calls) };
    let last = match stuck.status {
        Some(status) => format!("it last answered {status}, and is called again in {}", span(stuck.retry_in)),
        None => match &stuck.error {
            Some(error) => format!("no answer has come ({})", printable(error)),
            None => "no answer has come".into(),
        },
    };
    let (effect, age) = (stuck.effect, span(stuck.age));
    Some(format!("the outside service, where effect {effect} has been stuck for {age}: {last}"))
}

pub fn advice(session: &SessionSurvey) -> Option<&'static str> {
    if session.state().is_none() && session.source().is_none() {
        return Some(
            "if that takes more than seconds, start its crew's hosts; if two are gone for good, `session save`, \
             `session close --force` and `session restore` start anew from what is left",
        );
    }
    Some(match session.state()? {
        State::Serving | State::OutOfRange | State::Overloaded | State::Closed => return None,
        State::Stalled => "`statite status` shows which hosts are silent, or drain because their disks fail",
        State::Diverged(hosts) if session.source().is_some_and(|it| hosts.contains(&it)) => {
            "start any of its hosts that is down. If that settles nothing, `session save` it, `session close --force` it, and \
             `session restore --accept-divergence` the state that you trust"
        }
        State::Diverged(_) => {
            "start any of its hosts that is down. If that settles nothing, `session save` it. Then, if you trust the source, \
             empty the disks of each host that differs, one at a time; if not, `session close --force` it, and \
             `session restore --accept-divergence` the state that you trust"
        }
        State::Unsaved => {
            "`session close --save DIRECTORY` keeps all that it has, and `session close --discard-unsaved` lets that go"
        }
        State::Suspended { .. } => {
            "`session save` and `replay` show the failing turn, and `session resume` carries on"
        }
        State::Disputed(Dispute { service: Some((applied, held)), .. }) if applied <= held => {
            "if the service only lacks effects that failed, `session resume` says what carrying on would risk"
        }
        State::Unconfirmed { awaits_service: true, .. } => {
            "if it is down or keeps no position, `session resume --without-service` says what carrying on would risk"
        }
        State::Disputed(Dispute { service: None, .. }) | State::Unconfirmed { .. } => {
            "`session resume` says what carrying on would risk"
        }
        State::AwaitsStations(_) => {
            "start each of them, on an empty disk if need be, or revoke one that is gone for good"
        }
        State::Unnoted(_) => {
            "start them. One that has restarted must first hear from another, so revoke any that is gone for good"
        }
        State::BehindStations(_) => {
            "start its hosts on their newest disks; `session resume` says what carrying on without those would risk"
        }
        State::Unmarked { .. } | State::Unwitnessed(_) => {
            "if no disk was put back, run `cluster add-stations --disks-are-current`; `session resume` says what carrying on would risk"
        }
        State::AwaitsHosts { .. } => {
            "start every host of the later crew; `session resume` says what carrying on without it would risk"
        }
        State::ClosedSince => {
            "a close is final. `session close --force` deletes what is left; to keep that, `session save` it first, \
             and `session restore` it as a new session"
        }
        State::Disputed(_) | State::Lost => {
            "`session save`, `session close --force` and `session restore` start anew"
        }
        State::Recovering { .. } => {
            "if a host is gone for good, start one in its place with an empty disk, or revoke it; or `session save`, \
             `session close --force` and `session restore` start anew"
        }
        State::Closing { unconfirmed: true, .. } => {
            "`session resume --accept-loss` lets it deliver what it owes, and `session close --force` discards that"
        }
        State::Restoring => {
            "if that command has ended, `session resume` starts it and `session close` deletes it"
        }
        State::Finishing | State::Closing { .. } => "`session close --force` discards what is owed",
    })
}

pub fn why_unsaved(session: &SessionSurvey) -> String {
    let owed = session.status().owed();
    let undone = Debts::of(&owed).undone().filter(|_| owed.needs_save());
    undone.unwrap_or_else(|| "it has taken inputs, or made effects or calls, that no save holds".into())
}

/// One line for each party that has seen something which the recovered log does not hold.
pub fn objections(dispute: &Dispute) -> Vec<String> {
    let clients = dispute.clients.iter().map(|(client, it)| {
        let differ = it.inputs_acknowledged <= it.inputs_held && it.outputs_seen <= it.outputs_held;
        format!(
            "client {} had {} acknowledged and saw {}, and the log holds {} and {}{}",
            client.0,
            count(it.inputs_acknowledged.0, "input"),
            count(it.outputs_seen.0, "output"),
            it.inputs_held,
            it.outputs_held,
            if differ { ", with other bytes" } else { "" }
        )
    });
    let service = dispute.service.map(|(applied, held)| {
        let bytes = if applied <= held { ", with other bytes" } else { "" };
        format!(
            "the outside service has applied {}, and the log holds {held}{bytes}",
            count(applied.0, "effect")
        )
    });
    clients.chain(service).chain(dispute.is_empty().then(|| TAKEN_OVER.into())).collect()
}

fn named(stations: &[StationId]) -> String {
    format!("station{} {}", if stations.len() == 1 { "" } else { "s" }, list(stations))
}

pub fn numbers(clients: &[ClientId]) -> String {
    format!("client{} {}", if clients.len() == 1 { "" } else { "s" }, list(clients.iter().map(|it| it.0)))
}
