//! The requests that are open for one call, each on its own thread.
//!
//! Silence may mean a slow service or a dead connection. So the call is made again beside the silent request, and that
//! stays open: to hang up would lose its answer, and some services would abandon the work.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use statite_protocol::{Call, ServiceAnswer, Term};

use super::gate::LeaseEnd;
use super::http::{LONGEST_REQUEST, ServiceClient, Unanswered};

/// Besides the time to connect.
const FIRST_WAIT: Duration = Duration::from_secs(3);

type Outcome = Result<ServiceAnswer, Unanswered>;

pub(super) struct Requests {
    term: Term,
    call: Call,
    open: usize,
    /// Since when some request has been open.
    since: Instant,
    outcomes: (Sender<Outcome>, Receiver<Outcome>),
}

impl Requests {
    pub fn new(term: Term, call: Call) -> Self {
        Self { term, call, open: 0, since: Instant::now(), outcomes: crossbeam_channel::unbounded() }
    }

    pub fn are_for(&self, term: Term, call: &Call) -> bool {
        self.term == term && self.call == *call
    }

    /// Makes one more request. The wait grows with the silence, which bounds the number that are open.
    pub fn attempt(&mut self, service: &Arc<ServiceClient>, not_after: LeaseEnd) -> Outcome {
        if let Ok(late) = self.wait(Duration::ZERO) {
            return Ok(late);
        }
        if self.open == 0 {
            self.since = Instant::now();
        }
        let patience = (self.since.elapsed() / 2).clamp(service.connect_time() + FIRST_WAIT, LONGEST_REQUEST);
        let (service, term, call, report) =
            (service.clone(), self.term, self.call.clone(), self.outcomes.0.clone());
        let request = move || _ = report.send(service.call(term, &call, not_after));
        thread::Builder::new().name("request".into()).spawn(request).map_err(ureq::Error::from)?;
        self.open += 1;
        self.wait(patience)
    }

    /// Calls `remind` with the term now and then, until every request has ended.
    pub fn outlast(mut self, remind: impl Fn(Term)) {
        while self.open > 0 {
            if matches!(self.wait(FIRST_WAIT), Err(Unanswered::Silent)) {
                remind(self.term);
            }
        }
    }

    pub fn any_is_open(&self) -> bool {
        self.open > 0
    }

    fn wait(&mut self, patience: Duration) -> Outcome {
        let deadline = Instant::now() + patience;
        loop {
            let outcome = self.outcomes.1.recv_deadline(deadline).or(Err(Unanswered::Silent))?;
            self.open -= 1;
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
