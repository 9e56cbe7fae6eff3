//! A thread that has a core only while no other wants it.

#![allow(unsafe_code)]

use std::sync::mpsc::{Sender, channel};
use std::time::Duration;

/// It runs under `SCHED_IDLE`. Unlike a nice value, that makes Linux treat its core as idle when it places a thread that
/// wakes, and preempt it at once. It may then wait for seconds, so its work must hold no lock that others need.
///
/// The thread ends once this is dropped and its work is done.
pub struct IdleThread {
    work: Sender<Box<dyn FnOnce() + Send>>,
    id: libc::pid_t,
}

impl IdleThread {
    /// Waits until the thread has started.
    pub fn start(name: &'static str) -> Self {
        let ((work, queue), (started, id)) = (channel::<Box<dyn FnOnce() + Send>>(), channel());
        crate::spawn(name, move || {
            // SAFETY: the call has no arguments, and cannot fail.
            let _ = started.send(unsafe { libc::gettid() });
            // With the short slices that it inherits, it would often be picked ahead of threads that are waiting.
            crate::prefer(crate::Slices::Long);
            // SAFETY: all zeroes is a valid `sched_param`, which the kernel only reads.
            if unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed()) } != 0 {
                let error = std::io::Error::last_os_error();
                tracing::warn!(name, %error, "cannot lower a thread's priority; allow sched_setscheduler");
            }
            queue.into_iter().for_each(|work| work());
        });
        Self { work, id: id.recv().expect("the spawner tries until the thread starts") }
    }

    pub fn run(&self, work: impl FnOnce() + Send + 'static) {
        self.work.send(Box::new(work)).expect("the thread lasts as long as this");
    }

    /// The processor time that it has had.
    pub fn time_run(&self) -> Duration {
        crate::time_run_by(self.id).expect("the thread lasts as long as this")
    }
}
