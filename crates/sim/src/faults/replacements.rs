//! A station is revoked, and one with a new number is added in its place. Each host hears of either in its own time, and
//! forgets them when its disk is put back.

use std::collections::BTreeMap;
use std::time::Duration;

use statite_protocol::{HostId, StationList};

use crate::event::{Event, FaultEvent, HostEvent};
use crate::report::Checked;
use crate::rng::ms;
use crate::station::STATIONS;
use crate::trace::trace;
use crate::world::World;

#[derive(Debug, Default)]
pub struct Configurations {
    /// Oldest first.
    versions: Vec<StationList>,
    /// Which of those each host has, if it is not the first.
    held: BTreeMap<HostId, usize>,
}

impl Configurations {
    pub fn of(&self, host: HostId) -> StationList {
        self.versions[self.held.get(&host).copied().unwrap_or(0)].clone()
    }

    pub(super) fn newest(&self) -> &StationList {
        self.versions.last().expect("the first is made with the world")
    }
}

impl World {
    pub(crate) fn list_first_stations(&mut self) {
        (1..).zip(&mut self.stations).for_each(|(number, station)| station.number = number);
        let listed = (0..STATIONS).map(|station| self.station_id(station)).collect();
        self.faults.configurations.versions.push(StationList { listed, ..StationList::default() });
    }

    /// The last station is not revoked, since a site without any is served without notes.
    pub(super) fn revoke_station(&mut self, station: usize) {
        let (mut list, id) = (self.faults.configurations.newest().clone(), self.station_id(station));
        if list.listed.len() == STATIONS {
            list.listed.remove(&id);
            list.revoked.insert(id);
            self.publish(list);
        }
    }

    pub(super) fn replace_station_if_revoked(&mut self, station: usize) {
        let mut list = self.faults.configurations.newest().clone();
        if list.revoked.contains(&self.station_id(station)) {
            self.stations[station].number = (STATIONS + list.revoked.len()) as u32;
            list.listed.insert(self.station_id(station));
            self.publish(list);
        }
    }

    fn publish(&mut self, list: StationList) {
        trace!(self, Story, "the operator publishes {list:?}");
        self.faults.configurations.versions.push(list);
        (0..self.hosts.len() as u32).for_each(|host| self.configure_later(HostId(host)));
    }

    pub(super) fn put_configuration_back(&mut self, host: HostId) {
        if let Some(held) = self.faults.configurations.held.get_mut(&host) {
            *held = self.rng.below(*held + 1);
            self.configure_later(host);
        }
    }

    fn configure_later(&mut self, host: HostId) {
        let longest = ms(self.rng.pick(&[20, 300, 3_000]));
        let at = self.agenda.now() + self.rng.span(Duration::ZERO, longest);
        self.faults.over_at = self.faults.over_at.max(at);
        self.agenda.at(at, Event::Fault(FaultEvent::Configure(host)));
    }

    pub(super) fn configure(&mut self, host: HostId) -> Checked {
        let configurations = &mut self.faults.configurations;
        configurations.held.insert(host, configurations.versions.len() - 1);
        self.agenda.after(Duration::ZERO, Event::Host { host, boot: None, event: HostEvent::Reconfigure });
        Ok(())
    }
}
