//! Hosts 0 to 2 may be far from hosts 3 to 5, and a forwarder may join the two groups.

use std::collections::BTreeMap;

use statite_protocol::SessionId;
use statite_protocol::wire::PeerMessage;

use super::packet::HOP;

#[derive(Default)]
pub struct Mesh {
    /// The milliseconds between the groups.
    pub far: Option<u64>,
    /// The milliseconds that every message between hosts takes beyond its light time.
    pub lag: u64,
    pub has_forwarder: bool,
    /// When each copy was sent.
    pub copies: Vec<u64>,
    /// In the order of their sending, which is kept for each session and pair of hosts.
    in_flight: Vec<(u64, [usize; 2], PeerMessage)>,
    last_arrival: BTreeMap<(SessionId, [usize; 2]), u64>,
}

impl Mesh {
    pub(super) fn delays(&self, from: usize, to: usize) -> bool {
        self.lag > 0 || self.far(from, to).is_some()
    }

    fn far(&self, from: usize, to: usize) -> Option<u64> {
        self.far.filter(|_| from / 3 != to / 3)
    }

    pub(super) fn send(&mut self, now: u64, pair: [usize; 2], via: Option<usize>, message: PeerMessage) {
        self.copies.extend(via.map(|_| now));
        let by_site =
            via.filter(|_| self.has_forwarder).map(|via| if via == pair[1] { 2 * HOP } else { 3 * HOP });
        let takes = by_site.or(self.far(pair[0], pair[1])).unwrap_or(HOP) + self.lag;
        let last = self.last_arrival.entry((message.session, pair)).or_default();
        *last = (now + takes).max(*last);
        self.in_flight.push((*last, pair, message));
    }

    pub(super) fn arrivals(&mut self, now: u64) -> Vec<([usize; 2], PeerMessage)> {
        self.in_flight
            .extract_if(.., |(at, ..)| *at <= now)
            .map(|(_, pair, message)| (pair, message))
            .collect()
    }
}
