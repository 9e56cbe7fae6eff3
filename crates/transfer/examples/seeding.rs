//! Times transfers over emulated 2.5 Gbit/s links, and what they do to small packets beside them.
//!
//!     cargo run --release -p statite-transfer --example seeding -- DIRECTORY [CASE...]

#[allow(dead_code)]
#[path = "../tests/transfers/world.rs"]
mod world;

use std::net::UdpSocket;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use statite_emulator::Lane;
use statite_membrane::PAGE;
use statite_protocol::HostId;
use statite_sky::{SkyConfig, Topology, WrittenLink};
use statite_store::RealDisk;
use statite_transfer::Settings;
use world::{Host, World, image, memory, session};

const HOP_MS: f64 = 4.0;
const PAIRS: u32 = 6;

/// Even hosts hang off host 0 and odd ones off host 1, so that every pair shares the link between those.
fn dumbbell(loss: f64, mbit: f64) -> World {
    let link = |between, delay_ms| WrittenLink { between, delay_ms: Some(delay_ms), mbit: Some(mbit) };
    let spokes = (2..2 * PAIRS).map(|host| link([host, host % 2], 0.5));
    let links = spokes.chain([link([0, 1], HOP_MS)]).collect();
    World::new(2 * PAIRS, SkyConfig { topology: Topology::Listed, links, ..Default::default() }, loss)
}

/// Sends a packet across the shared link every millisecond, and returns how late each was.
fn live_traffic(world: &World, stop: &AtomicBool) -> Vec<f64> {
    let addresses = world.emulator.addresses();
    let [from, to] =
        [0, 1].map(|host| UdpSocket::bind(addresses.bind_host(HostId(host), Lane::Live)).unwrap());
    to.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    let start = Instant::now();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !stop.load(Relaxed) {
                let sent = start.elapsed().as_secs_f64().to_le_bytes();
                from.send_to(&sent, addresses.reach(HostId(1), Lane::Live)).unwrap();
                std::thread::sleep(Duration::from_millis(1));
            }
        });
        let (mut sent, mut late) = ([0; 8], Vec::new());
        while to.recv(&mut sent).is_ok() {
            late.push((start.elapsed().as_secs_f64() - f64::from_le_bytes(sent)) * 1e3 - HOP_MS);
        }
        late
    })
}

/// The processor time of the transfer managers and their workers, and of the caller.
fn transfer_seconds() -> f64 {
    let others = std::fs::read_dir("/proc/self/task").unwrap().filter_map(|task| {
        let read = |file| std::fs::read_to_string(task.as_ref().ok()?.path().join(file)).ok();
        let nanoseconds = read("schedstat")?.split(' ').next()?.parse::<f64>().ok();
        nanoseconds.filter(|_| {
            read("comm").is_some_and(|name| name.starts_with("relay") || name.starts_with("live"))
        })
    });
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap().as_secs_f64()
        - others.sum::<f64>() / 1e9
}

fn measure(name: &str, world: &World, work: impl FnOnce() -> String) {
    let stop = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let live = std::thread::Builder::new().name("live".into());
        let live = live.spawn_scoped(scope, || live_traffic(world, &stop)).unwrap();
        let (start, before) = (Instant::now(), transfer_seconds());
        let remark = work();
        let (took, cost) = (start.elapsed(), transfer_seconds() - before);
        stop.store(true, Relaxed);
        let mut late = live.join().unwrap();
        late.sort_by(f64::total_cmp);
        let [p50, p99, max] = [0.5, 0.99, 1.0].map(|q| late[((late.len() - 1) as f64 * q) as usize]);
        let record = world.emulator.record();
        let (sent, dropped) =
            (record.links.iter().map(|l| l.carried.bulk).max().unwrap() >> 20, record.drops.queue_full);
        println!(
            "{name:12} {took:.2?}, {cost:.2} s of processor, {sent} MiB, {dropped} overflowed; \
             live late by p50 {p50:.1}, p99 {p99:.1}, max {max:.1} ms; {remark}"
        );
    });
}

fn hosts(world: &World, count: u32, directory: &Path, scheduled: bool) -> Vec<Host> {
    let settings = Settings { scheduled, ..Settings::default() };
    (0..count).map(|n| world.host(n, RealDisk, &directory.join(n.to_string()), settings)).collect()
}

fn one_base(name: &str, directory: &Path, loss: f64, within: Duration, state: &Arc<Vec<u8>>) {
    let world = dumbbell(loss, 2500.0);
    let hosts = hosts(&world, 2, directory, true);
    hosts[0].run(session(0), state.clone());
    measure(name, &world, || {
        let fetch = hosts[1].fetch(session(0), 0, within);
        fetch.transfer.keep();
        fetch.end().0.unwrap();
        String::new()
    });
}

fn delta_sync(name: &str, directory: &Path, dirty_pages: usize, state: &[u8]) {
    let world = dumbbell(0.0, 2500.0);
    let hosts = hosts(&world, 2, directory, true);
    let mut later = state.to_vec();
    later.chunks_mut(state.len() / dirty_pages / PAGE * PAGE).for_each(|stretch| stretch[0] ^= 1);
    hosts[0].run(session(0), Arc::new(later));
    // The second round finds the connection open, and memory for its cut that was in use a moment ago.
    for mut copy in [image(b"", state), image(b"", state)] {
        measure(name, &world, || {
            hosts[1].transfer_manager.delta_sync(session(0), HostId(0), &mut copy).unwrap();
            String::new()
        });
    }
}

/// Every pair moves ten bases over the one link, with deadlines spread from half of `time` to all of it.
fn crowd(name: &str, directory: &Path, time: Duration, scheduled: bool) {
    let world = dumbbell(0.0, 2500.0);
    let (hosts, state) = (hosts(&world, 2 * PAIRS, directory, scheduled), memory(0, 24));
    measure(name, &world, || {
        let (start, mut fetches) = (Instant::now(), Vec::new());
        for (donor, n) in (0..PAIRS).flat_map(|pair| (0..10).map(move |n| (2 * pair, n))) {
            let within = time / 20 * (20 - u32::from(n));
            hosts[donor as usize].run(session(n), state.clone());
            fetches.push((hosts[donor as usize + 1].fetch(session(n), donor, within), start + within));
        }
        let missed =
            fetches.iter().filter(|(fetch, deadline)| !matches!(fetch.end(), (Ok(_), at) if at <= *deadline));
        format!("{} of {} deadlines missed", missed.count(), fetches.len())
    });
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let (state, seconds) = (memory(0, 256), Duration::from_secs);
    let case = |name: &str, run: &dyn Fn(&str, &Path)| {
        if arguments.len() == 1 || arguments.iter().any(|argument| argument == name) {
            run(name, tempfile::tempdir_in(&arguments[0]).unwrap().path());
        }
    };
    case("urgent", &|name, at| one_base(name, at, 0.0, Duration::ZERO, &state));
    case("lossy", &|name, at| one_base(name, at, 0.001, Duration::ZERO, &state));
    case("trickle", &|name, at| one_base(name, at, 0.0, seconds(10), &state));
    case("delta-sync-500", &|name, at| delta_sync(name, at, 500, &state));
    case("delta-sync-8000", &|name, at| delta_sync(name, at, 8000, &state));
    case("unscheduled", &|name, at| crowd(name, at, seconds(5), false));
    case("crowd", &|name, at| crowd(name, at, seconds(5), true));
    case("easy-crowd", &|name, at| crowd(name, at, seconds(12), true));
}
