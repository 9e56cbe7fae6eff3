//! What has become of each session: a line on standard error as it ends, under a bar if that is a terminal, and a summary.

use std::collections::BTreeMap;
use std::io::{self, Write};

use indicatif::{ProgressBar, ProgressStyle};
use parking_lot::Mutex;
use serde_json::{Value, json};
use statite_protocol::{SessionId, SiteName};

use super::Task;
use crate::commands::session::outcome::Outcome;
use crate::output::{count, or_dash, printable};

pub struct Subject {
    /// `None` for a session that is to be created.
    pub id: Option<SessionId>,
    pub name: String,
    pub site: SiteName,
}

pub struct Report {
    sessions: Vec<Subject>,
    results: Mutex<Vec<SessionResult>>,
    bar: ProgressBar,
}

pub enum SessionResult {
    /// Its text is the reason, which many sessions may share.
    Skipped(Outcome),
    Untried,
    Tried(Outcome),
}

impl SessionResult {
    pub fn skipped(why: impl Into<String>) -> Self {
        Self::Skipped(Outcome { json: Value::Null, text: why.into(), is_success: true })
    }

    pub fn is_failure(&self) -> bool {
        matches!(self, Self::Tried(outcome) if !outcome.is_success)
    }

    fn text(&self) -> &str {
        match self {
            Self::Skipped(outcome) | Self::Tried(outcome) => &outcome.text,
            Self::Untried => "",
        }
    }

    fn name(&self) -> &'static str {
        match self {
            Self::Skipped(_) => "skipped",
            Self::Untried => "untried",
            Self::Tried(outcome) if outcome.is_success => "done",
            Self::Tried(_) => "failed",
        }
    }
}

impl Report {
    pub fn new(sessions: Vec<Subject>) -> Self {
        let style = ProgressStyle::with_template("{bar:20} {pos}/{len}, about {eta} left")
            .expect("it is well formed");
        Self {
            results: Mutex::new(sessions.iter().map(|_| SessionResult::Untried).collect()),
            bar: ProgressBar::new(sessions.len() as u64).with_style(style),
            sessions,
        }
    }

    pub fn warn(&self, number: usize, text: &str) {
        self.print(&format!("{}: {text}", self.name(number)));
    }

    pub fn record(&self, number: usize, result: SessionResult) {
        self.bar.inc(1);
        let (ended, all) = (self.bar.position(), self.bar.length().unwrap_or_default());
        let verdict = if result.is_failure() { " FAILED" } else { "" };
        self.print(&format!("[{ended}/{all}] {}{verdict}: {}", self.name(number), result.text()));
        self.results.lock()[number] = result;
    }

    /// For a run that has tried nothing.
    pub fn into_plan(self, tasks: &[Task], done: &str, doubts: &[String]) -> Outcome {
        for task in tasks.iter().filter(|it| it.is_a_check) {
            self.results.lock()[task.number] = SessionResult::skipped("it seems to need nothing");
        }
        let row = |number: usize| {
            let session = &self.sessions[number];
            format!("{}\t{}\t{}", or_dash(session.id), session.site, self.name(number))
        };
        let mut lines = Vec::from_iter(tasks.iter().filter(|it| !it.is_a_check).map(|it| row(it.number)));
        lines.push(format!(
            "{} would be {done}, and {} skipped",
            count(self.total("untried"), "session"),
            self.total("skipped")
        ));
        self.conclude(lines, doubts, true)
    }

    pub fn into_outcome(self, done: &str, doubts: &[String]) -> Outcome {
        let (mut lines, mut reasons) = (Vec::new(), BTreeMap::<_, u64>::new());
        for (number, result) in self.results.lock().iter().enumerate() {
            match result {
                SessionResult::Tried(it) if !it.is_success => {
                    lines.push(format!("{} failed: {}", self.name(number), it.text))
                }
                SessionResult::Skipped(it) => *reasons.entry(it.text.clone()).or_default() += 1,
                _ => {}
            }
        }
        lines.extend(
            reasons.iter().map(|(why, &number)| format!("Skipped {}: {why}", count(number, "session"))),
        );
        let [succeeded, skipped, failed, untried] =
            ["done", "skipped", "failed", "untried"].map(|it| self.total(it));
        lines.push(match self.sessions.len() as u64 {
            0 => "No open session matches".into(),
            all => format!(
                "Of {}: {succeeded} {done}, {skipped} skipped, {failed} failed, {untried} not tried",
                count(all, "session")
            ),
        });
        if failed > 0 {
            lines.push(
                "Run the same command again to carry on. With --keep-going, a failure does not stop it"
                    .into(),
            );
        }
        self.conclude(lines, doubts, failed + untried == 0)
    }

    fn conclude(self, lines: Vec<String>, doubts: &[String], is_success: bool) -> Outcome {
        self.bar.finish_and_clear();
        let describe = |(session, result): (&Subject, &SessionResult)| {
            let details = if let SessionResult::Tried(outcome) | SessionResult::Skipped(outcome) = result {
                &outcome.json
            } else {
                &Value::Null
            };
            json!({
                "id": session.id.map_or(details["id"].clone(), |id| id.to_string().into()),
                "name": session.name, "site": session.site,
                "result": result.name(), "text": result.text(), "details": details,
            })
        };
        let sessions = Vec::from_iter(self.sessions.iter().zip(self.results.lock().iter()).map(describe));
        let json = json!({
            "done": self.total("done"), "skipped": self.total("skipped"), "failed": self.total("failed"),
            "untried": self.total("untried"), "doubts": doubts, "sessions": sessions,
        });
        Outcome {
            json,
            text: [&lines, doubts].concat().join("\n"),
            is_success: is_success && doubts.is_empty(),
        }
    }

    fn total(&self, name: &str) -> u64 {
        self.results.lock().iter().filter(|it| it.name() == name).count() as u64
    }

    fn name(&self, number: usize) -> String {
        printable(&self.sessions[number].name)
    }

    /// The work goes on even if nobody reads this.
    fn print(&self, line: &str) {
        self.bar.suspend(|| _ = writeln!(io::stderr(), "{line}"));
    }
}
