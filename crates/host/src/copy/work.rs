//! The work that is queued for a copy.

use std::sync::atomic::{AtomicBool, AtomicU64};

use crossbeam_channel::{Receiver, Sender};
use statite_membrane::{Cut, Image, Lines};
use statite_protocol::{BaseMetadata, Batch, CopySpec, Job, Order, Position};
use statite_transfer::Fetched;

use super::cut::LateCut;

/// A copy does these one at a time and in order. `Job` comes from the driver, and the others from the host itself.
pub(crate) enum Work {
    Build(CopySpec, InitialState),
    Job(Job),
    BeginCut(Sender<Cut>),
    FinishCut(Cut, Sender<CutProgress>),
    /// Takes a whole image, for a cut that gave up waiting.
    LateCut,
    /// Freeing an instance takes milliseconds, so the live thread must not do it.
    Free,
}

impl Work {
    pub fn order(&self) -> Option<&Order> {
        if let Self::Job(job) = self { Some(&job.order) } else { None }
    }

    /// Whether these are turns that a client or a fence is waiting for.
    pub fn is_awaited(&self) -> bool {
        matches!(
            self.order(),
            Some(Order::Replay { eager: true, .. } | Order::Run(Batch { is_backlog: false, .. }))
        )
    }

    /// For turns: 0 and the number of events to run, or 1 and the number of entries to replay.
    pub fn size(&self) -> Option<(usize, u32)> {
        match self.order()? {
            Order::Run(batch) => Some((0, batch.events.len().max(1) as u32)),
            Order::Replay { entries, .. } => Some((1, entries.len().max(1) as u32)),
            Order::DeltaSync { .. } => None,
        }
    }
}

pub(crate) enum InitialState {
    Genesis,
    Base(Position),
    /// Closed without a message if the fetch fails.
    Fetch(Receiver<Fetched>),
}

pub(crate) enum CutProgress {
    Done(Box<BaseMetadata>, Image, Option<Lines>),
    Again(Cut),
    /// A delta sync has replaced the state that was being copied.
    Replaced,
    /// A turn has failed, so the state is not that of any position in the log.
    Failed,
}

/// The part of a copy's state that can be read while a job is running.
#[derive(Default)]
pub(super) struct CopyStatus {
    /// The copy is waiting for another host's state.
    pub fetching: AtomicBool,
    pub discarded: AtomicBool,
    pub state_bytes: AtomicU64,
    /// What it counts for in the host's [`MemoryBudget`](super::MemoryBudget).
    pub charged_bytes: AtomicU64,
    pub ledger_bytes: AtomicU64,
    /// What it holds besides, during an upgrade.
    pub borrowed_bytes: AtomicU64,
    /// The most that it has been refused for state that is committed, or zero.
    pub refused_bytes: AtomicU64,
    /// Its present job has found no memory for its app's assets, or the machine has none for its base.
    pub lacks_memory: AtomicBool,
    /// The base that it was to be built from has failed its checks.
    pub has_corrupt_base: AtomicBool,
    pub late_cut: LateCut,
}
