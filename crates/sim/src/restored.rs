//! Sessions that begin from a save, which was made while jobs awaited their results and the app knew of its clients.

use statite_protocol::wire::{Request, State};
use statite_protocol::{
    Ancestor, BaseMetadata, Batch, ClientId, Digest, Entry, EntryKind, Event, HostId, JobResult, JobRun,
    JobStatus, LogEnd, Machine, NewJob, Owner, Position, PreviousJob, Seq, SessionId, SessionSpec, Step,
    Term,
};
use statite_simhost::Base as _;

use crate::app::{self, SimulatedApp};
use crate::host::Base;
use crate::jobs::WorkerState;
use crate::plan::Plan;
use crate::report::Checked;
use crate::rng::Rng;
use crate::world::World;

/// The original made no effects, so the sink starts as it does for a new session.
pub const ORIGINAL: Ancestor = Ancestor { session: SessionId([1; 16]), effects: Seq(0), term: Term(1) };

/// The session that is saved. It runs on one copy, without faults.
struct Original {
    machine: Machine<SimulatedApp>,
    log: Vec<Entry>,
    jobs: Vec<NewJob>,
}

impl Original {
    fn run(&mut self, event: Event) {
        let ran = self.machine.run(Batch {
            position: Position {
                term: ORIGINAL.term,
                index: self.machine.base_metadata.position.index.next(),
            },
            log_end: LogEnd::default(),
            host: HostId(0),
            upgrade: None,
            events: vec![event],
            notes: Vec::new(),
            most_bytes: usize::MAX,
            sent_ahead: false,
            is_backlog: false,
            holds_timers: true,
            sky_time: Default::default(),
            version: statite_protocol::ProtocolVersion::SEVEN,
        });
        for (step, _) in ran.outcome.steps() {
            if let Step::Job(job) = step {
                self.jobs.push(NewJob::clone(job));
            }
        }
        self.log.push(Entry { position: ran.outcome.position, kind: EntryKind::Turns, data: ran.data });
    }

    fn results(&self) -> Vec<JobResult> {
        let mut workers = [None; 2];
        let run = |(job, number): (&NewJob, u64)| {
            let instance: &mut Option<WorkerState> = &mut workers[usize::from(job.worker)];
            let previous =
                if job.continues && instance.is_some() { PreviousJob::Ran } else { PreviousJob::Lost };
            let run = JobRun { job: Seq(number), args: job.args.clone(), previous, is_warm_up: false };
            let result = instance.get_or_insert_default().run(&run);
            instance.take_if(|_| result.status != JobStatus::Done);
            result
        };
        self.jobs.iter().zip(1..).map(run).collect()
    }
}

/// The original's log, and the base that its save is restored as. It has had one client more than the plan, which never
/// comes back.
fn save(plan: &Plan, spec: &SessionSpec) -> (Vec<Entry>, Base) {
    let rng = &mut Rng::new(Digest(plan.seed).chain(spec.name.as_bytes()).0);
    let machine = Machine::new(SimulatedApp::default(), BaseMetadata::default());
    let mut original = Original { machine, log: Vec::new(), jobs: Vec::new() };
    original.run(Event::Start { args: spec.args.clone() });
    (0..plan.clients).chain([u32::MAX]).for_each(|it| original.run(Event::Joined { client: ClientId(it) }));
    for number in 1..=rng.number(1..=14) {
        original
            .run(Event::Input { client: ClientId(0), payload: app::input(Seq(number), 8, app::ORDINARY) });
    }
    let results = original.results();
    let answered = rng.below(results.len());
    results.into_iter().take(answered).for_each(|result| original.run(Event::JobDone(result)));

    let Original { mut machine, log, .. } = original;
    machine.base_metadata = machine.base_metadata.into_restored();
    (log, Base::of(&machine))
}

impl World {
    /// Does what an operator does before the founding.
    pub(crate) fn upload_save(&mut self, spec: &SessionSpec) -> Checked {
        let (log, base) = save(&self.plan, spec);
        spec.founders.iter().for_each(|it| self.host(it.host()).disk.store_base(spec.id(), base.clone()));
        self.tally.count("sessions restored from a save");
        self.session(spec.id())?.oracle.restore(log)
    }

    pub(crate) fn make_owner(
        &mut self,
        source: HostId,
        session: SessionId,
        state: Option<&State>,
    ) -> Checked {
        if state == Some(&State::Restoring) {
            self.operate(source, Request::LogOwner { session, owner: Owner { epoch: 1, session } })?;
        }
        Ok(())
    }
}
