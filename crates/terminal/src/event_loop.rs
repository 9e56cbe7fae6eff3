//! The threads that serve headsets. Each has many, whose inputs it sends on one tick.
//!
//! While it is busy, a loop is not woken by its headsets: their inputs would only wait for the tick, and the kernel can
//! hold them as well as it can. It is woken by hosts, whose messages it passes on at once.

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};
use parking_lot::Mutex;
use slab::Slab;
use statite_client::{CellId, ClientSettings, Hub};
use statite_sys::{Slices, prefer, with_block_cache};

use crate::Shared;
use crate::bridge::Bridge;
use crate::kept_outputs::KeptOutputs;
use crate::messages::Code;
use crate::opening::{Headset, Opening};
use crate::socket::End;

/// This many headsets of the reference load take about half of a core. With a loop on each core, they are filled further.
const HEADSETS_PER_LOOP: usize = 16;
const EVENTS_AT_ONCE: usize = 512;
const NEW_HEADSET: Token = Token(usize::MAX);

#[derive(Default)]
pub(crate) struct Loops(Mutex<Vec<Handle>>);

struct Handle {
    /// That of the headset with which it last ceased to be empty.
    cell: CellId,
    arrivals: Sender<(Headset, Opening)>,
    waker: Waker,
    headsets: Arc<AtomicUsize>,
    thread: JoinHandle<()>,
}

struct EventLoop {
    shared: Arc<Shared>,
    arrivals: Receiver<(Headset, Opening)>,
    headsets: Arc<AtomicUsize>,
    poll: Poll,
    hub: Hub,
    bridges: Slab<Bridge>,
    kept: Vec<KeptOutputs>,
}

impl Loops {
    pub fn take(&self, headset: Headset, opening: Opening, shared: &Arc<Shared>) {
        let mut loops = self.0.lock();
        loops.retain(|it| !it.thread.is_finished());
        let cell = opening.grant.cell;
        let loads = Vec::from_iter(loops.iter().map(|it| (it.cell, it.headsets.load(Relaxed))));
        let place = choose_loop(&loads, cell, thread::available_parallelism().map_or(1, usize::from));
        if place == loops.len() {
            match EventLoop::start(shared.clone(), cell) {
                Ok(handle) => loops.push(handle),
                Err(error) => return headset.close(Code::Unavailable.because(error).into()),
            }
        }
        let chosen = &mut loops[place];
        if chosen.headsets.fetch_add(1, Relaxed) == 0 {
            chosen.cell = cell;
        }
        // These fail only if the loop has panicked. The headset then connects again.
        let _ = (chosen.arrivals.send((headset, opening)), chosen.waker.wake());
    }
}

/// Takes each loop's cell and headsets. The place after the last stands for a new loop.
///
/// In every tick, each cell that a loop serves costs a packet each way, and a wake-up at both ends. So loops are filled one
/// after another, and each keeps to one cell. Only the first takes any, so that a small site has one thread.
fn choose_loop(loops: &[(CellId, usize)], cell: CellId, cores: usize) -> usize {
    let places = || (0..loops.len()).filter(|&it| loops[it].1 < HEADSETS_PER_LOOP);
    (places().find(|&it| loops[it].0 == cell && loops[it].1 > 0))
        .or_else(|| places().find(|&it| it == 0 || loops[it].1 == 0))
        .or_else(|| (0..loops.len()).min_by_key(|&it| loops[it].1).filter(|_| loops.len() >= cores))
        .unwrap_or(loops.len())
}

impl EventLoop {
    fn start(shared: Arc<Shared>, cell: CellId) -> io::Result<Handle> {
        let (poll, (sender, arrivals), headsets) =
            (Poll::new()?, mpsc::channel(), Arc::<AtomicUsize>::default());
        let waker = Waker::new(poll.registry(), NEW_HEADSET)?;
        let hub = Hub::new(shared.cluster.clone(), ClientSettings::default().batch_interval);
        let event_loop = Self {
            shared,
            arrivals,
            headsets: headsets.clone(),
            poll,
            hub,
            bridges: Slab::new(),
            kept: Vec::new(),
        };
        let thread =
            thread::Builder::new().name("headsets".into()).spawn(|| with_block_cache(|| event_loop.run()))?;
        Ok(Handle { cell, arrivals: sender, waker, headsets, thread })
    }

