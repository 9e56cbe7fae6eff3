//! What faults do to stations that are processes of their own.

use nix::sys::signal::Signal;

use super::FaultRunner;
use super::apply::Outcome;
use crate::cluster::StationProcess;
use crate::resolved_fault::Victim;
use crate::scenario::Kind;

impl FaultRunner<'_> {
    /// Those of the victim's stations that are on this machine.
    pub(super) fn stations(&self, victim: &Victim) -> impl Iterator<Item = &StationProcess> {
        self.world.testbed.ground.processes.iter().filter(|it| victim.has_station(it.place.id))
    }
}

pub(super) fn apply(station: &StationProcess, kind: Kind) {
    match kind {
        Kind::Kill { .. } => station.signal(Signal::SIGKILL),
        Kind::Freeze {} => station.signal(Signal::SIGSTOP),
        _ => {}
    }
}

pub(super) fn heal(station: &StationProcess, kind: Kind) -> Outcome {
    let id = station.place.id;
    match kind {
        Kind::Kill { .. } => {
            station.start().map_err(|error| format!("station {id} could not be restarted: {error}"))?;
        }
        Kind::Freeze {} => station.signal(Signal::SIGCONT),
        _ => {}
    }
    Ok(())
}
