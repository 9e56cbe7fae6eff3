//! One round's short jobs that clients are waiting for.
//!
//! Waking a thread, and being woken by it, costs as much as several such jobs. So a live thread with time to spare
//! runs a few itself.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use super::LiveCopy;
use super::pool::Task;

/// A job is short if it should take less than this. The pool wakes a thread for each such time of them.
pub(super) const SHARE: Duration = Duration::from_micros(250);

/// The copies whose jobs have not begun. A thread that takes the live thread's place must be able to reach them.
#[derive(Clone, Default)]
pub(crate) struct ShortTurns(Arc<Mutex<Vec<Arc<LiveCopy>>>>);

impl ShortTurns {
    pub(super) fn new(copies: Vec<Arc<LiveCopy>>) -> Self {
        Self(Arc::new(copies.into()))
    }

    pub fn run(&self) {
        std::iter::from_fn(|| self.0.lock().pop()).for_each(Task::work);
    }

    pub(super) fn leave_to_pool(&self) {
        self.0.lock().drain(..).for_each(|copy| copy.schedule(&mut copy.queue.lock()));
    }
}
