//! Gets apps and their code onto the disk before a copy needs them. They take no memory until one does.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use statite_protocol::{BundleHash, HostId};
use statite_sys::{Slices, Worker, prefer};

use super::find::fetch;
use crate::dependencies::Dependencies;

const MOST_QUEUED: usize = 64;
/// How long an outcome is remembered, for an operator who waits for it.
const OUTCOME_LIFE: Duration = Duration::from_secs(5);

pub(crate) struct Preparer {
    host: Arc<Dependencies>,
    /// It prepares one app at a time.
    worker: Worker,
    progress: Arc<Mutex<BTreeMap<BundleHash, Progress>>>,
}

enum Progress {
    Queued,
    Ended(Instant, Result<(), String>),
}

impl Preparer {
    pub fn new(host: Arc<Dependencies>) -> Self {
        Self { host, worker: Worker::new("prepare-ahead"), progress: Arc::default() }
    }

    /// Begins, unless it has lately. Returns the outcome once there is one, and never waits.
    pub fn prepare(&self, bundle: BundleHash, holders: Vec<HostId>) -> Option<Result<(), String>> {
        let mut progress = self.progress.lock();
        progress.retain(|_, it| !matches!(it, Progress::Ended(at, _) if at.elapsed() > OUTCOME_LIFE));
        match progress.get(&bundle) {
            Some(Progress::Ended(_, outcome)) => return Some(outcome.clone()),
            None if self.worker.backlog() < MOST_QUEUED => progress.insert(bundle, Progress::Queued),
            _ => return None,
        };
        let (host, progress) = (self.host.clone(), self.progress.clone());
        self.worker.run(move || {
            prefer(Slices::Long);
            let outcome = fetch(&host, bundle, &holders).inspect_err(|error| {
                let bundle = blake3::Hash::from(bundle);
                tracing::info!(%bundle, %error, "cannot prepare an app ahead of its session");
            });
            progress.lock().insert(bundle, Progress::Ended(Instant::now(), outcome));
        });
        None
    }
}
