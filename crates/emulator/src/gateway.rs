//! Addresses that several sockets may bind at once, each with a port of its own.
//!
//! A terminal is one socket. Each such address has a pool of terminals, which it assigns to source ports as a NAT would.
//! When all are in use, a new port gets the least recently used one.

use std::ops::Range;

use parking_lot::Mutex;

use crate::{Settings, Terminal, TerminalId};

/// How many sockets can use one gateway at the same time.
pub(crate) const WIDTH: usize = 128;

pub(crate) struct Gateways {
    /// In the order of their terminals: those of [`Settings::pools`], and then the gateways'.
    pools: Vec<Pool>,
    first_gateway: usize,
}

struct Pool {
    terminals: Range<u32>,
    /// Each port with its terminal, least recently used first.
    assignments: Mutex<Vec<(u16, u32)>>,
}

impl Gateways {
    /// Adds the gateways' pools to the settings' terminals.
    pub fn open(settings: &mut Settings) -> Self {
        let (mut pools, machine) = (settings.pools.clone(), settings.this_machine());
        pools.sort_by_key(|pool| pool.start);
        for &site in &settings.gateways {
            let first = settings.terminals.len() as u32;
            settings.terminals.extend([Terminal { site, machine }; WIDTH]);
            pools.push(first..first + WIDTH as u32);
        }
        let pools = pools.into_iter().map(|terminals| Pool { terminals, assignments: Mutex::default() });
        Self { pools: pools.collect(), first_gateway: settings.pools.len() }
    }

    /// The terminal whose address is the gateway's.
    pub fn entrance(&self, gateway: usize) -> TerminalId {
        TerminalId(self.pools[self.first_gateway + gateway].terminals.start)
    }

    /// The terminal that a packet from this address and port counts as.
    pub fn admit(&self, bound: TerminalId, port: u16) -> TerminalId {
        let Some(Pool { terminals, assignments }) = self.pool_of(bound) else { return bound };
        let mut assignments = assignments.lock();
        let terminal = match assignments.iter().rposition(|&(assigned, _)| assigned == port) {
            Some(found) => assignments.remove(found).1,
            None if assignments.len() < terminals.len() => terminals.start + assignments.len() as u32,
            None => assignments.remove(0).1,
        };
        assignments.push((port, terminal));
        TerminalId(terminal)
    }

    /// The terminal whose address this terminal's socket has bound: the first of its pool, or else its own.
    pub fn bound_by(&self, terminal: TerminalId) -> TerminalId {
        self.pool_of(terminal).map_or(terminal, |pool| TerminalId(pool.terminals.start))
    }

    fn pool_of(&self, TerminalId(terminal): TerminalId) -> Option<&Pool> {
        let pool = self.pools.get(self.pools.partition_point(|pool| pool.terminals.end <= terminal))?;
        pool.terminals.contains(&terminal).then_some(pool)
    }
}
