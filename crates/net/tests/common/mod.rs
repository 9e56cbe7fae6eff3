//! Endpoints on one thread, and a path between two of them that can delay and drop packets.
#![allow(dead_code, reason = "each test uses its own part")]

use std::collections::VecDeque;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU16, AtomicU32, AtomicUsize};
use std::time::{Duration, Instant};

use bytes::Bytes;
use nix::poll::{PollFd, PollFlags, ppoll};
use rand::{Rng, SeedableRng};
use statite_net::*;

pub const A: HostId = HostId(1);
pub const B: HostId = HostId(2);
pub fn grant() -> Grant {
    Grant { session: [7; 16], client: 3, site: "farm".parse().unwrap(), cell: <_>::default() }
}

pub fn any_port() -> SocketAddr {
    ([127, 0, 0, 1], 0).into()
}

/// A loopback address that no other test uses, so that it can be named before it is bound.
pub fn own_address() -> SocketAddr {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(2000);
    // A process's number has at most 22 bits.
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    ([127, 128 + high, middle, low], NEXT_PORT.fetch_add(1, SeqCst)).into()
}

pub fn config(key: &ClusterKey, own: Credential, bind: SocketAddr, book: &[(HostId, SocketAddr)]) -> Config {
    let book = book.iter().map(|&(host, address)| HostAddress {
        host,
        cell: CellId::FIRST,
        live: address,
        bulk: address,
    });
    Config::new(bind, Plane::Live, AddressBook::listing(book), key.authority(), own)
}

/// An endpoint and all that it has reported.
pub struct Party {
    pub endpoint: Endpoint,
    pub events: Vec<Event>,
}

impl Party {
    pub fn new(config: Config) -> Self {
        Self { endpoint: Endpoint::bind(config).unwrap(), events: Vec::new() }
    }

    pub fn messages(&self, wanted: Lane) -> Vec<Bytes> {
        let in_lane = |event: &Event| match event {
            Event::Message { lane, bytes, .. } if *lane == wanted => Some(bytes.clone()),
            _ => None,
        };
        self.events.iter().filter_map(in_lane).collect()
    }

    pub fn datagrams(&self) -> Vec<Bytes> {
        let datagram = |event: &Event| match event {
            Event::Datagram { bytes, .. } => Some(bytes.clone()),
            _ => None,
        };
        self.events.iter().filter_map(datagram).collect()
    }

    pub fn was_disconnected(&self) -> bool {
        self.events.iter().any(|event| matches!(event, Event::Disconnected(_)))
    }
}

/// Runs the parties' loops until `step` returns true.
#[track_caller]
pub fn run<const N: usize>(mut parties: [&mut Party; N], mut step: impl FnMut(&mut [&mut Party; N]) -> bool) {
    let give_up = Instant::now() + Duration::from_secs(25);
    while !step(&mut parties) {
        assert!(Instant::now() < give_up, "it never happened");
        let mut endpoints = parties.each_mut().map(|party| &mut party.endpoint);
        endpoints.iter_mut().for_each(|endpoint| endpoint.flush());
        wait_any(&mut endpoints, Some(Instant::now() + Duration::from_millis(2)));
        parties.iter_mut().for_each(|party| party.endpoint.receive(&mut party.events));
    }
}

pub fn run_for<const N: usize>(parties: [&mut Party; N], time: Duration) {
    let end = Instant::now() + time;
    run(parties, |_| Instant::now() >= end);
}

/// Forwards between `address` and a target, on a thread that ends when this is dropped.
pub struct Path {
    pub address: SocketAddr,
    losses: Arc<Loss>,
}

#[derive(Default)]
struct Loss {
    loss_percent: AtomicU32,
    dropped: AtomicUsize,
    /// Zero for no limit.
    mtu: AtomicUsize,
}

impl Path {
    pub fn to(target: SocketAddr, delay: Duration) -> Self {
        let socket = UdpSocket::bind(any_port()).unwrap();
        let path = Self { address: socket.local_addr().unwrap(), losses: Arc::default() };
        let losses = path.losses.clone();
        std::thread::spawn(move || forward(&socket, target, delay, &losses));
        path
    }

    pub fn lose(&self, percent: u32) {
        self.losses.loss_percent.store(percent, SeqCst);
    }

    /// A batch of larger packets is dropped whole, as Linux does when it routes one.
    pub fn set_mtu(&self, mtu: usize) {
        self.losses.mtu.store(mtu, SeqCst);
    }

