//! The bare path: what a fleet's machines do to an input's journey with none of the runtime or the emulator in it.
//!
//! A machine of the ground sends 1 kB every millisecond to a machine with hosts, which passes it on to two more. Each of
//! those syncs it, and the first answer goes back. The [`probe`] does that, and [`figures`] takes the control of it.

mod figures;
mod probe;
mod wire;

use serde::{Deserialize, Serialize};

pub use self::figures::{BarePath, PathFigures, PathRecord};
pub(crate) use self::probe::Probe;

const PATHS: usize = 3;

/// The machines of one path, by their places in the list.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Path {
    pub ground: usize,
    pub source: usize,
    pub followers: [usize; 2],
}

impl Path {
    /// `busiest` ranks the machines with hosts. The paths share as few of them as they can, and need three.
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
