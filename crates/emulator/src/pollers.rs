//! Live packets, relayed by threads that poll. They are on time, and no sender pays for waking them.
//!
//! The kernel spreads flows over sockets by a hash, and a few flows carry most packets. So there are several sockets for
//! each thread, and a thread with nothing to do serves those that another is too busy for. Only a thread with a core of
//! its own may do that: one that is preempted while it serves a socket holds up all of that socket's flows.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use rustix::thread::{CpuSet, sched_setaffinity};

use crate::clock::{MICROSECOND, Nanos};
use crate::port::Inbox;
use crate::shared::Shared;
use crate::worker::Worker;

pub(crate) const SOCKETS_PER_POLLER: usize = 3;

/// A socket that has not been served for this long is open to any thread. Until then its packets stay in one core's cache.
const NEGLECTED_AFTER: Nanos = 30 * MICROSECOND;

pub(crate) struct Pollers(Vec<Socket>);

struct Socket {
    worker: CachePadded<Mutex<Worker>>,
    served_at: CachePadded<AtomicU64>,
}

impl Pollers {
    pub fn new(workers: impl Iterator<Item = Worker>) -> Self {
        let socket = |worker| Socket { worker: Mutex::new(worker).into(), served_at: <_>::default() };
        Self(workers.map(socket).collect())
    }

    /// Runs the thread with this index until the relay stops.
    pub fn poll(&self, index: usize, core: usize, shared: &Shared) {
        let mut only = CpuSet::new();
        only.set(core);
        // If the kernel refuses, the record shows any lateness.
        _ = sched_setaffinity(None, &only);
        let own = &self.0[index * SOCKETS_PER_POLLER..][..SOCKETS_PER_POLLER];
        let (mut meter, mut inbox) = (shared.idle_times.meter(), Inbox::new());
        while !shared.stopping.load(Relaxed) {
            let mut worked = false;
            for socket in own {
                let served = socket.serve(&mut inbox, shared);
                meter.end_round(served);
                worked |= served;
            }
            if !worked {
                let now = shared.clock.now();
                for socket in self.0.iter().filter(|it| it.served_at.load(Relaxed) + NEGLECTED_AFTER < now) {
                    meter.end_round(socket.serve(&mut inbox, shared));
                }
            }
        }
    }
}

impl Socket {
    /// Returns whether there was any work. There is none if another thread is doing it.
    fn serve(&self, inbox: &mut Inbox, shared: &Shared) -> bool {
        self.worker.try_lock().is_some_and(|mut worker| {
            let worked = worker.round(inbox).is_some();
            self.served_at.store(shared.clock.now(), Relaxed);
            worked
        })
    }
}
