//! Who has which loopback address.
//!
//! A relay claims one block, 127.L.0.0/16, so that several can share a machine. The low sixteen
//! bits name a party. A party *binds* its own address, and others *reach* it at the same address
//! but at the relay's port, where only the relay listens.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering};

use serde::{Deserialize, Serialize};
use statite_sky::ProcessId;

use crate::Error;

/// The block is divided into eighths: five for host processes, and three for terminals, which each have three addresses
/// to move between.
const EIGHTH: u16 = 1 << 13;
const FIRST_TERMINAL: u16 = 5 * EIGHTH;
pub(crate) const ALIASES: u8 = 3;

/// How many host processes and terminals fit in a block.
pub const MAX_PROCESSES: usize = FIRST_TERMINAL as usize - 2;
pub(crate) const MAX_TERMINALS: usize = EIGHTH as usize - 2;

/// Below the ephemeral range, so that no relay is ever given the same port.
const HOST_PORTS: [u16; 2] = [7400, 7401];

/// One client's socket on the ground, numbered from zero across all machines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TerminalId(pub u32);

/// Something that sends and receives packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Party {
    /// One of a host's processes. They all share its windows and its links.
    Host(ProcessId),
    Terminal(TerminalId),
}

/// Which of a host's two ports a packet uses. Lanes share links, but never the relay's threads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Lane {
    Live,
    Bulk,
}

impl Lane {
    pub const ALL: [Lane; 2] = [Lane::Live, Lane::Bulk];
}

/// The low half of an address. It means the same on every machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Endpoint(u16);

impl Endpoint {
    pub fn host(process: ProcessId, hosts: u32) -> Self {
        Self(process.index(hosts) as u16 + 1)
    }

    pub fn terminal(terminal: TerminalId, alias: u8) -> Self {
        Self(FIRST_TERMINAL + EIGHTH * u16::from(alias) + terminal.0 as u16 + 1)
    }

    /// The party may not exist: anyone can send to any address.
    pub fn party(self, hosts: u32) -> Party {
        match self.0.checked_sub(1) {
            Some(index) if self.0 < FIRST_TERMINAL => Party::Host(ProcessId::at_index(index.into(), hosts)),
            _ => Party::Terminal(TerminalId(u32::from(self.0 % EIGHTH).wrapping_sub(1))),
        }
    }
}

/// The addresses that one relay serves. They mean nothing on another machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Addresses {
    block: u8,
    relay_ports: [u16; 2],
    hosts: u32,
}

impl Addresses {
    /// Where others reach a host. Host `h` has the address of host 0 plus `h`, and the same ports.
    /// Each cell follows the one before it.
    pub fn reach(&self, host: impl Into<ProcessId>, lane: Lane) -> SocketAddr {
        (self.ip(Endpoint::host(host.into(), self.hosts)), self.relay_port(lane)).into()
    }

    /// Where one of the [site links](crate::Settings::site_links) is reached, once it has sent a packet.
    pub fn reach_terminal(&self, terminal: TerminalId) -> SocketAddr {
        (self.ip(Endpoint::terminal(terminal, 0)), self.relay_port(Lane::Live)).into()
    }

    /// What a host binds.
    pub fn bind_host(&self, host: impl Into<ProcessId>, lane: Lane) -> SocketAddr {
        (self.ip(Endpoint::host(host.into(), self.hosts)), HOST_PORTS[lane as usize]).into()
    }

    /// What a terminal binds. Its port is its own choice: answers go to the one it last sent from.
    pub fn bind_terminal(&self, terminal: TerminalId) -> SocketAddr {
        (self.ip(Endpoint::terminal(terminal, 0)), 0).into()
    }

    pub(crate) fn new(claim: &Claim, relay_ports: [u16; 2], hosts: u32) -> Self {
        Self { block: claim.block, relay_ports, hosts }
    }

    pub(crate) fn relay_port(&self, lane: Lane) -> u16 {
        self.relay_ports[lane as usize]
    }

    pub(crate) fn ip(&self, endpoint: Endpoint) -> IpAddr {
        ip_in(self.block, endpoint)
    }

    pub(crate) fn endpoint(&self, ip: IpAddr) -> Option<Endpoint> {
        let IpAddr::V4(ip) = ip else { return None };
        let [network, block, high, low] = ip.octets();
        (network == 127 && block == self.block).then(|| Endpoint(u16::from_be_bytes([high, low])))
    }
}

fn ip_in(block: u8, endpoint: Endpoint) -> IpAddr {
    let [high, low] = endpoint.0.to_be_bytes();
    Ipv4Addr::new(127, block, high, low).into()
}

/// A lock on a block of addresses. It is a bound socket, so the kernel releases it however the process ends.
pub(crate) struct Claim {
    block: u8,
    _socket: UdpSocket,
}

impl Claim {
    pub fn any() -> Result<Self, Error> {
        const FIRST: u8 = 16;
        // Blocks from 200 on are left to programs that choose theirs by hand, as the audit does.
        const COUNT: u8 = 184;
        // An earlier run's hosts may not have closed their sockets. So a process starts at random, and then goes round.
        static CLAIMS: LazyLock<AtomicU32> = LazyLock::new(|| AtomicU32::new(rand::random::<u16>().into()));
        let start = (CLAIMS.fetch_add(1, Ordering::Relaxed) % u32::from(COUNT)) as u8;
        let mut last_error = io::Error::from(io::ErrorKind::AddrInUse);
        for block in (start..COUNT).chain(0..start).map(|index| FIRST + index) {
            match UdpSocket::bind((ip_in(block, Endpoint(FIRST_TERMINAL - 1)), HOST_PORTS[0])) {
                Ok(socket) => return Ok(Self { block, _socket: socket }),
                Err(error) => last_error = error,
            }
        }
        Err(Error::NoAddresses(last_error))
    }
}
