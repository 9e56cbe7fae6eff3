//! Aims faults at the stations that are processes of their own, and carries them out there.

use std::sync::atomic::Ordering::Relaxed;

use nix::sys::signal::Signal;
use rand::Rng;
use statite_station::Station;

use super::FaultRunner;
use super::apply::{Outcome, damage};
use crate::cluster::StationProcess;
use crate::resolved_fault::Victim;
use crate::scenario::{DiskAfterKill, Kind, Role};

impl FaultRunner<'_> {
    /// The stations that have this role for the session with this number.
    pub(super) fn stations_in_role(&self, role: Role, number: usize) -> Option<Victim> {
        let world = self.world;
        let site = world.scenario.session_plans(&world.testbed.cluster.sky).get(number)?.site;
        let all: Vec<_> = world.testbed.ground.at(site).filter(|it| it.is_separate).map(|it| it.id).collect();
        let in_use = world.session(number).map_or(0, |session| session.gauges.station.load(Relaxed));
        let stations = match role {
            Role::Forwarder => [all[0]].into(),
            Role::Station => [all[in_use]].into(),
            Role::OtherStation => [all[(in_use + 1) % all.len()]].into(),
            _ => all.into_iter().collect(),
        };
        Some(Victim::Stations(site, stations))
    }

    /// Those of the victim's stations that are on this machine.
    pub(super) fn stations(&self, victim: &Victim) -> impl Iterator<Item = &StationProcess> {
        self.world.testbed.ground.processes.iter().filter(|it| victim.has_station(it.place.id))
    }

    pub(super) fn harm_stations_disks(&self, kind: Kind, victim: &Victim, random: &mut impl Rng) -> Outcome {
        match kind {
            Kind::Kill { disk } => {
                // Otherwise a flipped bit would mostly fall in room that has no records yet.
                if disk == DiskAfterKill::CorruptLog {
                    self.harm_stations_disks(Kind::PowerLoss {}, victim, random)?;
                }
                damage(self.stations(victim).map(|it| &it.disk), disk, random)?;
                // As the operator does who has replaced a disk.
                self.stations(victim).filter(|_| disk == DiskAfterKill::Emptied).try_for_each(|station| {
                    let (testbed, id) = (&self.world.testbed, station.place.id);
                    Station::init(&testbed.cluster, &testbed.key.station(id), &station.disk.log, false)
                        .map_err(|error| format!("the disk of {id}: {error}"))
                })
            }
            Kind::PowerLoss {} => self.stations(victim).try_for_each(|station| {
                station.drop_unsynced().map_err(|error| format!("the disk of {}: {error}", station.place.id))
            }),
            _ => Ok(()),
        }
    }
}

pub(super) fn apply(station: &StationProcess, kind: Kind) {
    match kind {
        Kind::Kill { .. } | Kind::PowerLoss {} => station.signal(Signal::SIGKILL),
        Kind::Freeze {} => station.signal(Signal::SIGSTOP),
        _ => {}
    }
}

pub(super) fn heal(station: &StationProcess, kind: Kind) -> Outcome {
    let id = station.place.id;
    match kind {
        Kind::Kill { .. } | Kind::PowerLoss {} => {
            station.start().map_err(|error| format!("station {id} could not be restarted: {error}"))?;
        }
        Kind::Freeze {} => station.signal(Signal::SIGCONT),
        _ => {}
    }
    Ok(())
}
