//! A copy's instance, and what each job does to it.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use statite_membrane::{Finish, Wasm};
use statite_protocol::{Batch, CopyId, CopyReport, Divergence, Entry, Input, Machine, Ran, SessionId, Usage};
use statite_sys::give_way;

use super::cut::Progress;
use super::speed::{Governor, Stopwatch};
use super::{Job, Signs};
use crate::context::Context;

pub(super) struct Runner {
    pub context: Arc<Context>,
    pub session: SessionId,
    pub signs: Arc<Signs>,
    copy: CopyId,
    governor: Governor,
    /// `None` before the copy is built, and once it has failed.
    machine: Option<Box<Machine<Wasm>>>,
}

impl Runner {
    pub fn new(context: Arc<Context>, session: SessionId, copy: CopyId) -> Self {
        let (signs, governor) = Default::default();
        Self { context, session, signs, copy, governor, machine: None }
    }

    /// Returns what to tell the protocol.
    pub fn perform(&mut self, job: Job) -> Option<Input> {
        let report = match job {
            Job::Free => self.machine.take().and(None),
            _ if self.is_discarded() => None,
            Job::Build(blueprint) => Some(self.adopt(self.build(blueprint))),
            job => self.machine.take().and_then(|machine| self.perform_on(machine, job)),
        };
        report.filter(|_| !self.is_discarded()).map(|report| Input::Copy {
            session: self.session,
            copy: self.copy,
            report,
        })
    }

    fn perform_on(&mut self, mut machine: Box<Machine<Wasm>>, job: Job) -> Option<CopyReport> {
        let report = match job {
            Job::Run(batch) => match self.run(&mut machine, batch) {
                // The instance is half changed, so nothing more may be run on it or cut from it.
                (ran, usage) if ran.outcome.unfinished_turn().is_some() => {
                    return Some(CopyReport::Ran { ran, usage });
                }
                (ran, usage) => Some(CopyReport::Ran { ran, usage }),
            },
            Job::Replay { entries, eager } => match self.replay(&mut machine, &entries, eager) {
                Ok(report) => Some(report),
                Err(divergence) => return Some(CopyReport::Diverged(divergence)),
            },
            Job::Leap { donor } => return Some(self.adopt(self.leap(*machine, donor))),
            Job::BeginCut(reply) => reply.send(self.stop_for_cut(|| machine.app.begin_cut())).ok().and(None),
            Job::FinishCut(cut, reply) => {
                let progress = self.stop_for_cut(|| match machine.app.finish_cut(cut) {
                    Finish::Done(image) => Progress::Done(machine.bookmark.clone().into(), image),
                    Finish::Again(cut) => Progress::Again(cut),
                    Finish::Foreign => Progress::Overtaken,
                    Finish::Failed => Progress::Failed,
                });
                reply.send(progress).ok().and(None)
            }
            Job::Build(_) | Job::Free => unreachable!("these need no instance"),
        };
        self.machine = Some(machine);
        report
    }

    fn adopt(&mut self, built: Result<Machine<Wasm>, String>) -> CopyReport {
        built.map_or_else(CopyReport::Failed, |machine| {
            let bookmark = &self.machine.insert(Box::new(machine)).bookmark;
            CopyReport::Ready { position: bookmark.position, ledger: bookmark.ledger.clone().into() }
        })
    }

    fn run(&mut self, machine: &mut Machine<Wasm>, batch: Batch) -> (Ran, Usage) {
        let work = Stopwatch::start();
        let ran = machine.run(batch);
        self.context.metrics.turns_run.inc_by(ran.outcome.turns.into());
        let usage = self.usage(work, ran.outcome.turns, machine);
        (ran, usage)
    }

    fn replay(
        &mut self,
        machine: &mut Machine<Wasm>,
        entries: &[Entry],
        eager: bool,
    ) -> Result<CopyReport, Divergence> {
        let work = Stopwatch::start();
        let mut outcomes = Vec::with_capacity(entries.len());
        for entry in entries.iter().take_while(|_| !self.is_discarded()) {
            outcomes.push(machine.replay(entry)?);
            if !eager {
                give_way();
            }
        }
        let turns: u32 = outcomes.iter().map(|done| done.turns).sum();
        self.context.metrics.turns_replayed.inc_by(turns.into());
        let usage = self.usage(work, turns, machine);
        Ok(CopyReport::Replayed { outcomes, usage })
    }

    /// Measured on the clock, so that a host whose processors are overbooked counts as slow.
    fn usage(&mut self, work: Stopwatch, turns: u32, machine: &Machine<Wasm>) -> Usage {
        let environment = &self.context.environment;
        self.governor.stretch(work, environment.speed(), environment.least_turn_time() * turns);
        let busy = work.began.elapsed();
        self.context.metrics.app_seconds.inc_by(busy.as_secs_f64());
        let state_bytes = machine.app.memory_len() as u64;
        self.signs.state_bytes.store(state_bytes, Ordering::Relaxed);
        Usage { busy, state_bytes }
    }

    fn stop_for_cut<T>(&self, step: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let result = step();
        self.context.metrics.cut_stop_seconds.observe(began.elapsed().as_secs_f64());
        result
    }

    /// Waits for state from another host, declining cuts meanwhile.
    pub fn fetch<T>(&self, wait: impl FnOnce() -> T) -> T {
        self.signs.fetching.store(true, Ordering::Relaxed);
        let fetched = wait();
        self.signs.fetching.store(false, Ordering::Relaxed);
        fetched
    }

    pub fn is_discarded(&self) -> bool {
        self.signs.discarded.load(Ordering::Relaxed)
    }
}
