//! How long the app's fixed work took on this machine, as timed in the reference runs.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::sections::ratio;
use crate::scenario::SessionPlan;

/// Microseconds for each input, with sessions weighted by their rates of input.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Compute {
    /// The scenario's `compute_us`.
    pub nominal: Option<f64>,
    /// The whole turn under Cranelift, with its writes and host calls.
    pub measured: Option<f64>,
    /// The work does not change, so this shows whether the machine's speed did.
    pub by_minute: BTreeMap<u32, f64>,
}

impl Compute {
    /// `timed` is by session, and then by minute.
    pub(super) fn of(timed: &BTreeMap<u32, BTreeMap<u32, f64>>, plans: &[SessionPlan]) -> Self {
        let samples = || {
            let sessions =
                timed.iter().filter_map(|(&session, times)| Some((plans.get(session as usize)?, times)));
            sessions.flat_map(|(plan, times)| times.iter().map(|(&minute, &us)| (minute, &plan.load, us)))
        };
        let of_minute = |wanted| {
            let samples = samples().filter(|&(minute, ..)| minute == wanted);
            Some((wanted, mean(samples.map(|(_, load, us)| (load.input_rate(), us)))?))
        };
        let minutes: BTreeSet<u32> = samples().map(|(minute, ..)| minute).collect();
        Self {
            nominal: mean(samples().map(|(_, load, _)| (load.input_rate(), load.compute_us))),
            measured: mean(samples().map(|(_, load, us)| (load.input_rate(), us))),
            by_minute: minutes.into_iter().filter_map(of_minute).collect(),
        }
    }
}

fn mean(weighted: impl Iterator<Item = (f64, f64)>) -> Option<f64> {
    let (sum, weights) =
        weighted.fold((0.0, 0.0), |(sum, all), (weight, value)| (sum + weight * value, all + weight));
    ratio(sum, weights)
}
