//! What a host counts of apps' jobs.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use statite_protocol::JobStatus;

use super::metrics::{Labelled, Seconds, counters};

/// In the order of [`JobStatus`].
const STATUSES: [&str; 5] = ["done", "failed", "timed_out", "cancelled", "unavailable"];
/// In the order of [`JobPurpose`].
const PURPOSES: [&str; 3] = ["result", "warm_up", "start"];

/// What a worker's processor time was for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum JobPurpose {
    Result,
    WarmUp,
    Start,
}

pub(crate) struct JobMetrics {
    pub worker_bytes: Gauge<u64, AtomicU64>,
    jobs: Labelled<Counter>,
    seconds: Labelled<Seconds>,
}

impl JobMetrics {
    pub(super) fn new() -> Self {
        let (jobs, seconds) = (counters("status", &STATUSES), counters("purpose", &PURPOSES));
        Self { worker_bytes: Gauge::default(), jobs, seconds }
    }

    pub fn count(&self, status: JobStatus) {
        self.jobs.get_or_create(&[("status", STATUSES[status as usize])]).inc();
    }

    pub fn add_time(&self, purpose: JobPurpose, time: Duration) {
        self.seconds.get_or_create(&[("purpose", PURPOSES[purpose as usize])]).inc_by(time.as_secs_f64());
    }

    pub(super) fn register(&self, registry: &mut Registry) {
        registry.register("jobs", "Jobs that this host has run for their results", self.jobs.clone());
        registry.register("job_seconds", "Processor time of workers", self.seconds.clone());
        registry.register("worker_bytes", "Memory in workers", self.worker_bytes.clone());
    }
}
