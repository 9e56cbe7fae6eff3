//! Keeping a connection to every host with which this one shares a crew.
//!
//! Followers have nothing to say to each other until a fence or an election, and a handshake then
//! would be paid for in the pause.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use statite_net::Peer;
use statite_protocol::wire;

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
        if !hosts.is_empty() {
            self.report_to_siblings(now);
        }
        self.greet_at = (!hosts.is_empty()).then_some(now + GREET_EVERY);
        hosts.into_iter().for_each(|host| _ = self.endpoint.send_datagram(host, &[]));
    }

    /// This begins with the first copy, so that the handshakes are over before any fence. Each takes
    /// this thread's time, so only one sibling is dialled at once.
    fn report_to_siblings(&mut self, now: Instant) {
        let Some(report) = self.siblings.report(now).map(|convoys| wire::encode(&convoys)) else { return };
        let mut may_dial = true;
        for &sibling in &self.siblings.processes {
            let peer = Peer::OtherCell(sibling);
            if self.endpoint.is_connected(peer) || std::mem::take(&mut may_dial) {
                let _ = self.endpoint.send_datagram(peer, &report);
            }
        }
        // Or one that is down would keep the others from being dialled.
        self.siblings.processes.rotate_left(1);
    }
}
