//! What to emulate, and who lives where.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::{Duration, Instant};

use statite_sky::SiteId;

use crate::address::{MAX_PROCESSES, MAX_TERMINALS};
use crate::{Error, Impairments, Party, TerminalId};

/// Everything that the sky itself does not decide.
#[derive(Clone, Debug)]
pub struct Settings {
    /// Seeds loss and jitter. Machines of one run must agree on it, and ignore relays that do not.
    pub seed: u64,
    /// When the sky's schedule begins. It may lie ahead; until then the sky stands at time zero.
    pub epoch: Instant,
    /// How many processes each host has.
    pub cells: u16,
    /// Every terminal of the run, on whichever machine, indexed by [`TerminalId`].
    pub terminals: Vec<Terminal>,
    /// Runs of terminals, by number, that do not overlap. Each is for a program with several sockets, which all bind
    /// the address of the first.
    pub pools: Vec<Range<u32>>,
    /// The terminals whose bytes the record also counts separately.
    pub forwarders: Vec<TerminalId>,
    /// The terminals that can reach each other within a site. No others can.
    pub site_links: BTreeSet<TerminalId>,
    /// How long a packet between those takes. Jitter adds up to half as much.
    pub site_delay: Duration,
    /// Addresses for programs that come and go, at a site or with `None` on the wire. See
    /// [`Emulator::gateway`](crate::Emulator::gateway). Only a relay with no fleet can have any.
    pub gateways: Vec<Option<SiteId>>,
    /// Between a site and a host.
    pub ground: Quality,
    /// Between two hosts.
    pub laser: Quality,
    pub impairments: Impairments,
    /// A packet that would wait longer than this for a link is dropped.
    pub queue: Duration,
    /// The largest packet that links carry, its 28 bytes of IP and UDP headers included.
    pub mtu: usize,
    pub live_threads: usize,
    /// Cores that nothing else runs on. If there are any, one live thread polls on each, whatever `live_threads` says.
    pub live_cores: Vec<usize>,
    pub bulk_threads: usize,
    /// A busy thread that sleeps wakes only this often, so its packets are late by half of this on average.
    pub beat: Duration,
    /// Whether live threads that sleep [go first](crate::go_first).
    pub goes_first: bool,
    /// `None` when everything runs on this machine.
    pub fleet: Option<Fleet>,
}

/// Jitter and loss apply once to a packet, however many links it crosses.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Quality {
    /// Each packet is delayed by up to this much more than light time, but never past a later one.
    pub jitter: Duration,
    /// The chance, from 0 to 1, that a packet is lost.
    pub loss: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Terminal {
    /// `None` is the lab's direct link: it reaches every host without delay, and only faults affect it.
    pub site: Option<SiteId>,
    /// Its index in [`Fleet::machines`]; zero without a fleet.
    pub machine: usize,
}

/// The machines that share a run. Each has a relay with the same settings but for `this`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fleet {
    /// Where each relay listens: for live traffic at this UDP port, and for bulk at the next.
    pub machines: Vec<SocketAddr>,
    pub this: usize,
    /// Each process's machine, by [`ProcessId::index`](statite_sky::ProcessId::index).
    pub host_machines: Vec<usize>,
    /// The most UDP payload in one trunk datagram. Keep it under the real network's MTU.
    pub datagram_bytes: usize,
    /// How long a packet may wait for others to share its datagram. It counts towards its delay.
    pub linger: Duration,
    /// What the real network carries to one other machine without a queue. Bulk traffic is limited to what live packets
    /// do not use.
    pub pair_bytes_per_second: u64,
    /// The same on every machine, and secret. A datagram that was not sealed with it is dropped as a stray.
    pub key: [u8; 32],
    /// Send nothing to other machines until [`Emulator::unmute`](crate::Emulator::unmute).
    pub muted: bool,
}

