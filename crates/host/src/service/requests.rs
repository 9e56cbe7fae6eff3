//! The requests that are open for one call, each on its own thread.
//!
//! Silence may mean a slow service or a dead connection. So the call is made again beside the silent request, and that
//! stays open: to hang up would lose its answer, and some services would abandon the work.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use statite_protocol::{Call, LONGEST_REQUEST, ServiceAnswer, Term};

use super::gate::{self, LeaseEnd};
use super::http::{ServiceClient, Unanswered};

/// Besides the time to connect.
const FIRST_WAIT: Duration = Duration::from_secs(3);

type Outcome = Result<ServiceAnswer, Unanswered>;

struct Ended {
    outcome: Outcome,
    /// The service may still be working on the request.
    is_lost: bool,
}

pub(super) struct Requests {
    term: Term,
    call: Call,
    open: usize,
    /// Since when some request has been open.
    since: Instant,
    outcomes: (Sender<Ended>, Receiver<Ended>),
    /// An answer was lost, and the protocol has not been told.
    has_lost: bool,
    /// The protocol has been told that a request is open.
    was_slow: bool,
}

impl Requests {
    pub fn new(term: Term, call: Call) -> Self {
        Self {
            term,
            call,
            open: 0,
            since: Instant::now(),
            outcomes: crossbeam_channel::unbounded(),
            has_lost: false,
            was_slow: false,
        }
    }

    pub fn are_for(&self, term: Term, call: &Call) -> bool {
        self.term == term && self.call == *call
    }

    /// Makes one more request. The wait grows with the silence, which bounds the number that are open.
    pub fn attempt(&mut self, service: &Arc<ServiceClient>, not_after: LeaseEnd) -> Outcome {
        let late = self.wait(Duration::ZERO);
        if late.is_ok() || self.has_lost {
            return late;
        }
        if self.open == 0 {
            self.since = Instant::now();
        }
        let patience = (self.since.elapsed() / 2).clamp(service.connect_time() + FIRST_WAIT, LONGEST_REQUEST);
        let (service, term, call, report) =
            (service.clone(), self.term, self.call.clone(), self.outcomes.0.clone());
        let request = move || {
            let outcome = service.call(term, &call, not_after);
            _ = report.send(Ended { outcome, is_lost: gate::awaits_answer() });
        };
        thread::Builder::new().name("request".into()).spawn(request).map_err(ureq::Error::from)?;
        self.open += 1;
        self.wait(patience)
    }

    /// What the protocol is told of an attempt that had no answer.
    pub fn account(&mut self) -> ServiceAnswer {
        if std::mem::take(&mut self.has_lost) {
            return ServiceAnswer::Failed;
        }
        self.was_slow |= self.open > 0;
        if self.open > 0 { ServiceAnswer::Awaited } else { ServiceAnswer::NoneOpen }
    }

    /// Waits until every request has ended, and reports that, and any answer that was lost.
    pub fn outlast(mut self, report: impl Fn(Term, ServiceAnswer)) {
        while self.open > 0 {
            // A gateway may have given up on a service that is still working.
            let is_postponed = matches!(self.wait(LONGEST_REQUEST), Ok(ServiceAnswer::Postponed { .. }));
            if std::mem::take(&mut self.has_lost) || is_postponed {
                report(self.term, ServiceAnswer::Failed);
            }
        }
        report(self.term, ServiceAnswer::NoneOpen);
    }

    pub fn needs_report(&self) -> bool {
        self.open > 0 || self.was_slow
    }

    fn wait(&mut self, patience: Duration) -> Outcome {
        let deadline = Instant::now() + patience;
        loop {
            let Ended { outcome, is_lost } =
                self.outcomes.1.recv_deadline(deadline).or(Err(Unanswered::Silent))?;
            self.open -= 1;
            self.has_lost |= is_lost && outcome.is_err();
            if self.open == 0 || !outcome.as_ref().is_ok_and(may_be_contradicted) {
                return outcome;
            }
        }
    }
}

/// Whether this would be the wrong answer if another request with its key went on to be applied.
fn may_be_contradicted(answer: &ServiceAnswer) -> bool {
    match answer {
        ServiceAnswer::Effect { status, .. } | ServiceAnswer::Cut { status, .. } => {
            matches!(status, 202 | 300..)
        }
        other => matches!(other, ServiceAnswer::Conflict { .. }),
    }
}
