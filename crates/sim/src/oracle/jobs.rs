//! Each job in history has one result, in its worker's order, and that result is of the job's own arguments.

use bytes::Bytes;
use statite_protocol::{Digest, JobResult, JobStatus, NewJob, ProtocolVersion, Seq, wire};

use crate::jobs::{WorkerState, traps};
use crate::report::{Checked, ensure};

#[derive(Default)]
pub struct JobHistory {
    /// Job 1 first, each with whether it has had its result.
    jobs: Vec<(NewJob, bool)>,
    cancelled_through: Seq,
    /// The last job from before the session reached version 7. A log of version 6 does not say where a state began.
    strict_after: Option<Seq>,
    /// By worker, where the state of its last successful job began.
    since: [Seq; 2],
}

impl JobHistory {
    pub fn last(&self) -> Seq {
        Seq(self.jobs.len() as u64)
    }

    pub fn first_unanswered(&self) -> Seq {
        Seq(self.jobs.iter().take_while(|(_, is_answered)| *is_answered).count() as u64).next()
    }

    pub fn submit(&mut self, job: NewJob) {
        self.jobs.push((job, false));
    }

    pub fn on_version(&mut self, version: ProtocolVersion) {
        self.strict_after = self.strict_after.or((version >= ProtocolVersion::SEVEN).then_some(self.last()));
    }

    pub fn on_upgrade(&mut self) {
        self.cancelled_through = self.last();
    }

    pub fn answer(&mut self, JobResult { job, status, body, .. }: &JobResult) -> Checked {
        ensure!((Seq(1)..=self.last()).contains(job), OneResultPerJob, "job {job} was never submitted");
        let place = job.0 as usize - 1;
        let is_repeat = std::mem::replace(&mut self.jobs[place].1, true);
        ensure!(!is_repeat, OneResultPerJob, "job {job} has a second result");
        let NewJob { worker, args, .. } = &self.jobs[place].0;
        let overtakes =
            self.jobs[..place].iter().any(|(other, is_answered)| other.worker == *worker && !is_answered);
        ensure!(!overtakes, OneResultPerJob, "the result of job {job} overtakes another of its worker's");
        let is_possible = match status {
            JobStatus::Done => !traps(args) && self.could_return(*job, *worker, body),
            JobStatus::Failed => traps(args),
            JobStatus::TimedOut => false,
            JobStatus::Cancelled => *job <= self.cancelled_through,
            JobStatus::Unavailable => true,
        };
        ensure!(is_possible, OneResultPerJob, "job {job} cannot have ended as {status:?}, with {body:?}");
        let worker = *worker;
        if let (JobStatus::Done, Ok(WorkerState { since, .. })) = (status, wire::decode(body)) {
            let before = std::mem::replace(&mut self.since[usize::from(worker)], since);
            let chain_begins =
                self.jobs[..=place].iter().rposition(|(it, _)| it.worker == worker && !it.continues);
            let is_strict = self.strict_after.is_some_and(|it| chain_begins >= Some(it.0 as usize));
            ensure!(
                !is_strict || since == *job || since == before,
                OneResultPerJob,
                "job {job} ran on the state from job {since} on, and the one before it on that from job {before} on"
            );
        }
        Ok(())
    }

    /// The state must be that of an unbroken part of the job's own chain.
    fn could_return(&self, job: Seq, worker: u8, body: &Bytes) -> bool {
        let state = wire::decode::<WorkerState>(body).ok().filter(|it| (Seq(1)..=job).contains(&it.since));
        state.is_some_and(|WorkerState { since, digest }| {
            let all = self.jobs[since.0 as usize - 1..job.0 as usize].iter().map(|(it, _)| it);
            let own = all.filter(|it| it.worker == worker);
            own.clone().skip(1).all(|it| it.continues)
                && own.fold(Digest::default(), |digest, it| digest.chain(&it.args)) == digest
        })
    }
}
