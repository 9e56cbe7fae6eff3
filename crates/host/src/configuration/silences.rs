//! For how long this host's neighbours have been silent. Operators ask, to tell a satellite that has long been dead from
//! one that may have just taken a session with it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use statite_net::{Endpoint, ProcessId};

/// `None` for a neighbour that is connected.
#[derive(Default)]
pub(super) struct Silences(Mutex<BTreeMap<ProcessId, Option<Instant>>>);

impl Silences {
    /// Call it whenever the neighbours are dialled. A host that `was_frozen` cannot say who was silent meanwhile.
    pub fn review(&self, neighbours: &[ProcessId], endpoint: &Endpoint, was_frozen: bool, now: Instant) {
        let mut known = self.0.lock();
        let since = |it: ProcessId| {
            let since = known.get(&it).copied().flatten().filter(|_| !was_frozen).unwrap_or(now);
            (it, (!endpoint.is_connected(endpoint.peer_for(it))).then_some(since))
        };
        *known = neighbours.iter().copied().map(since).collect();
    }

    pub fn on_connected(&self, process: ProcessId) {
        self.0.lock().entry(process).and_modify(|since| *since = None);
    }

    pub fn report(&self) -> Vec<(ProcessId, Duration)> {
        self.0
            .lock()
            .iter()
            .map(|(&it, since)| (it, since.map_or(Duration::ZERO, |at| at.elapsed())))
            .collect()
    }
}
