//! Carries out one worker's orders. It makes and frees instances, writes their logs and reports to the live thread, and
//! leaves only the app's own code to the job's thread.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, select, unbounded};
use statite_membrane::{JobFailure, Program, Worker};
use statite_protocol::{
    BundleHash, Input, JobResult, JobRun, JobStatus, PreviousJob, WorkerId, WorkerOrder, WorkerProgress,
    WorkerReport,
};
use statite_sys::IdleThread;

use super::bindings::{InstanceStatus, LogLine, WorkerBindings};
use super::memory::{Reservation, WorkerMemory};
use crate::bundles;
use crate::dependencies::Dependencies;
use crate::telemetry::JobPurpose;

/// How often it reports on a job, and looks whether copies need the worker's memory.
const CHECK_EVERY: Duration = Duration::from_millis(250);

pub(super) struct Supervisor {
    id: WorkerId,
    orders: Receiver<WorkerOrder>,
    dependencies: Arc<Dependencies>,
    memory: Arc<WorkerMemory>,
    thread: IdleThread,
    lines: (Sender<LogLine>, Receiver<LogLine>),
    /// `None` while the job's thread has it.
    instance: Option<Instance>,
    /// The processor time of the job's thread that has been counted, and the jobs' part that has not been reported.
    counted: Duration,
    unreported: Duration,
}

struct Instance {
    worker: Box<Worker>,
    status: Arc<InstanceStatus>,
}

impl Supervisor {
    pub fn new(
        id: WorkerId,
        orders: Receiver<WorkerOrder>,
        dependencies: Arc<Dependencies>,
        memory: Arc<WorkerMemory>,
    ) -> Self {
        let (instance, counted, unreported) = Default::default();
        let (thread, lines) = (IdleThread::start("job"), unbounded());
        Self { id, orders, dependencies, memory, thread, lines, instance, counted, unreported }
    }

    pub fn serve(mut self) {
        loop {
            let order = self.orders.recv_timeout(CHECK_EVERY);
            self.memory.set_room(self.dependencies.memory.room_for_workers());
            self.instance
                .take_if(|it| it.status.is_discarded.load(Relaxed) || it.status.memory.release_if_needed());
            match order {
                Ok(order) => {
                    let progress = self.carry_out(order);
                    // A job that was cut short has not failed, and whoever is the source next runs it again.
                    if self.is_stopped() {
                        return;
                    }
                    self.report(self.instance.as_ref().map_or(0, |it| it.status.memory.bytes()), progress);
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    fn carry_out(&mut self, WorkerOrder { bundle, run, .. }: WorkerOrder) -> WorkerProgress {
        let instance = match self.instance.take() {
            Some(instance) => Ok(instance),
            None if run.as_ref().is_some_and(|it| it.previous == PreviousJob::Ran) => {
                return WorkerProgress::RanNothing;
            }
            None => self.start(bundle),
        };
        let Some(run @ JobRun { job, is_warm_up, .. }) = run else {
            // If the start has failed, the first job tries it again, and has the reason for its result.
            self.instance = instance.ok();
            return WorkerProgress::RanNothing;
        };
        let purpose = if is_warm_up { JobPurpose::WarmUp } else { JobPurpose::Result };
        let (status, body) =
            match instance.and_then(|it| self.call(it, purpose, move |worker| worker.run(&run))) {
                Ok((instance, body)) => {
                    self.instance = Some(instance);
                    (JobStatus::Done, body)
                }
                Err(JobFailure { status, why }) => (status, why.into()),
            };
        if !is_warm_up && !self.is_stopped() {
            self.dependencies.telemetry.metrics.jobs.count(status);
        }
        WorkerProgress::Ran(JobResult::new(job, status, body))
    }

    /// Only for use during an order, when no other can be waiting.
    fn is_stopped(&self) -> bool {
        self.orders.try_recv().is_err_and(|error| error.is_disconnected())
    }

    fn start(&mut self, bundle: BundleHash) -> Result<Instance, JobFailure> {
        let dependencies = self.dependencies.clone();
        let program = match Program::in_memory(bundle, dependencies.engine) {
            Some(program) => program,
            None => {
                bundles::load(&dependencies, bundle, std::iter::empty(), statite_protocol::Growth::Committed)
                    .map_err(|error| JobFailure::unavailable(error.to_string()))?
            }
        };
        let memory = Reservation::new(self.memory.clone());
        let status = Arc::new(InstanceStatus { memory, is_discarded: false.into() });
        let bindings = WorkerBindings { dependencies, status: status.clone(), lines: self.lines.0.clone() };
        let worker = Box::new(Worker::new(&program, self.id.number, Box::new(bindings))?);
        self.call(Instance { worker, status }, JobPurpose::Start, Worker::start)
            .map(|(instance, ())| instance)
    }

    /// Has the job's thread run the app's code, and watches over it meanwhile. An instance that fails is freed.
    fn call<T: Send + 'static>(
        &mut self,
        Instance { mut worker, status }: Instance,
        purpose: JobPurpose,
        code: impl FnOnce(&mut Worker) -> Result<T, JobFailure> + Send + 'static,
    ) -> Result<(Instance, T), JobFailure> {
        let (sender, ended) = crossbeam_channel::bounded(1);
        self.thread.run(move || _ = sender.send((code(&mut worker), worker)));
        let ended = loop {
            select! {
                recv(ended) -> ended => break ended,
                // No order comes during another, so the worker has been stopped.
                recv(self.orders) -> _ => {
                    status.is_discarded.store(true, Relaxed);
                    break ended.recv();
                }
                default(CHECK_EVERY) => self.check(&status, purpose),
            }
        };
        let (outcome, worker) = ended.expect("the job's thread runs all that it is given");
        self.account(purpose);
        outcome.map(|value| (Instance { worker, status }, value))
    }

    fn check(&mut self, status: &InstanceStatus, purpose: JobPurpose) {
        self.memory.set_room(self.dependencies.memory.room_for_workers());
        status.is_discarded.fetch_or(status.memory.release_if_needed(), Relaxed);
        let is_starved = self.account(purpose) < CHECK_EVERY / 2;
        self.report(status.memory.bytes(), WorkerProgress::Busy { is_starved });
    }

    /// Writes what the job's thread has logged since the last call, and counts and returns its processor time.
    fn account(&mut self, purpose: JobPurpose) -> Duration {
        let telemetry = &self.dependencies.telemetry;
        self.lines.1.try_iter().for_each(|(level, line)| telemetry.app_log(self.id.session, level, &line));
        let running = self.thread.time_run().saturating_sub(self.counted);
        self.counted += running;
        self.unreported += if purpose == JobPurpose::Start { Duration::ZERO } else { running };
        telemetry.metrics.jobs.add_time(purpose, running);
        running
    }

    fn report(&mut self, memory_bytes: u64, progress: WorkerProgress) {
        let running = std::mem::take(&mut self.unreported);
        let report = WorkerReport { worker: self.id, running, memory_bytes, progress };
        self.dependencies.mailbox.input(Input::Worker { session: self.id.session, report: Box::new(report) });
    }
}
