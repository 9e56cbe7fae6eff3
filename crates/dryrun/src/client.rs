//! Each session's one client: the production state machine, offering an input at every step.

use std::time::Duration;

use statite_protocol::wire::{ClientMessage, HostMessage, Reason, Released};
use statite_protocol::{Client, ClientId, ClientSettings, Ending, HostId, Input, SessionId, Start, Time};
use statite_simhost::Alarm;

use crate::costs::zeros;
use crate::environment::Environment;
use crate::event::Event;
use crate::event::HostEvent;

pub(crate) struct Terminal {
    number: usize,
    pub session: SessionId,
    pub client: Client,
    /// When its first input is due.
    start: Duration,
    pub alarm: Alarm,
    /// How many inputs have fallen due, and how many of those the client's buffer has had no room for yet.
    due: u64,
    owed: u64,
    outgoing: Vec<(HostId, ClientMessage)>,
}

impl Terminal {
    /// It does nothing until it is opened.
    pub fn new(number: usize) -> Self {
        let client = Client::new(Start::Fresh, ClientSettings::default(), 0, Time::ZERO);
        let (session, start, alarm, outgoing) = Default::default();
        Self { number, session, client, start, alarm, owed: 0, due: 0, outgoing }
    }

    pub fn open(&mut self, env: &mut Environment, session: SessionId) {
        let setup = env.setup;
        let settings =
            ClientSettings { buffer_bytes: setup.scenario.clients.buffer_kib << 10, ..<_>::default() };
        self.client = Client::new(Start::Fresh, settings, env.random.u64(..), env.time());
        (self.session, self.start) = (session, env.now() + setup.scenario.warm_up);
        let phase = setup.sessions[self.number].costs.step.mul_f64(env.random.f64());
        env.agenda.at(self.start + phase, Event::Offer(self.number));
        self.look(env);
        self.wake_at_deadline(env);
    }

    pub fn is_refused(&self) -> bool {
        self.client.refusal().is_some() && !self.is_closed()
    }

    pub fn is_closed(&self) -> bool {
        self.client.refusal().is_some_and(|refusal| refusal.reason == Reason::Ended(Ending::Closed))
    }

    pub fn is_served(&self) -> bool {
        self.due == self.client.acknowledged().0
    }

    pub fn look(&mut self, env: &Environment) {
        let overhead = &env.overhead[env.setup.sessions[self.number].site.0 as usize];
        self.client.set_hosts_in_range(&overhead.iter().map(|&(host, _)| host).collect::<Vec<_>>());
    }

    pub fn offer(&mut self, env: &mut Environment) {
        let (session, now) = (&env.setup.sessions[self.number], env.now());
        let costs = &session.costs;
        if now < env.setup.inputs(session).end && !costs.load.is_quiet(now - self.start) {
            let waiting = self.due - self.client.acknowledged().0;
            env.recorder.on_wait(env.now(), self.number, costs.step.mul_f64(waiting as f64));
            env.recorder.sessions[self.number].latencies.on_due(now);
            (self.due, self.owed) = (self.due + 1, self.owed + 1);
        }
        while self.owed > 0 && self.client.offer(zeros(costs.input_bytes())).is_ok() {
            self.owed -= 1;
        }
        env.agenda.after(costs.step, Event::Offer(self.number));
    }

    pub fn receive(&mut self, env: &Environment, from: HostId, message: HostMessage) {
        self.client.handle(env.time(), from, message);
    }

    /// It leaves at the next poll.
    pub fn tell_of_release(&mut self, host: HostId, word: Released) {
        self.outgoing.push((host, ClientMessage::Released(word)));
    }

    pub fn poll(&mut self, env: &mut Environment) {
        let session = &env.setup.sessions[self.number];
        self.client.poll(env.time(), &mut self.outgoing);
        for (host, message) in self.outgoing.drain(..) {
            let Some(delay) = env.ground_delay(session.site, host) else { continue };
            let event = HostEvent::Input(Input::Client {
                site: env.setup.stations(session.site)[0].site,
                session: self.session,
                client: ClientId(1),
                message,
            });
            env.agenda.after(delay, Event::Host { to: host.in_cell(session.cell), life: None, event });
        }
        self.wake_at_deadline(env);
    }

    fn wake_at_deadline(&mut self, env: &mut Environment) {
        let at = self.client.deadline().since(Time::ZERO).max(env.now() + Duration::from_micros(1));
        if self.client.deadline() != Time::NEVER && self.alarm.set(at) {
            env.agenda.at(at, Event::WakeClient(self.number));
        }
    }
}
