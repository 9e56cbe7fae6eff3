//! Live packets, relayed by a few threads that poll. They are on time, and no sender pays for waking them.
//!
//! The kernel spreads flows over sockets unevenly, so every thread serves every socket. A polling thread takes a core from
//! the hosts, so there are only enough for the usual load. Spare threads sleep until those fall behind.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use rustix::thread::{CpuSet, sched_setaffinity};

use crate::clock::{MILLISECOND, Nanos};
use crate::port::Inbox;
use crate::shared::Shared;
use crate::worker::Worker;

/// A polling thread that has not been idle for this long wakes a spare one. That has no core of its own, and holds up a
/// socket if it is preempted, so an ordinary tick's packets must not wake it.
const BEHIND: Nanos = 5 * MILLISECOND;
/// How often a spare thread checks whether it should stop.
const LONGEST_SLEEP: Duration = Duration::from_millis(50);

pub(crate) struct Pollers {
    workers: Vec<Mutex<Worker>>,
    behind: Condvar,
    asleep: Mutex<()>,
}

impl Pollers {
    pub fn new(workers: Vec<Worker>) -> Self {
        let workers = workers.into_iter().map(Mutex::new).collect();
        Self { workers, behind: Condvar::new(), asleep: Mutex::default() }
    }

    pub fn poll_on(&self, core: usize, shared: &Shared) {
        let mut only = CpuSet::new();
        only.set(core);
        // If the kernel refuses, the record shows any lateness.
        _ = sched_setaffinity(None, &only);
        let (mut meter, mut inbox, mut idle_at) = (shared.idle_times.meter(), Inbox::new(), 0);
        while !shared.stopping.load(Relaxed) {
            let (worked, now) = (self.round(&mut inbox), shared.clock.now());
            meter.end_round(worked);
            if !worked || (now > idle_at + BEHIND * if statite_sys::switch!("patient") { 7 } else { 1 } && self.behind.notify_one()) {
                idle_at = now;
            }
        }
    }

    pub fn stand_by(&self, shared: &Shared) {
        let mut inbox = Inbox::new();
        while !shared.stopping.load(Relaxed) {
            let is_needed = !self.behind.wait_for(&mut self.asleep.lock(), LONGEST_SLEEP).timed_out();
            while is_needed && !shared.stopping.load(Relaxed) && self.round(&mut inbox) {
                std::hint::spin_loop();
            }
        }
    }

    /// Returns whether there was any work.
    fn round(&self, inbox: &mut Inbox) -> bool {
        let free = self.workers.iter().filter_map(|it| it.try_lock());
        free.filter_map(|mut worker| worker.round(inbox)).count() > 0
    }
}
