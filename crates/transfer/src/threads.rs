//! The threads that transfers run on.

use std::io;
use std::thread::JoinHandle;

use statite_sys::{Slices, prefer};

/// Starts a thread that gives way at once to those serving clients, and yet gets its full share of
/// a busy machine. At a lower priority a base could starve until its source had set.
pub(crate) fn spawn(name: &str, body: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
    std::thread::Builder::new().name(name.into()).spawn(move || {
        prefer(Slices::Long);
        body();
    })
}
