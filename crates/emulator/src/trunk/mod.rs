//! Trunks carry packets between the relays of a fleet, many to a datagram.
//!
//! The sender's relay does all the emulation and ships a packet as soon as it has entered its last
//! queue, with the time at which it is due. The receiver's relay only waits for that time.
//!
//! A link's queue cannot be shared across machines packet by packet. Instead each relay tells a link's
//! other users how much of it it uses and how long its queue is, ten times a second and at any large change. They shrink
//! their own share to match and make their packets wait as long as the longest queue. So a link is
//! shared fairly in a steady state, but can be overfilled for a moment when another machine joins in.

mod beacon;
mod offset;
mod pacer;
mod wire;

use std::collections::BTreeSet;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use self::beacon::Beacons;
pub(crate) use self::beacon::{Beacon, Load, OwnLoad, PERIOD, TICKS};
use self::offset::Offset;
use self::pacer::TrunkPacer;
use self::wire::{HEADER_ROOM, Header, ITEM_ROOM, Item};
use crate::clock::{Clock, Nanos, SECOND, nanos};
use crate::link::Class;
use crate::port::roomy_socket;
use crate::train::Train;
use crate::{Fleet, Lane, LinkId, PeerTraffic, Terminal, TrunkRecord};

/// A longer silence is a machine's outage, and what was dropped during it is not counted as loss.
const OUTAGE: Nanos = SECOND;
// The gap between two beacons must not look like an outage.
const _: () = assert!(PERIOD < OUTAGE);

/// A train with the time at which it must reach its destination.
pub(crate) struct DueTrain {
    pub train: Train,
    pub due: Nanos,
    /// False if it has been deliberately delayed, so that it may be reordered within its flow.
    pub in_order: bool,
    /// Whether rules have been applied to it.
    pub judged: bool,
}

pub(crate) struct Trunks {
    seed: u64,
    fleet: Fleet,
    pub muted: AtomicBool,
    /// Plain sockets, which unlike the listening ones let the kernel fragment.
    senders: [UdpSocket; 2],
    /// By machine, then by lane. Lanes share nothing, so bulk never holds a lock that live needs.
    trunks: Vec<[Trunk; 2]>,
    /// By machine.
    pacers: Vec<TrunkPacer>,
    beacons: Mutex<Beacons>,
}

#[derive(Default)]
struct Trunk {
    outbound: Mutex<Outbound>,
    inbound: Mutex<Inbound>,
}

#[derive(Default)]
struct Outbound {
    items: Vec<u8>,
    datagram: Vec<u8>,
    sent: u64,
    lately: PeerTraffic,
}

#[derive(Default)]
struct Inbound {
    offset: Offset,
    received: u64,
    lost: u64,
    /// The highest number so far, and when it came.
    latest: Option<(u64, Nanos)>,
    lately: PeerTraffic,
}

impl Trunks {
    pub fn new(seed: u64, fleet: Fleet, terminals: &[Terminal]) -> io::Result<Self> {
        let sender = || -> io::Result<UdpSocket> {
            let socket = roomy_socket()?;
            socket.set_nonblocking(true)?;
            socket.bind(&SocketAddr::new(listening_address(&fleet, Lane::Live).ip(), 0).into())?;
            Ok(socket.into())
        };
        let trunks = fleet.machines.iter().map(|_| Default::default()).collect();
        let muted = AtomicBool::new(fleet.muted);
        let pacers = fleet.machines.iter().map(|_| TrunkPacer::default()).collect();
        let mut is_ground = vec![true; fleet.machines.len()];
        fleet.host_machines.iter().for_each(|&machine| is_ground[machine] = false);
        terminals.iter().filter(|it| it.site.is_some()).for_each(|it| is_ground[it.machine] = true);
        // Where every machine holds its own hosts, none watches for another's outage.
        if fleet.host_machines.iter().all(|&machine| machine == fleet.this) && is_ground[fleet.this] {
            is_ground.fill(false);
        }
        let beacons = Mutex::new(Beacons::new(fleet.this, is_ground));
        Ok(Self { seed, muted, senders: [sender()?, sender()?], trunks, pacers, fleet, beacons })
    }

    pub fn linger(&self) -> Nanos {
        nanos(self.fleet.linger)
    }

