//! When a job's report comes. On a host with few cores, copies take turns in short slices, as they do in a real run.

use std::collections::VecDeque;
use std::time::Duration;

use statite_protocol::{CopyId, CopyReport, Input, JobReport, SessionId};

use super::Process;
use crate::environment::Environment;
use crate::event::HostEvent;

/// What any job takes, however few turns it has.
pub(super) const LEAST_JOB: Duration = Duration::from_micros(5);
const SLICE: Duration = Duration::from_millis(1);

/// The jobs that a copy has not yet had the processor time for.
#[derive(Default)]
pub(super) struct Unfinished {
    /// With the time that each still needs.
    jobs: VecDeque<(JobReport, Duration)>,
    /// When the first began.
    began: Duration,
}

impl Process {
    pub(super) fn report(&mut self, env: &mut Environment, report: JobReport) {
        if let CopyReport::Diverged(divergence) = &report.report {
            panic!("a copy that only counts its turns {divergence}");
        }
        let (now, session) = (env.now(), report.session);
        let Some(copy) = self.workers.copies.get_mut(&session) else { return };
        let began = copy.take_time(now, &report.report, LEAST_JOB);
        let (id, ends) = (copy.id, copy.busy_until);
        if self.processor.is_none() {
            return self.answer(env, ends - now, Input::Copy(report));
        }
        let unfinished = self.unfinished.entry(session).or_default();
        unfinished.jobs.push_back((report, ends - began));
        if unfinished.jobs.len() == 1 {
            unfinished.began = now;
            self.take_slice(env, session, id);
        }
    }

    /// Reports the jobs that have had all their time, and queues for a core again if any is left.
    pub(super) fn take_slice(&mut self, env: &mut Environment, session: SessionId, copy: CopyId) {
        let now = env.now();
        while self.workers.copies.get(&session).is_some_and(|live| live.id == copy)
            && let (Some(processor), Some(unfinished)) =
                (&mut self.processor, self.unfinished.get_mut(&session))
            && let Some((mut report, left)) = unfinished.jobs.pop_front()
        {
            if !left.is_zero() {
                unfinished.jobs.push_front((report, left.saturating_sub(SLICE)));
                let done = processor.queue(now, left.min(SLICE));
                return self.later(env, done - now, HostEvent::Slice { session, copy });
            }
            let began = std::mem::replace(&mut unfinished.began, now);
            // A real host measures a job on the clock, so its wait for a core counts.
            if let CopyReport::Ran { usage, .. } | CopyReport::Replayed { usage, .. } = &mut report.report {
                usage.busy = now - began;
            }
            self.answer(env, Duration::ZERO, Input::Copy(report));
        }
    }
}
