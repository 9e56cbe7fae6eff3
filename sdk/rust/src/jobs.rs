//! Heavy work outside turns. A job runs on another core of the current host, in a worker that the manifest names, and
//! its result comes back in a later turn.

use std::{cell::RefCell, fmt};

use crate::{App, Error, checked, glue};

#[link(wasm_import_module = "statite_v1")]
unsafe extern "C" {
    fn job_submit(worker: *const u8, worker_len: usize, args: *const u8, len: usize, continues: u32) -> i64;
    fn job_return(bytes: *const u8, len: usize) -> i32;
}

/// An app that submits jobs. Name it in the macro: `app!(Inspection, jobs)`.
pub trait Jobs: App {
    /// An enum, if the app has several kinds.
    type Worker: Worker;

    /// A turn, exactly once for each job. One worker's results come in the order of its jobs.
    fn job_done(&mut self, job: u64, result: Result<&[u8], JobError>);
}

/// Runs jobs one at a time, in an instance of its own. It shares no memory with the app, and cannot send anything.
pub trait Worker: Sized + 'static {
    /// Called on each host that needs the worker, with its name in the manifest, and again after a job has failed.
    fn start(name: &str) -> Self;

    /// Returns the result, of at most 64 KiB. A job can be run more than once, and only one result counts.
    fn run(&mut self, job: Job) -> Vec<u8>;
}

#[derive(Clone, Copy, Debug)]
pub struct Job<'a> {
    pub args: &'a [u8],
    /// The job has had its result, and is run only for the state that it leaves. Skip any other work.
    pub is_warm_up: bool,
    /// The job was submitted with [`submit_next`], but this instance has not run the one before it.
    pub has_lost_state: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JobError {
    pub kind: JobErrorKind,
    pub why: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobErrorKind {
    /// The worker panicked, trapped, or reached its limit on memory.
    Failed,
    TimedOut,
    /// The app was upgraded first.
    Cancelled,
    /// The fault is the hosts', so the same job may succeed later.
    Unavailable,
}

impl fmt::Display for JobError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.why)
    }
}

impl std::error::Error for JobError {}

/// Has the worker run a job once this turn is safe, and returns the job's number. `args` may be up to 1 MiB.
/// The job must not depend on any earlier one.
pub fn submit(worker: &str, args: impl AsRef<[u8]>) -> Result<u64, Error> {
    enqueue(worker, args.as_ref(), false)
}

/// The same, for a job that needs the state which the worker's previous job left, as a frame of video does.
pub fn submit_next(worker: &str, args: impl AsRef<[u8]>) -> Result<u64, Error> {
    enqueue(worker, args.as_ref(), true)
}

fn enqueue(worker: &str, args: &[u8], continues: bool) -> Result<u64, Error> {
    // SAFETY: the host only reads the name and the arguments.
    checked(unsafe { job_submit(worker.as_ptr(), worker.len(), args.as_ptr(), args.len(), continues.into()) })
}

#[doc(hidden)]
pub fn deliver(app: &mut impl Jobs, job: u64, status: u32, body: &[u8]) {
    let kind = match status {
        0 => return app.job_done(job, Ok(body)),
        1 => JobErrorKind::Failed,
        2 => JobErrorKind::TimedOut,
        3 => JobErrorKind::Cancelled,
        _ => JobErrorKind::Unavailable,
    };
    app.job_done(job, Err(JobError { kind, why: String::from_utf8_lossy(body).into() }));
}

/// The worker, and a buffer for each job's arguments.
#[doc(hidden)]
pub struct WorkerSlot<W>(RefCell<(Option<W>, Vec<u8>)>);

impl<W: Worker> WorkerSlot<W> {
    #[expect(clippy::new_without_default, reason = "it is only made in constants")]
    pub const fn new() -> Self {
        Self(RefCell::new((None, Vec::new())))
    }

    pub fn start(&self, len: usize) {
        glue::initialize();
        let (worker, buffer) = &mut *self.0.borrow_mut();
        *worker = Some(W::start(&String::from_utf8_lossy(glue::payload(buffer, len))));
    }

    pub fn run(&self, flags: u32, len: usize) {
        let (worker, buffer) = &mut *self.0.borrow_mut();
        let job = Job {
            args: glue::payload(buffer, len),
            is_warm_up: flags & 1 != 0,
            has_lost_state: flags & 2 != 0,
        };
        let result = worker.as_mut().expect("a worker is started first").run(job);
        // SAFETY: the host only reads the result.
        unsafe { job_return(result.as_ptr(), result.len()) };
    }
}
