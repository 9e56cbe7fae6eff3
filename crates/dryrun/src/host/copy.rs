//! Live copies of an app that only counts its turns. Each has a core to itself, unless
//! the scenario limits its host's cores.

use std::time::Duration;

use bytes::Bytes;
use statite_protocol::{
    App, CopyReport, Emission, Entry, Event, Machine, Order, Position, SessionId, Trap, Usage,
};
use statite_simhost::{Base, Worked};

use super::Process;
use super::cores::LEAST_JOB;
use crate::costs::zeros;
use crate::environment::Environment;
use crate::event::Snapshot;

pub(super) struct Counter(pub u64);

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

pub(super) type LiveCopy = statite_simhost::LiveCopy<Counter>;

impl Base<Counter> for Snapshot {
    fn position(&self) -> Position {
        self.base_metadata.position
    }

    fn of(machine: &Machine<Counter>) -> Self {
        Self { base_metadata: machine.base_metadata.clone(), turns: machine.app.0 }
    }
}

impl Process {
    pub fn has_copy(&self, session: SessionId) -> bool {
        self.workers.copies.get(&session).is_some_and(|copy| copy.runner.machine().is_some())
    }

    pub fn has_base(&self, session: SessionId) -> bool {
        self.bases.keys().any(|&(of, _)| of == session)
    }

    pub(super) fn run_job(&mut self, env: &mut Environment, session: SessionId) -> Option<Worked> {
        let (setup, number) = (env.setup, env.numbers[&session]);
        let costs = &setup.sessions[number].costs;
        let turn = costs.step.mul_f64(setup.busy_share(&setup.sessions[number], self.id.host, env.now()));
        // The turns that start a session and admit its client stand for no inputs.
        let usage = |app: &Counter, turns: u32| {
            let turns = if app.0 <= 2 { 0 } else { turns };
            let busy = turn * turns + LEAST_JOB;
            Usage { busy, running: busy, state_bytes: costs.state_bytes_after(app.0) }
        };
        let copy = self.workers.copies.get_mut(&session)?;
        let (mut job, _) = copy.next_job()?;
        let recordings = &mut env.recordings[number];
        match &mut job.order {
            Order::Run(batch) => set_payloads(&mut batch.events, Bytes::new()),
            Order::Replay { entries, .. } => {
                for Entry { position, data, .. } in entries {
                    recordings.get(position).into_iter().for_each(|recording| data.clone_from(recording));
                }
            }
            Order::DeltaSync { .. } => {}
        }
        let batch = if let Order::Run(batch) = &job.order { Some(batch.position) } else { None };
        let mut worked = copy.work(job, usage);
        if let Worked::Done(report) = &mut worked
            && let (CopyReport::Ran { ran, .. }, Some(position)) = (&mut report.report, batch)
        {
            set_payloads(&mut ran.left_over, zeros(costs.input_bytes()));
            let length = ran.data.len() + ran.outcome.turns as usize * costs.log_bytes_per_input();
            recordings.insert(position, std::mem::replace(&mut ran.data, zeros(length)));
        }
        Some(worked)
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
