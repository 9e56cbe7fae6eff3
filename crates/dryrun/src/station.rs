//! Each site's two stations, which never fail. A site's clients are shared between them.

use std::collections::BTreeMap;

use statite_protocol::wire::{HostMessage, ToStation};
use statite_protocol::{Input, StationAction, StationInput, Time};
use statite_simhost::{Alarm, SimulatedStation};
use statite_sky::{HostId, ProcessId, SiteId, StationId};

use crate::client::Terminal;
use crate::costs::SYNC;
use crate::environment::Environment;
use crate::event::{Event, HostEvent};
use crate::setup::Setup;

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

    pub(crate) fn station_of_client(&self, session: usize) -> StationId {
        self.stations(self.sessions[session].site)[session % 2]
    }
}

/// Some stations, and their clients by session.
pub(crate) struct Ground {
    pub stations: BTreeMap<StationId, Station>,
    pub terminals: BTreeMap<usize, Terminal>,
}

impl Ground {
    pub fn terminal(&mut self, session: usize) -> &mut Terminal {
        self.terminals.entry(session).or_insert_with(|| Terminal::new(session))
    }

    /// The session's client is given the message once its station has noted it.
    pub fn pass(&mut self, env: &mut Environment, session: usize, from: HostId, message: HostMessage) {
        let (id, of) = (env.setup.station_of_client(session), self.terminal(session).session);
        let passed = self.stations.entry(id).or_default().process.pass(env.time(), of, message);
        self.poll_station(env, id);
        if let Some(message) = passed {
            self.terminal(session).receive(env, from, message);
        }
    }

    pub fn tell_station(
        &mut self,
        env: &mut Environment,
        id: StationId,
        from: ProcessId,
        message: ToStation,
    ) {
        let input = StationInput::Host { from, message };
        self.stations.entry(id).or_default().process.handle(env.time(), input);
        self.poll_station(env, id);
    }

    pub fn sync_station(&mut self, env: &mut Environment, id: StationId) {
        if self.stations.entry(id).or_default().alarm.rings(env.now()) {
            self.poll_station(env, id);
        }
    }

    fn poll_station(&mut self, env: &mut Environment, id: StationId) {
        let station = self.stations.entry(id).or_default();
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
