//! The state of the ground model.

use super::log::{Entry, Log, Rank};

pub const HOSTS: usize = 6;
pub const GROUPS: usize = 2;

/// How many times each thing may happen. Crews stop as often as they can be recovered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Bounds {
    pub turns: u8,
    pub moves: u8,
    pub closes: u8,
    pub recoveries: u8,
    pub accepted_losses: u8,
    pub late_notes: u8,
    /// Besides the backup that is made at the founding.
    pub backups: u8,
    /// Hosts' disks that are put back or emptied.
    pub bad_disks: u8,
    pub station_power_cuts: u8,
    pub old_stations: u8,
    pub empty_stations: u8,
    pub revocations: u8,
}

/// A disk with no entries is empty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Disk {
    pub log: Log,
    /// The log is gone, and only shows which crew released this host.
    pub is_tombstone: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Phase {
    #[default]
    Stopped,
    Unconfirmed,
    Serving,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Crew {
    pub phase: Phase,
    pub generation: u8,
    pub log: Log,
    pub committed: u8,
    pub grants: [bool; 2],
    /// One of those came from a station that had a mark.
    pub met_a_mark: bool,
    pub knows_second_station: bool,
    pub accepts_loss: bool,
    /// It was formed from one log, without regard to the other disks.
    pub rests_on_one_log: bool,
}

/// What a station keeps of a session.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Record {
    pub granted: u8,
    pub mark: Option<Rank>,
    pub is_closed: bool,
    pub knows_second_station: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Station {
    pub record: Record,
    pub synced: Record,
    pub backup: Record,
    /// It has taken a note since it last started. Only the flaws that trust this keep track of it.
    pub has_heard: bool,
    /// What it would hold if it had never forgotten anything. No rule reads this.
    pub ideal: Record,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    pub disks: [Disk; HOSTS],
    pub backups: [Disk; HOSTS],
    pub crews: [Crew; GROUPS],
    pub stations: [Station; 2],
    pub is_first_revoked: bool,
    /// A note on its way to this station. It outlasts its sender.
    pub late: Option<(usize, Log)>,
    pub left: Bounds,
    /// A bit for each generation that has been drawn.
    pub drawn: u8,

    // No rule reads the rest.
    /// All that clients, services and operators have been shown, less what an operator has given up.
    pub shown: Log,
    /// Faults that struck a group which held the mark. Two stands for any more.
    pub bad_disks_of_the_crew: u8,
    pub has_forked: bool,
    pub deleted_last_copy: bool,
    /// A station has agreed to something only because of what it had forgotten.
    pub was_misled: bool,
}

impl World {
    pub fn new(left: Bounds, knows_second_station: bool) -> Self {
        let log = Log::from_iter([Entry::Founding]);
        let mut world = Self { left, ..Self::default() };
        world.disks[..3].fill(Disk { log, is_tombstone: false });
        world.backups = world.disks;
        world.crews[0] =
            Crew { phase: Phase::Serving, log, committed: 1, knows_second_station, ..Crew::default() };
        // A creation waits for one station only.
        let record = Record { mark: Some(log.rank()), ..Record::default() };
        world.stations[0] =
            Station { record, synced: record, backup: record, has_heard: false, ideal: record };
        world
    }

    /// Hosts with equal backups are interchangeable while their crew is stopped, so only one order of their disks is
    /// searched. A host's number in a counterexample is its place in that order.
    pub fn sort_stopped_hosts(&mut self) {
        for ((disks, backups), crew) in self.disks.chunks_mut(3).zip(self.backups.chunks(3)).zip(&self.crews)
        {
            if crew.phase == Phase::Stopped && backups.iter().all(|it| *it == backups[0]) {
                disks.sort_unstable();
            }
        }
    }

    pub fn holds_all_shown(&self, log: &Log) -> bool {
        log.visible().starts_with(&self.shown)
    }

    pub fn has_a_copy(&self) -> bool {
        self.disks.iter().any(|disk| !disk.is_tombstone && self.holds_all_shown(&disk.log))
    }
}
