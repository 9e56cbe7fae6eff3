//! The state that all of a relay's threads share.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;
use quinn_udp::RecvMeta;
use statite_sky::Sky;

use crate::address::{ALIASES, Endpoint};
use crate::clock::{Clock, Nanos};
use crate::departures::Departures;
use crate::gateway::Gateways;
use crate::link::Links;
use crate::link_usage::LinkUsages;
use crate::routes::Routes;
use crate::rule::Rules;
use crate::train::Train;
use crate::trunk::Trunks;
use crate::{Addressed, Addresses, IdleTimes, Lane, Party, Record, Settings, TerminalId};

/// What the relay's threads have in common.
pub(crate) struct Shared {
    pub sky: Arc<Sky>,
    pub hosts: u32,
    pub settings: Settings,
    pub addresses: Addresses,
    pub clock: Clock,
    pub links: Links,
    pub routes: Routes,
    pub rules: Rules,
    pub trunks: Option<Trunks>,
    pub record: Mutex<Record>,
    pub link_usages: Mutex<LinkUsages>,
    pub idle_times: IdleTimes,
    pub stopping: AtomicBool,
    pub terminals: Vec<NatEntry>,
    pub gateways: Gateways,
    pub addressed: Addressed,
}

/// The relay's NAT entry for one terminal.
#[derive(Default)]
pub(crate) struct NatEntry {
    /// The port it last sent from, or zero.
    port: AtomicU16,
    pub moves: AtomicU32,
    pub departures: Departures,
}

impl Shared {
    pub fn second(&self, at: Nanos) -> u32 {
        self.clock.sky_time(at).as_secs() as u32
    }

    pub fn machine_of(&self, party: Party) -> Option<usize> {
        self.settings.machine_of(party, self.hosts)
    }

    pub fn party(&self, endpoint: Endpoint) -> Party {
        endpoint.party(self.hosts)
    }

    /// Returns a local datagram's sender, as others see it, and its destination.
    pub fn identify(&self, meta: &RecvMeta) -> Option<(Endpoint, Endpoint)> {
        let from = self.addresses.endpoint(meta.addr.ip())?;
        let to = self.addresses.endpoint(meta.dst_ip?)?;
        self.machine_of(self.party(to))?;
        self.machine_of(self.party(from)).filter(|&machine| machine == self.settings.this_machine())?;
        if let Party::Host(process) = self.party(to) {
            self.addressed.note(process);
        }
        match self.party(from) {
            Party::Host(_) => Some((from, to)),
            Party::Terminal(terminal) => {
                let terminal = self.gateways.admit(terminal, meta.addr.port());
                let nat_entry = &self.terminals[terminal.0 as usize];
                nat_entry.port.store(meta.addr.port(), Relaxed);
                Some((nat_entry.endpoint(terminal), to))
            }
        }
    }

    pub fn note_departure(&self, train: &Train) {
        if let Party::Terminal(terminal) = self.party(train.to)
            && let Some(nat_entry) = self.terminals.get(terminal.0 as usize)
        {
            nat_entry.departures.note(train.from, train.departure);
        }
    }

    /// The real socket behind an endpoint, or `None` if nothing is there any more.
    pub fn socket_of(&self, endpoint: Endpoint, lane: Lane) -> Option<SocketAddr> {
        match self.party(endpoint) {
            Party::Host(host) => Some(self.addresses.bind_host(host, lane)),
            Party::Terminal(terminal) => {
                let nat_entry = self.terminals.get(terminal.0 as usize)?;
                let port = nat_entry.port.load(Relaxed);
                let bound = self.addresses.bind_terminal(self.gateways.bound_by(terminal));
                let socket = SocketAddr::new(bound.ip(), port);
                (port != 0 && endpoint == nat_entry.endpoint(terminal)).then_some(socket)
            }
        }
    }
}

impl NatEntry {
    fn endpoint(&self, terminal: TerminalId) -> Endpoint {
        Endpoint::terminal(terminal, (self.moves.load(Relaxed) % u32::from(ALIASES)) as u8)
    }
}
