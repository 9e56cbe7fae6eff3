//! Gateways: addresses that any number of programs may bind at once, each with a port of its own.
//!
//! A terminal is one socket. Behind a gateway stands a row of terminals, which it lends out as an address
//! translator would. When all are lent, a newcomer gets the one that has been silent for longest.

use parking_lot::Mutex;

use crate::{Settings, Terminal, TerminalId};

/// How many sockets can use one gateway at the same time.
pub(crate) const WIDTH: usize = 128;

pub(crate) struct Gateways {
    /// The rows follow the ordinary terminals.
    first: usize,
    /// For each gateway, which port has which place in its row, the most recently heard last.
    loans: Vec<Mutex<Vec<(u16, usize)>>>,
}

impl Gateways {
    /// Adds the gateways' rows to the settings' terminals.
    pub fn open(settings: &mut Settings) -> Self {
        let (first, machine) = (settings.terminals.len(), settings.this_machine());
        settings
            .terminals
            .extend(settings.gateways.iter().flat_map(|&site| [Terminal { site, machine }; WIDTH]));
        Self { first, loans: settings.gateways.iter().map(|_| Mutex::default()).collect() }
    }

    /// The terminal whose address is the gateway's.
    pub fn entrance(&self, gateway: usize) -> TerminalId {
        TerminalId((self.first + gateway * WIDTH) as u32)
    }

    /// The terminal that a packet from this address and port counts as.
    pub fn admit(&self, bound: TerminalId, port: u16) -> TerminalId {
        let Some(gateway) = self.gateway_of(bound) else { return bound };
        let mut loans = self.loans[gateway].lock();
        let place = match loans.iter().rposition(|&(borrower, _)| borrower == port) {
            Some(loan) => loans.remove(loan).1,
            None if loans.len() < WIDTH => loans.len(),
            None => loans.remove(0).1,
        };
        loans.push((port, place));
        TerminalId(self.entrance(gateway).0 + place as u32)
    }

    /// The terminal whose address the socket behind this one has bound.
    pub fn bound_by(&self, terminal: TerminalId) -> TerminalId {
        self.gateway_of(terminal).map_or(terminal, |gateway| self.entrance(gateway))
    }

    fn gateway_of(&self, terminal: TerminalId) -> Option<usize> {
        Some((terminal.0 as usize).checked_sub(self.first)? / WIDTH)
    }
}
