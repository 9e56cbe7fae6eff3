//! The idle time of polling threads. Their processor time does not show it, because they never sleep.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;

use crate::clock::nanos;

type Counter = Arc<CachePadded<AtomicU64>>;

/// The idle time of each polling thread, by the kernel's number for the thread.
#[derive(Default)]
pub struct IdleTimes(Mutex<BTreeMap<i32, Counter>>);

/// Counts one thread's idle time.
pub struct IdleMeter {
    idle: Counter,
    round_began: Instant,
}

impl IdleTimes {
    /// Starts counting for the calling thread.
    pub fn meter(&self) -> IdleMeter {
        let thread = rustix::thread::gettid().as_raw_nonzero().get();
        IdleMeter { idle: self.0.lock().entry(thread).or_default().clone(), round_began: Instant::now() }
    }

    /// `None` for a thread that does not poll.
    pub fn of(&self, thread: i32) -> Option<Duration> {
        self.0.lock().get(&thread).map(|idle| Duration::from_nanos(idle.load(Relaxed)))
    }
}

impl IdleMeter {
    /// A round of the thread's loop is idle if it found no work at all.
    pub fn end_round(&mut self, worked: bool) {
        let began = std::mem::replace(&mut self.round_began, Instant::now());
        if !worked {
            self.idle.fetch_add(nanos(self.round_began - began), Relaxed);
        }
    }
}
