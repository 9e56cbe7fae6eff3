//! Times log syncs while several hosts share one disk, alone and beside each kind of heavy work.
//!
//!     cargo run --release -p statite-store --example shared_disk -- DIRECTORY [HOSTS] [DELAY_MICROSECONDS]

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::{Duration, Instant};

use bytes::Bytes;
use crossbeam_channel::Receiver;
use rand::RngCore;
use rustix::time::{ClockId, clock_gettime};
use statite_protocol::{Entry, EntryKind, Index, Position, SessionId, Term, Ticket, Write};
use statite_store::{LogEvent, Preamble, RealDisk, Settings, Store};

const SESSION: SessionId = SessionId([1; 16]);

struct Host {
    store: Store,
    synced: Receiver<(Ticket, Instant)>,
    submitted: u64,
}

impl Host {
    fn open(directory: &Path) -> Self {
        let (sender, synced) = crossbeam_channel::unbounded();
        let report = move |event| {
            if let LogEvent::Synced(ticket) = event {
                sender.send((ticket, Instant::now())).ok();
            }
        };
        let (store, _) =
            Store::open(Arc::new(RealDisk), directory, directory, Settings::default(), report).unwrap();
        store.log.submit(Ticket(0), vec![(SESSION, Write::Metadata(Bytes::new()))], Duration::ZERO).unwrap();
        synced.recv().unwrap();
        Self { store, synced, submitted: 0 }
    }

    fn append(&mut self, data: Bytes, longest_delay: Duration) {
        self.submitted += 1;
        let entry = Entry { position: position(self.submitted), kind: EntryKind::Turns, data };
        self.store
            .log
            .submit(Ticket(self.submitted), vec![(SESSION, Write::Append(vec![entry]))], longest_delay)
            .unwrap();
    }

    /// Appends a kilobyte every millisecond, and returns how long each took to become durable.
    fn load(&mut self, longest_delay: Duration, stop: &AtomicBool) -> Vec<Duration> {
        let (first, start, mut times) = (self.submitted + 1, Instant::now(), Vec::new());
        while !stop.load(Relaxed) {
            times.push(Instant::now());
            self.append(Bytes::from_static(&[7; 950]), longest_delay);
            sleep((Duration::from_millis(1) * times.len() as u32).saturating_sub(start.elapsed()));
        }
        let mut latencies = Vec::new();
        while latencies.len() < times.len() {
            let (ticket, when) = self.synced.recv().unwrap();
            let covered = &times[latencies.len()..=(ticket.0 - first) as usize];
            latencies.extend(covered.iter().map(|&submitted| when - submitted));
        }
        latencies
    }
}

fn position(index: u64) -> Position {
    Position { term: Term(1), index: Index(index) }
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

fn beside(name: &str, hosts: &mut [Host], longest_delay: Duration, work: impl FnOnce()) {
    let (stop, start, before) = (&AtomicBool::new(false), Instant::now(), processor_time());
    let mut all: Vec<_> = std::thread::scope(|scope| {
        let loads: Vec<_> =
            hosts.iter_mut().map(|host| scope.spawn(move || host.load(longest_delay, stop))).collect();
        work();
        stop.store(true, Relaxed);
        loads.into_iter().flat_map(|load| load.join().unwrap()).collect()
    });
    all.sort();
    let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|q| all[((all.len() - 1) as f64 * q) as usize]);
    let (took, cost) = (start.elapsed(), (processor_time() - before) / all.len() as u32);
    println!(
        "{name:24} {took:.1?}: p50 {p50:.2?}, p99 {p99:.2?}, p99.9 {p999:.2?}, max {max:.2?}, {cost:.0?} each"
    );
}

fn main() {
    let argument = |n, default| std::env::args().nth(n).map_or(default, |text| text.parse().unwrap());
    let directory = tempfile::tempdir_in(std::env::args().nth(1).expect("name a directory")).unwrap();
    let mut hosts: Vec<_> =
        (0..argument(2, 8)).map(|n| Host::open(&directory.path().join(n.to_string()))).collect();
    let mut beside =
        |name, work: &mut dyn FnMut()| beside(name, &mut hosts, Duration::from_micros(argument(3, 0)), work);

    let mut memory = vec![0; 256 << 20];
    rand::rng().fill_bytes(&mut memory);
    let (other, plain) = (directory.path().join("other"), directory.path().join("plain"));
    let mut host = Host::open(&other);
    let bases = host.store.bases.clone();
    let (ledger, header, memory_len) = (Bytes::new(), Bytes::new(), memory.len() as u64);
    let preamble = Preamble { session: SESSION, position: position(1), ledger, header, memory_len };
    let rest = || sleep(Duration::from_secs(1));

    beside("starting", &mut || rest());
    beside("alone", &mut || rest());
    beside("saving a base", &mut || bases.save(&preamble, &memory).unwrap());
    beside("loading it", &mut || _ = bases.load(SESSION, position(1)).unwrap().finish(None).unwrap());
    beside("removing it", &mut || (bases.remove(SESSION, position(1)).unwrap(), rest(), rest()).1);
    beside("plain write and sync", &mut || {
        std::fs::write(&plain, &memory).unwrap();
        std::fs::File::open(&plain).unwrap().sync_all().unwrap();
    });
    beside("plain unlink", &mut || (std::fs::remove_file(&plain).unwrap(), rest()).1);

    for _ in 0..1000 {
        (0..1000).for_each(|_| host.append(Bytes::from_static(&[7; 1000]), Duration::from_millis(1)));
        while host.synced.recv().unwrap().0.0 < host.submitted {}
    }
    drop(host);
    beside("reopening 1 GB of log", &mut || drop(Host::open(&other)));
}
