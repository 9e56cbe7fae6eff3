//! Gets the threads that clients wait for out from behind whatever has taken their cores.
//!
//! A claim keeps off only hosts' own threads. Anything else may still run there, some of the kernel's
//! chores for over 10 ms on end. A thread that may use no other core can only wait, and one that may is
//! often left waiting too.

use std::fs::File;
use std::io::Read;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::thread::{Pid, sched_getcpu};

use super::{Seating, confine, time_run};
use crate::copy::Pool;

const GLANCE_EVERY: Duration = Duration::from_micros(800);
/// A thread that has only just been woken is running after this long.
const WAKING: Duration = Duration::from_micros(250);
/// How long an intruder on the live thread's own core is given to finish.
const REFUGE: Duration = Duration::from_millis(15);

/// Watches the live thread, and those of `turns` that are overdue. Returns after about `span`.
pub(super) fn watch(span: Duration, live: Pid, turns: &Pool, seating: &Seating) {
    let (began, mut had_run, mut fled_at) = (Instant::now(), None, None);
    while began.elapsed() < span {
        sleep(GLANCE_EVERY);
        let has_run = time_run(live);
        let is_still = std::mem::replace(&mut had_run, has_run) == has_run;
        let suspects = is_still.then_some(live).into_iter().chain(turns.overdue());
        for thread in kept_waiting(suspects) {
            // This core is known to be working, and is about to be free.
            confine(Some(thread), &[sched_getcpu()]);
            confine(Some(thread), &seating.open);
            if thread == live {
                fled_at = Some(Instant::now());
            }
        }
        if fled_at.take_if(|at| at.elapsed() > REFUGE).is_some() {
            confine(Some(live), seating.home());
        }
    }
    confine(Some(live), seating.home());
}

fn kept_waiting(suspects: impl IntoIterator<Item = Pid>) -> Vec<Pid> {
    let timed = suspects.into_iter().filter_map(|thread| Some((thread, time_run(thread)?)));
    let willing: Vec<_> = timed.filter(|&(thread, _)| wants_to_run(thread)).collect();
    if !willing.is_empty() {
        sleep(WAKING);
    }
    let still = willing.into_iter().filter(|&(thread, had_run)| time_run(thread) == Some(had_run));
    still.map(|(thread, _)| thread).collect()
}

fn wants_to_run(thread: Pid) -> bool {
    // The line begins with the thread's number, its name in brackets, and its state.
    let (path, mut line) = (format!("/proc/self/task/{}/stat", thread.as_raw_nonzero()), [0; 40]);
    let is_read = File::open(path).and_then(|mut status| status.read_exact(&mut line)).is_ok();
    is_read && line.windows(3).any(|bytes| bytes == b") R")
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    use std::sync::mpsc;
    use std::thread;

    use rustix::thread::gettid;

    use super::*;
    use crate::usher::given_cores;

    fn soon(mut holds: impl FnMut() -> bool) -> bool {
        (0..10_000).inspect(|_| sleep(GLANCE_EVERY)).any(|_| holds())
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
            let thread = threads.recv().unwrap();
            let found = soon(|| kept_waiting([thread]) == [thread]);
            done.store(true, Relaxed);
            found
        });
        assert!(found);
    }

    #[test]
    fn a_thread_that_sleeps_is_left_alone() {
        let ((started, thread), (_wake, woken)) = (mpsc::channel(), mpsc::channel::<()>());
        thread::spawn(move || (started.send(gettid()), woken.recv()));
        let thread = thread.recv().unwrap();
        assert!(soon(|| !wants_to_run(thread)));
        assert!((0..20).all(|_| kept_waiting([thread]).is_empty()));
    }
}
