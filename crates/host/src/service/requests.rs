//! The requests that are open for one call, each on its own thread. The protocol is told how every one of them ends,
//! and decides what that means.
//!
//! Silence may mean a slow service or a dead connection. So the call is made again beside the silent request, and that
//! stays open: to hang up would lose its answer, and some services would abandon the work.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::{Condvar, Mutex};
use statite_protocol::{Call, FIRST_SILENCE, RequestId, ServiceAnswer, Term};

pub(super) struct Requests {
    term: Term,
    call: Call,
    /// The request of the attempt in progress. Reports are made under this lock, which keeps them in order.
    current: Mutex<Option<RequestId>>,
    ended: Condvar,
    /// How many are open, and since when some request has been.
    open: Mutex<(usize, Instant)>,
    /// No attempt is given up before this, since a request has lately got bytes through.
    moving_until: Mutex<Instant>,
    report: Box<dyn Fn(ServiceAnswer) + Send + Sync>,
}

impl Requests {
    pub fn new(term: Term, call: Call, report: impl Fn(ServiceAnswer) + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self {
            term,
            call,
            current: None.into(),
            ended: Condvar::new(),
            open: (0, Instant::now()).into(),
            moving_until: Instant::now().into(),
            report: Box::new(report),
        })
    }

    pub fn are_for(&self, term: Term, call: &Call) -> bool {
        self.term == term && self.call == *call
    }

    pub fn open_for(&self) -> Duration {
        let (open, since) = *self.open.lock();
        if open == 0 { Duration::ZERO } else { since.elapsed() }
    }

    pub fn note_progress(&self) {
        *self.moving_until.lock() = Instant::now() + FIRST_SILENCE;
    }

    /// Makes one more request, and waits until any has ended or all are silent. Returns whether one has ended.
    pub fn attempt(
        self: &Arc<Self>,
        id: RequestId,
        patience: Duration,
        request: impl FnOnce() -> ServiceAnswer + Send + 'static,
    ) -> io::Result<bool> {
        let (mut current, requests) = (self.current.lock(), self.clone());
        thread::Builder::new().name("request".into()).spawn(move || requests.end(id, request()))?;
        *current = Some(id);
        let (open, since) = *self.open.lock();
        *self.open.lock() = (open + 1, if open == 0 { Instant::now() } else { since });
        let mut until = Instant::now() + patience;
        while current.is_some() && Instant::now() < until {
            self.ended.wait_until(&mut current, until);
            until = until.max(*self.moving_until.lock());
        }
        Ok(current.take().inspect(|&id| (self.report)(ServiceAnswer::Awaited(id))).is_none())
    }

    fn end(&self, id: RequestId, answer: ServiceAnswer) {
        let mut current = self.current.lock();
        self.open.lock().0 -= 1;
        match current.take() {
            Some(latest) if latest == id => (self.report)(answer),
            latest => {
                latest.into_iter().for_each(|latest| (self.report)(ServiceAnswer::Awaited(latest)));
                (self.report)(ServiceAnswer::Late(id, answer.into()));
            }
        }
        self.ended.notify_one();
    }
}
