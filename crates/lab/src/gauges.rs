//! One session's progress, which its load and checker threads publish for the lab's other threads.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use parking_lot::Mutex;
use statite_check::Distribution;
use statite_protocol::HostId;

/// How a session is doing, for other threads to read.
#[derive(Default)]
pub(crate) struct Gauges {
    /// Every client has had its first output.
    pub welcomed: AtomicBool,
    /// The reference run has started.
    pub checking: AtomicBool,
    /// The final state has been compared, or a difference found.
    pub settled: AtomicBool,
    /// `settled` is true, and the clients' last input has been served.
    pub audited: AtomicBool,
    /// Every client has been told that the session is closed.
    pub closed: AtomicBool,
    /// The clients have gone.
    pub ended: AtomicBool,
    /// The library has told a client that its buffer is full.
    pub pushed_back: AtomicBool,
    /// Hosts declined it as overloaded before the load began, and it was created again.
    pub declined_at_first: AtomicBool,
    /// Over WebSockets, the index among its site's stations of the one that the first client uses.
    pub station: AtomicUsize,
    pub progress: Mutex<Progress>,
}

#[derive(Default)]
pub(crate) struct Progress {
    pub offered: u64,
    pub served: u64,
    pub source: Option<HostId>,
    /// Since they were last taken.
    pub latencies: Distribution,
    /// By minute of the sky's schedule, the microseconds that the reference run took for an input.
    pub compute_us: BTreeMap<u32, f64>,
}
