//! One action on many sessions. Nothing is remembered between runs: each sees from the sessions what is left to do.

mod queue;
mod report;
mod targets;

use std::path::Path;
use std::thread;

use miette::{IntoDiagnostic, Result};
use parking_lot::{Condvar, Mutex, MutexGuard};
use statite_admin::{Operator, SessionSurvey};

use self::queue::{Queue, Task};
use self::report::{Report, SessionResult};
pub use self::targets::{App, MANY, Targets};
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
    let report = Report::new(sessions, sessions.iter().map(|it| action.reason_to_skip(it)));
    if targets.dry_run {
        return Ok(report.into_plan(A::DONE, &selection.doubts));
    }
    let tasks = Vec::from_iter(report.untried().into_iter().map(|number| Task {
        number,
        hosts: sessions[number].holders.iter().map(|&(host, _)| host).collect(),
        state_bytes: sessions[number].status().needs.state_bytes,
    }));
    let workers = (0..tasks.len().min(targets.parallel.into())).map(|_| operator.fork());
    let workers = workers.collect::<Result<Vec<_>, _>>().into_diagnostic()?;
    let (queue, has_changed) = (Mutex::new(Queue::new(tasks)), Condvar::new());
    let work = |mut operator: Operator| {
        let mut queue = queue.lock();
        while !queue.is_empty() {
            let Some(task) = queue.start() else {
                has_changed.wait(&mut queue);
                continue;
            };
            let result = MutexGuard::unlocked(&mut queue, || {
                let context = Context { cluster_path, say: &|text| report.warn(task.number, text) };
                attempt(action, &mut operator, &sessions[task.number], &context)
            });
            queue.end(&task);
            if result.is_failure() && !targets.keep_going {
                queue.stop();
            }
            report.record(task.number, result);
            has_changed.notify_all();
        }
    };
    thread::scope(|scope| workers.into_iter().for_each(|operator| _ = scope.spawn(|| work(operator))));
    Ok(report.into_outcome(A::DONE, &selection.doubts))
}

/// Minutes may have passed since `listed`, and a backend goes on closing sessions meanwhile.
fn attempt(
    action: &impl Action,
    operator: &mut Operator,
    listed: &SessionSurvey,
    context: &Context,
) -> SessionResult {
    operator.reset();
    let has_closed =
        operator.follow(listed).map_or_else(|| is_deleted(operator, listed.id()), |it| !it.is_open());
    match has_closed {
        true => SessionResult::Skipped("closed meanwhile by somebody else".into()),
        false => SessionResult::Tried(action.take(operator, listed, context).unwrap_or_else(Outcome::from)),
    }
}
