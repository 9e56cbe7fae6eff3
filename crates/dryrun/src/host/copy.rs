//! Live copies: the production [`Runner`] around an app that only counts its turns. Each has a core to itself, unless
//! the scenario limits its host's cores.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use statite_protocol::{
    App, CopyId, CopyReport, CopySpec, Emission, Entry, Event, Input, Job, JobReport, Machine, Order, Origin,
    Runner, SessionId, Trap, Usage,
};

use super::Process;
use crate::costs::zeros;
use crate::environment::Environment;
use crate::event::HostEvent;
use crate::event::Snapshot;

/// What any job takes, however few turns it has.
const LEAST_JOB: Duration = Duration::from_micros(5);

struct Counter(u64);

impl App for Counter {
    fn record(&mut self, event: &Event, _: &mut Vec<u8>, emitted: &mut Vec<Emission>) -> Result<(), Trap> {
        self.replay(event, &[], emitted)
    }

    fn replay(&mut self, _: &Event, _: &[u8], _: &mut Vec<Emission>) -> Result<(), Trap> {
        self.0 += 1;
        Ok(())
    }

    fn next_timer(&self) -> Option<(u64, Duration)> {
        None
    }

    fn digest_slice(&self, _: u64) -> u64 {
        self.0
    }
}

pub(super) struct LiveCopy {
    pub id: CopyId,
    runner: Runner<Counter>,
    /// The job that waits for state from a disk or a donor, and holds up the others.
    waits_in: Option<u64>,
    pub awaits_fetch: bool,
    jobs: VecDeque<Job>,
    busy_until: Duration,
}

impl LiveCopy {
    pub fn cut(&self) -> Option<Snapshot> {
        self.state().filter(|_| self.waits_in.is_none())
    }

    pub fn state(&self) -> Option<Snapshot> {
        self.runner
            .machine()
            .map(|machine| Snapshot { base_metadata: machine.base_metadata.clone(), turns: machine.app.0 })
    }
}

impl Process {
    pub fn has_copy(&self, session: SessionId) -> bool {
        self.copies.get(&session).is_some_and(|copy| copy.runner.machine().is_some())
    }

    pub fn has_base(&self, session: SessionId) -> bool {
        self.disk.bases.keys().any(|&(of, _)| of == session)
    }

    pub(super) fn build(&mut self, env: &mut Environment, CopySpec { session, copy, from, .. }: CopySpec) {
        let live = LiveCopy {
            id: copy,
            runner: Runner::new(session, copy),
            waits_in: Some(0),
            awaits_fetch: from == Origin::Fetch && self.is_fetching(session),
            jobs: VecDeque::new(),
            busy_until: Duration::ZERO,
        };
        let awaits_fetch = live.awaits_fetch;
        self.copies.insert(session, live);
        let (from, takes) = match from {
            Origin::Fetch if awaits_fetch => return,
            Origin::Fetch => (None, Duration::ZERO),
            Origin::Genesis => (Some(Snapshot::default()), Duration::ZERO),
            Origin::Base(position) => {
                let costs = &env.setup.sessions[env.numbers[&session]].costs;
                (self.disk.bases.get(&(session, position)).cloned(), costs.copy_time())
            }
        };
        self.later(env, takes, HostEvent::Built { session, copy, from: from.map(Box::new) });
    }

    /// Ends a build or a delta sync.
    pub(super) fn on_built(
        &mut self,
        env: &mut Environment,
        session: SessionId,
        id: CopyId,
        from: Option<Snapshot>,
    ) {
        let Some(copy) = self.copies.get_mut(&session).filter(|copy| copy.id == id) else { return };
        let Some(job) = copy.waits_in.take() else { return };
        copy.awaits_fetch = false;
        let machine = from.map(|from| Machine::new(Counter(from.turns), from.base_metadata));
        let report = copy.runner.install(job, machine.ok_or_else(|| "its state did not arrive".into()));
        self.report(env, report);
        self.work(env, session);
    }

