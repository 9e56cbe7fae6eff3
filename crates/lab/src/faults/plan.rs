//! Expands a scenario's faults into single firings: those with a fixed time, and those whose time is drawn from the
//! seed.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::scenario::{Fault, Scenario};

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Firing {
    pub fault: Fault,
    /// For a timed fault, from the start of the load. For a drawn fault, from the healing of the previous one.
    pub after: Duration,
    /// Seeds this firing's choices, such as the session, so that they do not depend on other faults.
    pub seed: u64,
}

#[derive(Debug, PartialEq)]
pub(super) struct Plan {
    /// In order of time.
    pub timed: Vec<Firing>,
    pub drawn: Vec<Firing>,
}

impl Plan {
    pub fn of(scenario: &Scenario) -> Self {
        let mut random = SmallRng::seed_from_u64(scenario.seed);
        let [least, most] = scenario.draw.gap_s;
        let mut plan = Self { timed: Vec::new(), drawn: Vec::new() };
        for (fault, n) in scenario.faults.iter().flat_map(|fault| (0..fault.times).map(move |n| (fault, n))) {
            let (list, after) = match fault.at {
                Some(at) => (&mut plan.timed, at + fault.every.unwrap_or_default() * n),
                None => (&mut plan.drawn, Duration::from_secs_f64(random.random_range(least..=most))),
            };
            list.push(Firing { fault: fault.clone(), after, seed: random.random() });
        }
        plan.timed.sort_by_key(|firing| firing.after);
        plan.drawn.shuffle(&mut random);
        plan
    }
}
