//! The state of the model. Sets of stations and sets of evidence are masks of bits.

use super::Bounds;

pub const FOUNDERS: u8 = 0b011;
pub const ADDED: u8 = 0b100;
/// Evidence has a bit for each turn, and these two.
pub const CLOSE: u8 = 0x80;
pub const GRANT: u8 = 0x40;
/// The generation of the one recovery. The founding's is 0.
pub const RECOVERY: u8 = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log {
    pub generation: u8,
    pub index: u8,
    pub turns: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Configuration {
    pub added: u8,
    pub revoked: u8,
}

impl Configuration {
    pub fn listed(self) -> u8 {
        (FOUNDERS | self.added) & !self.revoked
    }

    pub fn merged(self, other: Self) -> Self {
        Self { added: self.added | other.added, revoked: self.revoked | other.revoked }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub enum Phase {
    #[default]
    Off,
    Recovering,
    Serving,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Crew {
    pub phase: Phase,
    pub log: Log,
    pub configuration: Configuration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Disk {
    pub mark: Log,
    pub generation: u8,
    pub is_closed: bool,
    /// As in `StationRecord`. It is whole unless `stations` is empty.
    pub stations: u8,
    pub revoked: u8,
    pub is_uninitialized: bool,
    pub is_first: bool,
    pub configuration: Configuration,
}

impl Disk {
    pub fn evidence(self) -> u8 {
        self.mark.turns | (CLOSE * u8::from(self.is_closed)) | (GRANT * u8::from(self.generation > 0))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Station {
    pub disk: Disk,
    pub backup: Option<Disk>,
    pub unmounted: Option<Disk>,
    pub is_silent: bool,
    /// As in `Doubt`.
    pub is_in_doubt: bool,
    pub has_facts_of: u8,
    /// The stations that it has copied since it started, and itself.
    pub copied: u8,
    /// The evidence that it had to hold when that took effect, less what the fault model lets it have lost.
    pub witnessed: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct World {
    pub(super) crews: [Crew; 2],
    pub(super) backup: Option<Crew>,
    pub(super) stations: [Station; 3],
    /// The operator's.
    pub(super) configuration: Configuration,
    /// The stations whose answers count for the recovery, and for the forced close once that has begun.
    pub(super) granted: u8,
    pub(super) closed_at: Option<u8>,
    pub(super) late_refill: Option<(usize, Crew)>,
    /// The evidence that has taken effect, and that which a later showing has contradicted.
    pub(super) shown: u8,
    pub(super) undone: u8,
    /// The added station has had evidence, and a crew has since acted on the word of stations that did not know of it.
    pub(super) is_addition_forgotten: bool,
    pub(super) left: Bounds,
}

impl World {
    pub(super) fn new(left: Bounds) -> Self {
        let mut world = Self { left, ..Self::default() };
        world.crews[0].phase = Phase::Serving;
        let disk = Disk { stations: FOUNDERS, ..Disk::default() };
        world.stations[..2].fill(Station { disk, copied: FOUNDERS, ..Station::default() });
        world
    }

    /// The two ways in which the fault model lets a rollback go unseen.
    pub(super) fn is_excluded(&self) -> bool {
        let witnessed = self.stations.iter().fold(0, |all, it| all | it.witnessed);
        self.undone & witnessed == 0 || self.shown & GRANT & !witnessed != 0 || self.is_addition_forgotten
    }

    /// The union of some set on these stations' disks.
    pub(super) fn on_disks(&self, stations: u8, set: impl Fn(Disk) -> u8) -> u8 {
        members(stations).fold(0, |all, it| all | set(self.stations[it].disk))
    }
}

pub fn members(stations: u8) -> impl Iterator<Item = usize> + Clone {
    (0..3).filter(move |&it| has(stations, it))
}

pub fn has(stations: u8, station: usize) -> bool {
    stations >> station & 1 == 1
}
