//! The site's stations, on the real state machine.

use std::collections::VecDeque;
use std::time::Duration;

use statite_protocol::wire::*;
use statite_protocol::*;
use statite_simhost::SimulatedStation;
pub use statite_simhost::StationDisk;

use super::packet::Packet;
use super::{HOP, Stage};

pub struct Ground {
    pub process: SimulatedStation<usize>,
    pub frozen: bool,
    /// The hosts that it has no connection to, beside those that are out of range.
    pub cut_off_from: Vec<usize>,
    pub pinged_at: Option<u64>,
    inbox: VecDeque<StationInput<usize>>,
}

impl Default for Ground {
    fn default() -> Self {
        let (frozen, cut_off_from, pinged_at, inbox) = Default::default();
        Self { process: SimulatedStation::new(Duration::ZERO), frozen, cut_off_from, pinged_at, inbox }
    }
}

impl Stage {
    pub fn station_id(&self, station: usize) -> StationId {
        StationId { site: self.spec.site, number: station as u32 + 1 }
    }

    /// Starts one more station, and lists it in every host's configuration.
    pub fn add_station(&mut self) {
        let station = self.stations.len();
        self.stations.push(Ground::default());
        self.stations[station].process.initialization = Initialization::FirstDisk;
        self.start_station(station);
        self.station_list.listed.insert(self.station_id(station));
        self.announce_stations();
    }

    pub fn revoke_station(&mut self, station: usize) {
        let id = self.station_id(station);
        self.kill_station(station);
        self.station_list.listed.remove(&id);
        self.station_list.revoked.insert(id);
        self.announce_stations();
    }

    /// What `revoke station --discard-records` adds.
    pub fn discard_lost_records(&mut self) {
        for ground in self.stations.iter_mut().filter(|it| it.process.is_up()) {
            ground
                .inbox
                .push_back(StationInput::Operator { from: 0, request: StationRequest::DiscardLostRecords });
        }
    }

    /// Every station's record begins before the session is founded.
    pub(super) fn announce_session(&mut self) {
        let now = self.time();
        self.stations.iter_mut().for_each(|it| it.process.announce(now, 0, self.spec.id()));
    }

    fn announce_stations(&mut self) {
        (0..self.stations.len()).for_each(|station| self.configure_station(station));
        let now = self.time();
        for node in self.hosts.iter_mut().filter_map(|host| host.node.as_mut()) {
            node.handle(now, Input::Stations(self.station_list.clone()));
        }
    }

    /// Cuts the power: unsynced writes are gone.
    pub fn kill_station(&mut self, station: usize) {
        let ground = &mut self.stations[station];
        ground.process = std::mem::take(ground).process;
        (ground.process.sync_time, ground.process.is_disk_stalled) = (Duration::ZERO, false);
        ground.process.cut_power();
    }

    pub fn start_station(&mut self, station: usize) {
        self.stations[station].process.start();
        self.configure_station(station);
    }

    fn configure_station(&mut self, station: usize) {
        let (now, own) = (self.time(), self.station_id(station).number);
        let listed = self.station_list.at(self.spec.site).collect();
        let revoked = self.station_list.revoked.iter().map(|it| it.number).collect();
        self.stations[station].process.handle(now, StationInput::Site { own, listed, revoked });
    }

    pub fn restart_station_with(&mut self, station: usize, disk: StationDisk) {
        self.kill_station(station);
        self.stations[station].process.disk = disk;
        self.stations[station].process.initialization = Initialization::Done;
        self.start_station(station);
    }

    pub fn station_disks(&self) -> Vec<StationDisk> {
        self.stations.iter().map(|it| it.process.disk.clone()).collect()
    }

    pub fn restart_stations_with(&mut self, disks: Vec<StationDisk>) {
        disks.into_iter().enumerate().for_each(|(station, disk)| self.restart_station_with(station, disk));
    }

