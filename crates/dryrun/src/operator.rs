//! Creates sessions as the lab's operator does, all at the first instant.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use statite_protocol::wire::{Request, Response};
use statite_protocol::{Charter, MemberId, SpeedReport};
use statite_sky::{BusyShares, HostId, ProcessId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::client::Terminal;
use crate::setup::{Error, Session};
use crate::world::World;

/// How many crews are weighed for a session.
const SALTS: u64 = 8;

impl World<'_> {
    pub(crate) fn create_sessions(&mut self) -> Result<(), Error> {
        let setup = self.outside.setup;
        let mut led = BTreeMap::<ProcessId, u64>::new();
        for (number, session) in setup.sessions.iter().enumerate() {
            let salt = xxh3_64_with_seed(&(number as u32).to_le_bytes(), setup.scenario.seed);
            let charter =
                self.charter(session, salt, &led).ok_or_else(|| Error::NoCrew(session.name.clone()))?;
            let founders = charter.founders.map(|founder| founder.host().in_cell(session.cell));
            *led.entry(founders[0]).or_default() += session.costs.state_bytes();
            self.outside.numbers.insert(charter.id(), number);
            for founder in founders {
                self.with_process(founder, |process, outside| {
                    process.operate(outside, Request::Found(charter.clone()))
                });
            }
            self.terminals.push(Terminal::new(&mut self.outside, number, charter.id()));
        }
        Ok(())
    }

    /// Of the crews that the sky likes, takes the one whose source leads the least state. A host that declines is avoided,
    /// and the choice is made again for as long as it brings a host whose speed was not known.
    fn charter(&mut self, session: &Session, salt: u64, led: &BTreeMap<ProcessId, u64>) -> Option<Charter> {
        let (sky, mut avoid) = (&self.outside.setup.sky, Vec::new());
        let (setup, needs, mut busy) =
            (self.outside.setup, session.costs.declared_needs(), BusyShares::default());
        loop {
            let crews = (0..SALTS).filter_map(|n| {
                sky.first_crew_given(&busy, session.site, salt.wrapping_add(n), &avoid, Duration::ZERO)
            });
            let crew = crews.min_by_key(|crew| led.get(&crew[0].in_cell(session.cell)))?;
            let report =
                |host| SpeedReport { speed: setup.trial(host, Duration::ZERO), corrections: Vec::new() };
            let measured = busy.0.len();
            busy.0.extend(crew.map(|host| (host, report(host).busy_share(&needs))));
            if busy.0.len() > measured {
                continue;
            }
            match crew.map(|host| self.reserve(session, host).ok_or(host)) {
                [Ok(first), Ok(second), Ok(third)] => {
                    return Some(Charter {
                        name: session.name.clone(),
                        site: sky.stable_name(session.site)?,
                        bundle: [0; 32],
                        args: Bytes::new(),
                        founders: [first, second, third],
                        ancestors: Vec::new(),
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
        match self.with_process(id, |process, outside| process.operate(outside, Request::Reserve(needs)))? {
            Response::Reserved(member) => Some(member),
            _ => None,
        }
    }
}
