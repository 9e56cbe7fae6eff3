//! How far above the floor a session's inputs are acknowledged. Only light time, syncs, turns and the protocol's own
//! waits take time here.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const RESOLUTION_US: u128 = 10;

#[derive(Default)]
pub(crate) struct Latencies {
    /// When each input that is not acknowledged fell due.
    waiting: VecDeque<Duration>,
    acknowledged: u64,
    /// How many inputs took each time above the floor, rounded up.
    counts: BTreeMap<u128, u64>,
}

impl Latencies {
    pub fn on_due(&mut self, now: Duration) {
        self.waiting.push_back(now);
    }

    pub fn on_acknowledged(&mut self, now: Duration, through: u64, floor: Duration) {
        for due in self.waiting.drain(..(through - self.acknowledged) as usize) {
            let above = (now - due).saturating_sub(floor).as_micros();
            *self.counts.entry(above.next_multiple_of(RESOLUTION_US)).or_default() += 1;
        }
        self.acknowledged = through;
    }

    pub fn median_ms(&self) -> Option<f64> {
        let mut counted = 0;
        let (&micros, _) = self.counts.iter().find(|&(_, count)| {
            counted += count;
            2 * counted > self.acknowledged
        })?;
        Some(micros as f64 / 1000.0)
    }
}
