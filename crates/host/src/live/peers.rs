//! Keeping a connection to every host with which this one shares a crew.
//!
//! Followers have nothing to say to each other until a fence or an election, and a handshake then
//! would be paid for in the pause.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use super::Live;

/// Also how soon a connection to a host that has restarted is made again.
const GREET_EVERY: Duration = Duration::from_secs(1);

impl Live {
    /// A greeting is an empty datagram. Sending one dials a host that is not connected.
    pub(super) fn greet_crews(&mut self, now: Instant) {
        if self.greet_at.is_none_or(|due| now < due) {
            return;
        }
        let mut hosts: BTreeSet<_> =
            self.status().sessions.iter().flat_map(|held| held.crew.hosts()).collect();
        hosts.remove(&self.context.id);
        self.greet_at = (!hosts.is_empty()).then_some(now + GREET_EVERY);
        hosts.into_iter().for_each(|host| _ = self.endpoint.send_datagram(host, &[]));
    }
}
