//! Promise 14: nothing grows with the number of handovers.
//!
//! Hosts serve many sessions at once, so cost cannot be attributed to one handover. The early period is the time in
//! which the average session made its handovers 21 to 70, and the late period is the time of its last 50.

use serde::{Deserialize, Serialize};

use super::pause;
use crate::violation::{Check, require};
use crate::{Handover, Limits};

const WARM_UP: usize = 20;
const PERIOD: usize = 50;
/// Growth is reported once the two periods do not overlap, and judged once every session has this many handovers.
pub(crate) const JUDGED_FROM: usize = 300;

/// What one machine's hosts had used at one instant, according to its kernel and its link emulator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub at_s: f64,
    /// Since the start.
    pub link_bytes: u64,
    /// Since the start, hosts that have died included.
    pub cpu_s: f64,
    pub memory_bytes: u64,
    pub disk_bytes: u64,
    /// Disk space in the file pool, which `disk_bytes` does not include.
    #[serde(default)]
    #[serde(alias = "scrap_bytes")]
    pub file_pool_bytes: u64,
    pub open_files: u64,
}

/// Each figure is the late period's divided by the early period's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Growth {
    pub link_bytes: Option<f64>,
    pub cpu: Option<f64>,
    pub memory: Option<f64>,
    pub disk: Option<f64>,
    pub open_files: Option<f64>,
    /// A difference and not a ratio: the late period's minus the early period's.
    pub pause_p95_ms: Option<f64>,
}

/// Measures one resource of one machine between two times. `None` if the series does not cover them.
type Amount<'a> = dyn Fn(&[Usage], f64, f64) -> Option<f64> + 'a;

/// `handovers` are in order of time, `least` is the fewest that any session made, and `usage` has
/// one series for each machine.
pub(crate) fn measure(handovers: &[Handover], sessions: usize, least: usize, usage: &[Vec<Usage>]) -> Growth {
    if least < WARM_UP + 2 * PERIOD {
        return Growth::default();
    }
    // Each period starts with the handover before its first, so that it covers whole intervals between handovers.
    let early = &handovers[WARM_UP * sessions - 1..(WARM_UP + PERIOD) * sessions];
    let late = &handovers[handovers.len() - PERIOD * sessions - 1..];
    let ratio = |amount: &Amount| {
        let total = |period: &[Handover]| {
            let (from, until) = (period[0].at_s, period[period.len() - 1].at_s);
            usage.iter().map(|series| amount(series, from, until)).sum::<Option<f64>>()
        };
        Some(total(late)? / total(early).filter(|&early| early > 0.0)?)
    };
    let spent = |counter: fn(&Usage) -> f64| {
        ratio(&|series, from, until| Some(reading(series, until, counter)? - reading(series, from, counter)?))
    };
    let held = |level: fn(&Usage) -> u64| {
        ratio(&|series, from, until| {
            let during = series.iter().filter(|usage| (from..=until).contains(&usage.at_s));
            let count = during.clone().count();
            (count > 0).then(|| during.map(|usage| level(usage) as f64).sum::<f64>() / count as f64)
        })
    };
    Growth {
        link_bytes: spent(|usage| usage.link_bytes as f64),
        cpu: spent(|usage| usage.cpu_s),
        memory: held(|usage| usage.memory_bytes),
        // Judge both with and without the file pool: a shrinking pool could hide growth, and the pool itself could
        // grow.
        disk: held(|usage| usage.disk_bytes)
            .zip(held(|usage| usage.disk_bytes + usage.file_pool_bytes))
            .map(|(a, b)| a.max(b)),
        open_files: held(|usage| usage.open_files),
        pause_p95_ms: pause::spread(&late[1..]).p95.zip(pause::spread(&early[1..]).p95).map(|(l, e)| l - e),
    }
}

/// Interpolates a counter between two samples. Up to one interval after the last sample, returns that sample's value.
fn reading(series: &[Usage], at: f64, counter: fn(&Usage) -> f64) -> Option<f64> {
    let after = series.partition_point(|usage| usage.at_s < at).min(series.len().checked_sub(1)?);
    let (before, after) = (series.get(after.checked_sub(1)?)?, &series[after]);
    let fraction = (at - before.at_s) / (after.at_s - before.at_s);
    (fraction <= 2.0).then(|| counter(before) + fraction.min(1.0) * (counter(after) - counter(before)))
}

pub(crate) fn judge(growth: &Growth, limits: &Limits) -> Vec<Check> {
    let at_most = |name: &str, value: Option<f64>, limit: f64| {
        let Some(value) = value else { return Err(format!("the {name} is missing from the record")) };
        require!(value <= limit, "the {name} is {value:.3}, over the limit of {limit}");
        Ok(())
    };
    vec![
        at_most("growth of link bytes per handover", growth.link_bytes, limits.growth),
        at_most("growth of processor time per handover", growth.cpu, limits.growth),
        at_most("growth of memory", growth.memory, limits.growth),
        at_most("growth of disk", growth.disk, limits.growth),
        at_most("growth of open files", growth.open_files, limits.growth),
        at_most("rise of pause p95 in ms", growth.pause_p95_ms, limits.pause_growth_ms),
    ]
}
