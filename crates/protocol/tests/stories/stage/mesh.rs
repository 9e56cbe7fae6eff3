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
    /// The same for the messages to and from each host.
    pub lag_at: [u64; 6],
    pub has_forwarder: bool,
    /// When each copy was sent.
    pub copies: Vec<u64>,
    /// In the order of their sending, which is kept for each session and pair of hosts.
    in_flight: Vec<(u64, [usize; 2], PeerMessage)>,
    last_arrival: BTreeMap<(SessionId, [usize; 2]), u64>,
}

impl Mesh {
    pub(super) fn delays(&self, from: usize, to: usize) -> bool {
        self.lag + self.lag_at[from] + self.lag_at[to] > 0 || self.far(from, to).is_some()
    }

    pub(super) fn light_time(&self, from: usize, to: usize) -> u64 {
        self.far(from, to).unwrap_or(HOP)
    }

    fn far(&self, from: usize, to: usize) -> Option<u64> {
        self.far.filter(|_| from / 3 != to / 3)
    }

    pub(super) fn send(&mut self, now: u64, pair: [usize; 2], via: Option<usize>, message: PeerMessage) {
        self.copies.extend(via.map(|_| now));
        let by_site =
            via.filter(|_| self.has_forwarder).map(|via| if via == pair[1] { 2 * HOP } else { 3 * HOP });
        let [from, to] = pair;
        let takes =
            by_site.unwrap_or(self.light_time(from, to)) + self.lag + self.lag_at[from] + self.lag_at[to];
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
