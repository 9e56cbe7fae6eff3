//! What an operator is told of all that a session [still owes](Owed).

use serde_json::{Value, json};
use statite_protocol::wire::Untold;
use statite_protocol::{ClientId, Owed};

use crate::output::{count, list};

/// Each kind of debt in words, by what a close does about it. Those that it does not have are left out.
pub struct Debts {
    /// A close waits for services to answer these, as in "3 effects".
    pub awaited: Vec<String>,
    /// The same, as in "3 unanswered effects".
    pub requests: Vec<String>,
    /// Once turns have stopped, only a restored session can do this work.
    pub work: Vec<String>,
    /// What its app has missed, or will.
    pub missed: Vec<String>,
    /// A sentence for each client that may lack outputs.
    pub clients: Vec<String>,
}

impl Debts {
    pub fn of(owed: &Owed) -> Self {
        let Owed { inputs, jobs, effects, calls, unsent_calls, untold, unconfirmed_clients, absent_clients } =
            owed;
        let counted = |kinds: [(u64, &str); 2]| {
            Vec::from_iter(kinds.into_iter().filter(|it| it.0 > 0).map(|(number, kind)| count(number, kind)))
        };
        let unsent = match &unsent_calls[..] {
            [] => None,
            [call] => Some(format!("call {call} was not sent, because it waited behind an unknown one")),
            calls => Some(format!(
                "calls {} were not sent, because they waited behind an unknown one",
                list(calls)
            )),
        };
        let kept = unconfirmed_clients.iter().map(|ClientId(client)| {
            format!("Client {client} left outputs unconfirmed, and may lack them. They are kept for up to 10 minutes, in case it returns")
        });
        let absent = absent_clients.iter().map(|ClientId(client)| {
            format!("Client {client} is away, and may lack outputs. They are deleted with the session")
        });
        Self {
            awaited: counted([(*effects, "effect"), (*calls, "call")]),
            requests: counted([(*effects, "unanswered effect"), (*calls, "open call")]),
            work: counted([(inputs.unwrap_or(0), "unfinished input"), (*jobs, "unfinished job")]),
            missed: untold.iter().flat_map(describe_untold).chain(unsent).collect(),
            clients: kept.chain(absent).collect(),
        }
    }

    /// All that is left undone once its turns have stopped, if anything is.
    pub fn undone(&self) -> Option<String> {
        let work =
            (!self.work.is_empty()).then(|| format!("its app is left with {}", self.work.join(" and ")));
        let parts = Vec::from_iter(self.missed.iter().cloned().chain(work));
        (!parts.is_empty()).then(|| parts.join(", and "))
    }
}

pub fn add_to_json(owed: &Owed, json: &mut Value) {
    let Owed { inputs, jobs, effects, calls, unsent_calls, untold, unconfirmed_clients, absent_clients } =
        owed;
    json["unfinished_inputs"] = json!(inputs);
    json["unfinished_jobs"] = json!(jobs);
    json["unanswered_effects"] = json!(effects);
    json["open_calls"] = json!(calls);
    json["unsent_calls"] = json!(unsent_calls);
    json["untold_answers"] = json!(untold.as_ref().map(untold_json));
    json["unconfirmed_clients"] = json!(unconfirmed_clients);
    json["absent_clients"] = json!(absent_clients);
}

fn describe_untold(untold: &Untold) -> impl Iterator<Item = String> {
    let calls = count(untold.failed_calls, "call");
    let parts = [
        (untold.first <= untold.last || untold.has_app_failed).then(|| describe_effects(untold)),
        (untold.failed_calls > 0)
            .then(|| format!("its app has not been told of {calls} that failed, or may have")),
        untold.has_missed_last_turn.then(|| "its app has not had its last turn".into()),
    ];
    parts.into_iter().flatten()
}

fn describe_effects(untold: &Untold) -> String {
    let Untold { first, last, rejected, first_rejected, has_app_failed, .. } = untold;
    if first > last {
        return "its app failed during the close, and may not have finished with an answer".into();
    }
    let answers = match first == last {
        true => format!("the answer to effect {first}"),
        false => format!("the answers to effects {first} to {last}"),
    };
    let named = first_rejected.iter().map(|(effect, status)| format!("effect {effect} with status {status}"));
    let more =
        Some(rejected - first_rejected.len() as u64).filter(|&it| it > 0).map(|it| format!("{it} more"));
    let outcome = match rejected {
        0 => "the service carried out".into(),
        _ => format!("failed: {}", Vec::from_iter(named.chain(more)).join(", ")),
    };
    let which = if *rejected > 0 && first != last { "of which these" } else { "which" };
    let cause = if *has_app_failed { "failed during the close, and " } else { "" };
    format!("its app {cause}has not handled {answers}, {which} {outcome}")
}

fn untold_json(untold: &Untold) -> Value {
    let named =
        untold.first_rejected.iter().map(|(effect, status)| json!({ "effect": effect, "status": status }));
    json!({
        "first": untold.first, "last": untold.last, "rejected": untold.rejected,
        "first_rejected": Vec::from_iter(named), "app_failed": untold.has_app_failed,
        "failed_calls": untold.failed_calls, "missed_last_turn": untold.has_missed_last_turn,
    })
}
