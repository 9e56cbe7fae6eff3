//! Notices connections that do not last. Two processes with one credential keep replacing each other's at every host.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use statite_net::ProcessId;

const WINDOW: Duration = Duration::from_secs(5);
/// A host that is restarted every second causes fewer than this in the window.
const TOO_MANY: usize = 7;

#[derive(Default)]
pub(crate) struct Reconnections {
    recent: VecDeque<(Instant, ProcessId)>,
    flapping_until: Option<Instant>,
}

impl Reconnections {
    pub fn on_connected(&mut self, now: Instant, process: ProcessId) {
        self.recent.retain(|&(at, _)| now < at + WINDOW);
        self.recent.push_back((now, process));
        if self.recent.iter().filter(|&&(_, it)| it == process).count() >= TOO_MANY {
            if !self.is_flapping(now) {
                tracing::error!(
                    "hosts keep closing this station's connections; stop any other process that has its credential"
                );
            }
            self.flapping_until = Some(now + WINDOW);
        }
    }

    pub fn is_flapping(&self, now: Instant) -> bool {
        self.flapping_until.is_some_and(|until| now < until)
    }
}
