//! This machine's part in the paths, over plain UDP.
//!
//! An answer covers every earlier probe too. A lost datagram therefore costs a millisecond, which is the least that
//! any protocol would pay for it.

use std::fs::{self, File};
use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender, bounded};
use parking_lot::Mutex;

use super::figures::{INTERVAL, PathRecord, controls};
use super::wire::{Header, Leg};
use super::{PATHS, Path};
use crate::clock::{Clock, Latch};
use crate::error::{Doing, Error};
use crate::fleet::{Fleet, Layout};
use crate::scenario::Scenario;

/// A follower's file is written once and then overwritten, as a host's log is, so a sync has no metadata to update.
const FILE_BYTES: usize = 4 << 20;
const MOST_WAITING: usize = 2048;
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Dropping it ends its threads.
pub(crate) struct Probe {
    /// This machine's ends of the paths. The last sends the probes, if any does.
    nodes: Vec<Arc<Shared>>,
    /// This machine, if it has a whole path to itself.
    within: Option<usize>,
}

struct Shared {
    paths: Vec<Path>,
    this: usize,
    addresses: Vec<SocketAddr>,
    socket: UdpSocket,
    key: [u8; 32],
    began: Instant,
    /// By path and probe number. Only a path's ground machine fills them in.
    latencies: Mutex<[Vec<Duration>; PATHS]>,
    over: Latch,
}

impl Probe {
    /// How long the probe runs alone, before any host starts.
    pub fn lead(layout: &Layout, scenario: &Scenario) -> Duration {
        let has_paths =
            layout.has_a_cell_per_machine() || !Path::choose(layout.ground, &layout.busiest).is_empty();
        if has_paths { scenario.fleet.bare_path_lead } else { Duration::ZERO }
    }

    /// `None` if the fleet has too few machines for a path.
    pub fn start(fleet: &Fleet, scenario: &Scenario) -> Result<Option<Self>, Error> {
        let (paths, this) = (Path::choose(fleet.layout.ground, &fleet.layout.busiest), fleet.place.this);
        let mut probe = Self { nodes: Vec::new(), within: None };
        if fleet.layout.has_a_cell_per_machine() {
            probe.start_within(fleet, scenario).doing("start the bare path")?;
        } else if !paths.is_empty() {
            let addresses = fleet.place.probes();
            let address = fleet.place.listen_at(addresses[this]);
            let socket =
                UdpSocket::bind(address).doing(format_args!("listen for the bare path on {address}"))?;
            probe
                .start_node(Shared::new(fleet, paths, this, addresses, socket), scenario)
                .doing("start the bare path")?;
        }
        Ok((!probe.nodes.is_empty()).then_some(probe))
    }

    /// Starts one path whose four ends are all on this machine, as those of its sessions are.
    fn start_within(&mut self, fleet: &Fleet, scenario: &Scenario) -> io::Result<()> {
        let sockets =
            (0..4).map(|_| UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))).collect::<io::Result<Vec<_>>>()?;
        let addresses = sockets.iter().map(UdpSocket::local_addr).collect::<io::Result<Vec<_>>>()?;
        let paths = vec![Path { ground: 3, source: 2, followers: [0, 1] }];
        self.within = Some(fleet.place.this);
        sockets.into_iter().enumerate().try_for_each(|(end, socket)| {
            self.start_node(Shared::new(fleet, paths.clone(), end, addresses.clone(), socket), scenario)
        })
    }

    /// A path within a machine competes with its sessions for the disk, so only the busiest machines keep theirs.
    pub fn end_lead(&self, fleet: &Fleet) {
        if self.within.is_some_and(|this| !fleet.layout.busiest.iter().take(PATHS).any(|&it| it == this)) {
            self.stop();
        }
    }

    fn stop(&self) {
        self.nodes.iter().for_each(|node| node.over.raise());
    }

    fn start_node(&mut self, node: Shared, scenario: &Scenario) -> io::Result<()> {
        let node = Arc::new(node);
        self.nodes.push(node.clone());
        let Shared { paths, this, socket, .. } = &*node;
        socket.set_read_timeout(Some(LOOK_EVERY))?;
        let (to_sync, waiting) = bounded(MOST_WAITING);
        if paths.iter().any(|path| path.followers.contains(this)) {
            let [logs, _] = scenario.lab.data_parents();
            let file = fs::create_dir_all(&logs).and_then(|()| tempfile::tempfile_in(&logs))?;
            file.write_all_at(&vec![0; FILE_BYTES], 0).and_then(|()| file.sync_all())?;
            node.spawn("bare-path-sync", move |shared| shared.sync(&file, &waiting))?;
        }
        if paths.iter().any(|path| path.ground == *this) {
            node.spawn("bare-path-out", Shared::offer)?;
        }
        node.spawn("bare-path-in", move |shared| shared.receive(&to_sync))
    }

    /// The records of the paths that begin on this machine. The load ran from `start_s` for `duration_s`.
    pub fn records(
        &self,
        scenario: &Scenario,
        clock: Clock,
        start_s: f64,
        duration_s: f64,
    ) -> Vec<PathRecord> {
        let Shared { paths, this, began, latencies, .. } = &*self.nodes[self.nodes.len() - 1];
        let number = |since: Duration| since.div_duration_f64(INTERVAL) as usize;
        let idle = 0..number(scenario.fleet.bare_path_lead);
        let [first, last] = [start_s, start_s + duration_s]
            .map(|at| number(clock.instant(Duration::from_secs_f64(at)).saturating_duration_since(*began)));
        let time_of = |number: usize| clock.time_of(*began + INTERVAL * number as u32).as_secs_f64();

        let latencies = latencies.lock();
        let own = paths.iter().zip(&*latencies).zip(0..).filter(|((path, _), _)| path.ground == *this);
        own.map(|((&path, latencies), index)| {
            let controls = |numbers| controls(latencies, numbers, scenario.seed.wrapping_add(index));
            PathRecord {
                path: self.within.map_or(path, |it| Path { ground: it, source: it, followers: [it; 2] }),
                before_load_ms: controls(idle.clone()).map(|(_, ms)| ms).collect(),
                under_load: controls(first..last).map(|(number, ms)| (time_of(number), ms)).collect(),
            }
        })
        .collect()
    }
}

