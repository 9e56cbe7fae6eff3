//! Whom a host challenges in order to stay [in touch](super::contact), and when.

use std::time::{Duration, Instant};

use statite_cluster::ClusterFile;
use statite_cluster::gossip::{LANE, Message};
use statite_net::{Endpoint, Peer, ProcessId};

use super::contact::Contact;

const SEARCH_EVERY: Duration = Duration::from_millis(500);
const DIALLED_IN_A_SEARCH: usize = 3;

/// Does nothing unless `peer` is a connected host of this cell. The host's other cells will have missed what it has.
pub(super) fn challenge(contact: &Contact, peer: Peer, endpoint: &mut Endpoint) {
    if matches!(peer, Peer::Host(_)) && endpoint.is_connected(peer) {
        let _ = endpoint.send(peer, LANE, Message::Challenge(contact.challenge()).encode());
    }
}

pub(super) fn challenge_everybody(contact: &Contact, endpoint: &mut Endpoint) {
    Vec::from_iter(endpoint.peers()).into_iter().for_each(|peer| challenge(contact, peer, endpoint));
}

/// While its neighbours are silent, a host dials the others that it knows, a few at a time.
pub(super) struct Search {
    due: Instant,
    next: usize,
}

impl Search {
    pub fn new(now: Instant) -> Self {
        Self { due: now + SEARCH_EVERY, next: rand::random::<u16>().into() }
    }

    pub fn deadline(&self, contact: &Contact) -> Option<Instant> {
        contact.needs_search(self.due).then_some(self.due)
    }

    pub fn poll(
        &mut self,
        now: Instant,
        contact: &Contact,
        file: &ClusterFile,
        own: ProcessId,
        endpoint: &mut Endpoint,
    ) {
        if now < self.due {
            return;
        }
        self.due = now + SEARCH_EVERY;
        if !contact.needs_search(now) {
            return;
        }
        challenge_everybody(contact, endpoint);
        let known = Vec::from_iter(contact.known());
        let hosts = if known.is_empty() { file.book.host_ids() } else { known };
        for _ in 0..DIALLED_IN_A_SEARCH.min(hosts.len()) {
            self.next = (self.next + 1) % hosts.len();
            let host = hosts[self.next];
            if host != own.host && file.is_usable(host.in_cell(own.cell)) {
                let _ = endpoint.connect(host);
            }
        }
    }
}
