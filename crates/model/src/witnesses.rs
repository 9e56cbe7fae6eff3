//! When a recovery that has seen a bad disk may go on without an operator.
//!
//! Two whole logs look the same whether one lagged and the other was put back, or both are current. With the third disk
//! empty or unreadable, only the stations can tell, and only if their own disks are not old. A station that has run since a
//! source last told it everything is a *witness*: its disk cannot have been changed.
//!
//! One crew commits in one step. A log is the set of its turns, with a bit for each. At most one host's disk is put back,
//! and any station's. Nobody else objects, and no operator gives their word. [`crate::replicas`] has the stations that are
//! emptied, added or revoked.

use stateright::{Model, Property};

use crate::{require, spend};

pub const NO_SILENT_LOSS: &str = "with one old host, no recovery drops what was shown";
pub const NO_NEEDLESS_WAIT: &str = "only a bad disk together with a restarted station needs an operator";

/// A rule to break.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// Marks are believed whatever has become of the stations (R1560).
    NeedNoWitness,
    DamageIsNoBadDisk,
    /// A second recovery forgets what the first saw.
    BadDiskIsNotStored,
    /// The other station may have noted alone.
    OneWitnessIsEnough,
    GrantMakesAWitness,
    RefusedRefillMakesAWitness,
    /// A source that was paused without knowing it still has its lease.
    RefillWithoutEcho,
    /// The log that a failed forced close deleted may have been the second copy of a commit (T3060).
    AnyTombstoneIsSound,
}

/// How often each thing may happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Bounds {
    pub turns: u8,
    /// The crew loses its majority.
    pub power_cuts: u8,
    pub empty_hosts: u8,
    pub damaged_hosts: u8,
    /// A forced close reaches one voter and nobody else.
    pub failed_closes: u8,
    pub station_restarts: u8,
    pub old_stations: u8,
    /// A turn is shown on one station's word.
    pub late_stations: u8,
    pub hidden_pauses: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Commit { without: Option<usize> },
    Show { without: Option<usize> },
    Fill(usize),
    CutPower,
    BackUpHost,
    PutBackHost,
    EmptyHost(usize),
    DamageHost(usize),
    FailToClose(usize),
    Reform,
    Grant,
    Confirm { without: Option<usize> },
    LateGrant(usize),
    Refill(usize),
    RestartStation(usize),
    BackUpStation(usize),
    PutBackStation(usize),
    PauseSource,
    PausedSourceRefills(usize),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Log {
    generation: u8,
    turns: u8,
}

