//! Workers have only the memory that no copy needs, and give it back when one does.
//!
//! Nothing here takes a lock. A job's thread can be kept from its core for seconds, whatever it holds.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use prometheus_client::metrics::gauge::Gauge;

pub(super) struct WorkerMemory {
    held: Gauge<u64, AtomicU64>,
    /// What the copies leave, as a supervisor last found it.
    room: AtomicU64,
}

impl WorkerMemory {
    pub fn new(held: Gauge<u64, AtomicU64>) -> Self {
        Self { held, room: AtomicU64::new(0) }
    }

    pub fn set_room(&self, bytes: u64) {
        self.room.store(bytes, Relaxed);
    }
}

/// One instance's part of that memory.
pub(super) struct Reservation {
    all: Arc<WorkerMemory>,
    bytes: AtomicU64,
}

impl Reservation {
    pub fn new(all: Arc<WorkerMemory>) -> Self {
        Self { all, bytes: AtomicU64::new(0) }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    pub fn grow_to(&self, bytes: u64) -> bool {
        let (more, room) = (bytes.saturating_sub(self.bytes()), self.all.room.load(Relaxed));
        let grown = |held| Some(held + more).filter(|&all| all <= room);
        let fits = self.all.held.inner().fetch_update(Relaxed, Relaxed, grown).is_ok();
        self.bytes.fetch_add(if fits { more } else { 0 }, Relaxed);
        fits
    }

    /// Returns whether the workers have too much. This part then no longer counts, so that others need not go too.
    pub fn release_if_needed(&self) -> bool {
        let is_needed = self.all.held.get() > self.all.room.load(Relaxed);
        if is_needed {
            self.release();
        }
        is_needed
    }

    fn release(&self) {
        self.all.held.dec_by(self.bytes.swap(0, Relaxed));
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.release();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn workers_share_what_copies_leave_and_no_more_of_them_go_than_must() {
        let memory = Arc::new(WorkerMemory::new(Gauge::default()));
        let [first, second] = [(); 2].map(|()| Reservation::new(memory.clone()));
        memory.set_room(100);
        assert!(first.grow_to(60) && !second.grow_to(41) && second.grow_to(40));
        assert!(!first.release_if_needed());
        memory.set_room(99);
        assert!(first.release_if_needed() && !second.release_if_needed());
        drop((first, second));
        assert_eq!(memory.held.get(), 0);
    }
}
