//! The faults of stations, and power cuts of everything. They have a random stream of their own.

use std::time::Duration;

use statite_protocol::{Digest, StationRecord};

use super::draw::{Aim, Fault, FaultKind, Reach, Way};
use crate::event::{Event, FaultEvent};
use crate::host::Damage;
use crate::intensity::Intensity;
use crate::network::{End, Ends, PacketFault, Rule};
use crate::phase::Phase;
use crate::plan::Plan;
use crate::report::Checked;
use crate::rng::{Rng, ms};
use crate::station::STATIONS;
use crate::trace::trace;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum StationFault {
    Kill,
    PowerLoss,
    OldDisk,
    EmptyDisk,
    /// It is revoked, and another is added.
    Replace,
    Freeze,
    SlowDisk,
    Packets(PacketFault, Way),
}

impl StationFault {
    pub fn name(self) -> &'static str {
        match self {
            Self::Kill => "station faults: kill",
            Self::PowerLoss => "station faults: power loss",
            Self::OldDisk => "station faults: old disk",
            Self::EmptyDisk => "station faults: empty disk",
            Self::Replace => "station faults: revoked and replaced",
            Self::Freeze => "station faults: freeze",
            Self::SlowDisk => "station faults: slow disk",
            Self::Packets(PacketFault::Cut, _) => "station faults: cut off",
            Self::Packets(..) => "station faults: packets lost, doubled, reordered or held",
        }
    }
}

pub(super) fn draw(plan: &Plan) -> Vec<Fault> {
    use PacketFault::{Cut, Duplicate, Echo, Hold, Lose, Reorder, Straggle};
    use StationFault::{EmptyDisk, Freeze, Kill, OldDisk, Packets, PowerLoss, Replace, SlowDisk};
    let rng = &mut Rng::new(Digest(plan.seed).chain(b"stations").0);
    let rough = plan.intensity >= Intensity::Storm;
    let count = match plan.intensity {
        Intensity::Calm => 0,
        Intensity::Single => rng.pick(&[0, 1, 1]),
        Intensity::Storm | Intensity::Disaster => rng.pick(&[0, 1, 2, 4, 8]),
    };
    let fault = |_| {
        let packet_fault = rng.pick(&[Cut, Cut, Cut, Hold, Echo, Lose, Duplicate, Reorder, Straggle]);
        let way = rng.pick(&[Way::Both, Way::Both, Way::Out, Way::In]);
        let packets = Packets(packet_fault, way);
        let own =
            rng.pick(&[Kill, PowerLoss, OldDisk, EmptyDisk, Replace, Freeze, SlowDisk, packets, packets]);
        let (kind, aim) = match rng.below(10) {
            0 => (FaultKind::Packets(packet_fault, Reach::Stations, way), Aim::Source),
            1..3 if rough => (FaultKind::BothStations(own), Aim::Source),
            3..5 if plan.intensity == Intensity::Disaster => (
                FaultKind::UnwitnessedRollback(rng.pick(&[Damage::Old, Damage::Recent, Damage::Ancient])),
                rng.pick(&[Aim::Crew, Aim::EveryHost, Aim::EveryHost]),
            ),
            _ => (FaultKind::OneStation(own), Aim::Source),
        };
        let phase =
            rng.pick(&[Phase::Fence, Phase::TakingOver, if rough { Phase::Reforming } else { Phase::Joint }]);
        let (delay, lasts) = (ms(rng.pick(&[0, 60, 2_500])), ms(rng.pick(&[30, 300, 1_500, 4_000])));
        let trigger = rng.percent(50).then(|| (phase, rng.span(Duration::ZERO, delay)));
        Fault { session: rng.below(plan.sessions), kind, aim, trigger, lasts: rng.span(lasts / 3, lasts) }
    };
    (0..count).map(fault).collect()
}

impl World {
    pub(crate) fn back_up(&mut self) {
        self.hosts.iter_mut().for_each(|host| host.disk.back_up());
        self.stations.iter_mut().for_each(|station| station.backups.push(station.process.disk.clone()));
    }