impl Log {
    fn rank(self) -> (u8, u32) {
        (self.generation, self.turns.count_ones())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Disk {
    log: Log,
    is_empty: bool,
    /// The log keeps its length, but cannot be read to its end.
    is_damaged: bool,
    /// The log has been deleted, and `log` only says where it ended.
    is_tombstone: bool,
    /// Its crew comes from a recovery that saw a bad disk, and has not been confirmed.
    has_seen_bad_disk: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Station {
    mark: Log,
    generation: u8,
    is_witness: bool,
}

impl Station {
    /// Returns whether the note is accepted.
    fn note(&mut self, log: Log) -> bool {
        let is_accepted = log.generation == self.generation;
        if is_accepted && log.rank() > self.mark.rank() {
            self.mark = log;
        }
        is_accepted
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Phase {
    #[default]
    Serving,
    Down,
    Reformed,
    Granted,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct World {
    left: Bounds,
    phase: Phase,
    /// What the source has committed or recovered.
    source: Disk,
    paused_source: Option<Log>,
    hosts: [Disk; 3],
    /// Hosts are alike, so it is always host 0's.
    host_backup: Option<Disk>,
    has_put_back_host: bool,
    /// A recovery has gone on from less than a tombstone's log had. No rule reads this.
    has_lacked_a_deleted_log: bool,
    stations: [Station; 2],
    station_backups: [Option<Station>; 2],
    last_generation: u8,
    shown: u8,
}

impl World {
    fn take(&mut self, flaw: Option<Flaw>, step: Step) -> Option<()> {
        let (is_serving, is_down) = (self.phase == Phase::Serving, self.phase == Phase::Down);
        match step {
            Step::Commit { without } => {
                require(is_serving).and(spend(&mut self.left.turns))?;
                self.source.log.turns |= 1 << self.left.turns;
                self.write(without);
            }
            Step::Show { without } => {
                require(is_serving && self.source.log.turns != self.shown)?;
                without.map_or(Some(()), |_| spend(&mut self.left.late_stations))?;
                for station in (0..2).filter(|&it| Some(it) != without) {
                    require(self.stations[station].note(self.source.log))?;
                }
                self.shown |= self.source.log.turns;
            }
            Step::Fill(host) => self.hosts[host] = require(!is_down).map(|()| self.source)?,
            Step::FailToClose(host) => {
                spend(&mut self.left.failed_closes)?;
                self.hosts[host].is_tombstone = true;
            }
            Step::CutPower => {
                require(!is_down).and(spend(&mut self.left.power_cuts))?;
                (self.phase, self.source) = (Phase::Down, Disk::default());
            }
            Step::BackUpHost => {
                require(!self.has_put_back_host && self.host_backup.replace(self.hosts[0]).is_none())?
            }
            // A crew that keeps its majority repairs a disk.
            Step::PutBackHost | Step::EmptyHost(_) | Step::DamageHost(_) if !is_down => return None,
            Step::PutBackHost => (self.hosts[0], self.has_put_back_host) = (self.host_backup.take()?, true),
            Step::EmptyHost(host) => {
                spend(&mut self.left.empty_hosts)?;
                self.hosts[host] = Disk { is_empty: true, ..Disk::default() };
            }
            Step::DamageHost(host) => {
                spend(&mut self.left.damaged_hosts)?;
                self.hosts[host].is_damaged = true;
            }
            Step::Reform => require(is_down).and_then(|()| self.reform(flaw))?,
            Step::Grant => {
                require(self.phase == Phase::Reformed && self.holds_marks() && !self.lacks_witnesses(flaw))?;
                (self.phase, self.last_generation) = (Phase::Granted, self.last_generation + 1);
                for station in &mut self.stations {
                    station.generation = self.last_generation;
                    station.is_witness |= flaw == Some(Flaw::GrantMakesAWitness);
                }
            }
            Step::Confirm { without } => {
                require(self.phase == Phase::Granted)?;
                (self.source.log.generation, self.source.has_seen_bad_disk) = (self.last_generation, false);
                self.phase = Phase::Serving;
                self.write(without);
            }
            Step::LateGrant(station) => {
                let (log, station) = (self.source.log, &mut self.stations[station]);
                require(is_serving && station.mark.turns & !log.turns == 0)?;
                station.generation = station.generation.max(log.generation);
            }
            Step::Refill(station) => {
                require(is_serving).map(|()| self.refill(flaw, station, self.source.log))?
            }
            Step::RestartStation(station) => {
                spend(&mut self.left.station_restarts)?;
                self.stations[station].is_witness = false;
            }
            Step::BackUpStation(station) => {
                spend(&mut self.left.old_stations)?;
                let old = Station { is_witness: false, ..self.stations[station] };
                require(self.station_backups[station].replace(old).is_none())?;
            }
            Step::PutBackStation(station) => self.stations[station] = self.station_backups[station].take()?,
            Step::PauseSource => {
                require(is_serving).and(spend(&mut self.left.hidden_pauses))?;
                self.paused_source = Some(self.source.log);
            }
            // No majority would echo it.
            Step::PausedSourceRefills(station) => {
                let log = self.paused_source.filter(|_| flaw == Some(Flaw::RefillWithoutEcho))?;
                self.refill(flaw, station, log);
            }
        }
        Some(())
    }

    fn write(&mut self, without: Option<usize>) {
        (0..3).filter(|&it| Some(it) != without).for_each(|it| self.hosts[it] = self.source);
    }

    fn refill(&mut self, flaw: Option<Flaw>, station: usize, log: Log) {
        let station = &mut self.stations[station];
        station.is_witness |= station.note(log) || flaw == Some(Flaw::RefusedRefillMakesAWitness);
    }

    /// It carries on from the best log that can be read, if it has to do without at most one disk.
    fn reform(&mut self, flaw: Option<Flaw>) -> Option<()> {
        let disks = self.hosts;
        let readable =
            (0..3).filter(|&it| !disks[it].is_empty && !disks[it].is_damaged && !disks[it].is_tombstone);
        let best = readable.max_by_key(|&it| (disks[it].log.rank(), disks[it].has_seen_bad_disk))?;
        let empty = disks.iter().filter(|it| it.is_empty).count();
        let passed_over = disks.iter().filter(|it| it.log.rank() > disks[best].log.rank()).count();
        require(empty + passed_over <= 1)?;
        let is_excused = |it: &Disk| match flaw {
            Some(Flaw::DamageIsNoBadDisk) => it.is_damaged,
            Some(Flaw::AnyTombstoneIsSound) => it.is_tombstone,
            _ => false,
        };
        let has_seen_bad_disk = empty > 0
            || disks.iter().any(|it| it.log.rank() > disks[best].log.rank() && !is_excused(it))
            || (self.inherits_bad_disk() && flaw != Some(Flaw::BadDiskIsNotStored));
        self.has_lacked_a_deleted_log |=
            disks.iter().any(|it| it.is_tombstone && it.log.rank() > disks[best].log.rank());
        self.source = Disk { has_seen_bad_disk, ..disks[best] };
        (self.hosts[best], self.phase) = (self.source, Phase::Reformed);
        Some(())
    }

    /// A disk that has only missed the confirmation does not count.
    fn inherits_bad_disk(&self) -> bool {
        let confirmed = self.hosts.iter().filter(|it| !it.is_damaged).map(|it| it.log.generation).max();
        self.hosts.iter().any(|it| it.has_seen_bad_disk && Some(it.log.generation) >= confirmed)
    }

    fn holds_marks(&self) -> bool {
        let log = self.source.log;
        self.stations.iter().all(|it| it.mark.rank() <= log.rank() && it.mark.turns & !log.turns == 0)
    }

    fn lacks_witnesses(&self, flaw: Option<Flaw>) -> bool {
        let needed = match flaw {
            Some(Flaw::NeedNoWitness) => 0,
            Some(Flaw::OneWitnessIsEnough) => 1,
            _ => 2,
        };
        self.source.has_seen_bad_disk && self.stations.iter().filter(|it| it.is_witness).count() < needed
    }
}

pub struct WitnessesModel {
    pub bounds: Bounds,
    pub flaw: Option<Flaw>,
}

impl Model for WitnessesModel {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let stations = [Station { is_witness: true, ..Station::default() }; 2];
        vec![World { left: self.bounds, stations, ..World::default() }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        use Step::*;
        // A loss takes another recovery.
        if world.phase == Phase::Serving && world.left.power_cuts == 0 {
            return;
        }
        steps.extend([CutPower, BackUpHost, PutBackHost, Reform, Grant, PauseSource]);
        for without in [None, Some(0), Some(1), Some(2)] {
            steps.extend([Commit { without }, Confirm { without }]);
        }
        steps.extend([None, Some(0), Some(1)].map(|without| Show { without }));
        steps.extend(
            (0..3).flat_map(|host| [Fill(host), EmptyHost(host), DamageHost(host), FailToClose(host)]),
        );
        for station in 0..2 {
            let own = [LateGrant, Refill, RestartStation, BackUpStation, PutBackStation, PausedSourceRefills];
            steps.extend(own.map(|step| step(station)));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        next.take(self.flaw, step).map(|()| next).filter(|next| next != world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_SILENT_LOSS, |_, world| {
                world.phase != Phase::Serving || world.shown & !world.source.log.turns == 0
            }),
            Property::<Self>::always(NO_NEEDLESS_WAIT, |model, world| {
                let (left, all) = (world.left, model.bounds);
                let has_bad_disk = (left.empty_hosts, left.damaged_hosts)
                    != (all.empty_hosts, all.damaged_hosts)
                    || world.has_lacked_a_deleted_log;
                let has_restarted =
                    (left.station_restarts, left.old_stations) != (all.station_restarts, all.old_stations);
                !world.lacks_witnesses(model.flaw) || (has_bad_disk && has_restarted)
            }),
            Property::<Self>::sometimes("a recovery with a bad disk waits", |model, world| {
                world.lacks_witnesses(model.flaw)
            }),
            Property::<Self>::sometimes("a recovery with a bad disk is granted", |_, world| {
                world.phase == Phase::Granted && world.source.has_seen_bad_disk
            }),
        ]
    }
}
