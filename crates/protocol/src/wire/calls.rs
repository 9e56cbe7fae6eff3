//! What hosts tell each other, and operators, about a session's calls to its service.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{HostId, Seq, Term};

/// What a former source knows of its last call.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CallState {
    /// It accounts for every request up to the end of this term.
    pub term: Term,
    pub effect: Seq,
    /// The time since the first attempt, unless the call has its answer.
    pub age: Option<Duration>,
    pub failures: u32,
    pub status: Option<u16>,
    /// No call may be made for this long.
    pub wait: Duration,
    /// The host that is waiting for an answer, and to which effect.
    pub running: Option<(HostId, Seq)>,
    /// The answer to a request for an effect up to this one was lost, so long ago.
    pub doubt: Option<(Seq, Duration)>,
    pub slow: Vec<SlowRequests>,
}

impl CallState {
    /// The last effect for which `sender` has a request open.
    pub(crate) fn open_effect(&self, sender: HostId) -> Option<Seq> {
        let attempt = self.running.filter(|&(host, _)| host == sender).map(|(_, effect)| effect);
        // What it has heard of other hosts' requests is older.
        let slow = self.slow.iter().filter(|it| it.open == Some(Duration::ZERO));
        slow.map(|it| it.effect).chain(attempt).max()
    }
}

/// One term's requests for an effect, of which some outlasted their attempt.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SlowRequests {
    pub effect: Seq,
    pub term: Term,
    /// How long ago one was known to be open. `None` once all have ended.
    pub open: Option<Duration>,
}

/// An effect that has long had no final answer. Later effects wait behind it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StuckCall {
    pub effect: Seq,
    pub age: Duration,
    /// With which the service put off the last attempt, if it answered.
    pub status: Option<u16>,
    pub retry_in: Duration,
}
