//! Sessions' compute and hosts' speeds, drawn from the seed.
//!
//! Changing this changes what every seed means, and so every published figure.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use statite_sky::{Engine, HostClass};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Load, Scenario};
use crate::sizing::app_cores;

/// Draws each session's compute, and replaces the `classes` of a `train` of hosts.
///
/// Of any three hosts in a row one is too slow (`hopeless`) for the heaviest session. The other two are `fast` and
/// `marginal`, in random order, so with three in range every session has a capable host and a capable standby.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Uneven {
    /// The least and the most that `compute_us` is multiplied by. The first session gets the most and the second the least.
    /// The others are spread evenly between the two on a logarithmic scale.
    pub compute: [f64; 2],
    /// The speeds of fast hosts.
    pub fast: [f64; 2],
    /// The share of a core that the heaviest session needs on marginal hosts.
    pub marginal: [f64; 2],
    /// The same on hopeless hosts under Cranelift. Half of them have Winch, which is slower still.
    pub hopeless: [f64; 2],
}

impl Default for Uneven {
    fn default() -> Self {
        Self { compute: [1.0, 15.0], fast: [0.95, 1.3], marginal: [0.82, 0.9], hopeless: [1.25, 4.0] }
    }
}

/// From 0 to 1, and always the same for one seed, subject and number.
fn draw(seed: u64, subject: &str, number: u32) -> f64 {
    let bits = xxh3_64_with_seed(&[subject.as_bytes(), &number.to_le_bytes()].concat(), seed);
    bits as f64 / u64::MAX as f64
}

fn between([least, most]: [f64; 2], place: f64) -> f64 {
    least * (most / least).powf(place)
}

impl Uneven {
    pub(super) fn load_of(&self, seed: u64, session: u32, usual: &Load) -> Load {
        let place = match session {
            0 => 1.0,
            1 => 0.0,
            _ => draw(seed, "compute", session),
        };
        Load { compute_us: (usual.compute_us * between(self.compute, place)).round(), ..usual.clone() }
    }

    fn class_of(&self, seed: u64, host: u32, hosts: u32, heaviest_cores: f64) -> HostClass {
        let place = draw(seed, "speed", host);
        // Each group of three starts just after a hopeless host, and the last may wrap round.
        let turned = (host + (3.0 * draw(seed, "hopeless", 0)) as u32) % hosts;
        let first_is_fast = draw(seed, "order", turned / 3) < 0.5;
        let (speed, engine) = match turned % 3 {
            2 => {
                let engine = if draw(seed, "engine", host) < 0.5 { Engine::Winch } else { Engine::Cranelift };
                (heaviest_cores / between(self.hopeless, place), engine)
            }
            rank if (rank == 0) == first_is_fast => (between(self.fast, place), Engine::Cranelift),
            _ => (heaviest_cores / between(self.marginal, place), Engine::Cranelift),
        };
        HostClass { hosts: vec![host], speed: (speed * 1000.0).round() / 1000.0, engine }
    }
}

impl Scenario {
    /// Replaces the sky's classes with drawn ones. It is idempotent.
    pub(super) fn draw_speeds(&mut self) {
        let (Some(uneven), Some(train)) = (&self.uneven, &self.sky.train) else { return };
        let heaviest = app_cores(&uneven.load_of(self.seed, 0, &self.load));
        self.sky.classes =
            (0..train.hosts).map(|host| uneven.class_of(self.seed, host, train.hosts, heaviest)).collect();
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::scenario::{Override, Source};

    #[test]
    fn the_slow_sky_is_what_it_says_with_any_seed() {
        let source = Source {
            name: "slow-sky".into(),
            text: include_str!("../../../../scenarios/slow-sky.toml").into(),
        };
        let mut drawn = Vec::new();
        for seed in 0..20 {
            let scenario = source.parse(&[Override::new("seed", seed)]).unwrap();
            let sky = scenario.sky.build().unwrap();
            let plans = scenario.session_plans(&sky);
            let computes: Vec<_> = plans.iter().map(|plan| plan.load.compute_us).collect();
            assert!(computes[..2] == [150.0, 10.0] && computes.iter().all(|it| (10.0..=150.0).contains(it)));

            let share = |host| app_cores(&plans[0].load) / sky.traits(host).speed.min(1.0);
            let count =
                |shares: std::ops::Range<f64>| sky.hosts().filter(|&it| shares.contains(&share(it))).count();
            assert_eq!(
                [count(0.81..0.91), count(1.2..5.0)],
                [sky.host_count() as usize / 3; 2],
                "seed {seed}"
            );
            for (site, second) in sky.sites().flat_map(|site| (0..900).map(move |second| (site, second))) {
                let in_range = sky.in_range(site, Duration::from_secs(second));
                assert!(in_range.iter().filter(|it| share(it.host) < 0.91).count() >= 2, "seed {seed}");
            }
            assert!(
                drawn.iter().all(|(other, classes)| *other != computes && *classes != scenario.sky.classes)
            );
            drawn.push((computes, scenario.sky.classes));
        }
    }
}
