//! How a station's headsets are being served, as that station has timed it.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use statite_protocol::SessionId;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HeadsetReport {
    /// Those that have a headset at the station, or had one lately.
    pub sessions: BTreeMap<SessionId, SessionHeadsets>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SessionHeadsets {
    pub connected: u32,
    /// Those among them that have been refused, and wait for the session to reopen.
    pub refused: u32,
    /// The age of the oldest input that is not acknowledged.
    pub longest_wait: Duration,
    pub acknowledged_inputs: u64,
    /// The sum of those inputs' latencies.
    pub latency: Duration,
    /// One for each headset that sent inputs during a move, within [`Self::RECENT`].
    pub recent_pauses: Vec<Duration>,
}

impl SessionHeadsets {
    pub const RECENT: Duration = Duration::from_secs(15 * 60);

    /// Adds what the site's other station has seen.
    pub fn merge(&mut self, other: &Self) {
        self.connected += other.connected;
        self.refused += other.refused;
        self.longest_wait = self.longest_wait.max(other.longest_wait);
        self.acknowledged_inputs += other.acknowledged_inputs;
        self.latency += other.latency;
        self.recent_pauses.extend(&other.recent_pauses);
    }
}
