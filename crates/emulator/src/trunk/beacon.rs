//! Beacons: the periodic messages by which relays share liveness, clocks and link loads.
//!
//! A datagram costs a virtual machine tens of microseconds, so a relay cannot send beacons to hundreds of peers ten
//! times a second. It sends that often only to ground machines, which detect outages, and to peers that share a link
//! with it. The other peers get beacons in rotation, which keeps clock offsets known and tells them which links it
//! uses. A load that changes does not wait for its turn: see [`Beacons::due_beacons`].

use std::collections::BTreeSet;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::clock::{MILLISECOND, Nanos};
use crate::link::Class;
use crate::{Lane, LinkId};

pub(crate) const PERIOD: Nanos = 100 * MILLISECOND;
/// Beacons are spread over this many ticks of the period, at both sender and receiver. In one burst they would delay
/// live packets.
pub(crate) const TICKS: usize = 5;
/// A reported load expires after this long.
const LOAD_LIFE: Nanos = 150 * MILLISECOND;
// A steady load must not expire between two beacons.
const _: () = assert!(PERIOD < LOAD_LIFE);
/// How many peers of the rotation get a beacon in each period.
const TURNS: usize = 16;
/// A load of at least 1/`NOTICEABLE` of a link is reported to the link's other users in every period.
const NOTICEABLE: u64 = 500;
/// A change of 1/`LARGE` of a link, or of `LARGE_BACKLOG` in its queue, is reported to them at once.
const LARGE: u64 = 25;
const LARGE_BACKLOG: Nanos = 3 * MILLISECOND;

/// One machine's use of one link.
#[derive(Clone, Copy)]
pub(crate) struct Load {
    pub link: LinkId,
    /// It counts what a packet of this class waits for.
    pub class: Class,
    pub bytes_per_second: u64,
    pub backlog: Nanos,
}

/// This machine's load on a link, with the link's capacity in bytes per second.
pub(crate) type OwnLoad = (Load, u64);

/// One beacon to send. A beacon on the bulk lane carries our loads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Beacon {
    pub machine: usize,
    pub lane: usize,
}

pub(super) struct Beacons {
    this: usize,
    /// By machine, whether it must hear from us in every period.
    watchers: Vec<bool>,
    ticks: usize,
    /// By link and machine, with when it was heard.
    loads: FxHashMap<(LinkId, Class, usize), (Load, Nanos)>,
    /// Our large loads, as their links' other users were last told at once.
    told: FxHashMap<(LinkId, Class), OwnLoad>,
    /// Every peer hears of our loads until this tick.
    tells_all_until: usize,
}

impl Beacons {
    pub fn new(this: usize, watchers: Vec<bool>) -> Self {
        let (loads, told) = Default::default();
        Self { this, watchers, ticks: 0, loads, told, tells_all_until: 0 }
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

    /// The beacons of the next tick. A large change goes at once to the known users of its link. A large load that is
    /// new goes to every peer within a period, since others may have begun to use that link at the same time.
    pub fn due_beacons(&mut self, ours: &[OwnLoad], now: Nanos) -> BTreeSet<Beacon> {
        let machines = self.watchers.len();
        let three_rounds = 3 * PERIOD * machines.div_ceil(TURNS) as Nanos;
        self.loads.retain(|_, (_, heard)| *heard + three_rounds > now);
        let changed = self.note_changes(ours);
        let is_noticeable = |(load, capacity): &&OwnLoad| load.bytes_per_second * NOTICEABLE >= *capacity;
        let loaded: FxHashSet<_> = ours.iter().filter(is_noticeable).map(|(load, _)| load.link).collect();
        let users = |links: &FxHashSet<LinkId>| -> Vec<_> {
            let users = self.loads.keys().filter(|(link, ..)| links.contains(link));
            users.map(|&(.., machine)| (machine, Lane::Bulk)).collect()
        };

        let first = self.this + self.ticks / TICKS * TURNS;
        let turns = (first..first + TURNS).flat_map(|turn| Lane::ALL.map(|lane| (turn % machines, lane)));
        let watchers =
            (0..machines).filter(|&machine| self.watchers[machine]).map(|machine| (machine, Lane::Live));
        let all = (0..machines).filter(|_| self.ticks < self.tells_all_until).map(|it| (it, Lane::Bulk));
        let in_period = turns.chain(watchers).chain(all).chain(users(&loaded));
        let in_tick = in_period.filter(|(machine, _)| (self.this + machine) % TICKS == self.ticks % TICKS);
        let due = in_tick.chain(users(&changed)).filter(|&(machine, _)| machine != self.this);
        let due = due.map(|(machine, lane)| Beacon { machine, lane: lane as usize }).collect();
        self.ticks += 1;
        due
    }

    /// Returns the links on which our load has changed by much.
    fn note_changes(&mut self, ours: &[OwnLoad]) -> FxHashSet<LinkId> {
        let mut before = std::mem::take(&mut self.told);
        let mut changed = FxHashSet::default();
        for &(load, capacity) in ours {
            let key = (load.link, load.class);
            let told = before.remove(&key);
            let (rate, backlog) = told.map_or((0, 0), |(it, _)| (it.bytes_per_second, it.backlog));
            if load.bytes_per_second.abs_diff(rate) * LARGE >= capacity
                || load.backlog.abs_diff(backlog) >= LARGE_BACKLOG
            {
                changed.insert(load.link);
                self.told.insert(key, (load, capacity));
                if told.is_none() {
                    self.tells_all_until = self.ticks + TICKS;
                }
            } else {
                self.told.extend(told.map(|told| (key, told)));
            }
        }
        changed
    }
}

#[cfg(test)]
mod tests {
    use statite_sky::HostId;

