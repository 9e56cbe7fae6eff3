//! Gateways: addresses that any number of programs may bind at once, each with a port of its own.
//!
//! A terminal is one socket. Each gateway has a pool of terminals, which it assigns to source ports as a NAT would.
//! When all are in use, a new port gets the least recently used one.

use parking_lot::Mutex;

use crate::{Settings, Terminal, TerminalId};

/// How many sockets can use one gateway at the same time.
pub(crate) const WIDTH: usize = 128;

pub(crate) struct Gateways {
    /// The number of the first pooled terminal. The pools follow the ordinary terminals.
    first: usize,
    /// For each gateway, each port with its index in the pool, least recently used first.
    assignments: Vec<Mutex<Vec<(u16, usize)>>>,
}

impl Gateways {
    /// Adds the gateways' pools to the settings' terminals.
    pub fn open(settings: &mut Settings) -> Self {
        let (first, machine) = (settings.terminals.len(), settings.this_machine());
        settings
            .terminals
            .extend(settings.gateways.iter().flat_map(|&site| [Terminal { site, machine }; WIDTH]));
        Self { first, assignments: settings.gateways.iter().map(|_| Mutex::default()).collect() }
    }

    /// The terminal whose address is the gateway's.
    pub fn entrance(&self, gateway: usize) -> TerminalId {
        TerminalId((self.first + gateway * WIDTH) as u32)
    }

    /// The terminal that a packet from this address and port counts as.
    pub fn admit(&self, bound: TerminalId, port: u16) -> TerminalId {
        let Some(gateway) = self.gateway_of(bound) else { return bound };
        let mut assignments = self.assignments[gateway].lock();
        let place = match assignments.iter().rposition(|&(assigned, _)| assigned == port) {
            Some(found) => assignments.remove(found).1,
            None if assignments.len() < WIDTH => assignments.len(),
            None => assignments.remove(0).1,
        };
        assignments.push((port, place));
        TerminalId(self.entrance(gateway).0 + place as u32)
    }

    /// The terminal whose address this terminal's socket has bound: the gateway's if it is pooled, or else its own.
    pub fn bound_by(&self, terminal: TerminalId) -> TerminalId {
        self.gateway_of(terminal).map_or(terminal, |gateway| self.entrance(gateway))
    }

    fn gateway_of(&self, terminal: TerminalId) -> Option<usize> {
        Some((terminal.0 as usize).checked_sub(self.first)? / WIDTH)
    }
}