    /// Reserves bandwidth for a train. Returns when it may be sent, or `None` if the trunk to that machine is too full.
    pub fn book(&self, machine: usize, lane: Lane, train: &Train, now: Nanos) -> Option<Nanos> {
        self.pacers[machine].book(lane, train.bytes.len() as u64, self.fleet.pair_bytes_per_second, now)
    }

    /// Adds a train to the outgoing datagram. If that starts a new datagram, returns its number, and the caller must
    /// [`flush`](Self::flush) it in time.
    pub fn ship(&self, machine: usize, lane: Lane, due_train: &DueTrain, clock: &Clock) -> Option<u64> {
        let DueTrain { ref train, due, in_order, judged } = *due_train;
        let mut outbound = self.trunks[machine][lane as usize].outbound.lock();
        let taken = train.departure.expect("only packets from this machine are shipped").latest;
        let mut opened = None;
        let mut rest = &train.bytes[..];
        while !rest.is_empty() {
            let room = self.make_room(machine, lane, &mut outbound, train.stride.min(rest.len()), clock);
            let fits =
                if rest.len() <= room { rest.len() } else { (room / train.stride).max(1) * train.stride };
            let bytes;
            (bytes, rest) = rest.split_at(fits.min(rest.len()));
            if outbound.items.is_empty() {
                opened = Some(outbound.sent);
            }
            let (from, to, stride) = (train.from, train.to, train.stride as u16);
            wire::append(
                &mut outbound.items,
                &Item::Train { from, to, due, taken, in_order, judged, stride, bytes },
            );
        }
        opened
    }

    /// Sends that datagram, unless it has gone already.
    pub fn flush(&self, machine: usize, lane: Lane, number: u64, clock: &Clock) {
        let mut outbound = self.trunks[machine][lane as usize].outbound.lock();
        if outbound.sent == number {
            self.send(machine, lane, &mut outbound, clock);
        }
    }

    pub fn due_beacons(&self, ours: &[OwnLoad], now: Nanos) -> BTreeSet<Beacon> {
        self.beacons.lock().due_beacons(ours, now)
    }

    pub fn send_beacon(&self, Beacon { machine, lane }: Beacon, ours: &[OwnLoad], clock: &Clock) {
        let (mut outbound, lane) = (self.trunks[machine][lane].outbound.lock(), Lane::ALL[lane]);
        for &(Load { link, class, bytes_per_second, backlog }, _) in
            ours.iter().filter(|_| lane == Lane::Bulk)
        {
            self.make_room(machine, lane, &mut outbound, 0, clock);
            wire::append(&mut outbound.items, &Item::Load { link, class, bytes_per_second, backlog });
        }
        self.send(machine, lane, &mut outbound, clock);
    }

    /// Returns how many bytes the next item may carry.
    fn make_room(
        &self,
        machine: usize,
        lane: Lane,
        outbound: &mut Outbound,
        bytes: usize,
        clock: &Clock,
    ) -> usize {
        let room = self.fleet.datagram_bytes - HEADER_ROOM - ITEM_ROOM;
        if !outbound.items.is_empty() && outbound.items.len() + bytes > room {
            self.send(machine, lane, outbound, clock);
        }
        room - outbound.items.len()
    }

    fn send(&self, machine: usize, lane: Lane, outbound: &mut Outbound, clock: &Clock) {
        let reverse = self.trunks[machine][lane as usize].inbound.lock().offset.upper(clock.now());
        let header = Header {
            seed: self.seed,
            machine: self.fleet.this,
            number: outbound.sent,
            sent: clock.now(),
            reverse,
        };
        outbound.sent += 1;
        outbound.datagram.clear();
        wire::append(&mut outbound.datagram, &header);
        outbound.datagram.append(&mut outbound.items);
        if self.muted.load(Relaxed) {
            return;
        }
        wire::seal(&mut outbound.datagram, &self.fleet.key);
        outbound.lately.datagrams += 1;
        outbound.lately.bytes_sent += outbound.datagram.len() as u64;
        // A failure shows at the peer as a gap in the numbers, like any other real loss.
        _ = self.senders[lane as usize].send_to(&outbound.datagram, address(&self.fleet, machine, lane));
    }

