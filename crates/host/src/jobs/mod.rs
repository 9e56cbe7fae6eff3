//! The workers that run apps' jobs. Each has two threads: one that runs the app's code when a core has nothing else to
//! do, and a [`supervisor`] of ordinary priority for everything that other threads could come to wait for.

mod bindings;
mod memory;
mod supervisor;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use crossbeam_channel::Sender;
use statite_protocol::{SessionId, WorkerId, WorkerOrder};

use self::memory::WorkerMemory;
use self::supervisor::Supervisor;
use crate::dependencies::Dependencies;

pub(crate) struct Workers {
    dependencies: Arc<Dependencies>,
    memory: Arc<WorkerMemory>,
    /// By epoch and number. A worker ends when its sender is dropped, even in the middle of a job.
    sessions: HashMap<SessionId, BTreeMap<(u64, u8), Sender<WorkerOrder>>>,
}

impl Workers {
    pub fn new(dependencies: Arc<Dependencies>) -> Self {
        let memory = Arc::new(WorkerMemory::new(dependencies.telemetry.metrics.jobs.worker_bytes.clone()));
        Self { dependencies, memory, sessions: HashMap::new() }
    }

    pub fn order(&mut self, order: WorkerOrder) {
        let id @ WorkerId { session, epoch, number } = order.worker;
        let workers = self.sessions.entry(session).or_default();
        workers.retain(|&(other, _), _| other == epoch);
        let orders = workers.entry((epoch, number)).or_insert_with(|| {
            let (sender, orders) = crossbeam_channel::unbounded();
            let (dependencies, memory) = (self.dependencies.clone(), self.memory.clone());
            statite_sys::spawn("job-supervisor", move || {
                Supervisor::new(id, orders, dependencies, memory).serve()
            });
            sender
        });
        orders.send(order).expect("a supervisor lasts as long as its sender");
    }

    pub fn stop(&mut self, session: SessionId) {
        self.sessions.remove(&session);
    }
}
