//! Bounds the requests that a process has open. Each takes a socket and a thread, for minutes if its service is silent.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use statite_protocol::SessionId;

const MOST_REQUESTS: u64 = 1024;

pub(super) struct RequestBudget {
    limit: u64,
    open: Mutex<HashMap<SessionId, u64>>,
}

/// Counts as an open request until it is dropped.
pub(super) struct Permit(Arc<RequestBudget>, SessionId);

impl RequestBudget {
    pub fn new(open_file_limit: u64) -> Arc<Self> {
        Arc::new(Self { limit: MOST_REQUESTS.min(open_file_limit / 4), open: Mutex::default() })
    }

    /// A session may always have one, so that other sessions' silent services do not stop its calls.
    pub fn permit(self: &Arc<Self>, session: SessionId) -> Option<Permit> {
        let mut open = self.open.lock();
        if open.contains_key(&session) && open.values().sum::<u64>() >= self.limit {
            return None;
        }
        *open.entry(session).or_default() += 1;
        Some(Permit(self.clone(), session))
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut open = self.0.open.lock();
        if let Some(count @ 2..) = open.remove(&self.1) {
            open.insert(self.1, count - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeats_take_a_quarter_of_the_files_at_most_and_never_stop_a_first_request() {
        let (budget, silent, other) = (RequestBudget::new(40), SessionId([1; 16]), SessionId([2; 16]));
        let mut open = Vec::from_iter((0..40).filter_map(|_| budget.permit(silent)));
        assert_eq!(open.len(), 10);
        assert!((0..3).all(|_| budget.permit(other).is_some()));
        open.pop();
        assert!(budget.permit(silent).is_some());
    }
}
