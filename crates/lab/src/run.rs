//! The course of a run: warm up, offer the load under faults, drain, and gather the evidence.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Sender};
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use crossbeam_channel::Receiver;
use nix::unistd::Pid;
use statite_check::{Distribution, Findings};
use statite_sky::SkyTime;

use crate::clock::Latch;
use crate::cluster::usage;
use crate::error::{Doing, Error};
use crate::faults::FaultRunner;
use crate::feed::{Event, Stage};
use crate::fleet::Milestone;
use crate::lifetime::{self, LifetimeRecord};
use crate::load::SharedChecker;
use crate::machine_load::LoadMeter;
use crate::report::{CellPerMachine, Evidence};
use crate::scenario::{Fault, Lifetime};
use crate::timing::WARM_UP_TIMEOUT;
use crate::world::{Session, World};
use crate::{load, meter, threads};

const LOOK_EVERY: Duration = Duration::from_millis(20);

/// The threads that drive and check the sessions.
#[derive(Default)]
struct SessionThreads<'scope> {
    offering: Vec<ScopedJoinHandle<'scope, Result<Distribution, Error>>>,
    checking: Vec<ScopedJoinHandle<'scope, Result<Findings, Error>>>,
    operating: Vec<ScopedJoinHandle<'scope, LifetimeRecord>>,
    /// The thread on the disk's core ends when this is dropped.
    disk_core: Option<Sender<Infallible>>,
}

pub(crate) fn run(world: &World, injected: &Receiver<Fault>) -> Result<Evidence, Error> {
    let (over, mut evidence) = (Latch::default(), Evidence::default());
    let checkers: Vec<_> = world.sessions.iter().map(|_| SharedChecker::default()).collect();
    thread::scope(|scope| {
        let mut session_threads = SessionThreads::default();
        let loaded = session_threads
            .start(scope, world, &checkers)
            .and_then(|()| warm_up(world, &session_threads))
            .map(|start| {
                let period = (start, world.period.end());
                let over = &over;
                let fault_runner = scope.spawn(move || FaultRunner::run(world, period, over, injected));
                offer_load(world, start, &mut evidence);
                over.raise();
                evidence.faults = joined(fault_runner);
            });
        match loaded {
            Ok(()) => world.feed.publish(Event::Stage { stage: Stage::Draining }),
            Err(_) => world.period.stop(SkyTime::ZERO),
        }
        for offering in session_threads.offering {
            evidence.load_lateness.merge(&joined(offering)?);
        }
        for checking in session_threads.checking {
            evidence.findings.merge(joined(checking)?);
        }
        evidence.lifetimes.extend(session_threads.operating.into_iter().map(joined));
        loaded
    })?;

    if !world.scenario.expect.timing && world.fleet.place.is_alone() {
        measure_after_late_close(world, &mut evidence);
    }
    if let Err(error) = world.fleet.pass(Milestone::Drained, Duration::ZERO)
        && world.fleet.is_ground()
    {
        evidence.problems.push(error.to_string());
    }
    evidence.problems.extend(world.testbed.ground.failures());
    world.testbed.stop_hosts();
    evidence.cpu_s = world.testbed.hosts.all().iter().map(|host| host.usage().cpu_s).sum();
    evidence.station_cpu_s = world.testbed.ground.processes.iter().map(|it| it.cpu().as_secs_f64()).sum();
    evidence.cpu_s += world.fleet.earlier_cpu_s();
    evidence.pushed_back =
        world.sessions.iter().filter(|it| it.gauges.pushed_back.load(Relaxed)).count() as u64;
    evidence.declined_at_first =
        world.sessions.iter().filter(|it| it.gauges.declined_at_first.load(Relaxed)).count() as u64;
    evidence.whole_lab_cpu_s = usage::cpu(Pid::this()).as_secs_f64();
    evidence.cells = world
        .sessions
        .iter()
        .filter_map(|it| Some((it.number, world.fleet.cell_in_run(it.home()?.1))))
        .collect();
    evidence.cell_per_machine = world.fleet.layout.has_a_cell_per_machine().then(|| {
        let hosts = &world.testbed.hosts;
        let late = hosts.started_late.lock().iter().map(|&id| world.fleet.in_run(id)).collect();
        let bookings = hosts.bookings.as_ref().map(|relay| *relay.counts.lock());
        CellPerMachine::new(hosts.all().len(), late, bookings.unwrap_or_default())
    });
    let compute = |it: &Session| (it.number, it.gauges.progress.lock().compute_us.clone());
    evidence.compute_us = world.sessions.iter().map(compute).collect();
    evidence.overloads.clone_from(&world.limits.overloads);
    evidence.links = world.testbed.emulator.record();
    evidence.problems.append(&mut world.host_reports.crashes.lock());
    Ok(evidence)
}

/// Takes one more reading if the load ended before the deadline for releasing a closed session's memory. On a busy
/// machine a close can be that late.
fn measure_after_late_close(world: &World, evidence: &mut Evidence) {
    let last_close = evidence.lifetimes.iter().filter_map(|it| it.closing?.done_s).reduce(f64::max);
    let (Some(closed_s), Some(series)) = (last_close, evidence.findings.usage.last_mut()) else { return };
    let (due_s, now_s) =
        (closed_s + Lifetime::RECLAIMED_WITHIN.as_secs_f64(), || world.testbed.clock.now().as_secs_f64());
    if !evidence.stopped && series.last().is_some_and(|last| last.at_s < due_s) {
        while now_s() < due_s {
            thread::sleep(LOOK_EVERY);
        }
        series.push(meter::read(world, &mut meter::Peaks::new()).usage_at(now_s()));
    }
}

