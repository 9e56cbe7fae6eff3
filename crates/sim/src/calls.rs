//! The simulated app's calls to named services. Each body shows the app's state, so no two calls are alike.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use statite_protocol::{CallOutcome, CallResult, Digest, Emission, Event, NewCall, Seq};

use crate::rng::ms;

/// The arguments of a session whose app does all that one with live data does, and makes calls.
pub const WITH_CALLS: &[u8] = b"jobs and live data, and calls";
/// The other services have never heard of keys.
pub const KEYED: &str = "keyed";
pub const CLOSING_TIME: Duration = ms(3_000);
const MOST_OPEN: usize = 5;

/// The app's own record of its calls.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Made {
    last: Seq,
    open: BTreeSet<Seq>,
    unknown: BTreeSet<Seq>,
}

impl Made {
    /// `state` is the app's, and decides what it does.
    pub fn on_turn(&mut self, event: &Event, state: Digest, emitted: &mut Vec<Emission>) {
        if let Event::CallDone(result) = event {
            self.on_result(result);
        }
        if state.0.is_multiple_of(3) || matches!(event, Event::Timer { .. }) {
            emitted.extend(std::mem::take(&mut self.unknown).into_iter().map(Emission::GiveUp));
        }
        let wants_to = match event {
            Event::Input { .. } | Event::CallDone(_) => state.0.is_multiple_of(4),
            _ => matches!(event, Event::Upgrade { .. } | Event::Closing { .. }),
        };
        if wants_to && self.open.len() < MOST_OPEN {
            let pick = |salt: &[u8], count| (state.chain(salt).0 % count) as usize;
            self.last = self.last.next();
            self.open.insert(self.last);
            emitted.push(Emission::Call(Box::new(NewCall {
                service: ["orders", "orders", "photographs", KEYED][pick(b"service", 4)].into(),
                body: Bytes::copy_from_slice(&state.0.to_le_bytes()),
                timeout: [None, None, Some(ms(100)), Some(ms(2_500))][pick(b"timeout", 4)],
                ..NewCall::default()
            })));
        }
    }

    pub fn on_result(&mut self, result: &CallResult) {
        self.open.remove(&result.call);
        self.unknown.extend(matches!(result.outcome, CallOutcome::Unknown(_)).then_some(result.call));
    }
}
