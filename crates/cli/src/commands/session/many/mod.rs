//! One action on many sessions. A survey only lists candidates: each is looked at again in its turn, and only the action
//! says whether anything is left to do. Nothing is remembered between runs.

mod queue;
mod report;
mod running;
mod targets;

use std::path::Path;
use std::thread;

use miette::{IntoDiagnostic, Result, miette};
use parking_lot::{Condvar, Mutex, MutexGuard};
use statite_admin::{Operator, SessionSurvey};
use statite_protocol::SiteName;

use self::queue::Queue;
pub use self::queue::Task;
pub use self::report::{Report, SessionResult, Subject};
pub use self::running::App;
use self::running::Running;
pub use self::targets::{HEADING, MANY, Pace, Targets};
use super::close::is_deleted;
use super::outcome::{Context, Outcome};

pub trait Action: Sync {
    /// As in "3 sessions upgraded".
    const DONE: &str;

    /// Whether the session seems to need nothing. Only a dry run and the pace go by this.
    fn seems_done(&self, _: &SessionSurvey) -> bool {
        false
    }

    fn take(
        &self,
        operator: &mut Operator,
        session: &SessionSurvey,
        context: &Context,
    ) -> Result<SessionResult>;

    /// Finishes what an earlier run has left of sessions that are no longer open. Returns what it could not.
    fn conclude(&self, _: &mut Operator, _is_at_site: impl Fn(SiteName) -> bool) -> Vec<String> {
        Vec::new()
    }
}

pub fn run<A: Action>(
    targets: &Targets,
    action: &A,
    operator: &mut Operator,
    cluster_path: &Path,
) -> Result<Outcome> {
    let running = targets.running.clone().map(|app| Running::new(app, targets.or_version));
    let mut selection = targets.select(operator, running.as_ref())?;
    let sessions = &selection.sessions;
    let subject = |it: &SessionSurvey| Subject {
        id: Some(it.id()),
        name: it.status().name.clone(),
        site: it.status().site,
    };
    let report = Report::new(sessions.iter().map(subject).collect());
    let tasks = Vec::from_iter(sessions.iter().enumerate().map(|(number, session)| Task {
        number,
        hosts: session.holders.iter().map(|&(host, _)| host).collect(),
        state_bytes: session.status().needs.state_bytes,
        is_a_check: action.seems_done(session),
    }));
    if targets.dry_run {
        return Ok(report.into_plan(&tasks, A::DONE, &selection.doubts));
    }
    work_through(tasks, &targets.pace, operator, &report, |operator, number| {
        let context = Context { cluster_path, say: &|text| report.warn(number, text) };
        attempt(action, operator, &sessions[number], running.as_ref(), &context)
    })?;
    let unfinished = action.conclude(operator, |site| selection.sites.contain(site));
    selection.doubts.extend(unfinished);
    Ok(report.into_outcome(A::DONE, &selection.doubts))
}

/// `take` is given a task's number, and an operator that no other thread is using.
pub fn work_through(
    tasks: Vec<Task>,
    pace: &Pace,
    operator: &Operator,
    report: &Report,
    take: impl Fn(&mut Operator, usize) -> Result<SessionResult> + Sync,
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
            let result = result.unwrap_or_else(|error| SessionResult::Tried(error.into()));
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

/// Minutes may have passed since `listed`, and others go on closing and upgrading sessions meanwhile.
fn attempt(
    action: &impl Action,
    operator: &mut Operator,
    listed: &SessionSurvey,
    running: Option<&Running>,
    context: &Context,
) -> Result<SessionResult> {
    let seen = operator.follow(listed);
    if seen.as_ref().map_or_else(|| is_deleted(operator, listed.id()), |it| !it.is_open()) {
        return Ok(SessionResult::skipped("closed meanwhile by somebody else"));
    }
    let mut session = seen.ok_or_else(|| miette!("no host that answers holds it now"))?;
    if let Some(running) = running {
        let [is_meant] = running.judge(operator, std::slice::from_mut(&mut session))[..] else {
            unreachable!("there is one verdict for each session");
        };
        if !is_meant.ok_or_else(|| miette!("nothing was changed: {}", running::doubt(&session)))? {
            return Ok(SessionResult::skipped("upgraded meanwhile by somebody else"));
        }
        operator.require_version(session.status().bundle);
    }
    action.take(operator, &session, context)
}
