//! The event loop.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use statite_protocol::ClientEvent;
use statite_protocol::wire::Request;
use statite_simhost::Agenda;
use statite_sky::{ProcessId, StationId};

use crate::client::Terminal;
use crate::containment::Containment;
use crate::environment::Environment;
use crate::event::Event;
use crate::host::Process;
use crate::load::Load;
use crate::network::Network;
use crate::recorder::Recorder;
use crate::report::Report;
use crate::setup::{Change, Error, Setup};
use crate::station::Station;

/// How often the hosts in range of each site are looked up.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// After the last input, a refused session has this long to reopen.
const REOPEN_WITHIN: Duration = Duration::from_secs(60);

pub(crate) struct World<'a> {
    pub env: Environment<'a>,
    /// By [`ProcessId::index`]. A process is started when it is first needed.
    processes: Vec<Option<Box<Process>>>,
    pub is_down: Vec<bool>,
    pub terminals: Vec<Terminal>,
    pub stations: BTreeMap<StationId, Station>,
}

impl<'a> World<'a> {
    pub fn new(setup: &'a Setup, trace: Option<&'a dyn Fn(&str)>) -> Self {
        let env = Environment {
            setup,
            agenda: Agenda::new(),
            network: Network::new(setup),
            recorder: Recorder::new(setup, trace),
            random: fastrand::Rng::with_seed(setup.scenario.seed),
            numbers: BTreeMap::new(),
            recordings: vec![BTreeMap::new(); setup.sessions.len()],
            payloads: BTreeMap::new(),
            overhead: Vec::new(),
            station_sites: (setup.sessions.iter())
                .flat_map(|it| setup.stations(it.site).map(|station| (station, it.site)))
                .collect(),
            origin: Instant::now(),
        };
        let hosts = setup.sky.host_count() as usize;
        let processes = (0..hosts * usize::from(setup.scenario.hosts.cells)).map(|_| None).collect();
        Self { env, processes, is_down: vec![false; hosts], terminals: Vec::new(), stations: BTreeMap::new() }
    }

    pub fn run(mut self) -> Result<Report, Error> {
        let setup = self.env.setup;
        self.look();
        self.create_sessions()?;
        setup.changes.iter().for_each(|&(at, change)| self.env.agenda.at(at, Event::Change(change)));
        while self.env.now() < setup.end() {
            self.step();
        }
        let (links, [live_bytes, bulk_bytes]) = (self.env.network.carried(), self.env.network.sent);
        while self.env.now() < setup.end() + REOPEN_WITHIN && self.terminals.iter().any(Terminal::is_refused)
        {
            self.step();
        }
        (0..setup.sessions.len()).for_each(|session| self.note_ending(session));
        let sessions = self.env.recorder.into_reports();
        Ok(Report {
            load: Load::of(setup),
            containment: Containment::of(setup, &sessions),
            sessions,
            links,
            live_bytes,
            bulk_bytes,
        })
    }

    fn step(&mut self) {
        match self.env.agenda.advance().expect("the next look at the sky is always due") {
            Event::Host { to, life, event } => {
                if life.is_none() || self.process(to).map(|process| process.life) == life {
                    self.with_process(to, |process, env| process.handle(env, event));
                }
            }
            Event::Reply { session, from, message } => {
                self.terminals[session].receive(&self.env, from, message);
                self.poll_client(session);
            }
            Event::ToStation { to, from, message } => self.tell_station(to, from, *message),
            Event::Hold { session, from, message } => self.hold(session, from, *message),
            Event::Vouches { from, vouches } => self.hear_vouches(from, vouches),
            Event::SyncStation(station) => self.sync_station(station),
            Event::Open(session) => self.open(session),
            Event::Close(session) => self.close(session),
            Event::Offer(session) => {
                self.terminals[session].offer(&mut self.env);
                self.poll_client(session);
            }
            Event::WakeClient(session) => {
                if self.terminals[session].alarm.rings(self.env.now()) {
                    self.poll_client(session);
                }
            }
            Event::Retry(stream) => self.env.network.retry(&mut self.env.agenda, stream),
            Event::Change(change) => self.change(change),
            Event::Look => self.look(),
        }
    }

    pub fn process(&self, id: ProcessId) -> Option<&Process> {
        self.processes[id.index(self.env.setup.sky.host_count())].as_deref()
    }

    /// `None` if the host is down.
    pub fn with_process<T>(
        &mut self,
        id: ProcessId,
        act: impl FnOnce(&mut Process, &mut Environment) -> T,
    ) -> Option<T> {
        let (index, env) = (id.index(self.env.setup.sky.host_count()), &mut self.env);
        let start = || Box::new(Process::new(id, env));
        let process =
            (!self.is_down[id.host.0 as usize]).then(|| self.processes[index].get_or_insert_with(start))?;
        Some(act(process, env))
    }

    fn look(&mut self) {
        let (sky, now) = (&self.env.setup.sky, self.env.now());
        let windows: Vec<_> = sky.sites().map(|site| sky.in_range(site, now)).collect();
        let overhead = sky.sites().zip(&windows).map(|(site, windows)| {
            windows.iter().filter_map(|it| Some((it.host, sky.ground_delay(it.host, site, now)?))).collect()
        });
        self.env.overhead = overhead.collect();
        self.terminals.iter_mut().for_each(|terminal| terminal.look(&self.env));
        self.env.recorder.look(now, &windows);
        self.env.agenda.after(LOOK_EVERY, Event::Look);
    }

    fn change(&mut self, change: Change) {
        let (setup, now) = (self.env.setup, self.env.now());
        let cells = setup.scenario.hosts.cells;
        self.env.recorder.on_change(now, change);
        match change {
            Change::Kill(host) => {
                self.is_down[host.0 as usize] = true;
                host.processes(cells).for_each(|id| self.processes[id.index(setup.sky.host_count())] = None);
            }
            Change::Restart(host) => self.is_down[host.0 as usize] = false,
            // Each job asks the setup for its host's speed.
            Change::Speed(..) => {}
            Change::Drain(host, drains) => {
                for id in host.processes(cells) {
                    self.with_process(id, |process, env| process.operate(env, Request::Drain(drains)));
                }
            }
            Change::DrainPlane(session, lasts) => {
                let plane = self.env.recorder.source(session).and_then(|source| setup.sky.plane(source));
                for host in setup.sky.hosts().filter(|&host| setup.sky.plane(host) == plane) {
                    self.change(Change::Drain(host, true));
                    let heal =
                        |lasts| self.env.agenda.after(lasts, Event::Change(Change::Drain(host, false)));
                    lasts.into_iter().for_each(heal);
                }
            }
        }
    }

    pub fn poll_client(&mut self, session: usize) {
        self.terminals[session].poll(&mut self.env);
        while let Some(event) = self.terminals[session].client.next_event() {
            match event {
                ClientEvent::Refused(_) if !self.terminals[session].is_closed() => self.note_refusal(session),
                ClientEvent::Acknowledged(through) => {
                    self.env.recorder.on_acknowledged(self.env.now(), session, through.0)
                }
                ClientEvent::Reopened => self.env.recorder.on_reopened(self.env.now(), session),
                _ => {}
            }
        }
    }
}
