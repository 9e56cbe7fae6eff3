//! How the other threads reach the live one.

use std::time::Duration;

use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender};
use statite_net::{Peer, Waker};
use statite_protocol::{Input, SessionSpec};

use crate::telemetry::LiveStats;

pub(crate) enum Mail {
    Input(Input),

    /// The log's disk has begun to refuse writes, or has stopped doing so.
    DiskFailing(bool),
    /// The same for being nearly full.
    DiskNearlyFull(bool),
    /// The answer to an operator's call that needed the disk.
    Answer {
        to: Peer,
        reply: Bytes,
    },
    /// A restored session's first base is on disk, and the operator waits for it to be founded.
    Uploaded {
        by: Peer,
        spec: Box<SessionSpec>,
    },
    /// A new version of the configuration is in force on the sockets.
    Reconfigured,
    /// A peer's offer of one has been dealt with, whatever came of it.
    OfferHandled,
    /// This host's offer, for a peer that asked.
    Offer {
        to: Peer,
        offer: Vec<u8>,
    },
    GetStats(Sender<LiveStats>),
    /// Hand every session on, and stop when that is done or the time is up.
    LeaveWithin(Duration),
}

/// Posting never blocks. The queue is bounded all the same: each mail answers one thing that the
/// live thread asked for, and the protocol limits how many of those are outstanding.
#[derive(Clone)]
pub(crate) struct Mailbox {
    sender: Sender<Mail>,
    waker: Waker,
}

impl Mailbox {
    pub fn new(waker: Waker) -> (Self, Receiver<Mail>) {
        let (sender, receiver) = crossbeam_channel::unbounded();
        (Self { sender, waker }, receiver)
    }

    pub fn post(&self, mail: Mail) {
        // Fails only once the host has stopped.
        let _ = self.sender.send(mail);
        self.waker.wake();
    }

    pub fn input(&self, input: Input) {
        self.post(Mail::Input(input));
    }
}
