//! Keeps the threads that clients wait for off the cores where fresh memory is being touched.
//!
//! In a virtual machine the first touch of a huge page can stop its core for milliseconds, in a way that
//! the scheduler can neither see nor interrupt. A base is over a hundred such pages, and a thread that is
//! woken onto that core waits, however many others are idle.

use std::sync::LazyLock;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// With fewer, neither kind of work can spare the other a core.
const LEAST_CORES: usize = 8;

/// A part of the cores that the process was given.
#[derive(Clone, Copy, Debug)]
pub enum Cores {
    All,
    /// Two thirds, for work that a client is waiting for.
    Live,
    /// The other third, for filling and freeing whole images.
    Bulk,
}

impl Cores {
    /// Confines this thread, and those that it starts. Like any hint to the scheduler, it may fail.
    pub fn enter(self) {
        static GIVEN: LazyLock<Vec<usize>> = LazyLock::new(|| {
            let given = sched_getaffinity(None).unwrap_or_default();
            (0..CpuSet::MAX_CPU).filter(|&core| given.is_set(core)).collect()
        });
        if GIVEN.len() < LEAST_CORES {
            return;
        }
        let (live, bulk) = GIVEN.split_at(GIVEN.len() - GIVEN.len() / 3);
        let cores = match self {
            Self::All => &GIVEN,
            Self::Live => live,
            Self::Bulk => bulk,
        };
        let mut set = CpuSet::new();
        cores.iter().for_each(|&core| set.set(core));
        sched_setaffinity(None, &set).ok();
    }

    /// Does `work` on these cores, from a thread that otherwise has them all.
    pub fn visit<T>(self, work: impl FnOnce() -> T) -> T {
        self.enter();
        let outcome = work();
        Self::All.enter();
        outcome
    }
}
