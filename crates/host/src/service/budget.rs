//! Bounds the requests that a process has open. Each takes a socket and a thread, for minutes if its service is silent.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use statite_protocol::{Seq, SessionId};

pub(super) const TOO_MANY_REQUESTS: &str = "this host has too many unanswered requests open";

const MOST_REQUESTS: u64 = 256;
/// To each call: its first request, which may only be slow, and a repeat, in case that one's connection is dead.
const ALWAYS_ALLOWED: usize = 2;

/// A queue and one of its calls. A request for the position has no number.
type CallId = (Queue, Option<Seq>);

/// A session and one of its named services, or its manifest's `service`.
pub(super) type Queue = (SessionId, Option<String>);

pub(super) struct RequestBudget {
    limit: usize,
    /// Oldest first.
    open: Mutex<Vec<(CallId, Arc<Signals>)>>,
}

#[derive(Default)]
pub(super) struct Signals {
    /// The request is to wait no longer for its answer.
    pub hang_up: AtomicBool,
    /// A later call of its queue has begun, so the request is of no use unless the service has all of it.
    pub is_superseded: AtomicBool,
}

/// Counts as an open request until it is dropped.
pub(super) struct Permit(Arc<RequestBudget>, Arc<Signals>);

impl RequestBudget {
    pub fn new(open_file_limit: u64) -> Arc<Self> {
        Arc::new(Self { limit: MOST_REQUESTS.min(open_file_limit / 4) as usize, open: Mutex::default() })
    }

    /// At the limit, the queue's earlier calls hang up. So does this call's latest repeat, if it is refused, so that
    /// its next attempt is not.
    pub fn permit(self: &Arc<Self>, call: CallId) -> Option<Permit> {
        let mut open = self.open.lock();
        let earlier = open.iter().filter(|(other, _)| other.0 == call.0 && other.1 < call.1);
        earlier.for_each(|(_, it)| it.is_superseded.store(true, Relaxed));
        if open.len() >= self.limit {
            let of_queue = open.iter().filter(|(other, _)| other.0 == call.0);
            let (own, stale): (Vec<_>, Vec<_>) = of_queue.partition(|(other, _)| *other == call);
            let latest_repeat = own.last().copied().filter(|_| own.len() >= ALWAYS_ALLOWED);
            stale.into_iter().chain(latest_repeat).for_each(|(_, it)| it.hang_up.store(true, Relaxed));
            if latest_repeat.is_some() {
                return None;
            }
        }
        let signals = Arc::<Signals>::default();
        open.push((call, signals.clone()));
        Some(Permit(self.clone(), signals))
    }
}

impl Permit {
    pub fn signals(&self) -> Arc<Signals> {
        self.1.clone()
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.0.open.lock().retain(|(_, other)| !Arc::ptr_eq(other, &self.1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeats_take_a_quarter_of_the_files_at_most_and_never_stop_a_first_request() {
        let budget = RequestBudget::new(40);
        let [silent, next, other] = [(1, 1), (1, 2), (2, 1)]
            .map(|(session, effect)| move || ((SessionId([session; 16]), None), Some(Seq(effect))));
        let mut open = Vec::from_iter((0..40).filter_map(|_| budget.permit(silent())));
        assert_eq!(open.len(), 10);
        assert!((0..3).all(|_| budget.permit(other()).is_some()));
        assert!(budget.permit(next()).is_some());
        open.pop();
        assert!(budget.permit(silent()).is_some());
    }

    #[test]
    fn at_the_limit_a_call_trades_its_latest_repeat_for_a_new_one_and_keeps_its_first_request() {
        let (budget, call) =
            (RequestBudget::new(4), |effect| ((SessionId([1; 16]), None), Some(Seq(effect))));
        let [first, repeat] = [(); 2].map(|()| budget.permit(call(1)).unwrap());
        assert!(budget.permit(call(1)).is_none());
        assert_eq!([&first, &repeat].map(|it| it.1.hang_up.load(Relaxed)), [false, true]);
        drop(repeat);
        assert!(budget.permit(call(1)).is_some());
        assert!(budget.permit(call(2)).is_some() && first.1.hang_up.load(Relaxed));
    }
}
