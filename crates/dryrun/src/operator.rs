//! Creates and closes sessions as the lab's operator does. Most are created at the first instant.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use statite_protocol::wire::{Request, Response};
use statite_protocol::{MemberId, SessionSpec, SpeedReport};
use statite_sky::{BusyShares, HostId, ProcessId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::client::Terminal;
use crate::event::Event;
use crate::setup::{Error, Session};
use crate::world::World;

/// How many crews are compared for a session.
const SALTS: u64 = 8;
const ASK_EVERY: Duration = Duration::from_secs(1);

impl World<'_> {
    pub(crate) fn create_sessions(&mut self) -> Result<(), Error> {
        let (setup, mut led) = (self.env.setup, BTreeMap::new());
        for (number, session) in setup.sessions.iter().enumerate() {
            self.terminals.push(Terminal::new(number));
            match session.lifetime.opens {
                Some(opens) => self.env.agenda.at(setup.start + opens, Event::Open(number)),
                None => self.create(number, &mut led).ok_or_else(|| Error::NoCrew(session.name.clone()))?,
            }
        }
        Ok(())
    }

    pub(crate) fn open(&mut self, number: usize) {
        let (setup, mut led) = (self.env.setup, BTreeMap::<ProcessId, u64>::new());
        for (other, session) in
            setup.sessions.iter().enumerate().filter(|&(other, _)| !self.terminals[other].is_closed())
        {
            if let Some(source) = self.env.recorder.source(other) {
                *led.entry(source.in_cell(session.cell)).or_default() += session.costs.state_bytes();
            }
        }
        if self.create(number, &mut led).is_none() {
            self.env.recorder.on_declined(self.env.now(), number);
            self.env.agenda.after(ASK_EVERY, Event::Open(number));
        }
    }

    /// Asks once every input is acknowledged, and until the client is told.
    pub(crate) fn close(&mut self, number: usize) {
        let (terminal, cell) = (&self.terminals[number], self.env.setup.sessions[number].cell);
        if terminal.is_closed() {
            return;
        }
        if let Some(source) = self.env.recorder.source(number).filter(|_| terminal.is_served()) {
            let request = Request::Close { session: terminal.session, force: false };
            self.with_process(source.in_cell(cell), |process, env| process.operate(env, request));
        }
        self.env.agenda.after(ASK_EVERY, Event::Close(number));
    }

    /// `led` is the bytes of state for which each process is the source.
    fn create(&mut self, number: usize, led: &mut BTreeMap<ProcessId, u64>) -> Option<()> {
        let (setup, now) = (self.env.setup, self.env.now());
        let session = &setup.sessions[number];
        let salt = xxh3_64_with_seed(&(number as u32).to_le_bytes(), setup.scenario.seed);
        let spec = self.spec(session, salt, led)?;
        let founders = spec.founders.map(|founder| founder.host().in_cell(session.cell));
        *led.entry(founders[0]).or_default() += session.costs.state_bytes();
        self.env.numbers.insert(spec.id(), number);
        self.env.recorder.on_founded(number, &founders.map(|it| it.host));
        self.announce(session.site, founders[0], spec.id());
        for founder in founders {
            self.with_process(founder, |process, env| process.operate(env, Request::Found(spec.clone())));
        }
        self.terminals[number].open(&mut self.env, spec.id());
        if let Some(closes) = session.lifetime.closes {
            self.env.agenda.at(now.max(setup.start + closes), Event::Close(number));
        }
        Some(())
    }

    /// Of the crews that placement proposes, takes the one whose source already serves the least state. The choice is
    /// repeated if a host declines, which is then avoided, or if it includes a host whose speed was not yet known.
    fn spec(&mut self, session: &Session, salt: u64, led: &BTreeMap<ProcessId, u64>) -> Option<SessionSpec> {
        let (sky, now, mut avoid) = (&self.env.setup.sky, self.env.now(), Vec::new());
        let (setup, needs, mut busy) =
            (self.env.setup, session.costs.declared_needs(), BusyShares::default());
        loop {
            let crews = (0..SALTS)
                .filter_map(|n| sky.first_crew_given(&busy, session.site, salt.wrapping_add(n), &avoid, now));
            let crew = crews.min_by_key(|crew| led.get(&crew[0].in_cell(session.cell)))?;
            let report = |host| SpeedReport {
                speed: setup.trial(host, now),
                corrections: Vec::new(),
                job_room: statite_protocol::JobRoom::UNLIMITED,
                room: <_>::default(),
            };
            let measured = busy.by_host.len();
            busy.by_host.extend(crew.map(|host| (host, report(host).busy_share(&needs))));
            if busy.by_host.len() > measured {
                continue;
            }
            match crew.map(|host| self.reserve(session, host).ok_or(host)) {
                [Ok(first), Ok(second), Ok(third)] => {
                    return Some(SessionSpec {
                        name: session.name.clone(),
                        site: sky.stable_name(session.site)?,
                        bundle: [0; 32],
                        args: Bytes::new(),
                        founders: [first, second, third],
                        ancestors: Vec::new(),
                        kept_id: None,
                        first_version: statite_protocol::ProtocolVersion::SEVEN,
                    });
                }
                answers => {
                    let declined = answers.into_iter().find_map(Result::err);
                    avoid.push(declined.filter(|host| !avoid.contains(host))?);
                }
            }
        }
    }

    fn reserve(&mut self, session: &Session, host: HostId) -> Option<MemberId> {
        let needs = session.costs.declared_needs();
        let id = host.in_cell(session.cell);
        match self.with_process(id, |process, env| process.operate(env, Request::Reserve(needs)))? {
            Response::Reserved(member) => Some(member),
            _ => None,
        }
    }
}
