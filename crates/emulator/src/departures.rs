//! When the packets that terminals have lately been given left their hosts.
//!
//! The relay cannot read a packet, and a terminal cannot see when one was sent. What joins the two is the
//! kernel's stamp on the arrival: on loopback it falls within the relay's call to send, and one thread makes
//! all those calls for a flow. So a packet is the last of its flow that the relay began to send before its stamp.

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

/// Of one terminal.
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