    use super::*;

    const CAPACITY: u64 = 1000;

    fn load(to: u32, bytes_per_second: u64) -> Load {
        let link = LinkId::Laser(HostId(0), HostId(to));
        Load { link, class: Class::Ordinary, bytes_per_second, backlog: 0 }
    }

    /// Machine 100 of 200, of which ten watch. Machine 50 uses link 1, and machine 60 uses link 2.
    fn beacons() -> Beacons {
        let mut beacons = Beacons::new(100, (0..200).map(|machine| machine < 10).collect());
        beacons.hear(50, load(1, 1), 0);
        beacons.hear(60, load(2, 1), 0);
        beacons
    }

    /// Who hears of our loads in this many ticks.
    fn told(beacons: &mut Beacons, ours: Load, ticks: usize) -> BTreeSet<usize> {
        let due = (0..ticks).flat_map(|_| beacons.due_beacons(&[(ours, CAPACITY)], 0));
        due.filter(|beacon| beacon.lane == Lane::Bulk as usize).map(|beacon| beacon.machine).collect()
    }

    #[test]
    fn the_ground_and_those_who_share_a_link_are_always_called_and_the_others_in_turn() {
        let mut beacons = beacons();
        let mut times = [[0; 2]; 200];
        for period in 0..25 {
            let ours = [(load(1, 2), CAPACITY)];
            let due: Vec<_> = (0..TICKS).flat_map(|_| beacons.due_beacons(&ours, period * PERIOD)).collect();
            assert!(due.len() <= 2 * TURNS + 11);
            due.iter().for_each(|beacon| times[beacon.machine][beacon.lane] += 1);
        }
        assert_eq!(
            [3, 50, 60, 100, 199].map(|machine| times[machine]),
            [[25, 2], [2, 25], [2, 2], [0, 0], [2, 2]]
        );
    }

    #[test]
    fn a_large_new_load_reaches_every_peer_within_a_period_and_only_once() {
        let mut beacons = beacons();
        assert_eq!(told(&mut beacons, load(3, 300), TICKS).len(), 199);
        assert_eq!(told(&mut beacons, load(3, 300), TICKS).len(), TURNS);
    }

    #[test]
    fn a_large_change_reaches_the_links_users_in_the_same_tick() {
        let mut beacons = beacons();
        told(&mut beacons, load(1, 300), TICKS + 1);
        assert!(!told(&mut beacons, load(1, 320), 1).contains(&50));
        assert!(told(&mut beacons, load(1, 600), 1).contains(&50));
        let queued = Load { backlog: 5 * MILLISECOND, ..load(1, 600) };
        let told = told(&mut beacons, queued, 1);
        assert!(told.contains(&50) && !told.contains(&60));
    }
}
