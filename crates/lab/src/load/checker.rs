//! The thread that checks one session's record as it grows.

use std::fs::File;
use std::io::BufWriter;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use statite_check::record::Writer;
use statite_check::{Distribution, Event, Findings, Oracle, Promise, SessionCheck, Subject, Violation};
use statite_protocol::HostId;
use statite_reference::Reference;
use statite_sky::SkyTime;

use super::notes::Notes;
use super::oracle::{NeverMoved, app_settings};
use crate::error::{Doing, Error};
use crate::feed;
use crate::world::{Session, World};

const CHECK_EVERY: Duration = Duration::from_millis(20);
/// Checking can wait, and hosts and inputs cannot.
const NICENESS: i32 = 15;

/// How a session is doing, for other threads to read.
#[derive(Default)]
pub(crate) struct Gauges {
    /// Every client has had its first output.
    pub welcomed: AtomicBool,
    /// The reference run has started.
    pub checking: AtomicBool,
    /// The final state has been compared, or a difference found.
    pub settled: AtomicBool,
    /// The library has told a client that its buffer is full.
    pub pushed_back: AtomicBool,
    pub progress: Mutex<Progress>,
}

#[derive(Default)]
pub(crate) struct Progress {
    pub offered: u64,
    pub served: u64,
    pub source: Option<HostId>,
    /// Since they were last taken.
    pub latencies: Distribution,
}

/// Returns at the record's end.
pub(crate) fn check(world: &World, session: &Session) -> Result<Findings, Error> {
    let Session { number, plan, gauges, journal, .. } = session;
    // On Linux this is the priority of the calling thread alone.
    let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS);
    statite_sys::prefer(statite_sys::Slices::Long);
    statite_host::keep_off_live_cores();
    let reference = Reference::new(&world.bundle, &app_settings(&plan.load, session.seed));
    let oracle = NeverMoved::new(reference.doing("start the reference run")?, &gauges.settled);
    let (subject, sky) = (
        Subject { session: *number, site: plan.site, seed: world.scenario.seed },
        &world.testbed.cluster.sky,
    );
    let check = SessionCheck::new(subject, sky.clone(), world.scenario.limits(), oracle);
    let mut checker = Checker {
        world,
        gauges,
        check,
        latencies: Vec::new(),
        handovers_told: 0,
        violations_told: 0,
        faults: Vec::new(),
    };

    let exporting = format!("export the record of {}", plan.name);
    let create = |path| Writer::new(BufWriter::new(File::create(path)?), subject);
    let mut export = world.record_path(session).map(create).transpose().doing(&exporting)?;
    gauges.checking.store(true, Relaxed);

    let (mut events, mut ended) = (Notes::default(), false);
    while !ended {
        thread::sleep(CHECK_EVERY);
        // Read first, so that what was written before the cut is still checked.
        ended = journal.is_cut();
        journal.swap(&mut events);
        for (at, event) in events.drain() {
            ended |= matches!(event, Event::End { .. });
            checker.observe(at, &event);
            statite_sys::give_way();
            export.iter_mut().try_for_each(|export| export.write(at, &event)).doing(&exporting)?;
        }
        checker.tell();
    }
    export.map(Writer::finish).transpose().doing(&exporting)?;

    let Checker { check, faults, .. } = checker;
    let mut findings = check.finish();
    if journal.is_cut() {
        let what =
            format!("checking {} fell a minute behind; this machine is too small for the load", plan.name);
        findings.violations.push(Violation::of_run(Promise::CompleteRecord, what));
    }
    let disturbed = |from, until| faults.iter().any(|&(began, ended)| began <= until && from <= ended);
    findings.seedings =
        world.hearsay.story(session.id, |story| story.seedings.finish(*number, plan.site, sky, disturbed));
    Ok(findings)
}

struct Checker<'a, O> {
    world: &'a World,
    gauges: &'a Gauges,
    check: SessionCheck<O>,
    latencies: Vec<Duration>,
    /// How many handovers and violations the feed has had.
    handovers_told: usize,
    violations_told: usize,
    /// The times that are put down to faults.
    faults: Vec<(SkyTime, SkyTime)>,
}

impl<O: Oracle> Checker<'_, O> {
    fn observe(&mut self, at: SkyTime, event: &Event) {
        let (_, served) = self.check.progress();
        self.check.observe(at, event);
        let newly_served = (self.check.progress().1 - served) as usize;
        self.latencies.extend(self.check.latest_latency().into_iter().cycle().take(newly_served));
        if let Event::Fault(fault) = event {
            self.faults.push((at, at + fault.lasts + statite_check::AFTERMATH));
        }
    }

    fn tell(&mut self) {
        let mut progress = self.gauges.progress.lock();
        (progress.offered, progress.served) = self.check.progress();
        progress.source = self.check.source().map(|(host, _)| host);
        self.latencies.drain(..).for_each(|latency| progress.latencies.add(latency));
        drop(progress);

        let (handovers, violations, feed) =
            (self.check.handovers(), self.check.violations(), &self.world.feed);
        for handover in handovers[self.handovers_told..].iter().cloned() {
            feed.publish(feed::Event::Handover { handover });
        }
        for violation in violations[self.violations_told..].iter().cloned() {
            feed.publish(feed::Event::Violation { violation });
        }
        (self.handovers_told, self.violations_told) = (handovers.len(), violations.len());
    }
}
