//! A small sky, and sockets that send numbered packets across it.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use statite_emulator::{Addresses, Emulator, Lane, Settings, Terminal, TerminalId};
use statite_sky::{CellId, HostId, SiteId, SkyConfig, WrittenPass};

/// Long enough that a packet which has not come will not.
const TIMEOUT: Duration = Duration::from_secs(10);
const QUIET: Duration = Duration::from_millis(300);

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Hosts 0 to 2 are in range. Host 3 has yet to rise, and host 4 cannot even be reached yet.
pub fn sky() -> SkyConfig {
    let pass =
        |(host, rise_s)| WrittenPass { host, rise_s, set_s: rise_s + 1000.0, ..WrittenPass::default() };
    let passes = (0..).zip([0.0, 0.0, 0.0, 200.0, 5000.0]).map(pass).collect();
    SkyConfig { sites: vec!["farm".into()], passes, hop_ms: 20.0, ground_ms: 10.0, ..SkyConfig::default() }
}

/// Terminal 0 is at the site, and terminal 1 is the lab's wire.
pub fn settings() -> Settings {
    let terminals = [Some(SiteId(0)), None].map(|site| Terminal { site, machine: 0 });
    Settings { live_threads: 2, bulk_threads: 1, ..Settings::new(7, Instant::now(), terminals.into()) }
}

pub fn start(sky: &SkyConfig, settings: Settings) -> Emulator {
    Emulator::start(Arc::new(sky.build().unwrap()), settings).unwrap()
}

pub struct Socket {
    pub udp: UdpSocket,
    addresses: Addresses,
    lane: Lane,
    /// The cell that it sends to.
    cell: CellId,
}

impl Socket {
    pub fn host(emulator: &Emulator, host: u32, lane: Lane) -> Self {
        Self::bind(emulator, emulator.addresses().bind_host(HostId(host), lane), lane)
    }

    pub fn live(emulator: &Emulator, host: u32) -> Self {
        Self::host(emulator, host, Lane::Live)
    }

    pub fn in_cell(emulator: &Emulator, host: u32, cell: u16) -> Self {
        let address = emulator.addresses().bind_host(HostId(host).in_cell(CellId(cell)), Lane::Live);
        Self { cell: CellId(cell), ..Self::bind(emulator, address, Lane::Live) }
    }

    pub fn terminal(emulator: &Emulator, terminal: u32) -> Self {
        Self::bind(emulator, emulator.addresses().bind_terminal(TerminalId(terminal)), Lane::Live)
    }

    pub fn behind_gateway(emulator: &Emulator, gateway: usize) -> Self {
        Self::bind(emulator, emulator.gateway(gateway), Lane::Live)
    }

    fn bind(emulator: &Emulator, address: SocketAddr, lane: Lane) -> Self {
        Self {
            udp: UdpSocket::bind(address).unwrap(),
            addresses: emulator.addresses(),
            lane,
            cell: CellId::FIRST,
        }
    }

    pub fn address_of(&self, host: u32) -> SocketAddr {
        self.addresses.reach(HostId(host).in_cell(self.cell), self.lane)
    }

    /// Each packet takes `size` bytes of a link.
    pub fn send_sized(&self, host: u32, numbers: impl IntoIterator<Item = u8>, size: usize) {
        for number in numbers {
            self.udp.send_to(&vec![number; size - 28], self.address_of(host)).unwrap();
        }
    }

    pub fn send(&self, host: u32, numbers: impl IntoIterator<Item = u8>) {
        self.send_sized(host, numbers, 100);
    }

    pub fn next(&self) -> (u8, SocketAddr) {
        self.within(TIMEOUT).expect("a packet was due")
    }

    pub fn take(&self, count: usize) -> Vec<u8> {
        (0..count).map(|_| self.next().0).collect()
    }

    /// Whatever else comes.
    pub fn rest(&self) -> Vec<u8> {
        std::iter::from_fn(|| Some(self.within(QUIET)?.0)).collect()
    }

    fn within(&self, wait: Duration) -> Option<(u8, SocketAddr)> {
        let mut packet = [0; 2000];
        self.udp.set_read_timeout(Some(wait)).unwrap();
        let (length, from) = self.udp.recv_from(&mut packet).ok()?;
        assert!(packet[..length].iter().all(|&byte| byte == packet[0]), "a packet was mangled");
        Some((packet[0], from))
    }
}

/// The first byte of the next packet, and the kernel's stamp on it.
pub fn next_stamped(socket: &Socket, state: &quinn_udp::UdpSocketState) -> (u8, std::time::SystemTime) {
    let (mut packet, mut meta, began) = ([0; 2000], [quinn_udp::RecvMeta::default()], Instant::now());
    while state.recv((&socket.udp).into(), &mut [std::io::IoSliceMut::new(&mut packet)], &mut meta).is_err() {
        assert!(began.elapsed() < TIMEOUT, "a packet was due");
        std::thread::sleep(ms(1));
    }
    (packet[0], std::time::UNIX_EPOCH + meta[0].timestamp.unwrap())
}

/// Sends packets of 1,000 bytes in one call, as segmentation offload does.
pub fn send_train(from: &Socket, host: u32, numbers: std::ops::Range<u8>) {
    let contents: Vec<u8> = numbers.flat_map(|number| [number; 1000]).collect();
    let destination = from.address_of(host);
    let transmit = quinn_udp::Transmit {
        destination,
        ecn: None,
        contents: &contents,
        segment_size: Some(1000),
        src_ip: None,
    };
    let state = quinn_udp::UdpSocketState::new((&from.udp).into()).unwrap();
    state.try_send((&from.udp).into(), &transmit).unwrap();
}
