//! The real contents of one session's log entries. The protocol sees zeros of a realistic length instead.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use statite_protocol::Position;

/// Shards use it at the same time, and still alike in every run: only one process writes a position, and its entry
/// takes a round to reach any other.
#[derive(Default)]
pub(crate) struct Recordings(Mutex<BTreeMap<Position, Bytes>>);

impl Recordings {
    pub fn insert(&self, position: Position, recording: Bytes) {
        self.lock().insert(position, recording);
    }

    pub fn get(&self, position: Position) -> Option<Bytes> {
        self.lock().get(&position).cloned()
    }

    pub fn forget_before(&self, position: Position) {
        let mut all = self.lock();
        *all = all.split_off(&position);
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<Position, Bytes>> {
        self.0.lock().expect("another shard has panicked")
    }
}
