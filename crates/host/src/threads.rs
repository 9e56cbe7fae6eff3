//! Threads that start when they are first needed.
//!
//! Starting a thread maps a stack, and that waits for as long as any other thread is unmapping an
//! app's memory. So the live thread starts none itself; it asks the spawner.

use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use crossbeam_channel::Sender;
use parking_lot::Mutex;

type Job = Box<dyn FnOnce() + Send>;

const RETRY_AFTER: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub(crate) struct Spawner(Sender<(&'static str, Job)>);

impl Spawner {
    pub fn start() -> io::Result<Self> {
        // Bounded by the sessions on this host, each of which has a few threads.
        let (sender, requests) = crossbeam_channel::unbounded();
        let run = move || requests.iter().for_each(|(name, body)| spawn_with_retries(name, body));
        thread::Builder::new().name("spawner".into()).spawn(run)?;
        Ok(Self(sender))
    }

    pub fn spawn(&self, name: &'static str, body: impl FnOnce() + Send + 'static) {
        self.0.send((name, Box::new(body))).expect("the spawner outlives its handles");
    }
}

fn spawn_with_retries(name: &'static str, body: Job) {
    // A failed start drops its closure, so the body is kept outside the closure.
    let body = Arc::new(Mutex::new(Some(body)));
    loop {
        let body = body.clone();
        let run = move || {
            let body = body.lock().take();
            body.into_iter().for_each(|body| body());
        };
        match thread::Builder::new().name(name.into()).spawn(run) {
            Ok(_) => return,
            Err(error) => tracing::error!(name, %error, "cannot start a thread; raise the limit on tasks"),
        }
        thread::sleep(RETRY_AFTER);
    }
}

/// Runs jobs in order, on a thread that starts with the first one and ends with this handle.
///
/// Whoever queues jobs must bound them.
pub(crate) struct Worker {
    name: &'static str,
    spawner: Spawner,
    queue: Option<Sender<Job>>,
}

impl Worker {
    pub fn new(name: &'static str, spawner: &Spawner) -> Self {
        Self { name, spawner: spawner.clone(), queue: None }
    }

    pub fn run(&mut self, job: impl FnOnce() + Send + 'static) {
        let queue = self.queue.get_or_insert_with(|| {
            let (queue, jobs) = crossbeam_channel::unbounded::<Job>();
            self.spawner.spawn(self.name, move || jobs.iter().for_each(|job| job()));
            queue
        });
        queue.send(Box::new(job)).expect("a worker's thread outlives its handle");
    }

    /// How many jobs have not been started.
    pub fn backlog(&self) -> usize {
        self.queue.as_ref().map_or(0, Sender::len)
    }
}