    /// Puts every station's disk back to the session's creation, so that only hosts, clients and the service know more.
    pub fn put_stations_back(&mut self) {
        self.in_flight
            .retain(|(_, it)| !matches!(it, Packet::ToStation(..) | Packet::To(..) | Packet::Down(..)));
        let first = StationRecord { mark: Some(Rank::default()), is_relied_on: true, ..Default::default() };
        self.restart_stations_with(vec![[(self.spec.id(), first)].into(); self.stations.len()]);
    }

    #[track_caller]
    pub fn await_being_behind_the_stations(&mut self) {
        self.await_state(|state| matches!(state, State::BehindStations(_)));
    }

    /// Waits until the stations have stopped a recovery, and has an operator accept the loss.
    #[track_caller]
    pub fn accept_what_the_stations_miss(&mut self) {
        self.await_being_behind_the_stations();
        self.run(3000);
        self.await_being_behind_the_stations();
        assert_eq!(self.resume(Resume { accept_loss: true, ..Resume::default() }), Response::Done);
    }

    /// The mark on a station's disk.
    pub fn mark(&self, station: usize) -> Option<Rank> {
        self.stations[station].process.disk.get(&self.spec.id())?.mark
    }

    /// The facts on a station's disk.
    pub fn facts(&self, station: usize) -> Facts {
        self.stations[station]
            .process
            .disk
            .get(&self.spec.id())
            .map(|it| it.facts.clone())
            .unwrap_or_default()
    }

    /// As an operator, has every station record these facts.
    #[track_caller]
    pub fn record(&mut self, facts: Facts) {
        (0..self.stations.len()).for_each(|station| self.record_at(station, &facts));
    }

    pub fn record_at(&mut self, station: usize, facts: &Facts) {
        let request = StationRequest::Record(vec![(self.spec.id(), facts.clone())]);
        self.stations[station].inbox.push_back(StationInput::Operator { from: 0, request });
        self.run_until("they are on disk", |stage| stage.facts(station).include(facts));
    }

    fn reaches(&self, host: usize, station: usize) -> bool {
        let ground = &self.stations[station];
        ground.process.is_up() && !ground.cut_off_from.contains(&host) && !self.out_of_range.contains(&host)
    }

    pub(super) fn arrive_at_station(&mut self, from: usize, station: usize, message: ToStation) {
        if self.reaches(from, station) {
            if matches!(message.request, statite_protocol::wire::HostRequest::Ping) {
                self.stations[station].pinged_at = Some(self.now);
            }
            self.stations[station].inbox.push_back(StationInput::Host { from, message });
        }
    }

    pub(super) fn step_stations(&mut self) {
        let now = self.time();
        for station in (0..self.stations.len()).filter(|_| self.now % 1000 == 1) {
            let hosts = (0..6).filter(|&host| self.reaches(host, station) && self.hosts[host].node.is_some());
            let hosts = hosts.map(|host| (HostId(host as u32).in_cell(Default::default()), host)).collect();
            self.stations[station].inbox.push_back(StationInput::InReach(hosts));
        }
        let (mut vouches, mut released) = (Vec::new(), Vec::new());
        for (station, ground) in self.stations.iter_mut().enumerate().filter(|(_, it)| !it.frozen) {
            ground.inbox.drain(..).for_each(|input| ground.process.handle(now, input));
            for action in ground.process.poll(now) {
                if let StationAction::Send { to, message } = action {
                    self.in_flight.push_back((self.now + HOP, Packet::FromStation(station, to, message)))
                }
            }
            vouches.push((station as u32 + 1, ground.process.take_vouches()));
            released.extend(ground.process.release(now));
        }
        for (from, vouches) in vouches.into_iter().filter(|(_, it)| !it.is_empty() && !self.is_site_link_cut)
        {
            let vouch = || StationInput::Vouches { from, vouches: vouches.clone() };
            self.stations
                .iter_mut()
                .filter(|it| it.process.is_up())
                .for_each(|it| it.inbox.push_back(vouch()));
        }
        released.into_iter().for_each(|it| self.on_release(it));
    }
}
