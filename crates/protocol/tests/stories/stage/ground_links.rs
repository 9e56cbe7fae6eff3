//! Queues between each host and the ground. They delay packets, keep their order, and lose none.

use std::collections::{BTreeMap, VecDeque};

use super::packet::Packet;

#[derive(Default)]
pub struct GroundLinks {
    /// For each host, the milliseconds that the way up and the way down take beyond a hop.
    pub lag: [[u64; 2]; 6],
    /// The stations' notes wait in those queues too, and not only the clients' packets.
    pub delays_notes: bool,
    queues: BTreeMap<(usize, usize), VecDeque<(u64, Packet)>>,
}

impl GroundLinks {
    /// Gives the packet back if it need not wait.
    pub(super) fn enter(&mut self, now: u64, packet: Packet) -> Option<Packet> {
        let (host, way) = match packet {
            Packet::Up(host, _) => (host, 0),
            Packet::Down(host, _) => (host, 1),
            Packet::FromStation(_, host, _) if self.delays_notes => (host, 0),
            Packet::ToStation(host, ..) if self.delays_notes => (host, 1),
            _ => return Some(packet),
        };
        if self.lag[host][way] == 0 && !self.queues.contains_key(&(host, way)) {
            return Some(packet);
        }
        self.queues.entry((host, way)).or_default().push_back((now + self.lag[host][way], packet));
        None
    }

    pub(super) fn leave(&mut self, now: u64) -> Option<Packet> {
        self.queues.values_mut().find_map(|queue| Some(queue.pop_front_if(|(at, _)| *at <= now)?.1))
    }
}