    fn run(mut self) {
        prefer(Slices::Short);
        // The default would let every tick be 50 µs late.
        let _ = nix::sys::prctl::set_timerslack(1);
        let mut events = Events::with_capacity(EVENTS_AT_ONCE);
        loop {
            self.wait();
            self.for_each(Bridge::receive);
            let now = Instant::now();
            if now >= self.hub.next_tick() {
                self.look_at_sockets(&mut events);
                // A host answers where a token last spoke, so a new connection must speak after a busy older one.
                for has_source in [true, false] {
                    self.for_each(
                        |it| if it.has_source == has_source { it.send_to_hosts(now) } else { Ok(()) },
                    );
                }
                self.kept.retain_mut(|kept| kept.send_to_hosts(now));
                self.hub.flush();
            }
            self.for_each(|bridge| bridge.send_to_headset(now));
        }
    }

    fn wait(&mut self) {
        let (now, tick) = (Instant::now(), self.hub.next_tick());
        if now < tick {
            self.hub.wait(Some(tick), None);
        } else {
            let bridges = self.bridges.iter().map(|(_, bridge)| bridge.deadline(now));
            let until = bridges.chain(self.kept.iter().map(KeptOutputs::deadline)).min();
            self.hub.wait(until, Some(self.poll.registry().as_fd()));
        }
    }

    fn look_at_sockets(&mut self, events: &mut Events) {
        // The one error to expect is a signal, and the events are then there next time.
        let _ = self.poll.poll(events, Some(Duration::ZERO));
        for event in &*events {
            self.bridges
                .get_mut(event.token().0)
                .into_iter()
                .for_each(|it| it.on_ready(event.is_read_closed()));
        }
        while let Ok((headset, opening)) = self.arrivals.try_recv() {
            let Some(bridge) = Bridge::open(headset, opening, &mut self.hub, self.shared.clone()) else {
                self.headsets.fetch_sub(1, Relaxed);
                continue;
            };
            let (socket, key) =
                (bridge.headset.socket.get_ref().socket.as_raw_fd(), self.bridges.insert(bridge));
            let both = Interest::READABLE | Interest::WRITABLE;
            if let Err(error) = self.poll.registry().register(&mut SourceFd(&socket), Token(key), both) {
                self.close(key, Code::Unavailable.because(error).into());
            }
        }
    }

    fn for_each(&mut self, mut step: impl FnMut(&mut Bridge) -> Result<(), End>) {
        let ended = self.bridges.iter_mut().filter_map(|(key, bridge)| Some((key, step(bridge).err()?)));
        Vec::from_iter(ended).into_iter().for_each(|(key, end)| self.close(key, end));
    }

    fn close(&mut self, key: usize, end: End) {
        let bridge = self.bridges.remove(key);
        let _ = self
            .poll
            .registry()
            .deregister(&mut SourceFd(&bridge.headset.socket.get_ref().socket.as_raw_fd()));
        self.headsets.fetch_sub(1, Relaxed);
        self.kept.extend(bridge.close(end));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Each loop's headsets, and how many cells they are of, after so many have come from each cell in turn.
    fn loops_for(headsets: u16, cells: u16, cores: usize) -> Vec<(usize, usize)> {
        let mut loops: Vec<Vec<CellId>> = Vec::new();
        for cell in (0..headsets).map(|it| CellId(it % cells)) {
            let place = choose_loop(&Vec::from_iter(loops.iter().map(|it| (it[0], it.len()))), cell, cores);
            loops.resize(loops.len().max(place + 1), Vec::new());
            loops[place].push(cell);
        }
        loops.iter().map(|it| (it.len(), BTreeSet::from_iter(it).len())).collect()
    }

    #[test]
    fn a_small_site_has_one_loop_and_further_loops_keep_to_a_cell_while_there_are_cores() {
        assert_eq!(loops_for(16, 4, 8), [(16, 4)]);
        assert_eq!(loops_for(40, 1, 8), [(16, 1), (16, 1), (8, 1)]);
        assert_eq!(loops_for(65, 4, 8), [(16, 4), (13, 1), (12, 1), (12, 1), (12, 1)]);
        assert_eq!(loops_for(64, 4, 2), [(32, 4), (32, 4)]);
    }
}