    pub(super) fn strike_both_stations(&mut self, fault: StationFault, until: Duration) -> Checked {
        (0..STATIONS).try_for_each(|station| self.strike_station(station, fault, until))
    }

    pub(super) fn strike_station(&mut self, number: usize, fault: StationFault, until: Duration) -> Checked {
        let now = self.agenda.now();
        trace!(self, Story, "FAULT {fault:?} on station {} for {:.3?}", number + 1, until - now);
        let station = &mut self.stations[number];
        match fault {
            StationFault::Packets(packet_fault, way) => {
                let from = Ends::of([End::Station(number)]);
                self.impose_rule(Rule { from, to: Ends::HOSTS, packet_fault, only: None, until }, way);
            }
            _ if !station.process.is_up() => {}
            StationFault::Freeze => station.frozen_until = station.frozen_until.max(until),
            StationFault::SlowDisk => station.slow_disk_until = station.slow_disk_until.max(until),
            StationFault::Kill
            | StationFault::PowerLoss
            | StationFault::OldDisk
            | StationFault::EmptyDisk
            | StationFault::Replace => {
                self.stop_station(number, fault);
                let back = self.rng.span((now + until) / 2, until);
                self.agenda.at(back, Event::Fault(FaultEvent::RestartStation(number)));
                return self.poll_station(number);
            }
        }
        Ok(())
    }

    fn stop_station(&mut self, number: usize, fault: StationFault) {
        self.faults.has_restarted_a_station = true;
        let station = &mut self.stations[number];
        if fault == StationFault::Kill {
            return station.process.kill();
        }
        station.process.cut_power();
        station.process.disk = match fault {
            StationFault::OldDisk => station.backups[self.rng.below(station.backups.len())].clone(),
            StationFault::EmptyDisk | StationFault::Replace => Default::default(),
            _ => return,
        };
        if fault == StationFault::Replace {
            self.revoke_station(number);
        }
        self.faults.has_station_lost_its_disk = true;
        self.note_stale_disks();
    }

    /// Whether a station has lost its disk, and no source has made up for that since.
    pub(crate) fn has_lost_a_record(&self, session: usize) -> bool {
        let is_current = |number: &u32| self.stations.iter().any(|it| it.number == *number);
        let newest = self.stations.iter().map(|it| it.number).max().unwrap_or(0);
        let makes_up =
            |record: &StationRecord| (1..newest).all(|it| is_current(&it) || record.makes_up_for(it));
        let mut records = self.stations.iter().map(|it| it.process.written(self.sessions[session].id));
        self.faults.has_station_lost_its_disk
            && !records.all(|it| it.is_some_and(|it| it.is_whole() && makes_up(it)))
    }

    /// Old disks of former members can start a second history only together with a station's.
    pub(crate) fn note_stale_disks(&mut self) {
        let has_forgotten = self.faults.has_station_lost_its_disk;
        self.sessions.iter_mut().for_each(|it| it.oracle.may_lose |= it.has_stale_disks && has_forgotten);
    }

    /// Disks go back while the clients and the sink are cut off for longer than they are given to object. Only the
    /// stations can then tell.
    pub(super) fn roll_back_unwitnessed(&mut self, fault: Fault, damage: Damage) {
        trace!(self, Story, "FAULT the clients and the sink are cut off while disks go back");
        let until = self.agenda.now() + fault.lasts + ms(6_000);
        self.faults.over_at = self.faults.over_at.max(until);
        let from = Ends::ALL.without(Ends::HOSTS).without(Ends::STATIONS);
        self.impose_rule(
            Rule { from, to: Ends::HOSTS, packet_fault: PacketFault::Cut, only: None, until },
            Way::Both,
        );
        self.schedule(Duration::ZERO, Fault { kind: FaultKind::DamageDisk(damage), trigger: None, ..fault });
    }
}
