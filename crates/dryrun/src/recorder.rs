//! Collects the figures of a run.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use statite_check::Floor;
use statite_lab::Seedings;
use statite_protocol::{Crew, Exclusion, Notice, Term};
use statite_sky::{HostId, Window};

use crate::costs::STEP;
use crate::latency::Latencies;
use crate::session_report::SessionReport;
use crate::setup::{Change, Setup};

/// An input that waits no longer than this shows that its client has caught up. A real run is stricter, so a dry run
/// never excuses a refused session for longer than a real run would.
const CAUGHT_UP: Duration = Duration::from_millis(60);
// Waits are counted in whole steps, and one input in flight is no backlog.
const _: () = assert!(STEP.as_millis() <= CAUGHT_UP.as_millis());

pub(crate) struct Recorder<'a> {
    setup: &'a Setup,
    trace: Option<&'a dyn Fn(&str)>,
    pub sessions: Vec<SessionRecord>,
    /// A successor must be hot this long before its source sets.
    margin: Duration,
}

#[derive(Default)]
pub(crate) struct SessionRecord {
    pub report: SessionReport,
    source: Option<HostId>,
    /// The newest that any member has applied.
    pub crew: Option<Crew>,
    hot: BTreeSet<HostId>,
    /// When the last source that was checked for a hot successor sets.
    judged: Duration,
    /// Hosts that have had a base, and have not been found too slow since.
    seeded: BTreeSet<HostId>,
    pub refused_at: Option<Duration>,
    /// It has been refused, and its client still has a backlog.
    pub is_behind: bool,
    floor: Floor,
    seedings: Seedings,
    pub latencies: Latencies,
}

impl<'a> Recorder<'a> {
    pub fn new(setup: &'a Setup, trace: Option<&'a dyn Fn(&str)>) -> Self {
        let sessions = setup.sessions.iter().map(|session| {
            let (name, state_bytes) = (session.name.clone(), session.costs.state_bytes());
            SessionRecord { report: SessionReport { name, state_bytes, ..<_>::default() }, ..<_>::default() }
        });
        let margin = Duration::from_secs_f64(setup.scenario.limits().catch_up_s);
        Self { setup, trace, sessions: sessions.collect(), margin }
    }

    pub fn source(&self, session: usize) -> Option<HostId> {
        self.sessions[session].source
    }

    pub fn tell(&self, now: Duration, session: usize, what: fmt::Arguments) {
        if let Some(trace) = self.trace {
            trace(&format!("{:8.3} {} {what}", now.as_secs_f64(), self.setup.sessions[session].name));
        }
    }

    pub fn on_change(&mut self, now: Duration, change: Change) {
        self.trace.into_iter().for_each(|trace| trace(&format!("{:8.3} {change:?}", now.as_secs_f64())));
        if let Change::Kill(host) = change {
            self.sessions.iter_mut().for_each(|session| _ = session.hot.remove(&host));
        }
    }

    pub fn on_founded(&mut self, session: usize, founders: &[HostId]) {
        self.sessions[session].floor.crew(Term(0), founders);
    }

    pub fn on_notice(&mut self, now: Duration, number: usize, host: HostId, notice: &Notice) {
        self.tell(now, number, format_args!("{host}: {notice:?}"));
        let SessionRecord { report, source, crew, hot, seeded, floor, seedings, .. } =
            &mut self.sessions[number];
        seedings.note(now, host, notice);
        match *notice {
            Notice::TookOver { fenced_from, .. } => {
                let is_hopeless = !self.setup.can_run(&self.setup.sessions[number], host, now);
                report.handovers += u32::from(fenced_from.is_some());
                report.handed_to_hopeless +=
                    u32::from(source.replace(host).is_some_and(|old| old != host) && is_hopeless);
            }
            Notice::CrewChanged(ref new) if crew.as_ref().is_none_or(|old| old.since < new.since) => {
                floor.crew(new.since.term, &new.hosts());
                *crew = Some(new.clone())
            }
            Notice::Hot { .. } => _ = hot.insert(host),
            Notice::DeltaSyncing { .. } => report.delta_syncs += 1,
            Notice::PassedOver { host, why } => {
                *report.passed_over.entry(format!("{why:?}")).or_default() += 1;
                if why == Exclusion::TooSlow {
                    hot.remove(&host);
                    report.bases_to_slow_hosts += u32::from(seeded.remove(&host));
                }
            }
            _ => {}
        }
    }

