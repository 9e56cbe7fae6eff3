//! An input's latency runs from when it was due until its client has both acknowledgement and receipt.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use statite_protocol::{ClientId, Seq};
use statite_sky::SkyTime;

use crate::violation::{Check, require};

/// The most unserved inputs of one client: a quarter of an hour at the reference load, in 64 MiB.
const MAX_WAITING: usize = 4 << 20;

/// The latency of one input.
#[derive(Clone, Copy)]
pub(crate) struct Sample {
    pub due: SkyTime,
    pub latency: Duration,
    pub floor: Duration,
}

/// The inputs that have been offered and not served.
#[derive(Default)]
pub(crate) struct Waiting(BTreeMap<ClientId, Queue>);

#[derive(Default)]
struct Queue {
    dues: VecDeque<SkyTime>,
    last_due: SkyTime,
    served: Seq,
    acknowledged: Seq,
    receipts: Seq,
}

impl Waiting {
    pub fn offered(&mut self, client: ClientId, due: SkyTime) -> Check {
        let queue = self.0.entry(client).or_default();
        require!(
            queue.dues.len() < MAX_WAITING,
            "over {MAX_WAITING} inputs are unserved, and no more can be timed"
        );
        queue.dues.push_back(due);
        queue.last_due = due;
        Ok(())
    }

    pub fn acknowledged(&mut self, client: ClientId, through: Seq) {
        let queue = self.0.entry(client).or_default();
        queue.acknowledged = queue.acknowledged.max(through);
    }

    pub fn receipt(&mut self, client: ClientId, input: Seq) {
        let queue = self.0.entry(client).or_default();
        queue.receipts = queue.receipts.max(input);
    }

    /// Takes the next input that has both its acknowledgement and its receipt, and returns when it was due.
    pub fn take_served(&mut self, client: ClientId) -> Option<SkyTime> {
        let queue =
            self.0.get_mut(&client).filter(|queue| queue.served < queue.acknowledged.min(queue.receipts))?;
        let due = queue.dues.pop_front()?;
        queue.served = queue.served.next();
        Some(due)
    }

    /// When the input that has waited longest was due.
    pub fn oldest(&self) -> Option<SkyTime> {
        self.0.values().filter_map(|queue| queue.dues.front().copied()).min()
    }

    /// Every input due before this has been served. This can lag far behind the clock, because a client that is held
    /// back offers inputs long after they were due.
    pub fn settled(&self) -> SkyTime {
        self.oldest().or_else(|| self.0.values().map(|queue| queue.last_due).max()).unwrap_or_default()
    }

    pub fn unserved(&self) -> impl Iterator<Item = SkyTime> {
        self.0.values().flat_map(|queue| queue.dues.iter().copied())
    }
}
