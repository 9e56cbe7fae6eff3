//! What operators are told of a session's calls to named services.

use serde_json::{Value, json};
use statite_protocol::{CallStage, CallStatus};

use crate::output::printable;

/// The first call that cannot go on until an operator or the app does something.
pub fn stuck(calls: &[CallStatus]) -> Option<String> {
    let has_queue = |service| calls.iter().any(|it| it.service == service && it.state == CallStage::Queued);
    calls.iter().find_map(|CallStatus { call, service, state }| match state {
        CallStage::Sending(Some(why)) => Some(format!("the service {service}, where call {call} fails: {}", printable(why))),
        CallStage::Unknown { is_told: true, .. } if has_queue(service.as_str()) => {
            Some(format!("its app to give up call {call} to {service}, whose outcome is unknown and which holds up later calls"))
        }
        _ => None,
    })
}

/// A line for each call but those that only wait for their turn.
pub fn lines(calls: &[CallStatus]) -> impl Iterator<Item = String> {
    let line = |CallStatus { call, service, state }: &CallStatus| {
        let state = match state {
            CallStage::Queued => return None,
            CallStage::Sending(None) => "is being sent".into(),
            CallStage::Sending(Some(why)) => format!("is tried again: {why}"),
            CallStage::Answered(status) => {
                format!("was answered with {status}, and the app has not been told")
            }
            CallStage::NotSent(why) => format!("was not sent: {why}"),
            CallStage::Unknown { why, .. } => format!("may or may not have been carried out: {why}"),
        };
        Some(format!("{call} to {service} {}", printable(&state)))
    };
    calls.iter().filter_map(line)
}

pub fn json(calls: &[CallStatus]) -> Value {
    let row = |CallStatus { call, service, state }: &CallStatus| {
        let (state, status, why) = match state {
            CallStage::Queued => ("queued", None, None),
            CallStage::Sending(why) => ("sending", None, why.as_ref()),
            CallStage::Answered(status) => ("answered", Some(status), None),
            CallStage::NotSent(why) => ("not_sent", None, Some(why)),
            CallStage::Unknown { why, .. } => ("unknown", None, Some(why)),
        };
        json!({ "call": call, "service": service, "state": state, "status": status, "why": why })
    };
    calls.iter().map(row).collect()
}
