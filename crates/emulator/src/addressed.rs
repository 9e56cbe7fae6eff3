//! Which host processes have been sent a packet, so that a lab can start them on demand.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use statite_sky::ProcessId;

#[derive(Clone)]
pub struct Addressed {
    hosts: u32,
    /// By [`ProcessId::index`].
    seen: Arc<[AtomicBool]>,
    new: Arc<Mutex<Vec<ProcessId>>>,
}

impl Addressed {
    pub(crate) fn new(hosts: u32, cells: u16) -> Self {
        let seen = (0..hosts as usize * usize::from(cells)).map(|_| AtomicBool::new(false)).collect();
        Self { hosts, seen, new: Arc::default() }
    }

    pub(crate) fn note(&self, process: ProcessId) {
        let seen = &self.seen[process.index(self.hosts)];
        if !seen.load(Relaxed) && !seen.swap(true, Relaxed) {
            self.new.lock().push(process);
        }
    }

    /// Those that were first sent a packet from this machine since the last call.
    pub fn take_new(&self) -> Vec<ProcessId> {
        std::mem::take(&mut self.new.lock())
    }
}
