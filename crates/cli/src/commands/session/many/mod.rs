//! One action on many sessions. Nothing is remembered between runs: each sees from the sessions what is left to do.

mod queue;
mod report;
mod targets;

use std::path::Path;
use std::thread;

use miette::{IntoDiagnostic, Result};
use parking_lot::{Condvar, Mutex, MutexGuard};
use statite_admin::{Operator, SessionSurvey};

use self::queue::Queue;
pub use self::queue::Task;
pub use self::report::{Report, SessionResult, Subject};
pub use self::targets::{App, HEADING, MANY, Pace, Targets};
use super::close::is_deleted;
use super::outcome::{Context, Outcome};

pub trait Action: Sync {
    /// As in "3 sessions upgraded".
    const DONE: &str;

    /// Why the session needs nothing, if it does not.
    fn reason_to_skip(&self, session: &SessionSurvey) -> Option<String>;

    fn take(&self, operator: &mut Operator, session: &SessionSurvey, context: &Context) -> Result<Outcome>;
}

pub fn run<A: Action>(
    targets: &Targets,
    action: &A,
    operator: &mut Operator,
    cluster_path: &Path,
) -> Result<Outcome> {
    let selection = targets.select(operator)?;
    let sessions = &selection.sessions;
    let subject = |it: &SessionSurvey| Subject {
        id: Some(it.id()),
        name: it.status().name.clone(),
        site: it.status().site,
    };
    let report = Report::new(
        sessions.iter().map(subject).collect(),
        sessions.iter().map(|it| action.reason_to_skip(it)),
    );
    if targets.dry_run {
        return Ok(report.into_plan(A::DONE, &selection.doubts));
    }
    let tasks = Vec::from_iter(report.untried().into_iter().map(|number| Task {
        number,
        hosts: sessions[number].holders.iter().map(|&(host, _)| host).collect(),
        state_bytes: sessions[number].status().needs.state_bytes,
    }));
    work_through(tasks, &targets.pace, operator, &report, |operator, number| {
        let context = Context { cluster_path, say: &|text| report.warn(number, text) };
        attempt(action, operator, &sessions[number], &context)
    })?;
    Ok(report.into_outcome(A::DONE, &selection.doubts))
}

/// `take` is given a task's number, and an operator that no other thread is using.
pub fn work_through(
    tasks: Vec<Task>,
    pace: &Pace,
    operator: &Operator,
    report: &Report,
    take: impl Fn(&mut Operator, usize) -> SessionResult + Sync,
) -> Result<()> {
    let workers = (0..tasks.len().min(pace.parallel.into())).map(|_| operator.fork());
    let workers = workers.collect::<Result<Vec<_>, _>>().into_diagnostic()?;
    let (queue, has_changed) = (Mutex::new(Queue::new(tasks)), Condvar::new());
    let work = |mut operator: Operator| {
        let mut queue = queue.lock();
        while !queue.is_empty() {
            let Some(task) = queue.start() else {
                has_changed.wait(&mut queue);
                continue;
            };
            operator.reset();
            let result = MutexGuard::unlocked(&mut queue, || take(&mut operator, task.number));
            queue.end(&task);
            if result.is_failure() && !pace.keep_going {
                queue.stop();
            }
            report.record(task.number, result);
            has_changed.notify_all();
        }
    };
    thread::scope(|scope| workers.into_iter().for_each(|operator| _ = scope.spawn(|| work(operator))));
    Ok(())
}

/// Minutes may have passed since `listed`, and a backend goes on closing sessions meanwhile.
fn attempt(
    action: &impl Action,
    operator: &mut Operator,
    listed: &SessionSurvey,
    context: &Context,
) -> SessionResult {
    let has_closed =
        operator.follow(listed).map_or_else(|| is_deleted(operator, listed.id()), |it| !it.is_open());
    match has_closed {
        true => SessionResult::Skipped("closed meanwhile by somebody else".into()),
        false => SessionResult::Tried(action.take(operator, listed, context).unwrap_or_else(Outcome::from)),
    }
}
