//! Keeps a base readable while an operator copies it. Over a slow link that takes longer than a host keeps the base.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::{Sender, bounded};
use parking_lot::Mutex;
use statite_protocol::{Position, SessionId};
use statite_store::{Bases, HeldBase};

/// A base is let go after this long without a read. One that has been deleted takes up room until then.
const TIMEOUT: Duration = Duration::from_secs(60);
const MOST_AT_ONCE: usize = 8;

type Running = HashMap<(SessionId, Position), Download>;

pub(super) struct Downloads {
    bases: Bases,
    running: Arc<Mutex<Running>>,
}

struct Download {
    base: HeldBase,
    /// Puts the timeout off.
    reads: Sender<()>,
}

impl Downloads {
    pub fn new(bases: Bases) -> Self {
        Self { bases, running: Arc::default() }
    }

    /// Empty at the file's end. A base that cannot be held is read for as long as it exists.
    pub fn read(
        &self,
        session: SessionId,
        position: Position,
        offset: u64,
        len: usize,
    ) -> io::Result<Vec<u8>> {
        let (key, mut running) = ((session, position), self.running.lock());
        if !running.contains_key(&key)
            && running.len() < MOST_AT_ONCE
            && let Ok(base) = self.bases.hold(session, position)
        {
            running.insert(key, Download { base, reads: self.time_out(key) });
        }
        let Some(download) = running.get(&key) else {
            return self.bases.read_part(session, position, offset, len);
        };
        let _ = download.reads.try_send(());
        let part = download.base.read_part(offset, len);
        if !part.as_ref().is_ok_and(|part| !part.is_empty()) {
            running.remove(&key);
        }
        part
    }

    fn time_out(&self, key: (SessionId, Position)) -> Sender<()> {
        let ((reads, has_read), running) = (bounded(1), Arc::downgrade(&self.running));
        statite_sys::spawn("download", move || {
            let end = std::iter::repeat_with(|| has_read.recv_timeout(TIMEOUT)).find_map(Result::err);
            if let Some(running) = running.upgrade().filter(|_| end.is_some_and(|it| it.is_timeout())) {
                running.lock().remove(&key);
            }
        });
        reads
    }
}