impl<'scope> SessionThreads<'scope> {
    /// A checker ends only when its session's load does, so the load's threads start first.
    fn start<'world>(
        &mut self,
        scope: &'scope Scope<'scope, '_>,
        world: &'world World,
        checkers: &'scope [SharedChecker<'world>],
    ) -> Result<(), Error> {
        let (named, doing) = (|name| thread::Builder::new().name(name), "start the sessions' threads");
        for (index, sessions) in load::divide_sessions(world).into_iter().enumerate() {
            let offer = move || statite_sys::with_block_cache(|| load::offer(world, &sessions, index));
            self.offering.push(named(format!("load-{index}")).spawn_scoped(scope, offer).doing(doing)?);
        }
        let cores =
            Arc::new(load::CoresForStarts::new(thread::available_parallelism().map_or(1, usize::from)));
        for (session, checker) in world.sessions.iter().zip(checkers) {
            let cores = cores.clone();
            let check = move || load::check(world, session, checker, &cores);
            self.checking
                .push(named(format!("check-{}", session.number)).spawn_scoped(scope, check).doing(doing)?);
        }
        for session in world.sessions.iter().filter(|it| it.plan.lifetime != Lifetime::default()) {
            let operate = || lifetime::operate(world, session);
            self.operating.push(
                named(format!("operate-{}", session.number)).spawn_scoped(scope, operate).doing(doing)?,
            );
        }
        if let Some(core) = world.testbed.cores.disk {
            let (running, stop) = mpsc::channel();
            let check = move || load::check_on_disk_core(world, core, checkers, &stop);
            named("disk-core".into()).spawn_scoped(scope, check).doing(doing)?;
            self.disk_core = Some(running);
        }
        Ok(())
    }
}

fn joined<T>(thread: ScopedJoinHandle<'_, T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Waits until every session that is open from the start answers, and fixes when the load starts.
fn warm_up(world: &World, session_threads: &SessionThreads) -> Result<SkyTime, Error> {
    let clock = world.testbed.clock;
    for (session, checking) in world
        .sessions
        .iter()
        .zip(&session_threads.checking)
        .filter(|(it, _)| it.plan.lifetime.opens.is_none())
    {
        while !(session.gauges.welcomed.load(Relaxed) && session.gauges.checking.load(Relaxed)) {
            // A checker also ends when its session's clients give up.
            let gave_up = checking.is_finished();
            let crash = world.host_reports.crashes.lock().first().cloned();
            if world.period.was_stopped() {
                return Err(Error::Interrupted);
            } else if gave_up || crash.is_some() || clock.now() > WARM_UP_TIMEOUT {
                let cause = crash.as_deref().unwrap_or(match session.gauges.welcomed.load(Relaxed) {
                    true => "its reference run has not started; this machine is too busy",
                    false => "it does not answer; see events.jsonl and hosts/",
                });
                return Err(Error::failed(format_args!("start session {}", session.plan.name), cause));
            }
            thread::sleep(LOOK_EVERY);
        }
    }
    let start = world.fleet.pass(Milestone::SessionsAnswering, world.scenario.warm_up)?;
    world.period.begin(start, world.scenario.duration);
    Ok(start)
}

/// Reads the meters each second until the load ends. Other threads offer the inputs.
fn offer_load(world: &World, start: SkyTime, evidence: &mut Evidence) {
    let (clock, period) = (world.testbed.clock, &world.period);
    let sleep_until = |time: SkyTime| {
        while let Some(left) = clock.instant(time.min(period.end())).checked_duration_since(Instant::now()) {
            thread::sleep(left.min(LOOK_EVERY));
        }
    };
    sleep_until(start);
    let read_threads = || threads::Reading::take(world.testbed.emulator.idle_times());
    let threads_at_start = read_threads();
    world.testbed.hosts.started_late.lock().clear();
    world.feed.publish(Event::Stage { stage: Stage::Running });
    let (own_cpu, mut series, mut peaks) = (usage::cpu(Pid::this()), Vec::new(), meter::Peaks::new());
    let mut machine = (!world.fleet.place.is_alone()).then(|| LoadMeter::new(world.fleet.place.this));
    // A machine that has rejoined begins in the middle.
    for second in clock.now().saturating_sub(start).as_secs() + 1.. {
        let (now, figures) = (clock.now(), meter::read(world, &mut peaks));
        machine.iter_mut().for_each(|machine| machine.read(world));
        series.push(figures.usage_at(now.as_secs_f64()));
        world.fleet.used(figures.usage.cpu_s);
        world.feed.publish(Event::Second(figures));
        if now >= period.end() {
            break;
        }
        sleep_until(start + Duration::from_secs(second));
    }
    evidence.lab_threads = read_threads().since(&threads_at_start);
    evidence.lab_cpu_s = (usage::cpu(Pid::this()) - own_cpu).as_secs_f64();
    (evidence.start_s, evidence.duration_s) =
        (start.as_secs_f64(), period.end().saturating_sub(start).as_secs_f64());
    evidence.findings.usage.push(series);
    evidence.peaks = peaks.into_iter().collect();
    evidence.machine_loads.extend(machine.map(|machine| machine.load));
    evidence.machines = 1;
    evidence.stopped = period.end() + Duration::from_millis(1) < start + world.scenario.duration;
}
