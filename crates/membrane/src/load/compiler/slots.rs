//! Limits how many compilers run at once. A host that joins the crews of many apps would otherwise start one for each.

use parking_lot::{Condvar, Mutex};

/// Several times what most modules take to compile.
const MEMORY_PER_COMPILER: u64 = 256 << 20;
/// One module that is slow to compile must not hold up all others.
const FEWEST: u64 = 2;

pub(super) static COMPILERS: Slots = Slots::new(u64::MAX);

/// Has this process run only as many compilers at once as suit this limit on memory.
pub fn fit_compilers_to(memory_bytes: u64) {
    COMPILERS.counts.lock().most = (memory_bytes / MEMORY_PER_COMPILER).max(FEWEST);
}

pub(super) struct Slots {
    counts: Mutex<Counts>,
    freed: Condvar,
}

struct Counts {
    taken: u64,
    most: u64,
}

impl Slots {
    const fn new(most: u64) -> Self {
        Self { counts: Mutex::new(Counts { taken: 0, most }), freed: Condvar::new() }
    }

    /// Waits for a free one.
    pub fn take(&self) -> Slot<'_> {
        let mut counts = self.counts.lock();
        self.freed.wait_while(&mut counts, |it| it.taken >= it.most);
        counts.taken += 1;
        Slot(self)
    }
}

pub(super) struct Slot<'a>(&'a Slots);

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        self.0.counts.lock().taken -= 1;
        self.0.freed.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
    use std::{thread, time::Duration};

    use super::*;

    #[test]
    fn twelve_compilers_all_run_and_no_more_than_two_at_once() {
        let (slots, running) = (Slots::new(2), AtomicU64::new(0));
        let compile = || {
            let _slot = slots.take();
            assert!(running.fetch_add(1, SeqCst) < 2);
            thread::sleep(Duration::from_millis(5));
            running.fetch_sub(1, SeqCst);
        };
        thread::scope(|scope| (0..12).for_each(|_| _ = scope.spawn(compile)));
    }
}
