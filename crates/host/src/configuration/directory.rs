//! One of the two directories that keep the configuration. Its disk may hang, and a revocation must still come into force,
//! so another thread makes the calls, and nobody waits for them for long.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;
use std::{fs, io};

use crossbeam_channel::bounded;
use statite_cluster::{FileError, replace_file};
use statite_store::PendingCalls;
use statite_sys::Worker;

/// Seconds are counted one by one, so that a pause of the whole host is not put down to its disk.
const SECONDS_TO_WAIT: usize = 10;
const MOST_UNFINISHED: usize = 64;

pub(super) struct Directory {
    pub path: PathBuf,
    /// Where a call that hangs is noticed.
    pub calls: PendingCalls,
    worker: Worker,
    unfinished: Arc<AtomicUsize>,
}

impl Directory {
    pub fn new(path: PathBuf) -> Self {
        Self { path, calls: <_>::default(), worker: Worker::new("stored-files"), unfinished: <_>::default() }
    }

    pub fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        self.call(name, |path| fs::read(path))?
    }

    /// One that has timed out may yet be made, but never after a later one.
    pub fn replace(&self, name: &str, contents: Vec<u8>) -> Result<(), FileError> {
        self.call(name, move |path| replace_file(path, &contents, 0o600))
            .map_err(|cause| FileError::Write { path: self.path.join(name), cause })?
    }

    /// Callers take turns. So an unfinished call has timed out already, and this one is not waited for.
    fn call<T: Send + 'static>(
        &self,
        name: &str,
        call: impl FnOnce(&Path) -> T + Send + 'static,
    ) -> io::Result<T> {
        let hangs = || io::Error::new(io::ErrorKind::TimedOut, "the disk does not answer");
        let has_room = |count| (count < MOST_UNFINISHED).then_some(count + 1);
        let earlier = self.unfinished.fetch_update(SeqCst, SeqCst, has_room).map_err(|_| hangs())?;
        let (path, calls, unfinished) = (self.path.join(name), self.calls.clone(), self.unfinished.clone());
        let (reply, outcome) = bounded(1);
        self.worker.run(move || {
            let outcome = calls.during(|| call(&path));
            unfinished.fetch_sub(1, SeqCst);
            let _ = reply.send(outcome);
        });
        let seconds = if earlier == 0 { SECONDS_TO_WAIT } else { 0 };
        (0..seconds).find_map(|_| outcome.recv_timeout(Duration::from_secs(1)).ok()).ok_or_else(hangs)
    }
}
