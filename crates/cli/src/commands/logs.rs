//! `statite logs`: what apps logged, wherever they were running at the time.

use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use miette::{IntoDiagnostic, Result};
use serde_json::json;
use statite_admin::{FeedEvent, Reader, Record, Survey, Topic};
use statite_protocol::HostId;

use crate::operator_args::OperatorArgs;
use crate::output::{print, printable, timestamp};

const READ_EVERY: Duration = Duration::from_millis(200);
/// A survey waits for hosts that do not answer, so it is repeated less often than logs are read.
const SURVEY_EVERY: Duration = Duration::from_secs(5);

/// Print apps' recent log lines, following them from host to host
#[derive(clap::Args)]
#[command(after_help = "Each host keeps its last 4,096 lines, in memory.

Examples:
  statite logs turbine-7 -f
  statite logs --json | jq -r .line
  statite logs turbine-7 --notices")]
pub struct Args {
    /// A session's name or the start of its id [default: all sessions]
    session: Option<String>,
    /// Keep printing new lines
    #[arg(short, long)]
    follow: bool,
    /// Print what hosts did with the sessions, instead of what the apps logged
    #[arg(long)]
    notices: bool,
    #[command(flatten)]
    operator: OperatorArgs,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mut operator = args.operator.connect()?;
    let (mut survey, mut surveyed) = (operator.survey().into_diagnostic()?, Instant::now());
    let session = args.session.as_deref().map(|name| survey.look_up(name)).transpose().into_diagnostic()?;
    let topic = if args.notices { Topic::Notices } else { Topic::AppLogs };
    let mut reader = Reader::new(topic, session.as_ref().map(|session| session.id()));
    loop {
        let hosts = survey.answering_in(session.as_ref().map(|session| session.cell));
        let records = reader.read(&mut operator, &hosts);
        if reader.missed > 0 {
            eprintln!(
                "(hosts dropped {} lines before they could be read)",
                std::mem::take(&mut reader.missed)
            );
        }
        let is_read =
            records.iter().all(|(host, record)| print(&line(&survey, *host, record, args.operator.json)));
        if !(is_read && args.follow) {
            return Ok(ExitCode::SUCCESS);
        }
        thread::sleep(READ_EVERY);
        if surveyed.elapsed() >= SURVEY_EVERY {
            (survey, surveyed) = (operator.survey().unwrap_or(survey), Instant::now());
        }
    }
}

fn line(survey: &Survey, host: HostId, record: &Record, as_json: bool) -> String {
    let (at, session) = (timestamp(record.at), record.session.to_string());
    let held = survey
        .answering()
        .flat_map(|(_, status)| &status.sessions)
        .find(|held| held.session == record.session);
    let name = held.map_or(&session[..8], |held| &held.name);
    match (&record.what, as_json) {
        (FeedEvent::Logged { level, line }, true) => {
            json!({ "at": at, "host": host, "session": session, "level": level, "line": line }).to_string()
        }
        (what, true) => json!({ "at": at, "host": host, "session": session, "what": what }).to_string(),
        (FeedEvent::Logged { level, line }, false) => {
            printable(&format!("{at} {name} {host} {level:5} {line}"))
        }
        (FeedEvent::Notice(notice), false) => printable(&format!("{at} {name} {host} {notice:?}")),
        (what, false) => printable(&format!("{at} {name} {host} {what:?}")),
    }
}
