//! Threads that start when they are needed, and end when they are not.
//!
//! Starting a thread maps a stack, and that waits for as long as any other thread is unmapping a large memory. So
//! callers start none themselves. They ask the process's one spawner thread, which also keeps time for chores.

use std::collections::{BTreeMap, VecDeque};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, LazyLock};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

type Job = Box<dyn FnOnce() + Send>;

const RETRY_AFTER: Duration = Duration::from_millis(100);
/// A worker's thread ends once it has had no job for this long.
const RETIRE_AFTER: Duration = Duration::from_secs(2);

static SPAWNER: LazyLock<Sender<(Instant, Job)>> = LazyLock::new(|| {
    let (sender, requests) = channel();
    let spawner = thread::Builder::new().name("spawner".into());
    spawner.spawn(move || serve(&requests)).expect("a new process can start a thread");
    sender
});

fn serve(requests: &Receiver<(Instant, Job)>) {
    let mut waiting = BTreeMap::<(Instant, u64), Job>::new();
    for number in 0.. {
        while let Some(first) = waiting.first_entry().filter(|first| first.key().0 <= Instant::now()) {
            first.remove()();
        }
        let wait = waiting.keys().next().map_or(Duration::MAX, |&(due, _)| due - Instant::now());
        waiting.extend(requests.recv_timeout(wait).map(|(due, job)| ((due, number), job)));
    }
}

/// Calls `job` on the spawner's own thread once `delay` has passed. It must not block, but may [`spawn`] what does.
pub fn after(delay: Duration, job: impl FnOnce() + Send + 'static) {
    SPAWNER.send((Instant::now() + delay, Box::new(job))).expect("the spawner never ends");
}

/// Has a thread started, and returns at once. If the system refuses, the spawner tries again.
pub fn spawn(name: &'static str, body: impl FnOnce() + Send + 'static) {
    spawn_after(Duration::ZERO, name, body);
}

/// As [`spawn`], once `delay` has passed. A chore that ends by calling this needs no thread between its runs.
pub fn spawn_after(delay: Duration, name: &'static str, body: impl FnOnce() + Send + 'static) {
    after(delay, move || start(name, Arc::new(Mutex::new(Some(Box::new(body))))));
}

/// A failed start drops its closure, so the body is kept outside the closure.
fn start(name: &'static str, body: Arc<Mutex<Option<Job>>>) {
    let own = body.clone();
    let run = move || {
        let body = own.lock().take();
        body.into_iter().for_each(|body| body());
    };
    if let Err(error) = thread::Builder::new().name(name.into()).spawn(run) {
        tracing::error!(name, %error, "cannot start a thread; raise the limit on tasks");
        after(RETRY_AFTER, move || start(name, body));
    }
}

/// Runs jobs in order, on a thread that exists only while it has some or has lately had one. Jobs that are queued
/// when it is dropped are still run.
///
/// Whoever queues jobs must bound them.
pub struct Worker {
    name: &'static str,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    has_job: Condvar,
}

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    has_thread: bool,
}

impl Worker {
    pub fn new(name: &'static str) -> Self {
        Self { name, shared: Arc::default() }
    }

    pub fn run(&self, job: impl FnOnce() + Send + 'static) {
        let mut queue = self.shared.queue.lock();
        queue.jobs.push_back(Box::new(job));
        let had_thread = std::mem::replace(&mut queue.has_thread, true);
        drop(queue);
        if had_thread {
            self.shared.has_job.notify_one();
        } else {
            let shared = self.shared.clone();
            spawn(self.name, move || shared.work());
        }
    }

    /// How many jobs have not been started.
    pub fn backlog(&self) -> usize {
        self.shared.queue.lock().jobs.len()
    }
}

impl Shared {
    fn work(&self) {
        let mut queue = self.queue.lock();
        while let Some(job) = queue.jobs.pop_front() {
            MutexGuard::unlocked(&mut queue, job);
            self.has_job.wait_while_for(&mut queue, |queue| queue.jobs.is_empty(), RETIRE_AFTER);
        }
        queue.has_thread = false;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_gives_up_its_thread_and_keeps_its_order() {
        let (worker, (done, results)) = (Worker::new("test"), channel());
        for numbers in [0..100, 100..200] {
            for number in numbers.clone() {
                let done = done.clone();
                worker.run(move || done.send(number).unwrap());
            }
            assert!(results.iter().take(100).eq(numbers));
            while worker.shared.queue.lock().has_thread {
                thread::sleep(RETRY_AFTER);
            }
        }
    }

    #[test]
    fn a_chore_waits_for_its_time_and_holds_up_no_other() {
        let ((done, results), began) = (channel(), Instant::now());
        for delay in [Duration::from_secs(3600), RETRY_AFTER] {
            let done = done.clone();
            spawn_after(delay, "test", move || done.send(delay).unwrap());
        }
        assert_eq!(results.recv(), Ok(RETRY_AFTER));
        assert!(began.elapsed() >= RETRY_AFTER);
    }
}
