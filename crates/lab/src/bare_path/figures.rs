//! The bare path's control figure, computed in the same way as a session's.

use std::ops::Range;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use statite_check::Spread;

use super::Path;
use crate::faults::FaultRecord;

pub(super) const INTERVAL: Duration = Duration::from_millis(1);
/// How many probes fall in a control's span, and in the time before it whose median is subtracted.
const SPAN: usize = 1000;
const BASELINE: usize = 2000;
/// A control is left out from this long before an outage of one of its machines, until this long after.
const AROUND_OUTAGE_S: [f64; 2] = [1.0, 5.0];

/// The controls of one path.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PathRecord {
    pub path: Path,
    pub before_load_ms: Vec<f64>,
    /// Each control's time in seconds, and its figure in milliseconds.
    pub under_load: Vec<(f64, f64)>,
}

/// `bare_path` in the report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BarePath {
    pub before_load_ms: Spread,
    pub under_load_ms: Spread,
    pub paths: Vec<PathFigures>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PathFigures {
    #[serde(flatten)]
    pub path: Path,
    pub before_load_ms: Spread,
    pub under_load_ms: Spread,
}

/// Computes controls at random instants one to two seconds apart: the worst latency in a span, minus the median before
/// it. Returns each with the number of the probe in the middle of its span.
pub(super) fn controls(
    latencies: &[Duration],
    numbers: Range<usize>,
    seed: u64,
) -> impl Iterator<Item = (usize, f64)> {
    let (mut random, end) = (SmallRng::seed_from_u64(seed), numbers.end.min(latencies.len()));
    let next = move |start: &usize| Some(start + random.random_range(SPAN..2 * SPAN));
    let starts = std::iter::successors(Some(numbers.start + BASELINE), next);
    starts.take_while(move |start| start + SPAN <= end).map(|start| {
        let worst = latencies[start..start + SPAN].iter().max().copied().unwrap_or_default();
        let median = *latencies[start - BASELINE..start].to_vec().select_nth_unstable((BASELINE - 1) / 2).1;
        (start + SPAN / 2, worst.saturating_sub(median).as_micros() as f64 / 1e3)
    })
}

impl PathRecord {
    fn under_load_ms(&self, faults: &[FaultRecord]) -> impl Iterator<Item = f64> {
        let [before, after] = AROUND_OUTAGE_S;
        let outages = faults.iter().filter(|fault| fault.machine.is_some_and(|it| self.path.passes(it)));
        let outages: Vec<_> = outages
            .filter_map(|it| Some(it.at_s? - before..it.healed_s.unwrap_or(f64::INFINITY) + after))
            .collect();
        let is_clear = move |(at_s, _): &&(f64, f64)| !outages.iter().any(|outage| outage.contains(at_s));
        self.under_load.iter().filter(is_clear).map(|&(_, ms)| ms)
    }
}

impl BarePath {
    pub(crate) fn of(records: &[PathRecord], faults: &[FaultRecord]) -> Option<Self> {
        let figures = |record: &PathRecord| PathFigures {
            path: record.path,
            before_load_ms: Spread::of(record.before_load_ms.iter().copied()),
            under_load_ms: Spread::of(record.under_load_ms(faults)),
        };
        (!records.is_empty()).then(|| Self {
            before_load_ms: Spread::of(records.iter().flat_map(|it| it.before_load_ms.iter().copied())),
            under_load_ms: Spread::of(records.iter().flat_map(|it| it.under_load_ms(faults))),
            paths: records.iter().map(figures).collect(),
        })
    }

    /// The figure with the lower p95, before or under load. The product's own load can raise the second.
    pub(crate) fn lower(&self) -> Option<Spread> {
        let measured = [self.before_load_ms, self.under_load_ms].into_iter().filter(|it| it.count > 0);
        measured.reduce(|a, b| if b.p95 < a.p95 { b } else { a })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_control_is_the_worst_of_a_second_above_the_median_before_it() {
        let mut latencies = vec![Duration::from_millis(3); 60_000];
        latencies[100] = Duration::from_millis(900);
        latencies[2500] = Duration::from_millis(20);
        let found: Vec<_> = controls(&latencies, 0..70_000, 1).collect();
        assert_eq!(found[0], (2500, 17.0));
        assert!(found[1..].iter().all(|&(_, ms)| ms == 0.0) && (29..=58).contains(&found.len()));
    }

    #[test]
    fn the_lower_figure_is_published_and_only_a_paths_own_outages_are_left_out() {
        let record = |source, before_ms| PathRecord {
            path: Path { ground: 0, source, followers: [3, 4] },
            before_load_ms: vec![before_ms],
            under_load: vec![(10.0, 8.0), (20.0, 1000.0 * source as f64), (40.0, 8.0)],
        };
        let outage = FaultRecord {
            machine: Some(2),
            at_s: Some(19.0),
            healed_s: Some(25.0),
            ..FaultRecord::new(0, "partition".into(), false)
        };
        let of = |record| BarePath::of(&[record], std::slice::from_ref(&outage)).unwrap();
        assert_eq!(of(record(1, 5.0)).under_load_ms.max, Some(1000.0));
        assert_eq!(of(record(2, 5.0)).under_load_ms.count, 2);
        assert_eq!([5.0, 9.0].map(|ms| of(record(2, ms)).lower().unwrap().p95), [Some(5.0), Some(8.0)]);
    }
}
