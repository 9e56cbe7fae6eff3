//! Moves the live thread to another core when other work is occupying its own.
//!
//! A claim excludes only hosts' own threads. Anything else may still run on the core, and some kernel tasks run
//! for over 10 ms at a time. A thread that is pinned to that core can only wait, and even an unpinned thread is
//! not moved before the next scheduler tick.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::thread::{Pid, sched_getcpu};
use statite_sys::time_run_by;

use super::cpu_set::confine;

const POLL_EVERY: Duration = Duration::from_micros(800);
/// A thread that has only just been woken is running after this long.
const WAKE_UP_TIME: Duration = Duration::from_micros(250);
/// How long the other work is given to finish, before the live thread moves back.
const RETURN_AFTER: Duration = Duration::from_millis(15);

pub(super) struct StallWatchdog {
    live: Pid,
    status: File,
    had_run: Option<Duration>,
}

impl StallWatchdog {
    pub fn new(live: Pid) -> Option<Self> {
        let status = File::open(format!("/proc/self/task/{}/stat", live.as_raw_nonzero())).ok()?;
        Some(Self { live, status, had_run: None })
    }

    /// Returns after about `span`, with the live thread back at `home`.
    pub fn watch(&mut self, span: Duration, home: &[usize], open: &[usize]) {
        let (began, mut moved_at) = (Instant::now(), None);
        while began.elapsed() < span {
            sleep(POLL_EVERY);
            if self.is_kept_waiting() {
                // Move it to the watchdog's own core, which is running and is free as soon as the watchdog sleeps.
                confine(Some(self.live), &[sched_getcpu()]);
                confine(Some(self.live), open);
                moved_at = Some(Instant::now());
            } else if moved_at.take_if(|at| at.elapsed() > RETURN_AFTER).is_some() {
                confine(Some(self.live), home);
            }
        }
        confine(Some(self.live), home);
    }

    fn is_kept_waiting(&mut self) -> bool {
        if self.has_run() || !self.wants_to_run() {
            return false;
        }
        sleep(WAKE_UP_TIME);
        !self.has_run()
    }

    /// Whether the live thread has run since the previous call.
    fn has_run(&mut self) -> bool {
        let time = time_run_by(self.live.as_raw_nonzero().get());
        std::mem::replace(&mut self.had_run, time) != time || time.is_none()
    }

    fn wants_to_run(&self) -> bool {
        // The line begins with the thread's number, its name in brackets, and its state.
        let mut line = [0; 40];
        self.status.read_at(&mut line, 0).is_ok() && line.windows(3).any(|bytes| bytes == b") R")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    use std::sync::mpsc;
    use std::thread;

    use rustix::thread::gettid;

    use super::*;
    use crate::core_affinity::cpu_set::given_cores;

    fn soon(mut holds: impl FnMut() -> bool) -> bool {
        (0..10_000).inspect(|_| sleep(POLL_EVERY)).any(|_| holds())
    }

    #[test]
    fn a_thread_that_is_crowded_off_its_core_is_found_waiting() {
        let (core, done, (started, threads)) = (given_cores()[0], AtomicBool::new(false), mpsc::channel());
        let crowd = || {
            confine(None, &[core]);
            started.send(gettid()).unwrap();
            while !done.load(Relaxed) {
                std::hint::spin_loop();
            }
        };
        let found = thread::scope(|scope| {
            (0..4).for_each(|_| drop(scope.spawn(crowd)));
            let mut watchdog = StallWatchdog::new(threads.recv().unwrap()).unwrap();
            let found = soon(|| watchdog.is_kept_waiting());
            done.store(true, Relaxed);
            found
        });
        assert!(found);
    }

    #[test]
    fn a_thread_that_sleeps_does_not_want_to_run() {
        let ((started, thread), (_wake, woken)) = (mpsc::channel(), mpsc::channel::<()>());
        thread::spawn(move || (started.send(gettid()), woken.recv()));
        let mut watchdog = StallWatchdog::new(thread.recv().unwrap()).unwrap();
        assert!(soon(|| !watchdog.wants_to_run()));
        assert!((0..20).all(|_| !watchdog.is_kept_waiting()));
    }
}
