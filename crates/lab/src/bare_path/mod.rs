//! The bare path measures the latency that a fleet's machines and network add by themselves, without the runtime or the
//! emulator.
//!
//! A ground machine sends 1 kB every millisecond to a host machine, which forwards it to two more. Each of those syncs
//! it to disk, and the first answer goes back. [`probe`] sends the traffic, and [`figures`] computes controls from its
//! latencies. A machine that has a cell of its own plays all four parts.

mod figures;
mod probe;
mod wire;

use serde::{Deserialize, Serialize};

pub use self::figures::{BarePath, PathFigures, PathRecord};
pub(crate) use self::probe::Probe;

const PATHS: usize = 3;

/// The machines of one path, by their indices in the list of machines.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Path {
    pub ground: usize,
    pub source: usize,
    pub followers: [usize; 2],
}

impl Path {
    /// Chooses paths that share as few machines as possible. `busiest` lists the host machines, busiest first. With
    /// fewer than three there is no path.
    fn choose(ground: usize, busiest: &[usize]) -> Vec<Self> {
        if busiest.len() < 3 {
            return Vec::new();
        }
        let path = |(index, &source): (usize, &usize)| {
            let mut others = busiest.iter().cycle().skip(PATHS + 2 * index).filter(|&&it| it != source);
            let followers = [(); 2].map(|()| *others.next().expect("a cycle has no end"));
            Self { ground: index % ground, source, followers }
        };
        busiest.iter().enumerate().take(PATHS).map(path).collect()
    }

    fn passes(&self, machine: usize) -> bool {
        self.source == machine || self.followers.contains(&machine)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn each_path_has_three_machines_and_the_nine_busiest_are_used() {
        for count in 3..12 {
            let busiest: Vec<usize> = (2..2 + count).rev().collect();
            let paths = Path::choose(2, &busiest);
            let used: Vec<_> = paths
                .iter()
                .map(|it| BTreeSet::from([it.source, it.followers[0], it.followers[1]]))
                .collect();
            assert_eq!(used.iter().map(BTreeSet::len).collect::<Vec<_>>(), [3; 3]);
            assert_eq!(BTreeSet::from_iter(used.iter().flatten()), busiest.iter().take(9).collect());
        }
        assert_eq!(Path::choose(1, &[1, 2]), []);
    }
}
