//! The simulated app's jobs. A result shows every job that its worker has run since it last began afresh, so one from a
//! worker that skipped a job, ran one twice or ran another history's is told from the right one.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use statite_protocol::{Digest, JobResult, JobRun, JobStatus, NewJob, PreviousJob, Seq, wire};

/// The arguments of a session whose app submits jobs.
pub const WITH_JOBS: &[u8] = b"jobs";
/// This worker's jobs come in chains. The other's are longer, and need no state.
pub const DECODER: u8 = 0;
const MOST_UNANSWERED: [usize; 2] = [12, 2];

/// The app's own record of its jobs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Submitted {
    last: Seq,
    /// Each with its worker.
    pub unanswered: BTreeMap<Seq, u8>,
}

impl Submitted {
    /// `state` is the app's, and decides what the job is.
    pub fn submit(&mut self, state: Digest) -> Option<NewJob> {
        let worker = u8::from(state.0.is_multiple_of(5));
        if self.unanswered.values().filter(|&&it| it == worker).count()
            == MOST_UNANSWERED[usize::from(worker)]
        {
            return None;
        }
        self.last = self.last.next();
        self.unanswered.insert(self.last, worker);
        let continues = worker == DECODER && !state.0.is_multiple_of(11);
        Some(NewJob { worker, continues, args: Bytes::copy_from_slice(&state.0.to_le_bytes()) })
    }
}

pub fn traps(args: &[u8]) -> bool {
    Digest::default().chain(args).0.is_multiple_of(64)
}

/// What a worker's instance holds, and what each job returns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkerState {
    pub since: Seq,
    /// Chained over the arguments of that job and all later ones.
    pub digest: Digest,
}

impl WorkerState {
    pub fn run(&mut self, run: &JobRun) -> JobResult {
        if run.previous != PreviousJob::Ran {
            *self = Self { since: run.job, digest: Digest::default() };
        }
        self.digest = self.digest.chain(&run.args);
        let status = if traps(&run.args) { JobStatus::Failed } else { JobStatus::Done };
        JobResult::new(run.job, status, wire::encode(self))
    }
}
