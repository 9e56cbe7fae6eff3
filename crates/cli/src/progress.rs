//! Runs a lab and shows it on standard error: a line for each event, under a bar if that is a terminal.

use std::path::Path;
use std::process::ExitCode;
use std::thread;

use indicatif::{ProgressBar, ProgressStyle};
use statite_lab::feed::{Event, Second, Stage, Stamped};
use statite_lab::report::Report;
use statite_lab::{Handle, Lab, Usage};

use crate::console;
use crate::exit::{self, COULD_NOT_RUN};
use crate::output::list;

/// Without a terminal, the figures get a line of their own this often.
const PLAIN_EVERY_S: u64 = 10;

#[derive(Clone, Copy, PartialEq)]
pub enum Detail {
    /// Faults, refusals and violations.
    Incidents,
    /// Every handover too.
    Handovers,
    /// Only incidents, without stages or figures, for a lab that runs until it is stopped.
    OpenEnded,
}

pub fn run(lab: Lab, detail: Detail) -> miette::Result<Report> {
    follow(lab, detail, Lab::run)
}

pub fn follow<T>(
    lab: Lab,
    detail: Detail,
    run: fn(Lab) -> Result<T, statite_lab::Error>,
) -> miette::Result<T> {
    let handle = lab.handle();
    let events = handle.subscribe();
    thread::scope(|scope| {
        scope.spawn(|| {
            let mut screen = Screen::new(&handle, detail);
            events.iter().for_each(|event| screen.show(event));
            screen.bar.finish_and_clear();
        });
        Ok(run(lab)?)
    })
}

/// Adds the page to the report in `out`, prints the summary, and returns the run's exit status.
pub fn conclude(report: &Report, out: &Path, machines: &[impl AsRef<Path>]) -> miette::Result<ExitCode> {
    console::write_report(out, machines)?;
    println!("The report is in {}.\n{report}", out.display());
    let cut_short = report.stopped_early && !report.passed;
    Ok(if cut_short { ExitCode::from(COULD_NOT_RUN) } else { exit::verdict(report.passed) })
}

struct Screen<'a> {
    lab: &'a Handle,
    detail: Detail,
    bar: ProgressBar,
    seconds: u64,
    handovers: u64,
}

impl<'a> Screen<'a> {
    fn new(lab: &'a Handle, detail: Detail) -> Self {
        let style =
            ProgressStyle::with_template("{bar:20} {pos}/{len} s  {wide_msg}").expect("it is well formed");
        let bar = ProgressBar::new(lab.scenario.duration.as_secs()).with_style(style);
        let bar = if detail == Detail::OpenEnded { ProgressBar::hidden() } else { bar };
        Self { lab, detail, bar, seconds: 0, handovers: 0 }
    }

    fn show(&mut self, Stamped { at_s, event }: Stamped) {
        if let Some(line) = self.describe(event) {
            self.bar.suspend(|| eprintln!("{at_s:>7.1} s  {line}"));
        }
    }

    fn describe(&mut self, event: Event) -> Option<String> {
        let name = |session: u32| &self.lab.sessions[session as usize].name;
        Some(match event {
            Event::Stage { .. } | Event::Second(_) if self.detail == Detail::OpenEnded => return None,
            Event::Stage { stage: Stage::CreatingSessions } => {
                let (hosts, sessions) = (self.lab.hosts_up, self.lab.sessions.len());
                format!("{hosts} hosts are up; starting {sessions} sessions")
            }
            Event::Stage { stage: Stage::Running } => "offering load".into(),
            Event::Stage { stage: Stage::Draining } => "the load has ended; comparing final states".into(),
            Event::Second(second) => return self.tick(&second),
            Event::Handover { handover: it } => {
                self.handovers += 1;
                let pause = it.pause_ms.filter(|_| self.detail == Detail::Handovers)?;
                let how = if it.planned { "" } else { ", near a fault" };
                format!("{} moved from {} to {}{how}: paused {pause:.1} ms", name(it.session), it.from, it.to)
            }
            Event::Refused { session, refusal, .. } => {
                format!("{} was refused: {}", name(session), refusal.reason)
            }
            Event::Reopened { session, .. } => format!("{} reopened", name(session)),
            Event::Fault { number, what, hosts, sessions } => {
                let on = match &hosts[..] {
                    [] => String::new(),
                    [_, _, _, _, _, ..] => format!(" on {} hosts", hosts.len()),
                    few => format!(" on {}", list(few)),
                };
                format!("fault {number}: {what}{on}; sessions hit: {}", sessions.len())
            }
            Event::Healed { number } => format!("fault {number} is healed"),
            Event::Violation { violation } => format!("BROKEN: {violation}"),
            Event::Crashed { host, cell, how } => format!("{} CRASHED: {how}", host.in_cell(cell)),
            _ => return None,
        })
    }

    fn tick(&mut self, second: &Second) -> Option<String> {
        let latency = match (second.latency_ms.p50, second.latency_ms.max) {
            (Some(median), Some(worst)) => format!("latency {median:.1} ms, at worst {worst:.1}"),
            _ => "nothing served in the last second".into(),
        };
        let figures = if self.lab.has_clients() {
            format!("{} inputs served, {} handovers, {latency}", second.served, self.handovers)
        } else {
            let Usage { cpu_s, memory_bytes, .. } = second.usage;
            format!(
                "the hosts here have used {cpu_s:.0} s of processor time, and hold {} MiB",
                memory_bytes >> 20
            )
        };
        let plain = self.bar.is_hidden() && self.seconds > 0 && self.seconds.is_multiple_of(PLAIN_EVERY_S);
        self.bar.set_position(self.seconds);
        self.bar.set_message(figures.clone());
        self.seconds += 1;
        plain.then_some(figures)
    }
}
