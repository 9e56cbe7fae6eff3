//! The order that forwarded copies must keep. A copy names the previous message of its flow, and is not delivered before it.

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use crate::lanes::Lane;

/// A flow is forgotten after this long without a message.
const FLOW_LIFE: Duration = Duration::from_secs(1);

/// The number of each flow's last message on one connection, and when it was sent.
#[derive(Default)]
pub(crate) struct Flows(FxHashMap<(Lane, u128), (u64, Instant)>);

impl Flows {
    /// Returns the flow's previous message, if it is known.
    pub fn advance(&mut self, lane: Lane, flow: u128, number: u64, now: Instant) -> Option<u64> {
        let is_fresh = |&(_, sent): &(u64, Instant)| now < sent + FLOW_LIFE;
        let previous = self.0.insert((lane, flow), (number, now)).filter(is_fresh);
        if previous.is_none() {
            self.0.retain(|_, last| is_fresh(last));
        }
        previous.map(|(number, _)| number)
    }
}
