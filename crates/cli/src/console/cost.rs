//! Cost against handover number. Hosts serve many sessions at once, so cost cannot be attributed to one handover: each
//! point covers the time in which the average session made one, or a few.

use serde::Serialize;
use statite_check::{Handover, Usage};

const MOST_POINTS: usize = 100;
const MIB: f64 = (1 << 20) as f64;

/// The cost of all hosts together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Cost {
    /// The mean of the handovers' numbers.
    pub number: f64,
    /// Per handover, the log included.
    pub link_mib: f64,
    /// Per handover, serving included.
    pub cpu_s: f64,
    pub memory_mib: f64,
    pub disk_mib: f64,
    pub open_files: f64,
}

/// `handovers` are in order of time, and `usage` has a series for each machine.
pub fn by_handover(handovers: &[Handover], sessions: usize, usage: &[Vec<Usage>]) -> Vec<Cost> {
    let sessions = sessions.max(1);
    let size = sessions * (handovers.len() / sessions).div_ceil(MOST_POINTS).max(1);
    let first_reading =
        usage.iter().filter_map(|series| series.first()).map(|it| it.at_s).fold(0.0, f64::max);
    let groups = handovers.chunks_exact(size);
    let periods = groups.clone().zip(groups.skip(1)).map(|(before, group)| (before[size - 1].at_s, group));
    let cost = |(from, group): (f64, &[Handover])| {
        let until = group[size - 1].at_s;
        let total = |at: f64, figure: fn(&Usage) -> f64| -> f64 {
            usage.iter().map(|series| reading(series, at, figure)).sum()
        };
        let spent = |counter| (total(until, counter) - total(from, counter)) / size as f64;
        let held = |level| usage.iter().map(|series| mean(series, from, until, level)).sum::<f64>();
        Cost {
            number: group.iter().map(|it| f64::from(it.number)).sum::<f64>() / size as f64,
            link_mib: spent(|it| it.link_bytes as f64) / MIB,
            cpu_s: spent(|it| it.cpu_s),
            memory_mib: held(|it| it.memory_bytes as f64) / MIB,
            disk_mib: held(|it| it.disk_bytes as f64) / MIB,
            open_files: held(|it| it.open_files as f64),
        }
    };
    periods.filter(|&(from, _)| from >= first_reading).map(cost).collect()
}

/// Interpolates between samples. Outside the series, returns the nearest sample.
fn reading(series: &[Usage], at: f64, figure: fn(&Usage) -> f64) -> f64 {
    let next = series.partition_point(|it| it.at_s < at);
    match (series[..next].last(), series.get(next)) {
        (Some(a), Some(b)) => figure(a) + (figure(b) - figure(a)) * (at - a.at_s) / (b.at_s - a.at_s),
        (a, b) => a.or(b).map_or(0.0, figure),
    }
}

fn mean(series: &[Usage], from: f64, until: f64, level: fn(&Usage) -> f64) -> f64 {
    let place = |at| series.partition_point(|it| it.at_s < at);
    match series.get(place(from)..place(until)).unwrap_or_default() {
        [] => reading(series, until, level),
        during => during.iter().map(level).sum::<f64>() / during.len() as f64,
    }
}

#[cfg(test)]
mod tests {
    use statite_protocol::{HostId, SiteId, Term};

    use super::*;

    #[test]
    fn a_leak_shows_as_a_slope_and_steady_traffic_does_not() {
        let handover = |count: u32| Handover {
            session: count % 2,
            site: SiteId(0),
            number: count / 2 + 1,
            at_s: 2.5 * f64::from(count),
            from: HostId(0),
            to: HostId(1),
            term: Term(2),
            planned: true,
            excused: false,
            cause: None,
            pause_ms: None,
            switch_ms: None,
            baseline_ms: None,
            early_baseline_ms: None,
            hop_ms: None,
            gap_ms: 0.0,
        };
        let used = |second: u64| Usage {
            at_s: second as f64,
            link_bytes: second << 20,
            memory_bytes: second << 20,
            ..Usage::default()
        };
        let machine: Vec<_> = (0..30).map(used).collect();
        let costs = by_handover(&(0..9).map(handover).collect::<Vec<_>>(), 2, &[machine.clone(), machine]);
        let points: Vec<_> = costs.iter().map(|it| (it.number, it.link_mib, it.memory_mib)).collect();
        assert_eq!(points, [(2.0, 5.0, 10.0), (3.0, 5.0, 20.0), (4.0, 5.0, 30.0)]);
    }
}
