//! The threads that transfers run on.

use std::io;
use std::thread::JoinHandle;

use statite_sys::{Slices, prefer};

/// Starts a thread that threads serving clients can preempt at once, but that still gets its full share of a
/// busy machine. At a lower priority, a base could be starved until its source was out of range.
pub(crate) fn spawn(name: &str, body: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
    std::thread::Builder::new().name(name.into()).spawn(move || {
        prefer(Slices::Long);
        body();
    })
}
