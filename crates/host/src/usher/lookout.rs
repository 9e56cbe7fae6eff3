//! Gets the live thread out from behind whatever takes its core.
//!
//! A claim keeps off only hosts' own threads. Anything else may still run there, some of the kernel's
//! chores for over 10 ms on end, and a thread that may use no other core can only wait.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::thread::{Pid, sched_getcpu};
use statite_membrane::time_run_by;

use super::confine;

const GLANCE_EVERY: Duration = Duration::from_micros(700);
/// A thread that has only just been woken is running after this long.
const WAKING: Duration = Duration::from_micros(150);
/// How long the intruder is given to finish.
const REFUGE: Duration = Duration::from_millis(15);

pub(super) struct Lookout {
    live: Pid,
    status: File,
    had_run: Option<Duration>,
}

impl Lookout {
    pub fn new(live: Pid) -> Option<Self> {
        let status = File::open(format!("/proc/self/task/{}/stat", live.as_raw_nonzero())).ok()?;
        Some(Self { live, status, had_run: None })
    }

    /// Returns after about `span`, with the live thread on its `own` core.
    pub fn watch(&mut self, span: Duration, own: usize, open: &[usize]) {
        let began = Instant::now();
        while began.elapsed() < span {
            sleep(GLANCE_EVERY);
            if self.is_kept_waiting() {
                // This core is known to be working, and is about to be free.
                confine(Some(self.live), &[sched_getcpu()]);
                confine(Some(self.live), open);
                sleep(REFUGE);
                confine(Some(self.live), &[own]);
            }
        }
    }

    fn is_kept_waiting(&mut self) -> bool {
        if self.has_run() || !self.wants_to_run() {
            return false;
        }
        sleep(WAKING);
        !self.has_run()
    }

    /// Since this was last asked.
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