impl Drop for Probe {
    fn drop(&mut self) {
        self.stop();
    }
}

impl Shared {
    fn new(
        fleet: &Fleet,
        paths: Vec<Path>,
        this: usize,
        addresses: Vec<SocketAddr>,
        socket: UdpSocket,
    ) -> Self {
        let (key, began) = (fleet.key_for("bare path"), Instant::now());
        let (latencies, over) = <_>::default();
        Self { paths, this, addresses, socket, key, began, latencies, over }
    }

    fn spawn(self: &Arc<Self>, name: &str, work: impl FnOnce(&Self) + Send + 'static) -> io::Result<()> {
        let shared = self.clone();
        thread::Builder::new().name(name.into()).spawn(move || work(&shared)).map(drop)
    }

    /// Never waits for an answer. After a stall it sends all that has fallen due.
    fn offer(&self) {
        for number in (0..).take_while(|&number| self.over.sleep_until(self.began + INTERVAL * number)) {
            for (path, index) in self.paths.iter().zip(0..).filter(|(path, _)| path.ground == self.this) {
                self.send(path.source, Header { leg: Leg::ToSource, path: index, number });
            }
        }
    }

    fn receive(&self, to_sync: &Sender<(Header, Vec<u8>)>) {
        let (mut buffer, mut answered) = ([0; 1500], [None; PATHS]);
        while !self.over.is_raised() {
            let Ok(len) = self.socket.recv(&mut buffer) else { continue };
            let Some(header) = Header::decode(&buffer[..len], &self.key) else { continue };
            let index = usize::from(header.path);
            let Path { ground, followers, .. } = self.paths[index];
            match header.leg {
                Leg::ToSource => {
                    followers
                        .into_iter()
                        .for_each(|to| self.send(to, Header { leg: Leg::ToFollower, ..header }));
                }
                Leg::ToFollower => _ = to_sync.try_send((header, buffer[..len].to_vec())),
                Leg::FromFollower if answered[index] < Some(header.number) => {
                    answered[index] = Some(header.number);
                    self.send(ground, Header { leg: Leg::FromSource, ..header });
                }
                Leg::FromFollower => {}
                Leg::FromSource => {
                    let (now, latencies) = (self.began.elapsed(), &mut self.latencies.lock()[index]);
                    let covered = latencies.len() as u32..=header.number;
                    latencies.extend(covered.map(|number| now.saturating_sub(INTERVAL * number)));
                }
            }
        }
    }

    /// Writes and syncs all waiting probes together. If that fails, they get no answer.
    fn sync(&self, file: &File, waiting: &Receiver<(Header, Vec<u8>)>) {
        let mut offset = 0;
        for first in waiting {
            let (mut bytes, mut latest) = (Vec::new(), [None; PATHS]);
            for (header, datagram) in [first].into_iter().chain(waiting.try_iter().take(MOST_WAITING)) {
                bytes.extend(datagram);
                latest[usize::from(header.path)] = Some(header);
            }
            if offset + bytes.len() > FILE_BYTES {
                offset = 0;
            }
            if file.write_all_at(&bytes, offset as u64).and_then(|()| file.sync_data()).is_ok() {
                for header in latest.into_iter().flatten() {
                    let source = self.paths[usize::from(header.path)].source;
                    self.send(source, Header { leg: Leg::FromFollower, ..header });
                }
            }
            offset += bytes.len();
        }
    }

    fn send(&self, machine: usize, header: Header) {
        let _ = self.socket.send_to(&header.encode(&self.key), self.addresses[machine]);
    }
}
