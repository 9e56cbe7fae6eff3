//! When a source that its host has paused tells its clients so.
//!
//! A source that is merely too slow is not stopped. That would help no other session, so it applies back-pressure
//! and serves what it can.

use crate::Time;
use crate::timing::PAUSED_HANDOVER_WITHIN;

#[derive(Default)]
pub(super) struct Overload {
    paused_since: Option<Time>,
    refuses: bool,
}

impl Overload {
    /// A refusal says how far inputs are saved, so it waits until all that has been run `is_committed`.
    pub fn observe(&mut self, now: Time, is_paused: bool, may_leave_now: bool, is_committed: bool) {
        self.paused_since = is_paused.then(|| self.paused_since.unwrap_or(now));
        let is_leaving =
            may_leave_now && self.paused_since.is_some_and(|it| now.since(it) < PAUSED_HANDOVER_WITHIN);
        self.refuses = is_paused && (self.refuses || (is_committed && !is_leaving));
    }

    pub fn refuses(&self) -> bool {
        self.refuses
    }
}
