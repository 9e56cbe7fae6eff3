//! Jobs as a session's turns see them: the workers that a manifest names, and the count of what they have been given.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use statite_protocol::{Emission, JobResult, NewJob, Seq};

use crate::{abi::Declined, limits, membrane::Membrane};

/// How much one worker may use.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct WorkerLimits {
    /// The size, in MiB, beyond which `memory.grow` fails in this worker.
    #[schemars(range(min = 1, max = 4096))]
    pub memory_mib: u32,
    /// The processor time after which a job has timed out, such as `"500ms"`.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub job_time: Duration,
    /// The same for the worker's start.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub start_time: Duration,
    /// With this many of its jobs awaiting their results, a further one is declined.
    #[schemars(range(min = 1, max = 256))]
    pub unanswered_jobs: u32,
}

impl Default for WorkerLimits {
    fn default() -> Self {
        let time = Duration::from_secs(10);
        Self { memory_mib: 64, job_time: time, start_time: time, unanswered_jobs: 64 }
    }
}

/// Enough of the ledger's jobs for every copy to number and decline the same ones.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Submitted {
    last: Seq,
    unanswered: BTreeMap<Seq, Charge>,
    /// Jobs up to this one are an earlier version's.
    cancelled_through: Seq,
    /// The last job whose result was dropped with a failed turn, so that the turn can be tried again.
    dropped: Option<(Seq, Charge)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Charge {
    worker: u8,
    bytes: u32,
}

impl Submitted {
    pub fn has_any(&self) -> bool {
        self.last > Seq(0)
    }

    pub fn has_unanswered(&self) -> bool {
        !self.unanswered.is_empty()
    }

    pub fn is_possible(&self) -> bool {
        self.last.0 < i64::MAX as u64 && self.cancelled_through <= self.last
    }

    /// Returns whether the job was awaiting its result.
    pub fn answer(&mut self, job: Seq) -> bool {
        self.unanswered.remove(&job).is_some()
    }

    pub fn drop_result(&mut self, job: Seq) {
        self.dropped = self.unanswered.remove_entry(&job);
    }

    pub fn undo_drop(&mut self) {
        self.unanswered.extend(self.dropped.take());
    }

    pub fn cancel_all(&mut self) {
        self.cancelled_through = self.last;
    }

    /// An earlier version's result can be logged just after an upgrade, and the new version could misread it.
    pub fn as_told(&self, result: &JobResult) -> JobResult {
        if result.job <= self.cancelled_through { JobResult::cancelled(result.job) } else { result.clone() }
    }
}

impl Membrane {
    /// Returns the job's number.
    pub fn submit_job(&mut self, name: &[u8], args: &[u8], continues: bool) -> Result<u64, Declined> {
        // The version that exports is about to lose its workers.
        if self.turn.exported.is_some() {
            return Err(Declined::Invalid);
        }
        let mut workers = self.bundle.manifest().workers.iter().zip(0..);
        let ((_, allowed), worker) =
            workers.find(|((known, _), _)| known.as_bytes() == name).ok_or(Declined::NotFound)?;
        if args.len() > limits::JOB_ARGUMENT_BYTES {
            return Err(Declined::TooLarge);
        }
        let jobs = &self.state.jobs;
        let waiting = jobs.unanswered.range(jobs.cancelled_through.next()..).map(|(_, charge)| charge);
        let bytes = waiting.clone().map(|charge| charge.bytes as usize).sum::<usize>() + args.len();
        if bytes > limits::UNANSWERED_JOB_BYTES
            || waiting.filter(|charge| charge.worker == worker).count() >= allowed.unanswered_jobs as usize
        {
            return Err(Declined::TooMany);
        }
        self.charge_emitted_bytes(args.len())?;
        self.turn.emitted.push(Emission::Job(NewJob {
            worker,
            continues,
            args: Bytes::copy_from_slice(args),
        }));
        let jobs = &mut self.state.jobs;
        jobs.last = jobs.last.next();
        jobs.unanswered.insert(jobs.last, Charge { worker, bytes: args.len() as u32 });
        Ok(jobs.last.0)
    }
}
