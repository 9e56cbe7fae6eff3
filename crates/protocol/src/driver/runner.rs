//! Holds a copy's instance, and carries out the jobs that the driver sends to it.

use crate::{App, Batch, CopyId, CopyReport, Entry, JobReport, Machine, SessionId, Usage};

/// It may be on any thread, but must be given its jobs one at a time and in order. Each yields one report, until the
/// instance is lost. The reports may then travel in any order.
pub struct Runner<A> {
    session: SessionId,
    copy: CopyId,
    tag: u64,
    /// `None` until the copy is built, during a delta sync, and once its state is invalid.
    machine: Option<Box<Machine<A>>>,
    next_job: u64,
}

impl<A: App> Runner<A> {
    pub fn new(session: SessionId, copy: CopyId, tag: u64) -> Self {
        Self { session, copy, tag, machine: None, next_job: 0 }
    }

    /// The instance, if its state is that of some position in the log.
    pub fn machine(&self) -> Option<&Machine<A>> {
        self.machine.as_deref()
    }

    pub fn machine_mut(&mut self) -> Option<&mut Machine<A>> {
        self.machine.as_deref_mut()
    }

    /// Gives the instance up, to be freed, or to be patched by a delta sync and then installed again.
    pub fn take_machine(&mut self) -> Option<Machine<A>> {
        self.machine.take().map(|machine| *machine)
    }

    /// Ends the build, which is job 0, or a delta sync.
    pub fn install(&mut self, job: u64, built: Result<Machine<A>, String>) -> JobReport {
        self.machine = None;
        let report = built.map_or_else(CopyReport::Failed, |machine| {
            let base_metadata = &mut self.machine.insert(Box::new(machine)).base_metadata;
            base_metadata.provenance.note_load(self.tag, base_metadata.position.index);
            CopyReport::Ready {
                position: base_metadata.position,
                ledger: base_metadata.ledger.clone().into(),
                provenance: base_metadata.provenance.clone(),
            }
        });
        self.report(job, report)
    }

    /// `measure` is told how many turns were run.
    pub fn run(
        &mut self,
        job: u64,
        batch: Batch,
        has_time: impl FnMut() -> bool,
        measure: impl FnOnce(&A, u32) -> Usage,
    ) -> Option<JobReport> {
        let machine = self.machine.as_mut()?;
        let ran = machine.run_while(batch, has_time);
        let usage = measure(&machine.app, ran.outcome.turns);
        machine.undo.on_usage(usage);
        self.machine.take_if(|_| ran.is_spoiled);
        Some(self.report(job, CopyReport::Ran { ran, usage }))
    }

    /// `entries` may stop early only if the copy has been dropped.
    pub fn replay<'a>(
        &mut self,
        job: u64,
        checks_void_through: crate::Index,
        entries: impl Iterator<Item = &'a Entry>,
        measure: impl FnOnce(&A, u32) -> Usage,
    ) -> Option<JobReport> {
        let machine = self.machine.as_mut()?;
        machine.checks_void_through = checks_void_through;
        let report = match entries.map(|entry| machine.replay(entry)).collect::<Result<Vec<_>, _>>() {
            Ok(outcomes) => {
                let usage = measure(&machine.app, outcomes.iter().map(|outcome| outcome.turns).sum());
                CopyReport::Replayed { outcomes, usage }
            }
            Err(divergence) => {
                let lacks_memory = self.machine.take()?.app.lacks_memory();
                match divergence.is_hosts_fault {
                    true if lacks_memory => {
                        CopyReport::LacksMemory { why: divergence.why, state_bytes: 0, ledger_bytes: 0 }
                    }
                    true => CopyReport::Failed(divergence.why),
                    false => CopyReport::Diverged(divergence),
                }
            }
        };
        Some(self.report(job, report))
    }

    fn report(&mut self, job: u64, report: CopyReport) -> JobReport {
        assert_eq!(job, self.next_job, "a copy's jobs are done in order");
        self.next_job += 1;
        JobReport { session: self.session, copy: self.copy, job, report }
    }
}
