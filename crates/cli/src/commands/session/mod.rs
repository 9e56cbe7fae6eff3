//! `statite session`: start, inspect, move, upgrade, save, restore and end sessions.

pub mod close;
pub mod condition;
pub mod create;
mod create_many;
pub mod describe;
mod disagreement;
mod doubtful_bases;
mod forced_close;
mod later_owners;
mod many;
mod open_calls;
pub mod outcome;
mod owed;
mod restore;
mod resume;
mod save;
mod save_set;
mod shortfall;
mod shown_loss;
mod unlogged_save;
mod upgrade;

use std::process::ExitCode;
use std::time::{Duration, Instant};

use miette::{IntoDiagnostic, Result, bail};
use serde_json::json;
use statite_admin::{Call, Operator, OperatorError, Reader, SessionSurvey, Topic, handovers};
use statite_protocol::wire::{Request, Wanted};
use statite_protocol::{HostId, Position};

use self::outcome::{Context, Outcome};
use crate::exit;
use crate::operator_args::{OperatorArgs, host_id};
use crate::output;
use crate::story;

/// Create, inspect, move, upgrade, save, restore, resume and close sessions
#[derive(clap::Args)]
#[command(
    after_help = "A session is given by its name or its id. `show` also takes the first six digits of an id, or more.

Examples:
  statite session create turbine-7 --site north --app my-app
  statite session list
  statite session show turbine-7
  statite session move turbine-7 --to 4
  statite session close turbine-7
  statite session upgrade --site north --app my-app"
)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    operator: OperatorArgs,
}

#[derive(clap::Subcommand)]
enum Action {
    Create(create::Args),
    /// List the sessions that any host holds, or any station has as open
    #[command(after_help = "Exits with 1 if silent hosts may hold a session of which no station knows.

Examples:
  statite session list
  statite session list --json | jq -r '.[] | select(.source == 4) | .id'")]
    List,
    /// Show a session's crew, why each recent successor was chosen, and where the time went
    #[command(after_help = "Examples:
  statite session show turbine-7 --handovers 1
  statite session show 3fa2c01b --json | jq '.handovers[].phases_ms'")]
    Show {
        session: String,
        /// How many of the latest handovers to explain
        #[arg(long, default_value_t = 3, value_name = "COUNT")]
        handovers: usize,
    },
    /// Move a session now, by an ordinary planned handover
    #[command(
        after_help = "Exits with 1 if it has not arrived when the wait is over. The source tries for two minutes.

Examples:
  statite session move turbine-7
  statite session move turbine-7 --to 4 --wait 10s"
    )]
    Move {
        session: String,
        /// A host in range of the session's site [default: the best one]
        #[arg(long, value_parser = host_id, value_name = "HOST")]
        to: Option<HostId>,
        /// How long to wait for it to arrive
        #[arg(long, default_value = "30s", value_parser = crate::lifetime::duration, value_name = "TIME")]
        wait: Duration,
    },
    Upgrade(upgrade::Args),
    Save(save::Args),
    Restore(restore::Args),
    Resume(resume::Args),
    Close(close::Args),
}

pub fn run(Args { action, operator: out }: Args) -> Result<ExitCode> {
    let operator = &mut out.connect()?;
    let context = &Context { cluster_path: out.cluster_path(), say: &|text| out.warn(text) };
    let print = |outcome: Outcome| {
        out.print(outcome.json, &outcome.text);
        exit::verdict(outcome.is_success)
    };
    match action {
        Action::Create(args) => create::run(args, operator).map(print),
        Action::List => list(operator, &out),
        Action::Show { session, handovers } => show(operator, &out, &session, handovers),
        Action::Move { session, to, wait } => hand_over(operator, &out, &session, to, wait),
        Action::Upgrade(args) => upgrade::run(args, operator, context).map(print),
        Action::Save(args) => save::run(args, operator, context).map(print),
        Action::Restore(args) => restore::run(args, operator, &out),
        Action::Resume(args) => resume::run(args, operator, context).map(print),
        Action::Close(args) => close::run(args, operator, context).map(print),
    }
}

