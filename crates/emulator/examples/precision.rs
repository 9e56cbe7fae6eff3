//! How much the relay adds to light time, as its receivers see it, and what that costs.
//!
//!     cargo run --release -p statite-emulator --example precision -- PACKETS_PER_S BULK_MBIT MACHINES [LIVE_THREADS]
//!
//! Sixteen hosts send small live packets to each other while two more send bulk over a link of their own.

use std::error::Error;
use std::io::IoSliceMut;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use hdrhistogram::Histogram;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use statite_emulator::{Emulator, Fleet, Lane, Record, Settings};
use statite_sky::{HostId, SkyConfig, WrittenPass};

const LIVE_HOSTS: u32 = 16;
const HOSTS: u32 = LIVE_HOSTS + 2;
const HOP: Duration = Duration::from_micros(3_600);
const RUN: Duration = Duration::from_secs(3);
const TRAIN: usize = 40 * 1472;

fn main() -> Result<(), Box<dyn Error>> {
    let numbers: Vec<usize> = std::env::args().skip(1).map(|arg| arg.parse()).collect::<Result<_, _>>()?;
    let [rate, bulk_mbit, machines, ref threads @ ..] = numbers[..] else {
        return Err("give live packets per second, bulk Mbit/s and the number of machines".into());
    };
    let emulators = start(machines, threads.first().copied())?;
    let host = |host: u32, lane| Host::bind(&emulators[host as usize % machines], host, lane);
    let (bulk_from, bulk_to) = (host(LIVE_HOSTS, Lane::Bulk), host(LIVE_HOSTS + 1, Lane::Bulk));

    let mut added = Histogram::<u64>::new(3)?;
    let bulk_bytes = thread::scope(|scope| {
        let live = (0..LIVE_HOSTS).map(|id| {
            let host = host(id, Lane::Live);
            scope.spawn(move || host.exchange(id, rate as f64 / f64::from(LIVE_HOSTS)))
        });
        let live: Vec<_> = live.collect();
        scope.spawn(|| {
            paced(bulk_mbit as f64 * 1e6 / 8.0 / TRAIN as f64, |_| bulk_from.send(HOSTS - 1, &[0; TRAIN]))
        });
        let mut bytes = 0;
        paced(2_000.0, |_| bulk_to.drain(|meta, _| bytes += meta.len));
        live.into_iter().for_each(|thread| added += thread.join().expect("a sender failed"));
        bytes
    });

    let cores = relay_seconds() / RUN.as_secs_f64();
    let mut record = Record::default();
    emulators.into_iter().for_each(|emulator| record.merge(emulator.finish()));
    let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|quantile| added.value_at_quantile(quantile));
    println!(
        "{} live packets/s, bulk {:.0} Mbit/s: added µs p50 {p50} p99 {p99} p99.9 {p999} max {max}; \
         relay {cores:.2} cores, {} dropped in overload, {} trunk datagrams/s",
        added.len() / RUN.as_secs(),
        bulk_bytes as f64 * 8.0 / 1e6 / RUN.as_secs_f64(),
        record.drops.overload,
        record.trunk.datagrams_received / RUN.as_secs(),
    );
    Ok(())
}

fn start(machines: usize, live_threads: Option<usize>) -> Result<Vec<Emulator>, Box<dyn Error>> {
    let passes = (0..HOSTS).map(|host| WrittenPass { host, set_s: 1e3, ..WrittenPass::default() }).collect();
    let hop_ms = HOP.as_secs_f64() * 1e3;
    let sky =
        Arc::new(SkyConfig { sites: vec!["farm".into()], passes, hop_ms, ..SkyConfig::default() }.build()?);
    let mut settings = Settings::new(1, Instant::now(), Vec::new());
    settings.laser.jitter = Duration::ZERO;
    settings.live_threads = live_threads.unwrap_or(settings.live_threads);
    let list: Vec<SocketAddr> =
        (0..machines).map(|index| ([127, 0, 0, 1], 7410 + 2 * index as u16).into()).collect();
    let homes: Vec<usize> = (0..HOSTS as usize).map(|host| host % machines).collect();
    let emulators = (0..machines).map(|this| {
        let fleet = (machines > 1).then(|| Fleet::new(list.clone(), this, homes.clone(), [0; 32]));
        Emulator::start(sky.clone(), Settings { fleet, ..settings.clone() })
    });
    let emulators = emulators.collect::<Result<_, _>>()?;
    thread::sleep(Duration::from_millis(300));
    Ok(emulators)
}

struct Host<'a> {
    emulator: &'a Emulator,
    lane: Lane,
    socket: UdpSocket,
    state: UdpSocketState,
}

impl<'a> Host<'a> {
    fn bind(emulator: &'a Emulator, host: u32, lane: Lane) -> Self {
        let socket =
            UdpSocket::bind(emulator.addresses().bind_host(HostId(host), lane)).expect("the address is ours");
        let state = UdpSocketState::new((&socket).into()).expect("the socket is fresh");
        _ = state.set_recv_buffer_size((&socket).into(), 4 << 20);
        Self { emulator, lane, socket, state }
    }

    /// Returns the microseconds beyond light time between each send and the kernel's stamp on its arrival.
    fn exchange(&self, id: u32, rate: f64) -> Histogram<u64> {
        let wall = || SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let mut added = Histogram::new(3).expect("three digits are within its range");
        paced(rate, |count| {
            let mut packet = [0; 300];
            packet[..16].copy_from_slice(&(wall() + HOP).as_micros().to_le_bytes());
            self.send((id + 1 + count % (LIVE_HOSTS - 1)) % LIVE_HOSTS, &packet);
            self.drain(|meta, packet| {
                let due = packet.first_chunk().map_or(0, |bytes| u128::from_le_bytes(*bytes));
                added += meta.timestamp.unwrap_or_else(wall).as_micros().saturating_sub(due) as u64;
            });
        });
        added
    }

    fn send(&self, host: u32, contents: &[u8]) {
        let destination = self.emulator.addresses().reach(HostId(host), self.lane);
        let transmit = Transmit { destination, ecn: None, contents, segment_size: Some(1472), src_ip: None };
        _ = self.state.try_send((&self.socket).into(), &transmit);
    }

    fn drain(&self, mut each: impl FnMut(&RecvMeta, &[u8])) {
        let (mut buffer, mut meta) = ([0; 1 << 16], [RecvMeta::default()]);
        while self.state.recv((&self.socket).into(), &mut [IoSliceMut::new(&mut buffer)], &mut meta).is_ok() {
            each(&meta[0], &buffer[..meta[0].len]);
        }
    }
}

fn paced(rate: f64, mut step: impl FnMut(u32)) {
    let began = Instant::now();
    for count in 0..(rate * RUN.as_secs_f64()) as u32 {
        thread::sleep(Duration::from_secs_f64(f64::from(count) / rate).saturating_sub(began.elapsed()));
        step(count);
    }
}

/// The processor time of the relay's threads.
fn relay_seconds() -> f64 {
    let seconds = |task: std::fs::DirEntry| {
        let read = |name| std::fs::read_to_string(task.path().join(name)).ok();
        read("comm").filter(|name| name.starts_with("relay"))?;
        Some(read("schedstat")?.split(' ').next()?.parse::<f64>().ok()? / 1e9)
    };
    std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten().filter_map(seconds).sum()
}
