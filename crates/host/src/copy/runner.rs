//! A copy's thread.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use crossbeam_channel::Receiver;
use statite_membrane::{Finish, Wasm};
use statite_protocol::{Batch, CopyId, CopyReport, Entry, Input, Machine, SessionId, Usage};

use super::cut::Progress;
use super::speed::Governor;
use super::{Blueprint, Job};
use crate::context::Context;

pub(super) struct Runner {
    pub context: Arc<Context>,
    pub session: SessionId,
    pub fetching: Arc<AtomicBool>,
    copy: CopyId,
    discarded: Arc<AtomicBool>,
    governor: Governor,
}

/// The report with which a copy ends.
type LastWords = Box<CopyReport>;

impl Runner {
    pub fn new(context: Arc<Context>, session: SessionId, copy: CopyId, discarded: Arc<AtomicBool>) -> Self {
        Self { context, session, fetching: Arc::default(), copy, discarded, governor: Governor::default() }
    }

    pub fn live(mut self, blueprint: Blueprint, jobs: &Receiver<Job>) {
        if let Err(last_words) = self.work(blueprint, jobs) {
            self.report(*last_words);
        }
    }

    fn work(&mut self, blueprint: Blueprint, jobs: &Receiver<Job>) -> Result<(), LastWords> {
        let mut machine = self.announce(self.build(blueprint))?;
        for job in jobs {
            match job {
                _ if self.is_discarded() => break,
                Job::Stop => break,
                Job::Run(batch) => self.run(&mut machine, batch),
                Job::Replay(entries) => self.replay(&mut machine, &entries)?,
                Job::Leap { donor } => machine = self.announce(self.leap(machine, donor))?,
                Job::BeginCut(reply) => _ = reply.send(self.stop_for_cut(|| machine.app.begin_cut())),
                // A leap has replaced the state that it was copying. With no reply, the cut fails.
                Job::FinishCut(cut, _) if !machine.app.began(&cut) => {}
                Job::FinishCut(cut, reply) => {
                    let _ = reply.send(self.stop_for_cut(|| match machine.app.finish_cut(cut) {
                        Finish::Done(image) => Progress::Done(machine.bookmark.clone(), image),
                        Finish::Again(cut) => Progress::Again(cut),
                    }));
                }
            }
        }
        Ok(())
    }

    fn announce(&self, built: Result<Machine<Wasm>, String>) -> Result<Machine<Wasm>, LastWords> {
        let machine = built.map_err(CopyReport::Failed)?;
        let bookmark = &machine.bookmark;
        self.report(CopyReport::Ready { position: bookmark.position, ledger: bookmark.ledger.clone() });
        Ok(machine)
    }

    fn run(&mut self, machine: &mut Machine<Wasm>, batch: Batch) {
        let began = Instant::now();
        let ran = machine.run(batch);
        self.context.metrics.turns_run.inc_by(ran.outcome.turns.into());
        let usage = self.usage(began, machine);
        self.report(CopyReport::Ran { ran, usage });
    }

    fn replay(&mut self, machine: &mut Machine<Wasm>, entries: &[Entry]) -> Result<(), LastWords> {
        let began = Instant::now();
        let wanted = entries.iter().take_while(|_| !self.is_discarded());
        let outcomes: Vec<_> = wanted
            .map(|entry| machine.replay(entry))
            .collect::<Result<_, _>>()
            .map_err(CopyReport::Diverged)?;
        self.context.metrics.turns_replayed.inc_by(outcomes.iter().map(|done| u64::from(done.turns)).sum());
        let usage = self.usage(began, machine);
        self.report(CopyReport::Replayed { outcomes, usage });
        Ok(())
    }

    /// Measured on the clock, so that a host whose processors are overbooked counts as slow.
    fn usage(&mut self, began: Instant, machine: &Machine<Wasm>) -> Usage {
        self.governor.stretch(began.elapsed(), self.context.environment.speed());
        let busy = began.elapsed();
        self.context.metrics.app_seconds.inc_by(busy.as_secs_f64());
        Usage { busy, state_bytes: machine.app.memory_len() as u64 }
    }

    fn stop_for_cut<T>(&self, step: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let result = step();
        self.context.metrics.cut_stop_seconds.observe(began.elapsed().as_secs_f64());
        result
    }

    /// Waits for state from another host, declining cuts meanwhile.
    pub fn fetch<T>(&self, wait: impl FnOnce() -> T) -> T {
        self.fetching.store(true, Ordering::Relaxed);
        let fetched = wait();
        self.fetching.store(false, Ordering::Relaxed);
        fetched
    }

    pub fn is_discarded(&self) -> bool {
        self.discarded.load(Ordering::Relaxed)
    }

    fn report(&self, report: CopyReport) {
        if !self.is_discarded() {
            self.context.mailbox.input(Input::Copy { session: self.session, copy: self.copy, report });
        }
    }
}