fn list(operator: &mut Operator, out: &OperatorArgs) -> Result<ExitCode> {
    let mut survey = operator.survey().into_diagnostic()?;
    operator.consult_stations(&mut survey, &Wanted::Open);
    let (sky, held, unheld) = (&operator.cluster().sky, survey.sessions(), survey.unheld());
    let json = held
        .iter()
        .map(|it| describe::json(sky, it))
        .chain(unheld.iter().map(|it| describe::unheld_json(sky, it)));
    out.print(json.collect(), &describe::table(sky, &held, &unheld));
    for gap in &survey.gaps {
        eprintln!("This list may lack sessions: {gap}");
    }
    Ok(exit::verdict(survey.gaps.is_empty()))
}

fn show(operator: &mut Operator, out: &OperatorArgs, name: &str, count: usize) -> Result<ExitCode> {
    let survey = operator.survey_for(name).into_diagnostic()?;
    let session = survey.look_up(name).into_diagnostic()?;
    let hosts = survey.answering_in(Some(session.cell));
    let mut handovers = handovers(&Reader::new(Topic::Notices, Some(session.id())).read(operator, &hosts));
    // A restored session is founded one term later than others.
    handovers
        .retain(|it| session.status().restored_from.is_empty() || it.term > Position::RESTORED.term.next());
    let latest = &handovers[handovers.len().saturating_sub(count)..];

    let sky = &operator.cluster().sky;
    let (mut json, mut text) = (describe::json(sky, &session), describe::details(sky, &session));
    json["handovers"] = latest.iter().map(story::json).collect();
    latest.iter().for_each(|handover| text += &format!("\n{}", story::text(handover)));
    out.print(json, &text);
    Ok(ExitCode::SUCCESS)
}

fn hand_over(
    operator: &mut Operator,
    out: &OperatorArgs,
    name: &str,
    to: Option<HostId>,
    wait: Duration,
) -> Result<ExitCode> {
    let (mut session, wait) = operator.find_within(name, wait).into_diagnostic()?;
    let (id, cluster) = (session.id(), operator.cluster());
    let site = session.status().site;
    let Some(site) = cluster.sky.site_named(&site) else {
        bail!("the session's site, {site:?}, is not in the cluster file; add it there");
    };
    let overhead = cluster.sky.in_range(site, cluster.sky_time(Instant::now()));
    if let Some(to) = to.filter(|&to| overhead.iter().all(|window| window.host != to)) {
        let others = output::list(overhead.iter().map(|window| window.host));
        bail!("{to} is not in range of the session's site; these are: {others}");
    }
    let (request, mut from) = (Call::Node(Request::Move { session: id, to }), None);
    let mut agreed_in = None;
    let arrived = operator.within(wait, |operator| {
        // Only the source that was asked knows of the request, so each new one is asked too.
        let (term, is_open) = (Some(session.status().term), to.is_some() || from.is_none());
        if let Some(source) = session.source().filter(|_| is_open && agreed_in != term)
            && operator.call(source, &request).is_ok()
        {
            (from, agreed_in) = (from.or(Some(source)), term);
        }
        session = operator.follow(&session)?;
        let (from, source) = (from?, session.source()?);
        to.map_or(source != from, |to| source == to).then_some(source)
    });
    let from = from.ok_or(OperatorError::NoSource(id)).into_diagnostic()?;
    let text = match arrived {
        Some(source) if source == from => format!("{name} is on {source} already"),
        Some(source) => format!("{name} moved from {from} to {source}"),
        None => format!("{name} has not moved yet; `statite logs {name} --notices` shows what it waits for"),
    };
    out.print(json!({ "id": id.to_string(), "from": from, "to": arrived }), &text);
    Ok(exit::verdict(arrived.is_some()))
}

fn find(operator: &mut Operator, name: &str) -> Result<SessionSurvey> {
    operator.find(name).into_diagnostic()
}
