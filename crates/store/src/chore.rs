//! Work that is repeated when it is woken or falls due, and has no thread during a long wait.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

/// A thread that would have to wait for longer than this ends.
const LONGEST_WAIT: Duration = Duration::from_millis(300);

/// Does the work once, and says when it is next due, if ever.
type Step = Box<dyn FnMut() -> Option<Instant> + Send>;

/// Clones share the work. It is no longer due once all of them have been dropped.
#[derive(Clone)]
pub(crate) struct Chore(Arc<Shared>);

struct Shared {
    name: &'static str,
    step: Mutex<Step>,
    state: Mutex<State>,
    woken: Condvar,
}

#[derive(Default)]
struct State {
    has_thread: bool,
    is_woken: bool,
    due: Option<Instant>,
}

impl Chore {
    /// Nothing runs before the first [`wake`](Self::wake).
    pub fn new(name: &'static str, step: impl FnMut() -> Option<Instant> + Send + 'static) -> Self {
        let step = Mutex::new(Box::new(step) as Step);
        Self(Arc::new(Shared { name, step, state: Mutex::default(), woken: Condvar::new() }))
    }

    /// Has a step begun after this call. It never waits.
    pub fn wake(&self) {
        let mut state = self.0.state.lock();
        state.is_woken = true;
        if std::mem::replace(&mut state.has_thread, true) {
            self.0.woken.notify_one();
        } else {
            let chore = self.clone();
            statite_sys::spawn(self.0.name, move || chore.work());
        }
    }

    fn work(&self) {
        let Shared { step, state, woken, .. } = &*self.0;
        let mut state = state.lock();
        while std::mem::take(&mut state.is_woken) || state.due.is_some_and(|due| due <= Instant::now()) {
            state.due = MutexGuard::unlocked(&mut state, || step.lock()());
            if let Some(soon) = state.due.filter(|&due| due <= Instant::now() + LONGEST_WAIT) {
                woken.wait_while_until(&mut state, |state| !state.is_woken, soon);
            }
        }
        state.has_thread = false;
        let (Some(due), chore) = (state.due, Arc::downgrade(&self.0)) else { return };
        statite_sys::after(due - Instant::now(), move || {
            // A later step has its own timer.
            if let Some(chore) = chore.upgrade().filter(|it| it.state.lock().due == Some(due)) {
                Self(chore).wake();
            }
        });
    }
}