impl Fleet {
    pub fn new(machines: Vec<SocketAddr>, this: usize, host_machines: Vec<usize>, key: [u8; 32]) -> Self {
        Self {
            machines,
            this,
            host_machines,
            datagram_bytes: 59_000,
            linger: Duration::from_micros(500),
            pair_bytes_per_second: u64::MAX,
            key,
            muted: false,
        }
    }
}

impl Settings {
    /// The reference links on one machine, with as many threads as suit it.
    pub fn new(seed: u64, epoch: Instant, terminals: Vec<Terminal>) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let reference = Quality { jitter: Duration::from_micros(300), loss: 0.0 };
        Self {
            seed,
            epoch,
            cells: 1,
            terminals,
            pools: Vec::new(),
            forwarders: Vec::new(),
            site_links: BTreeSet::new(),
            site_delay: Duration::ZERO,
            gateways: Vec::new(),
            ground: reference,
            laser: reference,
            impairments: Impairments::default(),
            queue: Duration::from_millis(20),
            mtu: 1500,
            live_threads: (cores / 4).clamp(2, 6),
            live_cores: Vec::new(),
            bulk_threads: (cores / 4).clamp(1, 4),
            beat: Duration::from_micros(50),
            goes_first: false,
            fleet: None,
        }
    }

    pub(crate) fn this_machine(&self) -> usize {
        self.fleet.as_ref().map_or(0, |fleet| fleet.this)
    }

    /// `None` for a party that does not exist.
    pub(crate) fn machine_of(&self, party: Party, hosts: u32) -> Option<usize> {
        match (party, &self.fleet) {
            (Party::Terminal(id), _) => self.terminals.get(id.0 as usize).map(|terminal| terminal.machine),
            (Party::Host(id), Some(fleet)) => fleet.host_machines.get(id.index(hosts)).copied(),
            (Party::Host(id), None) => (id.cell.0 < self.cells).then_some(0),
        }
    }

    pub(crate) fn validate(&self, hosts: usize) -> Result<(), Error> {
        let require =
            |holds: bool, problem: String| if holds { Ok(()) } else { Err(Error::Settings(problem)) };
        let hosts = hosts * usize::from(self.cells);
        for (name, count, most) in
            [("host processes", hosts, MAX_PROCESSES), ("terminals", self.terminals.len(), MAX_TERMINALS)]
        {
            require(count <= most, format!("{count} {name} are too many; use at most {most}"))?;
        }
        for (name, Quality { loss, .. }) in [("ground", self.ground), ("laser", self.laser)] {
            require(
                (0.0..=1.0).contains(&loss),
                format!("{name} loss is {loss}; give a chance from 0 to 1"),
            )?;
        }
        require(
            self.live_threads > 0 && self.bulk_threads > 0,
            "each lane needs at least one thread".into(),
        )?;
        require(self.gateways.is_empty() || self.fleet.is_none(), "a fleet can have no gateways".into())?;
        require((576..=59_000).contains(&self.mtu), format!("the MTU is {}; give 576 to 59,000", self.mtu))?;

        let machines = self.fleet.as_ref().map_or(1, |fleet| fleet.machines.len());
        let mut homes: Vec<usize> = self.terminals.iter().map(|terminal| terminal.machine).collect();
        if let Some(Fleet { machines, this, host_machines, datagram_bytes: size, .. }) = &self.fleet {
            let placed = host_machines.len();
            require(
                placed == hosts,
                format!("{placed} processes have a machine; give one to each of {hosts}"),
            )?;
            require(
                (1200..=65_000).contains(size),
                format!("trunk datagrams of {size} bytes; give 1,200 to 65,000"),
            )?;
            for machine in machines {
                let usable = machine.is_ipv4() && (1..u16::MAX).contains(&machine.port());
                require(
                    usable,
                    format!("machine {machine} needs an IPv4 address and a port from 1 to 65,534"),
                )?;
            }
            homes.extend(host_machines.iter().chain([this]));
        }
        let last = homes.into_iter().max().unwrap_or(0);
        require(
            last < machines,
            format!("machine {last} is not among the {machines} listed; count from zero"),
        )
    }
}
