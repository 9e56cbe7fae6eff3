//! A slow link between one process and all hosts. Its queues never overflow.

use std::collections::VecDeque;

use statite_protocol::wire;

use super::packet::Packet;

const HEADER_BYTES: usize = 80;

/// One way of it.
#[derive(Default)]
pub struct Radio {
    /// Without one, packets do not wait.
    pub kbit: Option<u64>,
    /// Each packet, and the microsecond at which it will have crossed.
    queue: VecDeque<(u64, Packet)>,
}

impl Radio {
    pub(super) fn send(&mut self, now: u64, packet: Packet) {
        let took = self.kbit.map_or(0, |kbit| {
            let bytes = match &packet {
                Packet::From(.., message) => wire::encode(message).len(),
                Packet::To(.., message) => wire::encode(message).len(),
                _ => unreachable!("only processes have radios"),
            };
            8000 * (bytes + HEADER_BYTES) as u64 / kbit
        });
        let free_at = self.queue.back().map_or(0, |&(at, _)| at).max(1000 * now);
        self.queue.push_back((free_at + took, packet));
    }

    pub(super) fn receive(&mut self, now: u64) -> Option<Packet> {
        Some(self.queue.pop_front_if(|(at, _)| *at <= 1000 * now)?.1)
    }
}
