//! Beacons: the periodic messages by which relays share liveness, clocks and link loads.
//!
//! A datagram costs a virtual machine tens of microseconds, so a relay cannot send beacons to hundreds of peers ten
//! times a second. It sends that often only to ground machines, which detect outages, and to peers that share a link
//! with it. The other peers get beacons in rotation, which keeps clock offsets known and tells them which links it
//! uses.

use std::collections::BTreeSet;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::clock::{MILLISECOND, Nanos};
use crate::link::Class;
use crate::{Lane, LinkId};

pub(crate) const PERIOD: Nanos = 100 * MILLISECOND;
/// A reported load expires after this long.
const LOAD_LIFE: Nanos = 150 * MILLISECOND;
// A steady load must not expire between two beacons.
const _: () = assert!(PERIOD < LOAD_LIFE);
/// How many peers of the rotation get a beacon in each period.
const TURNS: usize = 16;
/// Beacons are spread over this many slots of the period, at both sender and receiver. In one burst they would delay
/// live packets.
const SLOTS: usize = 8;

/// One machine's use of one link.
#[derive(Clone, Copy)]
pub(crate) struct Load {
    pub link: LinkId,
    /// It counts what a packet of this class waits for.
    pub class: Class,
    pub bytes_per_second: u64,
    pub backlog: Nanos,
}

/// One beacon to send. A beacon on the bulk lane carries our loads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Beacon {
    /// From the start of the period.
    pub after: Nanos,
    pub machine: usize,
    pub lane: usize,
}

pub(super) struct Beacons {
    this: usize,
    /// By machine, whether it must hear from us in every period.
    watchers: Vec<bool>,
    next_turn: usize,
    /// By link and machine, with when it was heard.
    loads: FxHashMap<(LinkId, Class, usize), (Load, Nanos)>,
}

impl Beacons {
    pub fn new(this: usize, watchers: Vec<bool>) -> Self {
        Self { this, watchers, next_turn: this, loads: FxHashMap::default() }
    }

    pub fn hear(&mut self, machine: usize, load: Load, at: Nanos) {
        self.loads.insert((load.link, load.class, machine), (load, at));
    }

    /// What other machines are sending over each link: their rates and backlogs.
    pub fn loads_elsewhere(&self, now: Nanos) -> FxHashMap<(LinkId, Class), Vec<(u64, Nanos)>> {
        let mut by_link = FxHashMap::<_, Vec<_>>::default();
        for (load, _) in self.loads.values().filter(|(_, heard)| heard + LOAD_LIFE > now) {
            by_link.entry((load.link, load.class)).or_default().push((load.bytes_per_second, load.backlog));
        }
        by_link
    }

    /// This period's beacons, in order of time. `loaded` has the links on which our load is noticeable.
    pub fn due_beacons(&mut self, loaded: &FxHashSet<LinkId>, now: Nanos) -> BTreeSet<Beacon> {
        let machines = self.watchers.len();
        let three_rounds = 3 * PERIOD * machines.div_ceil(TURNS) as Nanos;
        self.loads.retain(|_, (_, heard)| *heard + three_rounds > now);
        let first = self.next_turn;
        self.next_turn = (first + TURNS) % machines;

        let turns = (first..first + TURNS).flat_map(|turn| Lane::ALL.map(|lane| (turn % machines, lane)));
        let watchers =
            (0..machines).filter(|&machine| self.watchers[machine]).map(|machine| (machine, Lane::Live));
        let sharers = self.loads.keys().filter(|(link, ..)| loaded.contains(link));
        let all = turns.chain(watchers).chain(sharers.map(|&(.., machine)| (machine, Lane::Bulk)));
        let beacon = |(machine, lane): (usize, Lane)| {
            let slot = ((self.this + machine) % SLOTS) as Nanos;
            Beacon { after: slot * PERIOD / (SLOTS as Nanos + 2), machine, lane: lane as usize }
        };
        all.filter(|&(machine, _)| machine != self.this).map(beacon).collect()
    }
}

#[cfg(test)]
mod tests {
    use statite_sky::HostId;

    use super::*;

    #[test]
    fn the_ground_and_those_who_share_a_link_are_always_called_and_the_others_in_turn() {
        let [shared, other] = [1, 2].map(|host| LinkId::Laser(HostId(0), HostId(host)));
        let mut beacons = Beacons::new(100, (0..200).map(|machine| machine < 10).collect());
        for (machine, link) in [(50, shared), (60, other)] {
            beacons.hear(machine, Load { link, class: Class::Ordinary, bytes_per_second: 1, backlog: 0 }, 0);
        }
        let mut times = [[0; 2]; 200];
        for period in 0..25 {
            let due_beacons = beacons.due_beacons(&FxHashSet::from_iter([shared]), period * PERIOD);
            assert!(due_beacons.len() <= 2 * TURNS + 11);
            due_beacons.iter().for_each(|beacon| times[beacon.machine][beacon.lane] += 1);
        }
        assert_eq!(
            [3, 50, 60, 100, 199].map(|machine| times[machine]),
            [[25, 2], [2, 25], [2, 2], [0, 0], [2, 2]]
        );
    }
}
