//! Asks the cluster for as long as a page is open. Pages share the answers, and never wait for one.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::{Condvar, Mutex};
use serde::Serialize;
use statite_admin::Operator;

use super::snapshot::Snapshot;
use crate::output::millis;

/// Between one answer and the next question.
const REST: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Watcher {
    latest: Mutex<Latest>,
    wanted: Condvar,
}

#[derive(Clone, Default)]
struct Latest {
    /// With when it was begun, on two clocks: one stops while the computer sleeps, and the other can be set back.
    snapshot: Option<(Arc<Snapshot>, Instant, SystemTime)>,
    failure: Option<String>,
    /// A page has called since the cluster was last asked.
    is_wanted: bool,
}

#[derive(Serialize)]
struct Answer<'a> {
    snapshot: Option<&'a Snapshot>,
    age_ms: f64,
    failure: Option<String>,
}

impl Watcher {
    pub fn keep_asking(&self, mut operator: Operator) -> ! {
        loop {
            let (began, began_by_date) = (Instant::now(), SystemTime::now());
            let snapshot = Snapshot::ask(&mut operator);
            let mut latest = self.latest.lock();
            latest.failure = snapshot.as_ref().err().map(|error| format!("Cannot ask the cluster: {error}."));
            if let Ok(snapshot) = snapshot {
                latest.snapshot = Some((snapshot.into(), began, began_by_date));
            }
            drop(latest);
            thread::sleep(REST);
            let mut latest = self.latest.lock();
            self.wanted.wait_while(&mut latest, |latest| !std::mem::take(&mut latest.is_wanted));
        }
    }

    pub fn json(&self) -> String {
        self.latest.lock().is_wanted = true;
        self.wanted.notify_one();
        let Latest { snapshot, failure, .. } = self.latest.lock().clone();
        let age =
            snapshot.as_ref().map(|(_, at, by_date)| at.elapsed().max(by_date.elapsed().unwrap_or_default()));
        let (snapshot, age_ms) = (snapshot.as_ref().map(|(it, ..)| &**it), millis(age.unwrap_or_default()));
        serde_json::to_string(&Answer { snapshot, age_ms, failure }).expect("an answer is plain data")
    }
}
