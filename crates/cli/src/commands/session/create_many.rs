//! `statite session create --from`.
//!
//! Each session is created as it would be alone, and its name is checked at every station. They share only the survey of
//! every host, which takes as long as a dead one is dialled.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use miette::{IntoDiagnostic, Result, WrapErr, ensure};
use parking_lot::Mutex;
use serde::Deserialize;
use statite_admin::{Operator, SessionSurvey, Survey};
use statite_protocol::Index;

use super::close::has_stopped;
use super::create::{Args, Order, create, find_app};
use super::many::{Report, SessionResult, Subject, Task, work_through};
use super::outcome::Outcome;
use crate::output::printable;

/// A single `create` may go by its survey for as long, while it waits for stations that have just started.
const SURVEY_LASTS: Duration = Duration::from_secs(5);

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

    let (mut sessions, hash) = (survey.sessions(), blake3::hash(&app.0));
    sessions.retain(|it| hash == it.status().bundle && survey.holds_its_name(it) && has_started(it));
    let running =
        BTreeMap::from_iter(sessions.iter().map(|it| ((&it.status().name, it.status().site), it.id())));
    let ids = Vec::from_iter(orders.iter().map(|it| running.get(&(&it.name, it.site_name)).copied()));
    let subjects =
        orders.iter().zip(&ids).map(|(it, &id)| Subject { id, name: it.name.clone(), site: it.site_name });
    let reasons = ids.iter().map(|id| id.map(|_| "running that app at that site already".into()));
    let report = Report::new(subjects.collect(), reasons);

    let tasks = report.untried().into_iter().map(|number| Task { number, hosts: Vec::new(), state_bytes: 0 });
    // The surveyor keeps the first operator's connections.
    let fork = operator.fork().into_diagnostic()?;
    let assets = operator.assets.clone();
    let shared = Mutex::new(SharedSurvey { surveyor: std::mem::replace(operator, fork), survey, ended });
    let create_one = |operator: &mut Operator, order: &Order| {
        let mut survey = shared.lock().copy_for(operator)?;
        operator.assets = assets.clone();
        create(operator, &mut survey, order, &args.name_check, |_, _| Ok(app.clone()))
    };
    work_through(tasks.collect(), &args.pace, operator, &report, |operator, number| {
        SessionResult::Tried(create_one(operator, &orders[number]).unwrap_or_else(Outcome::from))
    })?;
    Ok(report.into_outcome("created", &[]))
}

fn read(path: &Path) -> Result<Vec<Entry>> {
    let entries: Vec<Entry> = serde_json::from_slice(&fs::read(path).into_diagnostic()?).into_diagnostic()?;
    ensure!(!entries.is_empty(), "it lists no session");
    let mut names = BTreeSet::new();
    for Entry { name, .. } in &entries {
        ensure!(names.insert(name), "it lists {} twice", printable(name));
    }
    Ok(entries)
}

/// As a `create` that succeeded would have left it.
fn has_started(session: &SessionSurvey) -> bool {
    let status = session.status();
    session.source().is_some() && status.committed > Index(0) && status.is_noted && !has_stopped(session)
}