    /// Returns the trains in a datagram with their times on our clock, or `None` if it is not of this run.
    pub fn unpack(&self, lane: Lane, datagram: &[u8], arrived: Nanos) -> Option<Vec<DueTrain>> {
        let datagram = wire::unseal(datagram, &self.fleet.key)?;
        let (header, items) = wire::parse(datagram).filter(|(header, _)| header.seed == self.seed)?;
        let offset = self.trunks.get(header.machine)?[lane as usize].inbound.lock().observe(&header, arrived);
        let mut due_trains = Vec::new();
        for item in items {
            match item {
                Item::Train { stride: 0, .. } => return None,
                Item::Train { from, to, due, taken, in_order, judged, stride, bytes } => {
                    let departure = offset.departure(taken);
                    let train = Train { from, to, stride: stride.into(), bytes: bytes.to_vec(), departure };
                    due_trains.push(DueTrain { train, due: offset.to_local(due), in_order, judged });
                }
                Item::Load { link, class, bytes_per_second, backlog } => {
                    self.beacons.lock().hear(
                        header.machine,
                        Load { link, class, bytes_per_second, backlog },
                        arrived,
                    );
                }
            }
        }
        Some(due_trains)
    }

    pub fn loads_elsewhere(&self, now: Nanos) -> FxHashMap<(LinkId, Class), Vec<(u64, Nanos)>> {
        self.beacons.lock().loads_elsewhere(now)
    }

    pub fn take_traffic(&self) -> Vec<PeerTraffic> {
        let of_peer = |lanes: &[Trunk; 2]| {
            let sent = lanes.each_ref().map(|trunk| std::mem::take(&mut trunk.outbound.lock().lately));
            let received = lanes.each_ref().map(|trunk| std::mem::take(&mut trunk.inbound.lock().lately));
            PeerTraffic {
                datagrams: sent.iter().chain(&received).map(|it| it.datagrams).sum(),
                bytes_sent: sent.iter().map(|it| it.bytes_sent).sum(),
                worst_delay: received[Lane::Live as usize].worst_delay,
            }
        };
        self.trunks.iter().map(of_peer).collect()
    }

    pub fn last_heard(&self, machine: usize) -> Option<Nanos> {
        let inbound = self.trunks.get(machine)?[Lane::Live as usize].inbound.lock();
        inbound.offset.round_trip().and(inbound.latest).map(|(_, at)| at)
    }

    pub fn record(&self) -> TrunkRecord {
        let mut record = TrunkRecord::default();
        let mut round_trips = Vec::new();
        for lanes in &self.trunks {
            for inbound in lanes.iter().map(|trunk| trunk.inbound.lock()) {
                record.datagrams_received += inbound.received;
                record.datagrams_lost += inbound.lost;
            }
            round_trips.extend(lanes[Lane::Live as usize].inbound.lock().offset.round_trip());
        }
        round_trips.sort_unstable();
        record.round_trips_ms.extend(round_trips.get(round_trips.len() / 2).map(|&trip| trip as f64 / 1e6));
        record
    }
}

impl Inbound {
    /// Returns what is now known of the sender's clock.
    fn observe(&mut self, header: &Header, arrived: Nanos) -> Offset {
        self.received += 1;
        match self.latest.filter(|(_, at)| at + OUTAGE > arrived) {
            // This datagram was counted as lost when a later one overtook it.
            Some((latest, _)) if header.number <= latest => self.lost = self.lost.saturating_sub(1),
            recent => {
                self.lost =
                    self.lost.saturating_add(recent.map_or(0, |(latest, _)| header.number - latest - 1));
                self.latest = Some((header.number, arrived));
            }
        }
        self.offset.observe(header.sent, arrived, header.reverse);
        self.lately.datagrams += 1;
        let delay = Duration::from_nanos(arrived.saturating_sub(self.offset.to_local(header.sent)));
        self.lately.worst_delay = self.lately.worst_delay.max(delay);
        self.offset
    }
}

fn address(fleet: &Fleet, machine: usize, lane: Lane) -> SocketAddr {
    let first = fleet.machines[machine];
    SocketAddr::new(first.ip(), first.port() + lane as u16)
}

/// Every interface, since the address by which others know a machine need not be one of its own.
pub(crate) fn listening_address(fleet: &Fleet, lane: Lane) -> SocketAddr {
    let known = address(fleet, fleet.this, lane);
    let all_here = fleet.machines.iter().all(|machine| machine.ip().is_loopback());
    if all_here { known } else { (Ipv4Addr::UNSPECIFIED, known.port()).into() }
}
