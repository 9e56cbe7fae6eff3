//! Live copies. Each has a queue of jobs, which threads of two pools take one at a time: one pool
//! for what a client is waiting on, and one for the rest. The live thread only queues.

mod bindings;
mod build;
mod cut;
mod donors;
mod pool;
mod runner;
mod speed;
mod turnstile;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use parking_lot::Mutex;
use statite_membrane::Cut;
use statite_protocol::{Batch, CopyId, Entry, HostId, SessionId};
use statite_sys::Slices;

pub(crate) use self::build::{Blueprint, Seed, restore};
pub(crate) use self::cut::Cutter;
use self::cut::Progress;
pub(crate) use self::donors::Donors;
use self::pool::{Pool, Task, Temper};
use self::runner::Runner;
use self::turnstile::Turnstile;
use crate::context::Context;
use crate::threads::Spawner;

/// What is expected of a job that waits for a disk or another host.
const LONG: Duration = Duration::from_secs(1);

/// A few keep a disk busy. With more, all would end together at the last moment, and none could be
/// replaying meanwhile.
const LOADS_AT_ONCE: usize = 4;

pub(crate) struct Pools {
    urgent: Arc<Pool>,
    background: Arc<Pool>,
    /// Admits copies that load a base from this host's disk.
    loading: Turnstile,
}

impl Pools {
    pub fn new(spawner: &Spawner) -> Self {
        let urgent = Temper { name: "run", slices: Slices::Short, patience: Duration::from_micros(250) };
        let background = Temper { name: "replay", slices: Slices::Long, patience: Duration::from_millis(4) };
        Self {
            urgent: Pool::new(urgent, spawner),
            background: Pool::new(background, spawner),
            loading: Turnstile::new(LOADS_AT_ONCE),
        }
    }

    /// Sees to it that the jobs given so far are done. A job that overran is made up for here too.
    pub fn rouse(&self) {
        self.urgent.rouse();
        self.background.rouse();
    }
}

/// What a copy does, one at a time and in order.
pub(crate) enum Job {
    Build(Blueprint),
    Run(Batch),
    Replay {
        entries: Vec<Entry>,
        eager: bool,
    },
    Leap {
        donor: HostId,
    },
    BeginCut(Sender<Cut>),
    FinishCut(Cut, Sender<Progress>),
    /// Freeing an instance takes milliseconds, so it is a job too.
    Free,
}

impl Job {
    /// For turns: which of [`Agenda::pace`] applies, and how many times.
    fn size(&self) -> Option<(usize, u32)> {
        match self {
            Self::Run(batch) => Some((0, batch.events.len().max(1) as u32)),
            Self::Replay { entries, .. } => Some((1, entries.len().max(1) as u32)),
            _ => None,
        }
    }
}

#[derive(Default)]
struct Agenda {
    /// Bounded by the protocol, which waits for reports, and by one job for each cut.
    jobs: VecDeque<Job>,
    /// The copy is in a pool's queue, or being worked on.
    scheduled: bool,
    /// How long running an event and replaying an entry have lately taken.
    pace: [Duration; 2],
}

struct Shared {
    context: Arc<Context>,
    agenda: Mutex<Agenda>,
    runner: Mutex<Runner>,
    signs: Arc<Signs>,
}

/// What can be known of a copy without waiting for the job that it is doing.
#[derive(Default)]
struct Signs {
    /// The copy is waiting for another host's state.
    fetching: AtomicBool,
    discarded: AtomicBool,
    state_bytes: AtomicU64,
}

impl Shared {
    fn give(self: &Arc<Self>, job: Job) {
        let mut agenda = self.agenda.lock();
        agenda.jobs.push_back(job);
        if !agenda.scheduled {
            self.schedule(&mut agenda);
        }
    }

    fn schedule(self: &Arc<Self>, agenda: &mut Agenda) {
        agenda.scheduled = !agenda.jobs.is_empty();
        let Some(job) = agenda.jobs.front() else { return };
        let Pools { urgent, background, .. } = &self.context.pools;
        let expected = job.size().map(|(kind, count)| agenda.pace[kind] * count);
        let (pool, expected) = match job {
            Job::Replay { eager: false, .. } => (background, expected),
            Job::Build(_) | Job::Leap { .. } | Job::Free => (background, Some(LONG)),
            Job::Run(_) | Job::Replay { .. } | Job::BeginCut(_) | Job::FinishCut(..) => (urgent, expected),
        };
        pool.push(self.clone(), expected.unwrap_or_default());
    }
}

impl Task for Shared {
    fn work(self: Arc<Self>) {
        let Some(job) = self.agenda.lock().jobs.pop_front() else { return };
        let (size, began) = (job.size(), Instant::now());
        let report = self.runner.lock().perform(job);
        let took = began.elapsed();
        // Before the next job is scheduled, or another thread could overtake this report with its own.
        report.into_iter().for_each(|report| self.context.mailbox.input(report));

        let mut agenda = self.agenda.lock();
        if let Some((kind, count)) = size {
            // One long turn, such as the first, must not be expected again for long.
            let latest = took / count;
            agenda.pace[kind] = ((agenda.pace[kind] * 3 + latest) / 4).min(latest * 2);
        }
        self.schedule(&mut agenda);
        let more = agenda.scheduled;
        drop(agenda);
        if more {
            self.context.pools.rouse();
        }
    }
}

/// Dropping this discards the copy.
pub(crate) struct LiveCopy {
    pub id: CopyId,
    session: SessionId,
    shared: Arc<Shared>,
}

impl LiveCopy {
    /// The session's earlier copy must have been dropped.
    pub fn start(context: &Arc<Context>, blueprint: Blueprint) -> Self {
        let (id, session) = (blueprint.copy, blueprint.session);
        let runner = Runner::new(context.clone(), session, id);
        let signs = runner.signs.clone();
        let shared =
            Shared { context: context.clone(), agenda: Mutex::default(), runner: runner.into(), signs };
        let copy = Self { id, session, shared: Arc::new(shared) };
        copy.give(Job::Build(blueprint));
        context.donors.cutters.lock().insert(session, copy.cutter());
        copy
    }

    /// The job waits for [`Pools::rouse`].
    pub fn give(&self, job: Job) {
        self.shared.give(job);
    }

    pub fn cutter(&self) -> Cutter {
        Cutter(Arc::<Shared>::downgrade(&self.shared))
    }
}

impl Drop for LiveCopy {
    fn drop(&mut self) {
        self.shared.context.donors.cutters.lock().remove(&self.session);
        self.shared.signs.discarded.store(true, Ordering::Relaxed);
        self.give(Job::Free);
        self.shared.context.pools.rouse();
    }
}
