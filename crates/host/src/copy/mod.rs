//! Live copies. Each has a thread of its own, which makes, runs and frees its instance.

mod bindings;
mod build;
mod cut;
mod donors;
mod runner;
mod speed;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crossbeam_channel::Sender;
use statite_membrane::Cut;
use statite_protocol::{Batch, CopyId, Entry, HostId, SessionId};

pub(crate) use self::build::{Blueprint, Seed, restore};
pub(crate) use self::cut::Cutter;
use self::cut::Progress;
pub(crate) use self::donors::Donors;
use self::runner::Runner;
use crate::context::Context;

/// What a copy's thread does, one at a time and in order.
pub(crate) enum Job {
    Run(Batch),
    Replay(Vec<Entry>),
    Leap { donor: HostId },
    BeginCut(Sender<Cut>),
    FinishCut(Cut, Sender<Progress>),
    Stop,
}

/// Dropping this discards the copy.
pub(crate) struct LiveCopy {
    pub id: CopyId,
    session: SessionId,
    /// Bounded by the protocol, which waits for reports, and by one job for each cut.
    jobs: Sender<Job>,
    fetching: Arc<AtomicBool>,
    discarded: Arc<AtomicBool>,
    context: Arc<Context>,
}

impl LiveCopy {
    /// The session's earlier copy must have been dropped.
    pub fn start(context: &Arc<Context>, blueprint: Blueprint) -> Self {
        let (jobs, queue) = crossbeam_channel::unbounded();
        let (id, session, discarded) = (blueprint.copy, blueprint.session, Arc::default());
        let runner = Runner::new(context.clone(), session, id, Arc::clone(&discarded));
        let fetching = runner.fetching.clone();
        context.spawner.spawn("copy", move || runner.live(blueprint, &queue));
        let copy = Self { id, session, jobs, fetching, discarded, context: context.clone() };
        context.donors.cutters.lock().insert(session, copy.cutter());
        copy
    }

    pub fn give(&self, job: Job) {
        // A thread that has ended has reported why.
        let _ = self.jobs.send(job);
    }

    pub fn cutter(&self) -> Cutter {
        Cutter { jobs: self.jobs.clone(), fetching: self.fetching.clone() }
    }
}

impl Drop for LiveCopy {
    fn drop(&mut self) {
        self.context.donors.cutters.lock().remove(&self.session);
        self.discarded.store(true, Ordering::Relaxed);
        self.give(Job::Stop);
    }
}
