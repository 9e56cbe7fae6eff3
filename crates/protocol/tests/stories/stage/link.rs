//! A link of limited capacity, with a queue that never overflows.

use std::collections::VecDeque;

use statite_protocol::wire::{self, PeerMessage};

use super::packet::Packet;

pub struct Link {
    pub to: usize,
    /// The capacity that other sessions leave unused.
    pub bytes_per_ms: usize,
    /// At each millisecond so far, how many milliseconds their packets would have had to queue.
    pub waits: Vec<usize>,
    /// Each packet, and how many of its bytes are still to cross.
    queue: VecDeque<(usize, Packet)>,
}

impl Link {
    pub fn new(to: usize, bytes_per_ms: usize) -> Self {
        Self { to, bytes_per_ms, waits: Vec::new(), queue: VecDeque::new() }
    }

    pub(super) fn enqueue(&mut self, from: usize, message: PeerMessage) {
        self.queue.push_back((wire::encode(&message).len(), Packet::Peer(from, self.to, message)));
    }

    /// The packets that finish crossing in this millisecond.
    pub(super) fn carry(&mut self) -> Vec<Packet> {
        let (mut room, mut crossed) = (self.bytes_per_ms, Vec::new());
        while let Some((bytes, packet)) = self.queue.pop_front_if(|(bytes, _)| *bytes <= room) {
            room -= bytes;
            crossed.push(packet);
        }
        self.queue.front_mut().into_iter().for_each(|(bytes, _)| *bytes -= room);
        self.waits.push(self.queue.iter().map(|(bytes, _)| bytes).sum::<usize>() / self.bytes_per_ms);
        crossed
    }
}
