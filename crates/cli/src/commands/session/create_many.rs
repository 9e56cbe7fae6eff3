//! `statite session create --from`.
//!
//! Each session is created as it would be alone, and its name is checked at every station. They share only the survey of
//! every host, which takes as long as a dead one is dialled.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

use miette::{IntoDiagnostic, Result, WrapErr, ensure};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::json;
use statite_admin::{NameError, Operator, OperatorError, SessionSurvey, Survey};
use statite_protocol::wire::State;
use statite_protocol::{BundleHash, Index, SessionId};
use statite_sky::input::read_text;

use super::condition::waits_for;
use super::create::{Args, Order, create, find_app};
use super::many::{Report, SessionResult, Subject, Task, work_through};
use super::outcome::Outcome;
use crate::output::printable;

/// A single `create` may go by its survey for as long, while it waits for stations that have just started.
const SURVEY_LASTS: Duration = Duration::from_secs(5);

/// How long the holder of a name is given to start, or to change hosts.
const STARTING_TIME: Duration = Duration::from_secs(5);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    name: String,
    site: Option<String>,
    args: Option<String>,
    cell: Option<u16>,
}

struct SharedSurvey {
    surveyor: Operator,
    survey: Survey,
    ended: Instant,
}

impl SharedSurvey {
    /// Also gives `operator` the configuration that the survey has found.
    fn copy_for(&mut self, operator: &mut Operator) -> Result<Survey> {
        if self.ended.elapsed() > SURVEY_LASTS {
            (self.survey, self.ended) = (self.surveyor.survey().into_diagnostic()?, Instant::now());
        }
        let cluster = self.surveyor.cluster();
        if cluster.configuration.stamp != operator.cluster().configuration.stamp {
            operator.use_cluster(cluster.clone());
        }
        Ok(self.survey.copy_of_hosts())
    }
}

pub fn run(args: &Args, operator: &mut Operator) -> Result<Outcome> {
    let path = args.from.as_deref().expect("the arguments have a name or a file");
    let entries = read(path).wrap_err_with(|| format!("cannot use {}", path.display()))?;
    let (survey, ended) = (operator.survey().into_diagnostic()?, Instant::now());
    let order = |entry: Entry| {
        let (site, name) = (entry.site.as_deref().or(args.site.as_deref()), printable(&entry.name));
        let given = entry.args.unwrap_or_else(|| args.args.clone());
        Order::new(operator, entry.name, site, given, entry.cell.or(args.cell))
            .wrap_err_with(|| format!("cannot create {name}, so nothing was created"))
    };
    let orders = entries.into_iter().map(order).collect::<Result<Vec<_>>>()?;
    let app = find_app(operator, &survey, &args.app)?;

    let subject = |it: &Order| Subject { id: None, name: it.name.clone(), site: it.site_name };
    let report = Report::new(orders.iter().map(subject).collect());
    let open = survey.sessions().into_iter().filter(|it| survey.holds_its_name(it));
    let taken = BTreeSet::from_iter(open.map(|it| it.status().name.clone()));
    let tasks = orders.iter().enumerate().map(|(number, order)| Task {
        number,
        hosts: Vec::new(),
        state_bytes: 0,
        is_a_check: taken.contains(&order.name),
    });
    // The surveyor keeps the first operator's connections.
    let fork = operator.fork().into_diagnostic()?;
    let assets = operator.assets.clone();
    let shared = Mutex::new(SharedSurvey { surveyor: std::mem::replace(operator, fork), survey, ended });
    let version = blake3::hash(&app.0).into();
    work_through(tasks.collect(), &args.pace, operator, &report, |operator, number| {
        let (mut survey, order) = (shared.lock().copy_for(operator)?, &orders[number]);
        operator.assets = assets.clone();
        let created = create(operator, &mut survey, order, &args.name_check, |_, _| Ok(app.clone()));
        created.map(SessionResult::Tried).or_else(|error| match error.downcast_ref() {
            Some(&OperatorError::Name(NameError::Taken { id, .. })) => {
                judge_holder(operator, survey.get(id), id, order, version).ok_or(error)
            }
            _ => Err(error),
        })
    })?;
    Ok(report.into_outcome("created", &[]))
}

fn read(path: &Path) -> Result<Vec<Entry>> {
    let entries: Vec<Entry> =
        serde_json::from_str(&read_text(path).map_err(miette::Report::msg)?).into_diagnostic()?;
    ensure!(!entries.is_empty(), "it lists no session");
    let mut names = BTreeSet::new();
    for Entry { name, .. } in &entries {
        ensure!(!name.is_empty(), "it lists a session without a name");
        ensure!(names.insert(name), "it lists {} twice", printable(name));
    }
    Ok(entries)
}

/// What to say of the session that has the order's name, unless that is another app's or another site's.
fn judge_holder(
    operator: &mut Operator,
    mut holder: Option<SessionSurvey>,
    id: SessionId,
    order: &Order,
    version: BundleHash,
) -> Option<SessionResult> {
    let has_started = operator.within(STARTING_TIME, |operator| {
        let newer = match &holder {
            Some(holder) => operator.follow(holder),
            None => operator.survey().ok()?.get(id),
        };
        holder = newer.or(holder.take());
        holder.as_ref().is_some_and(runs).then_some(())
    });
    let holder = holder.filter(|it| (it.status().site, it.status().bundle) == (order.site_name, version))?;
    let json = json!({ "id": id.to_string() });
    Some(match has_started {
        Some(()) => {
            let text = "running that app at that site already".into();
            SessionResult::Skipped(Outcome { json, text, is_success: true })
        }
        None => {
            let waiting =
                waits_for(&holder).map(|what| format!(", and waits for {what}")).unwrap_or_default();
            let text = format!("session {id} has that name already, but is {}{waiting}", holder.state_name());
            SessionResult::Tried(Outcome { json, text, is_success: false })
        }
    })
}

/// As a `create` that succeeded would have left it, or only waiting for a host.
fn runs(session: &SessionSurvey) -> bool {
    let status = session.status();
    matches!(session.state(), Some(State::Serving | State::OutOfRange | State::Overloaded))
        && status.committed > Index(0)
        && status.is_noted
}
