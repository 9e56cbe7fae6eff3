//! Runs many drawn setups, and sums them up by band of load.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::report::Report;
use crate::session_report::{Cause, SessionReport};
use crate::setup::Error;

/// Each band of load ends at one of these, which it includes.
const BANDS: [f64; 6] = [0.3, 0.5, 0.7, 1.0, 1.5, f64::INFINITY];

/// By seed.
pub struct Sweep(pub BTreeMap<u64, Report>);

/// `progress` is told of each run as it ends, in any order.
pub fn sweep(
    seeds: Range<u64>,
    threads: usize,
    progress: impl Fn(u64, &Report) + Sync,
) -> Result<Sweep, Error> {
    let next = AtomicU64::new(seeds.start);
    let work = || {
        let mine = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        let run = |seed| {
            Ok((seed, crate::run(&crate::draw(seed)?, None).inspect(|report| progress(seed, report))?))
        };
        mine.take_while(|seed| seeds.contains(seed)).map(run).collect::<Vec<_>>()
    };
    std::thread::scope(|scope| {
        let workers: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        let runs = workers.into_iter().flat_map(|worker| worker.join().expect("a run has panicked"));
        runs.collect::<Result<_, _>>().map(Sweep)
    })
}

impl fmt::Display for Sweep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "| Load | Runs | Overload contained | No refusal | No wait over 2 s | No late successor | None refused for good \
             | State never refused | Bases to slow hosts | Handed to a hopeless host |"
        )?;
        writeln!(f, "|---|---|---|---|---|---|---|---|---|---|")?;
        for (least, most) in [0.0].into_iter().chain(BANDS).zip(BANDS) {
            let is_in_band =
                |report: &&Report| report.load.highest() > least && report.load.highest() <= most;
            let band: Vec<_> = self.0.values().filter(is_in_band).collect();
            if !band.is_empty() {
                let name =
                    if most.is_finite() { format!("{least} to {most}") } else { format!("over {least}") };
                write_band(f, &name, &band)?;
            }
        }

        let mut causes = BTreeMap::<Cause, [u32; 2]>::new();
        for report in self.0.values() {
            for (cause, sessions) in report.first_causes() {
                causes.entry(cause).or_default()[usize::from(report.load.highest() > 1.0)] += sessions;
            }
        }
        let mut causes = Vec::from_iter(causes);
        causes.sort_by_key(|&(_, sessions)| std::cmp::Reverse(sessions));
        write!(f, "\n| Sessions first refused because | At a load up to 1 | Above 1 |\n|---|---|---|")?;
        causes.iter().try_for_each(|(cause, [within, above])| write!(f, "\n| {cause} | {within} | {above} |"))
    }
}

fn write_band(f: &mut fmt::Formatter<'_>, name: &str, band: &[&Report]) -> fmt::Result {
    let mean = |figure: &dyn Fn(&Report) -> f64| {
        100.0 * band.iter().map(|it| figure(it)).sum::<f64>() / band.len() as f64
    };
    let share = |holds: fn(&Report) -> bool| mean(&|report| holds(report).into());
    let sum = |figure: fn(&SessionReport) -> u32| band.iter().map(|report| report.sum(figure)).sum::<u32>();
    writeln!(
        f,
        "| {name} | {} | {:.0}% | {:.0}% | {:.0}% | {:.0}% | {:.0}% | {:.0}% | {} of {} | {} |",
        band.len(),
        share(Report::contains_overload),
        share(|report| report.refusals() == 0),
        share(|report| report.longest_wait_s() <= 2.0),
        share(|report| report.sum(|it| it.late_successors) == 0),
        share(|report| report.sessions.iter().all(|it| !it.never_reopened)),
        mean(&Report::share_never_refused),
        sum(|it| it.bases_to_slow_hosts),
        sum(|it| it.bases),
        sum(|it| it.handed_to_hopeless),
    )
}
