//! A host's workers. A job is run at once, and reported when its thread would have finished it.

use std::collections::BTreeMap;
use std::time::Duration;

use statite_protocol::{
    HostId, Input, JobRun, JobStatus, PreviousJob, SessionId, WorkerId, WorkerOrder, WorkerProgress,
    WorkerReport,
};

use crate::event::HostEvent;
use crate::jobs::{DECODER, WorkerState};
use crate::report::{Checked, ensure};
use crate::rng::ms;
use crate::world::World;

/// By session, and then by epoch and number.
pub type JobWorkers = BTreeMap<SessionId, BTreeMap<(u64, u8), JobWorker>>;

#[derive(Default)]
pub struct JobWorker {
    instance: Option<WorkerState>,
    busy_until: Duration,
}

impl JobWorker {
    fn carry_out(&mut self, run: Option<&JobRun>) -> WorkerProgress {
        if self.instance.is_none() && run.is_some_and(|it| it.previous == PreviousJob::Ran) {
            return WorkerProgress::RanNothing;
        }
        let instance = self.instance.get_or_insert_default();
        let Some(result) = run.map(|run| instance.run(run)) else { return WorkerProgress::RanNothing };
        self.instance.take_if(|_| result.status != JobStatus::Done);
        WorkerProgress::Ran(result)
    }
}

impl World {
    pub(super) fn order_worker(&mut self, id: HostId, order: WorkerOrder) -> Checked {
        let WorkerOrder { worker: worker_id @ WorkerId { session, epoch, number }, run, .. } = order;
        let longest = if number == DECODER { ms(8) } else { ms(self.rng.pick(&[50, 50, 300, 1_500])) };
        let (now, running) = (self.agenda.now(), self.rng.span(ms(1), longest));
        let (is_evicted, is_starved) = (self.rng.percent(1), self.rng.percent(1));
        let takes = running + if is_starved { ms(600) } else { Duration::ZERO };

        let Some(process) = self.process(id) else { return Ok(()) };
        let worker = process.job_workers.entry(session).or_default().entry((epoch, number)).or_default();
        ensure!(worker.busy_until <= now, Contract, "host {} gave an order to a worker that had one", id.0);
        worker.busy_until = now + takes;
        worker.instance.take_if(|_| is_evicted);
        let progress = worker.carry_out(run.as_ref());

        self.tally.count(match run {
            None => "workers started ahead of a fence",
            Some(_) if progress == WorkerProgress::RanNothing => "workers that had lost their instances",
            Some(JobRun { is_warm_up: true, .. }) => "jobs run to warm up",
            Some(JobRun { previous: PreviousJob::Lost, .. }) => "jobs told of lost state",
            Some(_) => "jobs run",
        });
        let starved = is_starved.then_some((ms(250), Duration::ZERO, WorkerProgress::Busy { is_starved }));
        for (delay, running, progress) in starved.into_iter().chain([(takes, running, progress)]) {
            let report =
                Box::new(WorkerReport { worker: worker_id, running, memory_bytes: 1 << 20, progress });
            self.later(id, delay, HostEvent::Input(Input::Worker { session, report }));
        }
        Ok(())
    }
}
