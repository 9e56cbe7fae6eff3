//! What a station sees of its site, beside its records. Nothing that it answers depends on that.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicUsize;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use statite_protocol::SessionId;
use statite_protocol::wire::{HostRequest, ToStation};
use statite_terminal::Meters;

/// A longer silence is reported as this long, so that closed sessions can be forgotten.
const LONGEST_SILENCE: Duration = Duration::from_secs(3600);

pub(crate) struct Observations {
    pub meters: Meters,
    /// The hosts with which it has a connection, in any cell.
    pub connected_hosts: AtomicUsize,
    noted_at: Mutex<BTreeMap<SessionId, Instant>>,
    started_at: Instant,
}

impl Observations {
    pub fn new() -> Self {
        let (meters, connected_hosts, noted_at) = Default::default();
        Self { meters, connected_hosts, noted_at, started_at: Instant::now() }
    }

    /// If it is a note, returns the time since the session's last.
    pub fn on_message(&self, ToStation { session, request }: &ToStation) -> Option<Duration> {
        let (HostRequest::Note { .. } | HostRequest::Refill(_)) = request else { return None };
        let mut noted_at = self.noted_at.lock();
        let last = noted_at.insert(*session, Instant::now());
        if last.is_none() {
            noted_at.retain(|_, at| at.elapsed() < LONGEST_SILENCE);
        }
        last.map(|at| at.elapsed())
    }

    /// For how long no source of the session has been heard. One that runs sends a note every second.
    pub fn silence_of(&self, session: SessionId) -> Duration {
        self.noted_at.lock().get(&session).unwrap_or(&self.started_at).elapsed().min(LONGEST_SILENCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_source_ends_a_silence_and_a_host_that_only_asks_does_not() {
        let (observations, session) = (Observations::new(), SessionId::default());
        for (request, heard) in
            [(HostRequest::Read, 0), (HostRequest::Ping, 0), (HostRequest::Refill(<_>::default()), 1)]
        {
            observations.on_message(&ToStation { session, request });
            assert_eq!(observations.noted_at.lock().len(), heard);
        }
    }
}