    pub fn on_copy_dropped(&mut self, session: usize, host: HostId) {
        self.sessions[session].hot.remove(&host);
    }

    pub fn on_fetch_ended(
        &mut self,
        now: Duration,
        session: usize,
        host: HostId,
        bytes: u64,
        is_whole: bool,
    ) {
        self.tell(now, session, format_args!("{host}: fetched {bytes} bytes, whole: {is_whole}"));
        let is_capable = self.setup.can_run(&self.setup.sessions[session], host, now);
        let SessionRecord { report, seeded, .. } = &mut self.sessions[session];
        if is_whole {
            report.bases += 1;
            report.bases_to_slow_hosts += u32::from(!is_capable);
            seeded.extend(is_capable.then_some(host));
        } else {
            report.abandoned_bytes += bytes;
        }
    }

    pub fn on_wait(&mut self, now: Duration, session: usize, wait: Duration) {
        let SessionRecord { report, refused_at, is_behind, .. } = &mut self.sessions[session];
        report.longest_wait_s = report.longest_wait_s.max(wait.as_secs_f64());
        if wait <= CAUGHT_UP && refused_at.is_none() && std::mem::take(is_behind) {
            report.catch_ups.push(now.as_secs_f64());
        }
    }

    pub fn on_acknowledged(&mut self, now: Duration, session: usize, through: u64) {
        let SessionRecord { source, floor, latencies, .. } = &mut self.sessions[session];
        let floor = floor.at(now, *source, self.setup.sessions[session].site, &self.setup.sky);
        latencies.on_acknowledged(now, through, floor);
    }

    pub fn on_release(&mut self, session: usize) {
        self.sessions[session].report.released_at_station += 1;
    }

    pub fn on_declined(&mut self, now: Duration, session: usize) {
        self.tell(now, session, format_args!("declined"));
        self.sessions[session].report.declined += 1;
    }

    pub fn on_reopened(&mut self, now: Duration, session: usize) {
        self.tell(now, session, format_args!("reopened"));
        self.sessions[session].report.reopenings.push(now.as_secs_f64());
        self.sessions[session].end_refusal(now);
    }

    /// Counts a late successor for each source that is about to set with no hot copy on a host that stays.
    pub fn look(&mut self, now: Duration, windows: &[Vec<Window>]) {
        for (number, session) in self.setup.sessions.iter().enumerate() {
            let record = &mut self.sessions[number];
            let own = windows[session.site.0 as usize].iter().find(|it| Some(it.host) == record.source);
            let is_due = |set: &Duration| {
                *set <= now + self.margin && *set != record.judged && now < self.setup.inputs(session).end
            };
            let Some(set) = own.map(|window| window.set).filter(is_due) else { continue };
            record.judged = set;
            let stay = self.setup.sky.in_range(session.site, set + Duration::from_millis(1));
            if !stay.iter().any(|it| record.hot.contains(&it.host)) {
                record.report.late_successors += 1;
                self.tell(now, number, format_args!("late successor"));
            }
        }
    }

    /// Holds each seeding to promise 13, as a real run does, but excuses none for a fault.
    fn judge_catch_ups(&mut self, number: usize) {
        let (setup, limits) = (self.setup, self.setup.scenario.limits());
        let seedings = &self.sessions[number].seedings;
        for seeding in seedings.finish(number as u32, setup.sessions[number].site, &setup.sky, |_, _| false) {
            let report = &mut self.sessions[number].report;
            report.longest_catch_up_s = report.longest_catch_up_s.max(seeding.catch_up_s().unwrap_or(0.0));
            if let Err(why) = seeding.judge(&limits) {
                report.late_catch_ups += 1;
                self.tell(
                    Duration::from_secs_f64(seeding.based_s),
                    number,
                    format_args!("late catch-up: {why}"),
                );
            }
        }
    }

    pub fn into_reports(mut self) -> Vec<SessionReport> {
        (0..self.sessions.len()).for_each(|number| self.judge_catch_ups(number));
        let report = |it: SessionRecord| SessionReport {
            median_above_floor_ms: it.latencies.median_ms(),
            ..it.report
        };
        self.sessions.into_iter().map(report).collect()
    }
}

impl SessionRecord {
    pub fn end_refusal(&mut self, now: Duration) {
        let lasted = self.refused_at.take().map_or(0.0, |since| (now - since).as_secs_f64());
        self.report.longest_refusal_s = self.report.longest_refusal_s.max(lasted);
    }
}