    pub fn dropped(&self) -> usize {
        self.losses.dropped.load(SeqCst)
    }
}

fn forward(socket: &UdpSocket, target: SocketAddr, delay: Duration, losses: &Arc<Loss>) {
    let state = quinn_udp::UdpSocketState::new(socket.into()).unwrap();
    state.set_recv_buffer_size(socket.into(), 16 << 20).unwrap();
    let mut random = rand::rngs::SmallRng::seed_from_u64(1);
    let (mut caller, mut buffer) = (target, vec![0; 1 << 16]);
    let mut in_flight = VecDeque::<(Instant, SocketAddr, usize, Vec<u8>)>::new();
    while Arc::strong_count(losses) > 1 {
        let next = in_flight.front().map(|(due, ..)| due.saturating_duration_since(Instant::now()));
        let timeout = next.unwrap_or(Duration::from_millis(50)).into();
        let _ = ppoll(&mut [PollFd::new(socket.as_fd(), PollFlags::POLLIN)], Some(timeout), None);
        let mut meta = [quinn_udp::RecvMeta::default()];
        if state.recv(socket.into(), &mut [std::io::IoSliceMut::new(&mut buffer)], &mut meta).is_ok() {
            let [meta] = meta;
            if meta.addr != target {
                caller = meta.addr;
            }
            let (loss, mut kept) = (losses.loss_percent.load(SeqCst), Vec::new());
            let is_too_large = (1..meta.stride + 28).contains(&losses.mtu.load(SeqCst));
            for packet in buffer[..meta.len].chunks(meta.stride) {
                if random.random_range(0..100) < loss || is_too_large {
                    losses.dropped.fetch_add(1, SeqCst);
                } else {
                    kept.extend_from_slice(packet);
                }
            }
            let to = if meta.addr == target { caller } else { target };
            in_flight.extend((!kept.is_empty()).then(|| (Instant::now() + delay, to, meta.stride, kept)));
        }
        while let Some((_, destination, stride, packets)) =
            in_flight.pop_front_if(|(due, ..)| *due <= Instant::now())
        {
            let segment_size = (stride < packets.len()).then_some(stride);
            let transmit = quinn_udp::Transmit {
                destination,
                ecn: None,
                contents: &packets,
                segment_size,
                src_ip: None,
            };
            let _ = state.try_send(socket.into(), &transmit);
        }
    }
}

/// Somebody who calls host `B` over a path.
pub struct Pair {
    pub caller: Party,
    pub host: Party,
    pub path: Path,
    pub host_config: Config,
}

impl Pair {
    pub fn new(caller: Identity, delay: Duration, adjust: impl Fn(&mut Config)) -> Self {
        let (key, address) = (ClusterKey::generate(), own_address());
        let path = Path::to(address, delay);
        let credential = key.issue(caller, None);
        let mut caller = config(&key, credential, any_port(), &[(B, path.address)]);
        let mut host_config = config(&key, key.host(B), address, &[]);
        adjust(&mut caller);
        adjust(&mut host_config);
        Self { caller: Party::new(caller), host: Party::new(host_config.clone()), path, host_config }
    }

    pub fn connected(caller: Identity) -> Self {
        let mut pair = Self::new(caller, Duration::from_millis(1), |_| ());
        pair.connect();
        pair
    }

    pub fn connect(&mut self) {
        run(self.both(), |[caller, host]| {
            caller.endpoint.connect(B).unwrap();
            caller.endpoint.is_connected(B) && host.events.iter().any(|e| matches!(e, Event::Connected(_)))
        });
        // Lets the handshake's last packets, which carry the tokens for stateless resets, arrive.
        self.settle();
    }

    pub fn settle(&mut self) {
        run_for(self.both(), Duration::from_millis(100));
        run(self.both(), |[caller, _]| caller.endpoint.is_settled(B));
    }

    pub fn both(&mut self) -> [&mut Party; 2] {
        [&mut self.caller, &mut self.host]
    }

    /// Kills the host, whose close frame is lost, and starts it again. The path is left cut.
    pub fn restart_host(&mut self) {
        self.path.lose(100);
        let dropped = self.path.dropped();
        self.host = Party::new(Config { bind: any_port(), ..self.host_config.clone() });
        while self.path.dropped() == dropped {
            std::thread::yield_now();
        }
        self.host.endpoint.rebind(self.host_config.bind).unwrap();
    }
}

pub fn numbered(number: usize, size: usize) -> Bytes {
    (0..size).map(|at| (at + number * 31) as u8).collect()
}
