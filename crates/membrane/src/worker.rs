//! An instance of an app's module that runs its jobs. It shares nothing with the session's own instance, is never
//! recorded or moved, and can emit nothing.

use std::{mem, sync::Arc, time::Duration};

use bytes::Bytes;
use statite_protocol::{JobRun, JobStatus, PreviousJob};
use wasmtime::{Memory, Store};

use crate::{
    Bindings, Program, WorkerLimits,
    failure::{Failure, explain},
    instance::Instance,
    load::names,
    membrane::{Membrane, Turn},
    region::holder,
    stack::Stack,
    state::State,
    time_limit::{Ticker, TimeLimit},
    wasm::{initial_memory, new_store},
};

/// The bits of `statite_job_run`'s first parameter.
const WARM_UP: u32 = 1;
const LOST_STATE: u32 = 2;

pub struct Worker {
    store: Store<Membrane>,
    instance: Instance,
    memory: Memory,
    stack: Stack,
    name: String,
    limits: WorkerLimits,
    _ticker: Ticker,
}

/// What a membrane has only if it is a worker's.
pub(crate) struct InWorker {
    pub memory_limit: u64,
    /// During a job, what it has returned so far.
    pub result: Option<Vec<u8>>,
}

/// A worker that has given one must not be used again.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{why}")]
pub struct JobFailure {
    pub status: JobStatus,
    pub why: String,
}

impl JobFailure {
    pub fn unavailable(why: impl ToString) -> Self {
        Self { status: JobStatus::Unavailable, why: why.to_string() }
    }
}

impl Worker {
    /// The manifest's worker with this place in the order of names. None of its code has run yet.
    pub fn new(program: &Arc<Program>, number: u8, bindings: Box<dyn Bindings>) -> Result<Self, JobFailure> {
        let mut workers = program.bundle().manifest().workers.iter();
        let (name, limits) = workers
            .nth(number.into())
            .ok_or_else(|| JobFailure::unavailable("the app has no such worker"))?;
        let memory_limit = u64::from(limits.memory_mib) << 20;
        let instantiate = || {
            let mut store = new_store(program, State { started: true, ..State::default() }, bindings);
            store.data_mut().worker = Some(Box::new(InWorker { memory_limit, result: None }));
            store.data_mut().reserve_memory(program.outline.summary.initial_memory as usize)?;
            let holder = holder(store.engine(), memory_limit.min(program.outline.declared_max_memory))?;
            let (memory, _) = initial_memory(program)?.lend(&mut store, &holder)?;
            store.data_mut().memory = Some(memory);
            let mut linker = program.linker.clone();
            linker.define(&store, names::MODULE, names::MEMORY, memory)?;
            let instance = Instance::new(&mut store, program, &linker, &program.plain)?;
            let (name, limits) = (name.clone(), limits.clone());
            wasmtime::Result::<_>::Ok(Self {
                store,
                instance,
                memory,
                stack: Stack::new()?,
                name,
                limits,
                _ticker: Ticker::join()?,
            })
        };
        instantiate().map_err(|error| JobFailure::unavailable(format!("cannot make the worker: {error:#}")))
    }

    pub fn memory_len(&self) -> usize {
        self.memory.data_size(&self.store)
    }

    /// Call it once, before any job.
    pub fn start(&mut self) -> Result<(), JobFailure> {
        let (name, limit) = (self.name.clone().into(), ("start_time", self.limits.start_time));
        let started = self.call(name, limit, Instance::start_worker);
        started.map_err(|it| JobFailure { why: format!("while starting the worker, {}", it.why), ..it })
    }

    pub fn run(&mut self, job: &JobRun) -> Result<Bytes, JobFailure> {
        let flags =
            WARM_UP * u32::from(job.is_warm_up) + LOST_STATE * u32::from(job.previous == PreviousJob::Lost);
        self.replace_result(Some(Vec::new()));
        let limit = ("job_time", self.limits.job_time);
        self.call(job.args.clone(), limit, |instance, store| instance.run_job(store, flags))?;
        Ok(self.replace_result(None).unwrap_or_default().into())
    }

    fn replace_result(&mut self, result: Option<Vec<u8>>) -> Option<Vec<u8>> {
        mem::replace(&mut self.store.data_mut().worker.as_mut()?.result, result)
    }

    /// `key` is the name of the time limit in the manifest.
    fn call(
        &mut self,
        payload: Bytes,
        (key, time): (&str, Duration),
        handler: impl FnOnce(&Instance, &mut Store<Membrane>) -> wasmtime::Result<()>,
    ) -> Result<(), JobFailure> {
        let Self { store, instance, stack, name, .. } = self;
        store.data_mut().tape.record();
        store.data_mut().turn = Turn { payload, time_limit: TimeLimit::of(time), ..Turn::default() };
        store.set_epoch_deadline(1);
        let outcome = stack.run(|| handler(instance, store));
        store.data_mut().end_line();
        let turn = mem::take(&mut store.data_mut().turn);
        outcome.map_err(|error| match (error.downcast_ref(), explain(&error, turn.refused_growth)) {
            (Some(Failure::TooSlow(_)), _) => JobFailure {
                status: JobStatus::TimedOut,
                why: format!("it ran for over {time:?}; do less, or raise `workers.{name}.{key}`"),
            },
            (Some(Failure::Discarded), _) => JobFailure::unavailable("the host needed the worker's memory"),
            (_, trap) if trap.depends_on_host => JobFailure::unavailable(trap.why),
            (_, trap) => JobFailure { status: JobStatus::Failed, why: trap.why },
        })
    }
}
