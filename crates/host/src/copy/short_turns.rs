//! One round's short jobs that clients are waiting for.
//!
//! Waking a thread costs as much as several such jobs, so the live thread runs a few itself. If there are many, it has
//! enough else to do, and helpers share them. The reports are taken together, so that their entries share one packet
//! and one sync.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use statite_protocol::{Input, JobReport};

use super::LiveCopy;
use super::pool::Task;
use crate::mail::Mailbox;

/// How much work there may be for each thread. A job that is expected to take longer is not short.
pub(super) const SHARE: Duration = Duration::from_micros(250);
/// The live thread runs the jobs if together they should take less than this.
pub(super) const OWN_SHARE: Duration = Duration::from_micros(200);
/// After this long from their start, jobs that have finished stop waiting for the others.
const LONGEST_WAIT: Duration = Duration::from_micros(700);

pub(crate) struct ShortTurns {
    state: Mutex<State>,
    unfinished: AtomicUsize,
    began: Instant,
    mailbox: Mailbox,
}

struct State {
    waiting: Vec<Arc<LiveCopy>>,
    /// `None` once they have been taken. Later ones go by mail.
    reports: Option<Vec<JobReport>>,
}

impl ShortTurns {
    /// Each of the copies has a job.
    pub(super) fn new(copies: Vec<Arc<LiveCopy>>, mailbox: Mailbox) -> Arc<Self> {
        let count = copies.len();
        let state = State { waiting: copies, reports: Some(Vec::with_capacity(count)) }.into();
        Arc::new(Self { state, unfinished: count.into(), began: Instant::now(), mailbox })
    }

    /// Returns whether this thread finished the last job.
    pub fn run(&self) -> bool {
        let mut was_last = false;
        let mut next = self.state.lock().waiting.pop();
        while let Some(copy) = next {
            let mut report = copy.do_job();
            let mut state = self.state.lock();
            state.reports.iter_mut().for_each(|reports| reports.extend(report.take()));
            next = state.waiting.pop();
            drop(state);
            report.into_iter().for_each(|late| self.mailbox.input(Input::Copy(late)));
            was_last = self.unfinished.fetch_sub(1, Ordering::AcqRel) == 1;
        }
        was_last
    }

    fn have_finished(&self) -> bool {
        self.unfinished.load(Ordering::Acquire) == 0
    }

    /// When the reports should be taken.
    pub(super) fn deadline(&self) -> Instant {
        if self.have_finished() { self.began } else { self.began + LONGEST_WAIT }
    }

    /// Returns the reports so far, and leaves the jobs that have not begun to the pool.
    pub(super) fn end(&self) -> Vec<JobReport> {
        let mut state = self.state.lock();
        state.waiting.drain(..).for_each(|copy| copy.schedule(&mut copy.queue.lock()));
        state.reports.take().unwrap_or_default()
    }
}

impl Task for ShortTurns {
    fn work(self: Arc<Self>) {
        if self.run() {
            self.mailbox.wake();
        }
    }
}
