//! A live copy: the production [`Runner`] on a thread that takes virtual time.
//!
//! Jobs are carried out at once, and reported when the thread would have finished them. So a base may be cut ahead of
//! what the driver has been told, as it can be on a real host.

use std::collections::VecDeque;
use std::time::Duration;

use statite_protocol::{
    App, CopyId, CopyReport, CopySpec, Delta, HostId, Job, JobReport, Machine, Order, Origin, Runner, Usage,
};

/// Where the state that a copy waits for comes from. It takes no job until then.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Await {
    Disk,
    Fetch,
    DeltaSync,
}

/// What has become of a job.
pub enum Worked {
    Done(Box<JobReport>),
    /// The copy waits for this host's state, which [`LiveCopy::install`] gives it.
    AwaitsDonor(CopyId, HostId, Delta),
}

pub struct LiveCopy<A> {
    pub id: CopyId,
    pub runner: Runner<A>,
    /// It neither takes a job nor can be cut.
    pub is_in_long_turn: bool,
    /// When its thread will have finished the jobs that have been carried out.
    pub busy_until: Duration,
    pub jobs: VecDeque<Job>,
    awaits: Option<Await>,
    /// The job that it is doing or waiting in.
    job: u64,
    /// It has done no job since it was given its state.
    is_untouched: bool,
}

impl<A: App> LiveCopy<A> {
    pub fn new(spec: &CopySpec) -> Self {
        Self {
            id: spec.copy,
            runner: Runner::new(spec.session, spec.copy, spec.tag),
            is_in_long_turn: false,
            busy_until: Duration::ZERO,
            jobs: VecDeque::new(),
            awaits: Some(if spec.from == Origin::Fetch { Await::Fetch } else { Await::Disk }),
            job: 0,
            is_untouched: false,
        }
    }

    pub fn awaits(&self) -> Option<Await> {
        self.awaits
    }

    /// Its state, unless that is being patched or is in the middle of a turn.
    pub fn cut(&self) -> Option<&Machine<A>> {
        self.runner.machine().filter(|_| self.awaits.is_none() && !self.is_in_long_turn)
    }

    /// Ends a build or a delta sync.
    pub fn install(&mut self, machine: Result<Machine<A>, String>) -> JobReport {
        (self.awaits, self.is_untouched) = (None, true);
        self.runner.install(self.job, machine)
    }

    /// The next job, if the copy is free for it, and the app that will do it. Give the job to [`work`](Self::work).
    pub fn next_job(&mut self) -> Option<(Job, &mut A)> {
        self.cut()?;
        Some((self.jobs.pop_front()?, &mut self.runner.machine_mut()?.app))
    }

    /// `measure` says what a number of turns has cost.
    pub fn work(&mut self, Job { number, order }: Job, measure: impl FnOnce(&A, u32) -> Usage) -> Worked {
        self.job = number;
        let is_untouched = std::mem::take(&mut self.is_untouched);
        let report = match order {
            Order::Run(batch) => self.runner.run(number, batch, || true, measure),
            Order::Replay { entries, checks_void_through, .. } => {
                self.runner.replay(number, checks_void_through, entries.iter(), measure)
            }
            Order::DeltaSync { donor, by } => {
                assert!(
                    is_untouched || by == Delta::Pages,
                    "lines fit only the cut that they were found against"
                );
                self.awaits = Some(Await::DeltaSync);
                return Worked::AwaitsDonor(self.id, donor, by);
            }
        };
        Worked::Done(Box::new(report.expect("a copy that is free for a job has an instance")))
    }

    /// Gives the thread the time for a job, or `otherwise` if that ran no turns. Returns when the job begins.
    pub fn take_time(&mut self, now: Duration, report: &CopyReport, otherwise: Duration) -> Duration {
        let begins = self.busy_until.max(now);
        self.busy_until = match report {
            CopyReport::Ran { usage, .. } | CopyReport::Replayed { usage, .. } => begins + usage.busy,
            _ => begins + otherwise,
        };
        begins
    }
}
