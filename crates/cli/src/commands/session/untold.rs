//! What an operator is told of answers that came too late for a closing session's app.

use serde_json::{Value, json};
use statite_protocol::wire::Untold;

use crate::output::count;

pub fn describe(untold: &Untold) -> String {
    let calls = count(untold.failed_calls, "call");
    let parts = [
        (untold.first <= untold.last || untold.has_app_failed).then(|| describe_effects(untold)),
        (untold.failed_calls > 0)
            .then(|| format!("its app has not been told of {calls} that failed, or may have")),
        untold.has_missed_last_turn.then(|| "its app has not had its last turn".into()),
    ];
    Vec::from_iter(parts.into_iter().flatten()).join(", and ")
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

pub fn json(untold: &Untold) -> Value {
    let named =
        untold.first_rejected.iter().map(|(effect, status)| json!({ "effect": effect, "status": status }));
    json!({
        "first": untold.first, "last": untold.last, "rejected": untold.rejected,
        "first_rejected": Vec::from_iter(named), "app_failed": untold.has_app_failed,
        "failed_calls": untold.failed_calls, "missed_last_turn": untold.has_missed_last_turn,
    })
}
