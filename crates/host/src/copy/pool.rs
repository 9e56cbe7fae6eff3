//! The threads that do the copies' work.
//!
//! Waking a thread can cost more than a batch of turns, so one thread takes many copies' jobs in a row, and
//! another is woken only when the queue would otherwise wait too long. A job may block or run for ever, so
//! there is no limit on threads. A thread whose job overruns its estimate stops counting as available.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, Thread, ThreadId};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use statite_sys::{Slices, prefer, take_ordinary_priority, with_block_cache};

/// A thread that has had nothing to do for this long ends.
const RETIRE_AFTER: Duration = Duration::from_secs(10);

pub(crate) trait Task: Send + Sync {
    fn work(self: Arc<Self>);
}

#[derive(Clone, Copy)]
pub(crate) struct PoolSettings {
    pub name: &'static str,
    pub slices: Slices,
    /// How much work may queue for each thread before another is woken.
    pub longest_delay: Duration,
}

pub(crate) struct Pool {
    settings: PoolSettings,
    state: Mutex<State>,
    /// Lets the live thread skip the lock when nothing is queued.
    has_work: AtomicBool,
}

#[derive(Default)]
struct State {
    /// Each task is here at most once, so the copies on this host bound it.
    queue: VecDeque<(Arc<dyn Task>, Duration)>,
    queued: Duration,
    /// Threads that are starting or have just been woken, and will check the queue shortly.
    waking: u32,
    woken_at: Option<Instant>,
    /// Threads at work, with the time by which each should have finished.
    working: Vec<(ThreadId, Instant)>,
    asleep: Vec<Thread>,
}

impl Pool {
    pub fn new(settings: PoolSettings) -> Arc<Self> {
        Arc::new(Self { settings, state: Mutex::default(), has_work: false.into() })
    }

    /// Queues a task that should take about `expected`. Follow one or more with [`Self::wake`].
    pub fn push(&self, task: Arc<dyn Task>, expected: Duration) {
        let mut state = self.state.lock();
        state.queue.push_back((task, expected));
        state.queued += expected;
        self.has_work.store(true, Ordering::Relaxed);
    }

    /// Wakes one more thread if the queue needs it. That thread wakes the next, if need be.
    pub fn wake(self: &Arc<Self>) {
        if self.has_work.load(Ordering::Relaxed) {
            self.wake_locked(self.state.lock(), Instant::now());
        }
    }

    /// Whether a task is queued, and should take less than `limit`.
    pub fn has_next_within(&self, limit: Duration) -> bool {
        self.has_work.load(Ordering::Relaxed)
            && self.state.lock().queue.front().is_some_and(|it| it.1 < limit)
    }

    fn wake_locked(self: &Arc<Self>, mut state: MutexGuard<State>, now: Instant) {
        let longest_delay = self.settings.longest_delay;
        let Some(&(_, last)) = state.queue.back() else { return };
        let soon_free =
            |&&(_, done): &&(_, Instant)| done < now + longest_delay && now < done + longest_delay;
        // A thread that was woken on a busy core may wait there for milliseconds.
        let is_late =
            !state.asleep.is_empty() && state.woken_at.is_some_and(|at| now > at + 2 * longest_delay);
        let waking = if is_late { 0 } else { state.waking };
        let available = waking + state.working.iter().filter(soon_free).count() as u32;
        if state.queued - last < longest_delay * available {
            return;
        }
        (state.waking, state.woken_at) = (state.waking + 1, Some(now));
        let sleeper = state.asleep.pop();
        drop(state);
        match sleeper {
            Some(thread) => thread.unpark(),
            None => {
                let pool = self.clone();
                statite_sys::spawn(self.settings.name, move || with_block_cache(|| pool.serve()));
            }
        }
    }

    fn serve(self: Arc<Self>) {
        // Apps' long turns could starve the transfers that move their sessions away.
        take_ordinary_priority();
        prefer(self.settings.slices);
        let me = thread::current();
        let mut state = self.state.lock();
        loop {
            state.waking -= 1;
            while let Some((task, expected)) = state.queue.pop_front() {
                let now = Instant::now();
                state.queued -= expected;
                state.working.push((me.id(), now + expected));
                self.has_work.store(!state.queue.is_empty(), Ordering::Relaxed);
                self.wake_locked(state, now);
                task.work();
                state = self.state.lock();
                state.working.retain(|&(id, _)| id != me.id());
            }
            if !Self::sleep(&mut state, &me) {
                return;
            }
        }
    }

    /// Returns true if the thread was woken, and false if it timed out and should exit.
    fn sleep(state: &mut MutexGuard<State>, me: &Thread) -> bool {
        state.asleep.push(me.clone());
        let retire_at = Instant::now() + RETIRE_AFTER;
        while let Some(place) = state.asleep.iter().position(|thread| thread.id() == me.id()) {
            let Some(left) = retire_at.checked_duration_since(Instant::now()) else {
                state.asleep.remove(place);
                return false;
            };
            MutexGuard::unlocked(state, || thread::park_timeout(left));
        }
        true
    }
}
