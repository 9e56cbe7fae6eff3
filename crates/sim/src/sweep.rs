//! Many seeds on many threads. Each run still has one thread to itself.

use std::cell::Cell;
use std::ops::Range;
use std::panic;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, Once, PoisonError};
use std::thread;
use std::time::Duration;

use crate::report::{Promise, Report, Tally, Violation, command};
use crate::{Plan, Trace, World};

#[derive(Debug, Default)]
pub struct Sweep {
    pub seeds: u64,
    pub simulated: Duration,
    pub tally: Tally,
    /// In order of seed.
    pub failures: Vec<Report>,
}

thread_local! {
    static RUNNING: Cell<Option<(u64, bool)>> = const { Cell::new(None) };
}

/// Runs every seed, and calls `finished` after each.
pub fn sweep(seeds: Range<u64>, threads: usize, finished: impl Fn(&Report) + Sync) -> Sweep {
    sweep_plans(Plan::draw, seeds, threads, finished)
}

/// The same, with each seed's plan made by `plan`.
pub fn sweep_plans(
    plan: fn(u64) -> Plan,
    seeds: Range<u64>,
    threads: usize,
    finished: impl Fn(&Report) + Sync,
) -> Sweep {
    name_seed_on_panic();
    let (next, total) = (AtomicU64::new(seeds.start), Mutex::new(Sweep::default()));
    let work = || {
        while let Some(seed) = Some(next.fetch_add(1, Ordering::Relaxed)).filter(|seed| seeds.contains(seed))
        {
            let report = run_guarded(plan(seed));
            finished(&report);
            let mut total = total.lock().unwrap_or_else(PoisonError::into_inner);
            total.seeds += 1;
            total.simulated += report.elapsed;
            total.tally.merge(&report.tally);
            total.failures.extend(report.violation.is_some().then_some(report));
        }
    };
    thread::scope(|scope| (0..threads.max(1)).for_each(|_| _ = scope.spawn(work)));
    let mut total = total.into_inner().unwrap_or_else(PoisonError::into_inner);
    total.failures.sort_by_key(|report| report.seed);
    total
}

/// A release build aborts on a panic, so the seed has to be named before that.
fn name_seed_on_panic() {
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            usual(info);
            if let Some(seed) = RUNNING.get() {
                eprintln!("  repeat it with: {}", command(seed));
            }
        }));
    });
}

fn run_guarded(plan: Plan) -> Report {
    let Plan { seed, is_harsh, intensity, .. } = plan;
    RUNNING.set(Some((seed, is_harsh)));
    panic::catch_unwind(|| World::new(plan, Trace::off()).finish()).unwrap_or_else(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        Report {
            seed,
            is_harsh,
            intensity,
            elapsed: Duration::ZERO,
            fingerprint: Default::default(),
            tally: Tally::default(),
            violation: Some(Violation { promise: Promise::NoPanic, what: message.unwrap_or("").to_owned() }),
        }
    })
}
