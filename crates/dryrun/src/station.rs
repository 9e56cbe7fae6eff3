//! Each site's two stations, which never fail.

use statite_protocol::wire::{StationRequest, ToStation};
use statite_protocol::{Input, SessionId, StationAction, StationInput, Time};
use statite_simhost::{Alarm, SimulatedStation};
use statite_sky::{ProcessId, SiteId, StationId};

use crate::costs::SYNC;
use crate::event::{Event, HostEvent};
use crate::setup::Setup;
use crate::world::World;

pub(crate) struct Station {
    process: SimulatedStation<ProcessId>,
    alarm: Alarm,
}

impl Default for Station {
    fn default() -> Self {
        Self { process: SimulatedStation::new(SYNC), alarm: Alarm::default() }
    }
}

impl Setup {
    pub(crate) fn stations(&self, site: SiteId) -> [StationId; 2] {
        let site = self.sky.stable_name(site).expect("a session's site is in its sky");
        [1, 2].map(|number| StationId { site, number })
    }
}

impl World<'_> {
    pub(crate) fn tell_station(&mut self, id: StationId, from: ProcessId, message: ToStation) {
        let input = StationInput::Host { from, message };
        self.stations.entry(id).or_default().process.handle(self.env.time(), input);
        self.poll_station(id);
    }

    /// `from` is the process through which the operator reaches them.
    pub(crate) fn announce(&mut self, site: SiteId, from: ProcessId, session: SessionId) {
        for id in self.env.setup.stations(site) {
            let input =
                StationInput::Operator { from, request: StationRequest::Announce(session, Box::default()) };
            self.stations.entry(id).or_default().process.handle(self.env.time(), input);
            self.poll_station(id);
        }
    }

    pub(crate) fn sync_station(&mut self, id: StationId) {
        if self.stations.entry(id).or_default().alarm.rings(self.env.now()) {
            self.poll_station(id);
        }
    }

    fn poll_station(&mut self, id: StationId) {
        let (env, station) = (&mut self.env, self.stations.entry(id).or_default());
        for action in station.process.poll(env.time()) {
            if let StationAction::Send { to, message } = action
                && let Some(delay) = env.station_delay(id, to.host)
            {
                let event = HostEvent::Input(Input::Station { from: id, message });
                env.agenda.after(delay, Event::Host { to, life: None, event });
            }
        }
        if let Some(due) = station.process.next_sync().map(|due| due.since(Time::ZERO))
            && station.alarm.set(due)
        {
            env.agenda.at(due, Event::SyncStation(id));
        }
    }
}
