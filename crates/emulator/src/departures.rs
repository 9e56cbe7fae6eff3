//! The departure times of packets that were recently delivered to terminals.
//!
//! The relay cannot read a packet's contents, and a terminal cannot see when a packet was sent. The kernel's arrival
//! timestamp links the two. On loopback it falls within the relay's call to send, and one thread makes all those calls
//! for a flow. So a received packet is the last of its flow that the relay began to send before that timestamp.

use std::collections::VecDeque;
use std::time::SystemTime;

use parking_lot::Mutex;

use crate::address::Endpoint;
use crate::clock::Nanos;

/// About two seconds of a busy session.
const KEPT: usize = 2048;

/// When a relay took a packet from its sender, on this machine's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Departure {
    pub earliest: Nanos,
    pub latest: Nanos,
}

/// One terminal's recent packets: the sender, when the relay delivered it, and its departure.
#[derive(Default)]
pub(crate) struct Departures(Mutex<VecDeque<(Endpoint, SystemTime, Option<Departure>)>>);

impl Departures {
    /// Call it just before sending.
    pub fn note(&self, from: Endpoint, departure: Option<Departure>) {
        let mut recent = self.0.lock();
        if recent.len() == KEPT {
            recent.pop_front();
        }
        recent.push_back((from, SystemTime::now(), departure));
    }

    pub fn of(&self, sender: Endpoint, stamp: SystemTime) -> Option<Departure> {
        self.0.lock().iter().rfind(|&&(from, handed_over, _)| from == sender && handed_over <= stamp)?.2
    }
}