    pub(super) fn drop_copy(&mut self, env: &mut Environment, session: SessionId) {
        self.copies.remove(&session);
        env.recorder.on_copy_dropped(env.numbers[&session], self.id.host);
    }

    pub(super) fn order(&mut self, env: &mut Environment, session: SessionId, job: Job) {
        self.copies.get_mut(&session).expect("only a live copy is given jobs").jobs.push_back(job);
        self.work(env, session);
    }

    /// Jobs are done at once, and reported when the copy's thread would have finished them.
    fn work(&mut self, env: &mut Environment, session: SessionId) {
        let (setup, number) = (env.setup, env.numbers[&session]);
        let costs = &setup.sessions[number].costs;
        let turn = costs.step.mul_f64(setup.busy_share(&setup.sessions[number], self.id.host, env.now()));
        // The turns that start a session and admit its client stand for no inputs.
        let usage = |app: &Counter, turns: u32| {
            let turns = if app.0 <= 2 { 0 } else { turns };
            let busy = turn * turns + LEAST_JOB;
            Usage { busy, running: busy, state_bytes: costs.state_bytes_after(app.0) }
        };
        while let Some(copy) = self.copies.get_mut(&session).filter(|copy| copy.waits_in.is_none())
            && let Some(Job { number: job, order }) = copy.jobs.pop_front()
        {
            let recordings = &mut env.recordings[number];
            let report = match order {
                Order::Run(mut batch) => {
                    set_payloads(&mut batch.events, Bytes::new());
                    let position = batch.position;
                    let mut report = copy.runner.run(job, batch, || true, usage);
                    if let Some(JobReport { report: CopyReport::Ran { ran, .. }, .. }) = &mut report {
                        set_payloads(&mut ran.left_over, zeros(costs.input_bytes()));
                        let length =
                            ran.data.len() + ran.outcome.turns as usize * costs.log_bytes_per_input();
                        recordings.insert(position, std::mem::replace(&mut ran.data, zeros(length)));
                    }
                    report
                }
                Order::Replay { mut entries, .. } => {
                    for Entry { position, data, .. } in &mut entries {
                        recordings.get(position).into_iter().for_each(|recording| data.clone_from(recording));
                    }
                    copy.runner.replay(job, entries.iter(), usage)
                }
                Order::DeltaSync { donor } => {
                    let Some(turns) = copy.runner.machine().map(|machine| machine.app.0) else { continue };
                    copy.waits_in = Some(job);
                    let copy = copy.id;
                    return self.fetch_pages(env, session, donor, copy, turns);
                }
            };
            report.into_iter().for_each(|report| self.report(env, report));
        }
    }

    fn report(&mut self, env: &mut Environment, mut report: JobReport) {
        let busy = match &mut report.report {
            CopyReport::Ran { usage, .. } | CopyReport::Replayed { usage, .. } => &mut usage.busy,
            CopyReport::Ready { .. }
            | CopyReport::Failed(_)
            | CopyReport::CorruptBase(_)
            | CopyReport::LacksMemory { .. } => &mut { LEAST_JOB },
            CopyReport::Diverged(divergence) => panic!("a copy that only counts its turns {divergence}"),
        };
        let Some(copy) = self.copies.get_mut(&report.session) else { return };
        let began = copy.busy_until.max(env.now());
        let done = self.processor.as_mut().map(|processor| processor.queue(env.now(), *busy));
        copy.busy_until = (began + *busy).max(done.unwrap_or_default());
        // A real host measures a job on the clock, so its wait for a core counts.
        *busy = copy.busy_until - began;
        let wait = copy.busy_until - env.now();
        self.answer(env, wait, Input::Copy(report));
    }
}

/// A copy is given its inputs without their bytes, which it would only hash and copy.
fn set_payloads(events: &mut [Event], to: Bytes) {
    for event in events {
        if let Event::Input { payload, .. } = event {
            payload.clone_from(&to);
        }
    }
}
