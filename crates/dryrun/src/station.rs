//! Each site's two stations, which never fail, and the link between them.

use std::collections::BTreeSet;
use std::time::Duration;

use statite_protocol::wire::{StationRequest, ToStation, Unreleased, Vouch};
use statite_protocol::{Input, SessionId, StationAction, StationInput, Time};
use statite_simhost::{Alarm, Release, SimulatedStation};
use statite_sky::{HostId, ProcessId, SiteId, StationId};

use crate::costs::SYNC;
use crate::event::{Event, HostEvent};
use crate::setup::Setup;
use crate::world::World;

const NUMBERS: [u32; 2] = [1, 2];

pub(crate) struct Station {
    process: SimulatedStation<ProcessId>,
    alarm: Alarm,
}

impl Station {
    fn new(own: u32) -> Self {
        let mut process = SimulatedStation::new(SYNC);
        process
            .handle(Time::ZERO, StationInput::Site { own, listed: NUMBERS.into(), revoked: BTreeSet::new() });
        Self { process, alarm: Alarm::default() }
    }
}

impl Setup {
    pub(crate) fn stations(&self, site: SiteId) -> [StationId; 2] {
        let site = self.sky.stable_name(site).expect("a session's site is in its sky");
        NUMBERS.map(|number| StationId { site, number })
    }
}

impl World<'_> {
    fn station(&mut self, id: StationId) -> &mut Station {
        self.stations.entry(id).or_insert_with(|| Station::new(id.number))
    }

    fn give_station(&mut self, id: StationId, input: StationInput<ProcessId>) {
        let now = self.env.time();
        self.station(id).process.handle(now, input);
        self.poll_station(id);
    }

    pub(crate) fn tell_station(&mut self, id: StationId, from: ProcessId, message: ToStation) {
        self.give_station(id, StationInput::Host { from, message });
    }

    /// Sessions' clients are at the two stations in turn.
    pub(crate) fn hold(&mut self, session: usize, from: HostId, message: Unreleased) {
        let (setup, now) = (self.env.setup, self.env.time());
        let id = setup.stations(setup.sessions[session].site)[session % NUMBERS.len()];
        let to = (self.terminals[session].session, session);
        self.station(id).process.hold(now, to, from, message);
        self.poll_station(id);
    }

    pub(crate) fn hear_vouches(&mut self, from: StationId, vouches: Vec<Vouch>) {
        let other = NUMBERS.into_iter().find(|&it| it != from.number).expect("there are two");
        let input = StationInput::Vouches { from: from.number, vouches };
        self.give_station(StationId { number: other, ..from }, input);
    }

    /// `from` is the process through which the operator reaches them.
    pub(crate) fn announce(&mut self, site: SiteId, from: ProcessId, session: SessionId) {
        for id in self.env.setup.stations(site) {
            let input =
                StationInput::Operator { from, request: StationRequest::Announce(session, Box::default()) };
            self.give_station(id, input);
        }
    }

    pub(crate) fn sync_station(&mut self, id: StationId) {
        let now = self.env.now();
        if self.station(id).alarm.rings(now) {
            self.poll_station(id);
        }
    }

    fn poll_station(&mut self, id: StationId) {
        let (env, station) = (&mut self.env, self.stations.get_mut(&id).expect("it has had an input"));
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
        let vouches = station.process.take_vouches();
        if !vouches.is_empty() {
            let delay = Duration::from_secs_f64(env.setup.scenario.links.site_delay_ms / 1000.0);
            env.agenda.after(delay, Event::Vouches { from: id, vouches });
        }
        for Release { client: session, from, message, word, .. } in station.process.release(env.time()) {
            self.env.recorder.on_release(session);
            self.terminals[session].receive(&self.env, from, message);
            self.terminals[session].tell_of_release(from, word);
            self.poll_client(session);
        }
    }
}
