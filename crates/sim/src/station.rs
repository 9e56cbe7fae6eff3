//! The site's two stations: what reaches them, and what the oracle is told of their disks.

use std::collections::BTreeSet;
use std::time::Duration;

use statite_protocol::wire::HostMessage;
use statite_protocol::{HostId, Input, SessionId, StationAction, StationId, StationInput, Time};
use statite_simhost::{Alarm, SimulatedStation, StationDisk};
use statite_sky::CellId;

use crate::event::{Event, HostEvent, StationEvent, TerminalEvent};
use crate::network::{End, SITE, Topic};
use crate::report::Checked;
use crate::rng::ms;
use crate::trace::trace;
use crate::world::World;

pub const STATIONS: usize = 2;
const LOOK_EVERY: Duration = ms(1_000);

pub struct Station {
    /// It changes when the station is replaced.
    pub number: u32,
    pub process: SimulatedStation<HostId>,
    pub backups: Vec<StationDisk>,
    pub frozen_until: Duration,
    pub slow_disk_until: Duration,
    alarm: Alarm,
}

impl Station {
    pub fn new(version: statite_protocol::ProtocolVersion) -> Self {
        let (number, backups, frozen_until, slow_disk_until, alarm) = Default::default();
        Self {
            number,
            process: SimulatedStation::at_version(version, Duration::ZERO),
            backups,
            frozen_until,
            slow_disk_until,
            alarm,
        }
    }
}

impl World {
    pub(crate) fn station_id(&self, station: usize) -> StationId {
        StationId {
            site: self.sky.stable_name(SITE).expect("every sky has a site"),
            number: self.stations[station].number,
        }
    }

    pub(crate) fn configure_station(&mut self, number: usize) {
        let listed = BTreeSet::from_iter(self.stations.iter().map(|it| it.number));
        let revoked = (1..listed.last().copied().unwrap_or(0)).filter(|it| !listed.contains(it)).collect();
        let station = &mut self.stations[number];
        station
            .process
            .handle(Time::at(self.agenda.now()), StationInput::Site { own: station.number, listed, revoked });
    }

    pub(crate) fn announce(&mut self, session: SessionId) {
        for number in 0..STATIONS {
            self.configure_station(number);
            self.stations[number].process.announce(Time::at(self.agenda.now()), HostId(0), session);
        }
    }

    pub(crate) fn on_station_event(&mut self, number: usize, event: StationEvent) -> Checked {
        let (now, station) = (self.agenda.now(), &mut self.stations[number]);
        if station.frozen_until > now {
            self.agenda.at(station.frozen_until, Event::Station { station: number, event });
            return Ok(());
        }
        trace!(self, Everything, "station {} <- {event:?}", number + 1);
        let station = &mut self.stations[number];
        match event {
            StationEvent::Sync if !station.alarm.rings(now) => return Ok(()),
            StationEvent::Sync => {}
            StationEvent::Look => {
                self.agenda.after(LOOK_EVERY, Event::Station { station: number, event });
                self.configure_station(number);
                let hosts = self.network.in_range().iter().map(|&host| (host.in_cell(CellId(0)), host));
                self.stations[number].process.handle(Time::at(now), StationInput::InReach(hosts.collect()));
            }
            StationEvent::Message { to, .. } if to != station.number => return Ok(()),
            StationEvent::Message { from, message, .. } => {
                station.process.handle(Time::at(now), StationInput::Host { from, message: *message })
            }
            StationEvent::Pass { .. } if !station.process.is_up() => return Ok(()),
            StationEvent::Pass { terminal, from, message } => {
                let HostMessage::Unreleased(message) = *message else {
                    return self.on_terminal_event(terminal, TerminalEvent::Message { from, message });
                };
                let session = self.sessions[self.terminals[terminal].session].id;
                station.process.hold(Time::at(now), (session, terminal), from, *message)
            }
            StationEvent::Vouches { from, vouches } => {
                station.process.handle(Time::at(now), StationInput::Vouches { from, vouches })
            }
        }
        self.poll_station(number)
    }

    pub(crate) fn poll_station(&mut self, number: usize) -> Checked {
        let (now, from) = (self.agenda.now(), self.station_id(number));
        let station = &mut self.stations[number];
        station.process.sync_time = if now < station.slow_disk_until {
            self.rng.span(ms(50), ms(3_000)).min(station.slow_disk_until - now)
        } else {
            self.rng.span(self.plan.sync / 2, self.plan.sync * 2)
        };
        let actions = station.process.poll(Time::at(now));
        for session in &mut self.sessions {
            let record = station.process.written(session.id);
            if station.process.is_up() {
                session.oracle.check_grants_are_kept(number, record)?;
            }
            session.oracle.station_holds(number, record)?;
            station
                .process
                .disk
                .get(&session.id)
                .into_iter()
                .for_each(|it| session.oracle.station_synced(it));
        }
        if let Some(due) = station.process.next_sync().map(|due| due.since(Time::ZERO))
            && station.alarm.set(due)
        {
            self.agenda.at(due, Event::Station { station: number, event: StationEvent::Sync });
        }
        for action in actions {
            trace!(self, Everything, "station {} -> {action:?}", number + 1);
            if let StationAction::Send { to, message } = action {
                self.post(End::Station(number), End::Host(to), Topic::Other, message, |message| {
                    Event::Host {
                        host: to,
                        boot: None,
                        event: HostEvent::Input(Input::Station { from, message }),
                    }
                });
            }
        }
        self.vouch_and_release(number)
    }
}
